package tidemark.store.intake;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.StoreLimits;

/**
 * Drafts changes that nobody made, and stores nothing. Code that has never run is ten times as
 * slow, so a node's first bulk change would otherwise stall every table for most of a second.
 */
public final class DraftRehearsal {
  private static final int PIECES = 60;
  private static final int PIECES_PER_DRAFT = 15;
  private static final int PIECE_BYTES = 1 << 20;

  private DraftRehearsal() {}

  public static void run(Intake intake, Table table) throws InterruptedException {
    RowKey after = null;
    for (int round = 0; round < PIECES / PIECES_PER_DRAFT; round++) {
      Draft draft = new Draft(intake, table, StoreLimits.DEFAULT.chunkBytes(), _ -> 0);
      for (int i = 0; i < PIECES_PER_DRAFT; i++) {
        Delta stored = new Delta(table);
        try (Intake.Head head = intake.head()) {
          after = head.readDurable(after, PIECE_BYTES, stored);
        }
        Delta changed = new Delta(table);
        // Runs of rows with gaps of several widths, for each way of finding their old rows.
        int gap = i % 3 * 10;
        int run = i % 5 == 0 ? 1 : 30;
        int place = 0;
        for (RowKey key : stored.keys()) {
          if (place++ % (run + gap) < run) {
            changed.put(key, raised(table, Objects.requireNonNull(stored.row(key))));
          }
        }
        draft.add(changed);
      }
      RowPairs.edits(draft.pairs());
    }
  }

  private static byte @Nullable [] raised(Table table, byte[] row) {
    @Nullable Object[] values = table.decode(row, 0, row.length);
    for (int i = values.length - 1; i >= 0; i--) {
      if (values[i] instanceof Long number && !table.primaryKey().columns().contains(i)) {
        values[i] = number + 1;
        return Rows.encode(values);
      }
    }
    return null;
  }
}
