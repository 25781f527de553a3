package tidemark.origin;

import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * The end of a batch, with a checksum of its epoch's log up to there.
 *
 * <p>A leader that is resumed from a snapshot of its memory goes on in the same epoch, and uses its
 * timestamps again. Only the checksums tell its two logs apart.
 */
public record LogMark(UUID epoch, long ts, long checksum) {
  public static final LogMark NONE = new LogMark(new UUID(0, 0), 0, 0);

  public boolean isNone() {
    return equals(NONE);
  }

  public void writeTo(ByteWriter out) {
    out.uuid(epoch).varLong(ts).int64(checksum);
  }

  public static LogMark readFrom(ByteReader in) {
    return new LogMark(in.uuid(), in.varLong(), in.int64());
  }
}
