package tidemark.sql.exec;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows of part of a join, less some that repeat an earlier one in all that is still to be read.
 * It is for a query whose result a repeat cannot change, and spares it the rest of the join.
 */
public record Thinned(RowProducer rows, SavedSlots live) implements RowProducer {
  /** The repeats of a nested loop come close together, so it may forget. */
  private static final long MAX_BYTES = 256 << 10;

  /** After so many new rows in a row, it lets a multiple of them pass unseen. */
  private static final int FRUITLESS_ROWS = 256;

  private static final int UNSEEN_ROWS = 8 * FRUITLESS_ROWS;

  @Override
  public boolean forEach(Run run, Sink sink) {
    Set<List<@Nullable Object>> seen = new HashSet<>();
    return rows.forEach(
        run,
        new Sink() {
          private long bytes;
          private int fruitless;

          @Override
          public boolean accept() {
            fruitless = (fruitless + 1) % (FRUITLESS_ROWS + UNSEEN_ROWS);
            if (fruitless > FRUITLESS_ROWS) {
              return sink.accept();
            }
            @Nullable Object[] row = live.save(run);
            if (!seen.add(Arrays.asList(row))) {
              fruitless = 0;
              return true;
            }
            bytes += Run.Memory.sizeOf(row);
            if (bytes > MAX_BYTES) {
              seen.clear();
              bytes = 0;
            }
            return sink.accept();
          }
        });
  }
}
