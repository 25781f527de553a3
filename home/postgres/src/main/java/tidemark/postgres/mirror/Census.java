package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.connect.Link;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;
import tidemark.store.intake.Tally;

/**
 * Shows by counting that a stored table, which lacks no row, has none too many either. That spares
 * PostgreSQL the sending of every key.
 *
 * <p>Each side counts in one snapshot. The two are taken within a window of the {@link Comparison},
 * and the few keys that the stream touches in that window are left out on both sides.
 */
record Census(Copier copier, Intake intake, Comparison comparison, Table table, List<Leaf> leaves) {
  /** The table is locked for one range at a time, so a migration waits for no more than that. */
  private static final long RANGE_BYTES = 64 << 20;

  private static final int MAX_TOUCHED_KEYS = 20_000;

  /** False also if it cannot tell. */
  boolean agrees(Link link) throws SQLException, InterruptedException {
    if (!table.goneParts().isEmpty()) {
      return false;
    }
    try (Comparison.Window window = comparison.open()) {
      copier.awaitSeal(comparison, /* isUrgent= */ true, /* isLocked= */ false);
      try (Tally stored = intake.tally(table)) {
        link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT; SAVEPOINT unlocked");
        copier.awaitSeal(comparison, /* isUrgent= */ true, /* isLocked= */ true);
        Set<RowKey> touched = window.finish();
        if (touched == null || touched.size() > MAX_TOUCHED_KEYS) {
          link.execute("COMMIT");
          return false;
        }
        long rows =
            count(link, Selection.pages(link, leaves, RANGE_BYTES))
                - count(link, Selection.keys(leaves, table, List.copyOf(touched)));
        link.execute("COMMIT");
        return stored.rowsBut(touched) == rows;
      }
    }
  }

  private static long count(Link link, List<Selection> selections) throws SQLException {
    long rows = 0;
    for (Selection selection : selections) {
      PageReader.lockAfter("ROLLBACK TO unlocked", link, selection.leaf());
      rows += link.one("SELECT count(*) " + selection.from(), row -> row.getLong(1));
    }
    return rows;
  }
}
