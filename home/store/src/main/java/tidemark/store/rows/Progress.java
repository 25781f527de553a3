package tidemark.store.rows;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * How far a replica has applied the log. It is stored with every entry's edits.
 *
 * @param index the last entry applied, or -1
 * @param tenure whose batches count; {@link #NO_HISTORY} until the first opening, and after a
 *     restore
 * @param logStartTs the frames after this are kept
 * @param logBytes the size of all frames so far
 * @param lastRunId the highest id that any staged run has had
 * @param unfoldedRuns the committed runs that are not wholly in storage, oldest first
 */
public record Progress(
    long index,
    long tenure,
    long closedTs,
    long lastCommitTs,
    long logStartTs,
    long logBytes,
    long lastRunId,
    List<Long> unfoldedRuns) {

  public static final long NO_HISTORY = 0;
  public static final Progress EMPTY = new Progress(-1, NO_HISTORY, 0, 0, 0, 0, 0, List.of());

  public Progress withIndex(long newIndex) {
    return new Progress(
        newIndex, tenure, closedTs, lastCommitTs, logStartTs, logBytes, lastRunId, unfoldedRuns);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().int64(index).int64(tenure).int64(closedTs);
    out.int64(lastCommitTs).int64(logStartTs).int64(logBytes).int64(lastRunId);
    return out.list(unfoldedRuns, (id, to) -> to.varLong(id)).toBytes();
  }

  public static Progress decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Progress(
        in.int64(),
        in.int64(),
        in.int64(),
        in.int64(),
        in.int64(),
        in.int64(),
        in.int64(),
        in.list(ByteReader::varLong));
  }
}
