package tidemark.passthrough.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** Cuts bytes into {@link FramedMessage}s. */
public final class Splitter {
  private static final int PIECE_BYTES = 32 << 10;

  /** Home reads a text of up to this length before it runs. */
  private static final int WHOLE_QUERY_BYTES = 1 << 20;

  /** An error can quote a value of any length, and every connection may get one at once. */
  private static final int MAX_REPORT_BYTES = 1 << 20;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final String streamedTypes;
  private final int maxBytes;
  private final ArrayDeque<byte[]> chunks = new ArrayDeque<>(2);
  private int offset;
  private long addedBytes;
  private long queuedBytes;
  private boolean isStarved;

  /** The message that is being given in pieces. */
  private char type;

  private long restBytes;

  private boolean cutsReports;

  /** What is yet to be thrown away of a report that was cut. */
  private long unwantedBytes;

  /**
   * Starts between messages.
   *
   * @param streamedTypes the types that come in pieces when they are long
   * @param maxBytes the longest message of any other type
   */
  public Splitter(String streamedTypes, int maxBytes) {
    this.streamedTypes = streamedTypes;
    this.maxBytes = maxBytes;
  }

  /** For a server's messages: only the start of a very long error or notice is kept. */
  public Splitter cuttingLongReports() {
    cutsReports = true;
    return this;
  }

  public void add(byte[] bytes) {
    if (bytes.length > 0) {
      chunks.add(bytes);
      addedBytes += bytes.length;
      queuedBytes += bytes.length;
      isStarved = false;
    }
  }

  public long queuedBytes() {
    return queuedBytes;
  }

  /** Whether the bytes that are left are no use until more have come. */
  public boolean isStarved() {
    return isStarved;
  }

  /** Whether it has given out all that it was given, and that ended with a whole message. */
  public boolean isBetweenMessages() {
    return queuedBytes == 0 && restBytes == 0 && unwantedBytes == 0;
  }

  /** A copy of the bytes that have not been given out. */
  public byte[] queued() {
    return peek(Math.toIntExact(queuedBytes));
  }

  /** The bytes that have been given out, or that are no use until more have come. */
  public long consumedBytes() {
    return isStarved ? addedBytes : addedBytes - queuedBytes;
  }

  /** Null until more bytes have come. Throws if the framing is wrong. */
  public @Nullable FramedMessage next() {
    FramedMessage message = restBytes > 0 ? nextPiece(false) : nextMessage();
    isStarved = message == null;
    return message;
  }

  private @Nullable FramedMessage nextMessage() {
    if (unwantedBytes > 0) {
      int skipped = (int) Math.min(unwantedBytes, queuedBytes);
      unwantedBytes -= skipped;
      skip(skipped);
    }
    if (queuedBytes < FramedMessage.HEADER_BYTES) {
      return null;
    }
    byte[] chunk = chunks.getFirst();
    boolean isTorn = chunk.length - offset < FramedMessage.HEADER_BYTES;
    byte[] header = isTorn ? peek(FramedMessage.HEADER_BYTES) : chunk;
    int start = isTorn ? 0 : offset;
    type = (char) (header[start] & 0xFF);
    long length = 1L + (int) INTS.get(header, start + 1);
    FramedMessage usual = usualOf(type);
    if (usual != null
        && length == usual.bytes().length
        && length <= header.length - start
        && Arrays.equals(header, start, start + (int) length, usual.bytes(), 0, (int) length)) {
      skip((int) length);
      return usual;
    }
    if (length < FramedMessage.HEADER_BYTES) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid message length");
    }
    if (length > MAX_REPORT_BYTES && cutsReports && (type == 'E' || type == 'N')) {
      return queuedBytes < MAX_REPORT_BYTES ? null : cutReport(length);
    }
    if (length > (type == 'Q' ? WHOLE_QUERY_BYTES : PIECE_BYTES)
        && streamedTypes.indexOf(type) >= 0) {
      if (queuedBytes < PIECE_BYTES) {
        // The first piece has to hold the names with which a Bind begins.
        return null;
      }
      restBytes = length;
      return nextPiece(true);
    }
    if (length > maxBytes) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of %d bytes is over the limit of %d MiB".formatted(length, maxBytes >> 20));
    }
    return queuedBytes < length ? null : new FramedMessage(type, take((int) length), true, true);
  }

  /** Its severity and its code come first. */
  private FramedMessage cutReport(long length) {
    byte[] start = take(MAX_REPORT_BYTES);
    unwantedBytes = length - MAX_REPORT_BYTES;
    // Neither a field's terminator nor a part of a character in UTF-8 may come last.
    int end = start.length - 1;
    while (end > start.length - 8 && (start[end - 1] == 0 || (start[end] & 0xC0) == 0x80)) {
      end--;
    }
    int kept = end - FramedMessage.HEADER_BYTES;
    return FramedMessage.of(
        type, out -> out.raw(start, FramedMessage.HEADER_BYTES, kept).int8(0).int8(0));
  }

  /** These make up three quarters of what most clients send, and need no copy. */
  private static @Nullable FramedMessage usualOf(char type) {
    return switch (type) {
      case 'S' -> FramedMessage.SYNC;
      case 'E' -> FramedMessage.EXECUTE;
      case 'D' -> FramedMessage.DESCRIBE;
      default -> null;
    };
  }

  private @Nullable FramedMessage nextPiece(boolean isFirst) {
    int length = (int) Math.min(Math.min(restBytes, queuedBytes), PIECE_BYTES);
    restBytes -= length;
    return length == 0 ? null : new FramedMessage(type, take(length), isFirst, restBytes == 0);
  }

  private byte[] peek(int length) {
    byte[] bytes = new byte[length];
    Iterator<byte[]> rest = chunks.iterator();
    for (int filled = 0, start = offset; filled < length; start = 0) {
      byte[] chunk = rest.next();
      int count = Math.min(length - filled, chunk.length - start);
      System.arraycopy(chunk, start, bytes, filled, count);
      filled += count;
    }
    return bytes;
  }

  private byte[] take(int length) {
    byte[] chunk = chunks.getFirst();
    byte[] bytes =
        length <= chunk.length - offset
            ? Arrays.copyOfRange(chunk, offset, offset + length)
            : peek(length);
    skip(length);
    return bytes;
  }

  private void skip(int length) {
    queuedBytes -= length;
    offset += length;
    while (!chunks.isEmpty() && offset >= chunks.peek().length) {
      offset -= chunks.remove().length;
    }
  }
}
