package tidemark.session.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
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

  /** A byte to a character. */
  public String rawString() {
    int start = position;
    return new String(body, start, skipString(), StandardCharsets.ISO_8859_1);
  }

  /** The types of parameters, with which a Parse ends. */
  public List<Integer> oids() {
    Integer[] oids = new Integer[count()];
    Arrays.setAll(oids, _ -> int32());
    return List.of(oids);
  }

  /** The name of a statement or a portal, which is mostly empty. */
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
