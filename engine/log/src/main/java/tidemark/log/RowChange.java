package tidemark.log;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one commit did to one row. A changed primary key is a delete and an insert.
 *
 * <p>The partition, the columns and the keys are the change's summary, which reaches a site even
 * when the rows do not. Both rows are null in a summary.
 *
 * @param firstTs the token of the first commit that changed the row. In front of PostgreSQL a
 *     record stands for all commits of a seal, and its {@code commitTs} lies just above the seal
 *     before. This errs low: it is {@code commitTs} where the commit is unknown, as in a repair.
 * @param changedColumns a bit a column, the top one for 63 and later; all for an insert or delete
 * @param keys one for each of the table's indexes, the primary first
 * @param patch what stands in for both rows, which are then null too.
 */
public record RowChange(
    long commitTs,
    long firstTs,
    int partition,
    long changedColumns,
    List<IndexKeys> keys,
    byte @Nullable [] oldRow,
    byte @Nullable [] newRow,
    @Nullable RowPatch patch)
    implements LogRecord {

  /** Where the row stood in one index, before and after. */
  public record IndexKeys(int indexId, byte @Nullable [] oldKey, byte @Nullable [] newKey) {}

  public RowChange(
      long commitTs,
      int partition,
      long changedColumns,
      List<IndexKeys> keys,
      byte @Nullable [] oldRow,
      byte @Nullable [] newRow) {
    this(commitTs, commitTs, partition, changedColumns, keys, oldRow, newRow, null);
  }

  public RowChange withFirstTs(long ts) {
    return new RowChange(commitTs, ts, partition, changedColumns, keys, oldRow, newRow, patch);
  }

  /** This change with a patch, or with nothing, in place of its rows. */
  public RowChange withOnly(@Nullable RowPatch standIn) {
    return new RowChange(commitTs, firstTs, partition, changedColumns, keys, null, null, standIn);
  }

  /** The id of its table's primary index. */
  public int table() {
    return keys.getFirst().indexId();
  }

  /** This change as a patch, if it is an update that leaves so much of its row alone. */
  public RowChange trimmed(int minOmittedBytes) {
    RowPatch trimmed =
        oldRow == null || newRow == null ? null : RowPatch.between(oldRow, newRow, minOmittedBytes);
    return trimmed == null ? this : withOnly(trimmed);
  }

  public boolean isSummary() {
    return oldRow == null && newRow == null && patch == null;
  }

  public RowChange summary() {
    return withOnly(null);
  }
}
