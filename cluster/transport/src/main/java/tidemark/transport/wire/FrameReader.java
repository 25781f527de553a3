package tidemark.transport.wire;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** Cuts a stream into envelopes, copying each byte once. A bad length throws 08P01. */
public final class FrameReader {
  private int maxBodyBytes;
  private long header;
  private int headerBytes;
  private @Nullable Envelope filling;
  private int filledBytes;

  public FrameReader(int maxBodyBytes) {
    this.maxBodyBytes = maxBodyBytes;
  }

  public void allow(int bodyBytes) {
    maxBodyBytes = bodyBytes;
  }

  /** The next whole envelope, or null once {@code in} is used up. */
  public @Nullable Envelope next(ByteBuf in) {
    if (filling == null) {
      for (; headerBytes < Envelope.HEADER_BYTES; headerBytes++) {
        if (!in.isReadable()) {
          return null;
        }
        header = header << Byte.SIZE | in.readUnsignedByte();
      }
      long length = header >>> Byte.SIZE;
      if (length > maxBodyBytes) {
        throw new SqlException(
            SqlState.PROTOCOL_VIOLATION,
            "a frame of " + length + " bytes is over the limit of " + maxBodyBytes);
      }
      filling = new Envelope((int) (header & 0xFF), new byte[(int) length]);
      filledBytes = 0;
      header = 0;
      headerBytes = 0;
    }
    Envelope envelope = filling;
    int count = Math.min(in.readableBytes(), envelope.body().length - filledBytes);
    in.readBytes(envelope.body(), filledBytes, count);
    filledBytes += count;
    if (filledBytes < envelope.body().length) {
      return null;
    }
    filling = null;
    return envelope;
  }
}
