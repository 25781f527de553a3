package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.connect.Link;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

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

  /** The store's keys after one and up to another. Null is no bound. */
  record Stretch(@Nullable RowKey after, byte @Nullable [] last) {
    boolean endsBefore(RowKey key) {
      return last != null && Arrays.compareUnsigned(key.bytes(), last) > 0;
    }
  }

  /** The stretches must cover all keys. False also if it cannot tell. */
  boolean agrees(Link link, List<Stretch> stretches) throws SQLException, InterruptedException {
    if (!table.goneParts().isEmpty()) {
      return false;
    }
    try (Comparison.Window window = comparison.open()) {
      copier.awaitSeal(comparison, /* isUrgent= */ true, /* isLocked= */ false);
      try (Intake.Head head = intake.head()) {
        link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT; SAVEPOINT unlocked");
        copier.awaitSeal(comparison, /* isUrgent= */ true, /* isLocked= */ true);
        Set<RowKey> touched = window.finish();
        if (touched == null || touched.size() > MAX_TOUCHED_KEYS) {
          link.execute("COMMIT");
          return false;
        }
        return agrees(link, head, stretches, touched);
      }
    }
  }

  private boolean agrees(Link link, Intake.Head head, List<Stretch> stretches, Set<RowKey> touched)
      throws SQLException {
    CompletableFuture<Long> stored =
        CompletableFuture.supplyAsync(
            () -> stretches.parallelStream().mapToLong(each -> count(head, each, touched)).sum());
    long rows;
    try {
      rows =
          count(link, Selection.pages(link, leaves, RANGE_BYTES))
              - count(link, Selection.keys(leaves, table, List.copyOf(touched)));
      link.execute("COMMIT");
    } finally {
      // The head must stay open for as long as it is read.
      stored.exceptionally(_ -> 0L).join();
    }
    return !stored.isCompletedExceptionally() && stored.join() == rows;
  }

  private long count(Intake.Head head, Stretch stretch, Set<RowKey> touched) {
    long[] count = {0};
    head.forEachDurableKey(
        table,
        stretch.after,
        key -> {
          if (stretch.endsBefore(key)) {
            return false;
          }
          count[0] += touched.contains(key) ? 0 : 1;
          return true;
        });
    return count[0];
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
