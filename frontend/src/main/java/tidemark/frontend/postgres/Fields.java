package tidemark.frontend.postgres;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.TextFormat;

/** Reads the fields of a message's body. Anything short or malformed throws 08P01. */
final class Fields {
  /** PostgreSQL tells names apart by this many bytes at most. */
  private static final int MAX_NAME_BYTES = 63;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] body;
  private int position;

  Fields(byte[] body) {
    this.body = body;
  }

  int int8() {
    return body[skip(1)] & 0xFF;
  }

  /** An unsigned 16-bit number. */
  int count() {
    int start = skip(2);
    return (body[start] & 0xFF) << 8 | (body[start + 1] & 0xFF);
  }

  int int32() {
    return (int) INTS.get(body, skip(Integer.BYTES));
  }

  String string() {
    int start = position;
    return TextFormat.utf8(body, start, skipString());
  }

  /** The name of a statement or a portal, which is mostly empty. */
  String name() {
    int start = position;
    int length = Math.min(skipString(), MAX_NAME_BYTES);
    return length == 0 ? "" : new String(body, start, length, StandardCharsets.UTF_8);
  }

  private int skipString() {
    for (int end = position; end < body.length; end++) {
      if (body[end] == 0) {
        int length = end - position;
        position = end + 1;
        return length;
      }
    }
    throw violation("invalid string in message");
  }

  /** Passes over bytes, and gives the position at which they start. */
  int skip(int length) {
    if (length < 0 || length > remaining()) {
      throw violation("insufficient data left in message");
    }
    position += length;
    return position - length;
  }

  void end() {
    if (remaining() > 0) {
      throw violation("invalid message format");
    }
  }

  byte[] array() {
    return body;
  }

  int position() {
    return position;
  }

  int remaining() {
    return body.length - position;
  }

  static SqlException violation(String message) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, message);
  }
}
