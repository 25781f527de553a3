package tidemark.log;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.sql.Call;

/**
 * What one commit did to one table, when that is too many rows to list. It belongs to every
 * partition. Its commit has no {@link RowChange} for the table, unless it has edits: then the rows
 * that those leave out follow it.
 *
 * @param firstTs as in a {@link RowChange}, for the first commit that changed the table
 * @param ranges between them they hold every old and new key, in every index of the table
 * @param reorderedIndexes those in which a key appeared or moved, so that a cache must fetch again
 * @param statement if not null, its {@code RowRewrite} turns the table as it was just before this
 *     commit into the table just after
 * @param edits if not null, {@link RowEdits} that do so
 */
public record BulkChange(
    long commitTs,
    long firstTs,
    long changedColumns,
    List<KeyRange> ranges,
    List<Integer> reorderedIndexes,
    @Nullable Call statement,
    byte @Nullable [] edits)
    implements LogRecord {
  private static final int MAX_REPEATED_CHARS = 2 << 10;
  private static final int MAX_REPEATED_VALUE_BYTES = 1 << 10;

  /**
   * Whether caches may repeat a statement. They take its values apart anew for each page, on the
   * thread that applies the log, so fetching the rows again is better than a long list.
   */
  public static boolean isLight(Call statement) {
    return statement.shape().sql().length() <= MAX_REPEATED_CHARS
        && statement.arguments().length <= MAX_REPEATED_VALUE_BYTES;
  }

  public BulkChange(
      long commitTs,
      long changedColumns,
      List<KeyRange> ranges,
      List<Integer> reorderedIndexes,
      @Nullable Call statement) {
    this(commitTs, commitTs, changedColumns, ranges, reorderedIndexes, statement, null);
  }

  public BulkChange withoutEdits() {
    return new BulkChange(
        commitTs, firstTs, changedColumns, ranges, reorderedIndexes, statement, null);
  }
}
