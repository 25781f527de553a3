package tidemark.postgres.mirror;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.postgres.stream.Anchor;

/**
 * Where following resumes.
 *
 * @param anchor the last commit that was sealed; null if no slot has been followed up to here
 */
record Place(long walOffset, @Nullable Anchor anchor) {
  byte[] encode() {
    ByteWriter out = new ByteWriter().varLong(walOffset);
    if (anchor != null) {
      out.int64(anchor.position()).int64(anchor.xid()).int64(anchor.micros());
    }
    return out.toBytes();
  }

  static Place decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Place(
        bytes.length == 0 ? 0 : in.varLong(),
        in.remaining() == 0 ? null : new Anchor(in.int64(), (int) in.int64(), in.int64()));
  }
}
