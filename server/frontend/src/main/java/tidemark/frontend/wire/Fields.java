package tidemark.frontend.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.TextFormat;

/** Reads the fields of a message's body. Anything short or malformed throws 08P01. */
public final class Fields {
  /** PostgreSQL tells names apart by this many bytes at most. */
  private static final int MAX_NAME_BYTES = 63;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** Names that were read lately, by hash. Threads may race on it, as strings are immutable. */
  private static final @Nullable String[] NAMES = new String[1024];

  private final byte[] body;
  private final int limit;
  private int position;

  public Fields(byte[] body) {
    this(body, 0, body.length);
  }

  public Fields(byte[] body, int position, int limit) {
    this.body = body;
    this.position = position;
    this.limit = limit;
  }

  /** The next bytes, as fields of their own. */
  public Fields part(int length) {
    int start = skip(length);
    return new Fields(body, start, position);
  }

  /** Passes over these bytes, if they come next. */
  public boolean skipIf(byte[] expected) {
    if (remaining() < expected.length) {
      return false;
    }
    for (int i = 0; i < expected.length; i++) {
      if (body[position + i] != expected[i]) {
        return false;
      }
    }
    position += expected.length;
    return true;
  }

  public int int8() {
    return body[skip(1)] & 0xFF;
  }

  /** An unsigned 16-bit number. */
  public int count() {
    int start = skip(2);
    return (body[start] & 0xFF) << 8 | (body[start + 1] & 0xFF);
  }

  public int int32() {
    return (int) INTS.get(body, skip(Integer.BYTES));
  }

  public String string() {
    int start = position;
    return TextFormat.utf8(body, start, skipString());
  }

  /** The name of a statement or a portal, which is mostly empty. */
  public String name() {
    return name(StandardCharsets.UTF_8);
  }

  public String name(Charset charset) {
    int start = position;
    int length = Math.min(skipString(), MAX_NAME_BYTES);
    return length == 0 ? "" : sharedName(start, length, charset);
  }

  /** Connections use the same names, and one string for them all stays in the CPU's cache. */
  private String sharedName(int start, int length, Charset charset) {
    int slot = (int) Keys.hash(body, start, length) & (NAMES.length - 1);
    String name = NAMES[slot];
    if (name == null || !spells(name, start, length)) {
      name = new String(body, start, length, charset);
      NAMES[slot] = name;
    }
    return name;
  }

  /** Only ASCII ever matches, since other bytes are negative. */
  private boolean spells(String name, int start, int length) {
    if (name.length() != length) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      if (name.charAt(i) != body[start + i]) {
        return false;
      }
    }
    return true;
  }

  private int skipString() {
    for (int end = position; end < limit; end++) {
      if (body[end] == 0) {
        int length = end - position;
        position = end + 1;
        return length;
      }
    }
    throw violation("invalid string in message");
  }

  /** Passes over bytes, and gives the position at which they start. */
  public int skip(int length) {
    if (length < 0 || length > remaining()) {
      throw violation("insufficient data left in message");
    }
    position += length;
    return position - length;
  }

  public void end() {
    if (remaining() > 0) {
      throw violation("invalid message format");
    }
  }

  public byte[] array() {
    return body;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return limit - position;
  }

  public static SqlException violation(String message) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, message);
  }
}
