package tidemark.protocol;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Names one run of a read in pages. A repeated request makes another run, at another snapshot.
 *
 * @param openedNanos when the run began, by its replica's clock
 */
public record CursorId(long requestId, String replica, long openedNanos) {
  /** Starts a message about the cursor. */
  public ByteWriter message(int kind) {
    return new ByteWriter().int64(requestId).int8(kind).int64(openedNanos);
  }

  /** Reads what follows the kind of a message. */
  public static CursorId readFrom(long requestId, String replica, ByteReader in) {
    return new CursorId(requestId, replica, in.int64());
  }
}
