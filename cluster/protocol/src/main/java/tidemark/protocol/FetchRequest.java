package tidemark.protocol;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.origin.Extract;

/**
 * Asks home for the start of each range.
 *
 * @param oldestTs the asker can use slices from this timestamp on that were packed for others
 * @param isCold whether it lacks so many rows that they matter more to it than a prompt log
 */
public record FetchRequest(
    List<Extract.Order> orders, int maxBytesEach, long oldestTs, boolean isCold) {
  /** As {@link #oldestTs}: the rows are to be read now, and are of no use to others. */
  public static final long UNSHARED = Long.MAX_VALUE;

  void writeTo(ByteWriter out) {
    out.list(orders, Extract.Order::writeTo).varLong(maxBytesEach).varLong(oldestTs).bool(isCold);
  }

  public static FetchRequest readFrom(ByteReader in) {
    return new FetchRequest(in.list(Extract.Order::readFrom), in.varInt(), in.varLong(), in.bool());
  }
}
