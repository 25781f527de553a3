package tidemark.passthrough.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Keys;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/**
 * A message in PostgreSQL's framing, with its header, or a piece of a long one.
 *
 * <p>Strings are read and written a byte to a character, so that they keep their bytes in whatever
 * encoding the client uses.
 */
public record FramedMessage(char type, byte[] bytes, boolean isFirst, boolean isLast) {
  public static final int HEADER_BYTES = 5;
  public static final FramedMessage SYNC = of('S', _ -> {});
  public static final FramedMessage FLUSH = of('H', _ -> {});

  /** Of the unnamed portal, and for all of its rows. */
  public static final FramedMessage EXECUTE = execute("");

  /** Of the unnamed portal. */
  public static final FramedMessage DESCRIBE = about('D', 'P', "");

  public static FramedMessage of(char type, Consumer<ByteWriter> body) {
    ByteWriter out = new ByteWriter().int8(type).bigEndian(0, Integer.BYTES);
    body.accept(out);
    byte[] bytes = out.toBytes();
    ByteBuffer.wrap(bytes).putInt(1, bytes.length - 1);
    return new FramedMessage(type, bytes, true, true);
  }

  public static FramedMessage query(String sql) {
    return of('Q', out -> put(out, sql));
  }

  public static FramedMessage parse(String name, String sql, List<Integer> types) {
    return of(
        'P',
        out -> {
          put(put(out, name), sql).bigEndian(types.size(), Short.BYTES);
          types.forEach(type -> out.bigEndian(type, Integer.BYTES));
        });
  }

  /** With all values and results as text. */
  public static FramedMessage bind(
      String portal, String statement, List<? extends @Nullable String> values) {
    return of(
        'B',
        out -> {
          put(put(out, portal), statement).bigEndian(0, Short.BYTES);
          out.bigEndian(values.size(), Short.BYTES);
          for (String value : values) {
            out.bigEndian(value == null ? -1 : value.length(), Integer.BYTES);
            out.raw((value == null ? "" : value).getBytes(StandardCharsets.ISO_8859_1));
          }
          out.bigEndian(0, Short.BYTES);
        });
  }

  /** For all of its rows. */
  public static FramedMessage execute(String portal) {
    return execute(portal, 0);
  }

  /** A limit of 0 is none. */
  public static FramedMessage execute(String portal, int maxRows) {
    return of('E', out -> put(out, portal).bigEndian(maxRows, Integer.BYTES));
  }

  /** A Describe or a Close, of a statement ({@code S}) or a portal ({@code P}). */
  public static FramedMessage about(char type, char kind, String name) {
    return of(type, out -> put(out.int8(kind), name));
  }

  /** An ErrorResponse. */
  public static FramedMessage error(String severity, SqlException error) {
    return error(severity, error, "");
  }

  /** The same, with the routine by which some drivers know an error. */
  public static FramedMessage error(String severity, SqlException error, String routine) {
    return of(
        'E',
        out -> {
          put(put(put(out, "S" + severity), "V" + severity), "C" + error.state());
          put(out, "M" + fromText(error.getMessage().replace('\0', ' ')));
          (routine.isEmpty() ? out : put(out, "R" + routine)).int8(0);
        });
  }

  /** This error with a detail, unless that is empty. */
  public FramedMessage withDetail(String detail) {
    String field = "D" + fromText(detail.replace('\0', ' '));
    int fieldBytes = bytes.length - HEADER_BYTES - 1;
    return detail.isEmpty()
        ? this
        : of(type, out -> put(out.raw(bytes, HEADER_BYTES, fieldBytes), field).int8(0));
  }

  public static ByteWriter put(ByteWriter out, String string) {
    return out.raw(string.getBytes(StandardCharsets.ISO_8859_1)).int8(0);
  }

  /** Reads a string. Throws 08P01 if it has no end. */
  public static String string(ByteBuffer body) {
    int start = body.position();
    for (int end = start; end < body.limit(); end++) {
      if (body.get(end) == 0) {
        body.position(end + 1);
        return new String(
            body.array(), body.arrayOffset() + start, end - start, StandardCharsets.ISO_8859_1);
      }
    }
    throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid string in message");
  }

  /** The text of a string that is in UTF-8. */
  public static String toText(String string) {
    return new String(string.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
  }

  public static String fromText(String text) {
    return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
  }

  public ByteBuffer body() {
    return ByteBuffer.wrap(bytes).position(HEADER_BYTES);
  }

  /** The status in a ReadyForQuery. */
  public char status() {
    return (char) bytes[HEADER_BYTES];
  }

  /** A field of an error or a notice; empty if it has none. */
  public String field(char code) {
    ByteBuffer body = body();
    for (String field = string(body); !field.isEmpty(); field = string(body)) {
      if (field.charAt(0) == code) {
        return toText(field.substring(1));
      }
    }
    return "";
  }

  public boolean isFatal() {
    return type == 'E' && !field('V').equals("ERROR");
  }

  public SqlException asError() {
    return new SqlException(field('C'), field('M'));
  }

  /** With its detail, its hint and the like. */
  public SqlException asErrorWithFields() {
    SqlException error = asError();
    for (SqlException.Field field : SqlException.Field.values()) {
      String value = field(field.code());
      error = value.isEmpty() ? error : error.with(field, value);
    }
    return error;
  }

  /** The values of a DataRow, in UTF-8. */
  public List<@Nullable String> values() {
    ByteBuffer body = body();
    List<@Nullable String> values = new ArrayList<>();
    for (int left = body.getShort(); left > 0; left--) {
      int length = body.getInt();
      values.add(
          length < 0 ? null : new String(bytes, body.position(), length, StandardCharsets.UTF_8));
      body.position(body.position() + Math.max(0, length));
    }
    return values;
  }

  /**
   * Sums up the names and types in a RowDescription or a NoData, which a prepared statement must
   * keep. Never 0.
   */
  public long resultType() {
    ByteWriter kept = new ByteWriter();
    ByteBuffer body = body();
    for (int left = type == 'T' ? body.getShort() : 0; left > 0; left--) {
      put(kept, string(body));
      int field = body.position();
      // Leaves out the table and column that it comes from, and the format.
      kept.raw(bytes, field + 6, 10);
      body.position(field + 18);
    }
    return Keys.hash(kept.array(), 0, kept.size()) | 1;
  }
}
