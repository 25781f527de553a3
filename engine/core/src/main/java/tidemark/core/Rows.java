package tidemark.core;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a row: its values one after another, each led by a tag byte that gives its kind
 * and, for nearly all values, its length. So a row can be read, or skipped through, with no schema.
 *
 * <pre>
 * 00-7F  the integer 0 to 127          80-BF  text of 0 to 63 bytes
 * C0-C7  an integer of 1 to 8 bytes    C8-CF  a numeric: its scale, then 1 to 8 bytes
 * D0-D4  null, false, true, a double, a UUID
 * D5-D7  a varint length, then longer text, a larger numeric, or a list's elements
 * D8     a varint length, then an opaque value's bytes
 * D9     a varint length, then an interval in PostgreSQL's binary form
 * DA     a varint length, then the text of a jsonb value
 * </pre>
 */
public final class Rows {
  /** The mask that selects every column. */
  public static final long ALL_COLUMNS = -1L;

  /** The largest row that a table takes, encoded. */
  public static final int MAX_BYTES = 8 << 20;

  private static final int SHORT_TEXT = 0x80;
  private static final int INTEGER = 0xC0;
  private static final int SMALL_NUMERIC = 0xC8;
  private static final int NULL = 0xD0;
  private static final int FALSE = 0xD1;
  private static final int TRUE = 0xD2;
  private static final int DOUBLE = 0xD3;
  private static final int UUID_VALUE = 0xD4;
  private static final int LONG_TEXT = 0xD5;
  private static final int LARGE_NUMERIC = 0xD6;
  private static final int LIST = 0xD7;
  private static final int OPAQUE = 0xD8;
  private static final int INTERVAL = 0xD9;
  private static final int JSONB = 0xDA;

  /** The encoded size of a value by its tag, or 0 where the tag does not tell. */
  private static final byte[] SIZES = sizes();

  private Rows() {}

  public static byte[] encode(@Nullable Object[] values) {
    ByteWriter out = new ByteWriter(16 + 8 * values.length);
    for (Object value : values) {
      append(out, value);
    }
    return out.toBytes();
  }

  /** Adds one more value to the row being written. */
  public static void append(ByteWriter out, @Nullable Object value) {
    switch (value) {
      case null -> out.int8(NULL);
      case Long integer -> appendInteger(out, integer);
      case String text -> appendText(out, text.getBytes(StandardCharsets.UTF_8));
      case BigDecimal numeric -> appendNumeric(out, numeric);
      case Boolean truth -> out.int8(truth ? TRUE : FALSE);
      case Double real -> out.int8(DOUBLE).int64(Double.doubleToLongBits(real));
      case UUID uuid -> out.int8(UUID_VALUE).uuid(uuid);
      case Interval span -> out.int8(INTERVAL).bytes(span.writeTo(new ByteWriter(16)).toBytes());
      case Jsonb json -> out.int8(JSONB).bytes(json.text().getBytes(StandardCharsets.UTF_8));
      case Opaque opaque -> out.int8(OPAQUE).bytes(opaque.bytes());
      case List<?> list -> out.int8(LIST).bytes(encode(list.toArray()));
      default -> throw new IllegalArgumentException("not a SQL value: " + value.getClass());
    }
  }

  public static @Nullable Object[] decode(byte[] row) {
    return decode(row, 0, row.length);
  }

  public static @Nullable Object[] decode(byte[] row, int offset, int length) {
    @Nullable Object[] values = new Object[columnCount(row, offset, length)];
    decode(row, offset, length, ALL_COLUMNS, values, 0);
    return values;
  }

  /**
   * Puts column {@code i} in {@code into[at + i]} if the mask has bit {@code i}, and leaves the
   * other slots alone. The top bit stands for column 63 and all later ones.
   *
   * @return how many columns the row stores, which is too few if the table has since gained some
   */
  public static int decode(
      byte[] row, int offset, int length, long mask, @Nullable Object[] into, int at) {
    int end = offset + length;
    int column = 0;
    long wanted = mask;
    for (int position = offset; position < end; position = skip(row, position)) {
      if ((wanted & 1) != 0) {
        into[at + column] = valueAt(row, position);
      }
      wanted >>= 1;
      column++;
    }
    return column;
  }

  public static int columnCount(byte[] row, int offset, int length) {
    int end = offset + length;
    int count = 0;
    int position = offset;
    for (; position < end; position = skip(row, position)) {
      count++;
    }
    if (position != end) {
      throw ByteReader.malformed();
    }
    return count;
  }

  /** Where the value that starts at {@code position} ends. */
  public static int skip(byte[] row, int position) {
    int size = SIZES[row[position] & 0xFF];
    if (size != 0) {
      return position + size;
    }
    ByteReader body = body(row, position);
    return body.position() + body.remaining();
  }

  /** The value that starts at {@code position}. */
  public static @Nullable Object valueAt(byte[] row, int position) {
    int tag = row[position] & 0xFF;
    if (tag < SHORT_TEXT) {
      return (long) tag;
    }
    if (tag < INTEGER) {
      return new String(row, position + 1, tag - SHORT_TEXT, StandardCharsets.UTF_8);
    }
    if (tag < SMALL_NUMERIC) {
      return readSigned(row, position + 1, tag - INTEGER + 1);
    }
    if (tag < NULL) {
      return BigDecimal.valueOf(unscaledAt(row, position), scaleAt(row, position));
    }
    return switch (tag) {
      case NULL -> null;
      case FALSE -> false;
      case TRUE -> true;
      case DOUBLE -> Double.longBitsToDouble(readSigned(row, position + 1, 8));
      case UUID_VALUE -> new ByteReader(row, position + 1, 16).uuid();
      default -> sizedValue(tag, body(row, position));
    };
  }

  /** Whether the value is one that {@link #integerAt} can read. */
  public static boolean isInteger(byte[] row, int position) {
    int tag = row[position] & 0xFF;
    return tag < SHORT_TEXT || (tag >= INTEGER && tag < SMALL_NUMERIC);
  }

  public static long integerAt(byte[] row, int position) {
    int tag = row[position] & 0xFF;
    return tag < SHORT_TEXT ? tag : readSigned(row, position + 1, tag - INTEGER + 1);
  }

  /** False only if both rows have all these columns, with the same bytes. */
  public static boolean mayDifferIn(BitSet columns, byte[] one, byte[] other) {
    int at = 0;
    int otherAt = 0;
    for (int column = 0; column < columns.length(); column++) {
      if (at == one.length || otherAt == other.length) {
        return true;
      }
      int end = skip(one, at);
      int otherEnd = skip(other, otherAt);
      if (columns.get(column) && !Arrays.equals(one, at, end, other, otherAt, otherEnd)) {
        return true;
      }
      at = end;
      otherAt = otherEnd;
    }
    return false;
  }

  /** A bit for each column whose bytes differ, the top one for column 63 and all later. */
  public static long differingColumns(byte[] one, byte[] other) {
    long differing = 0;
    int at = 0;
    int otherAt = 0;
    for (int column = 0; at < one.length && otherAt < other.length; column++) {
      int end = skip(one, at);
      int otherEnd = skip(other, otherAt);
      if (!Arrays.equals(one, at, end, other, otherAt, otherEnd)) {
        differing |= 1L << Math.min(column, Long.SIZE - 1);
      }
      at = end;
      otherAt = otherEnd;
    }
    return at == one.length && otherAt == other.length ? differing : ALL_COLUMNS;
  }

  public static boolean isNull(byte[] row, int position) {
    return (row[position] & 0xFF) == NULL;
  }

  /** Copies the value's UTF-8, if it is text. */
  static boolean copyText(byte[] row, int position, ByteWriter out) {
    int tag = row[position] & 0xFF;
    if (tag >= SHORT_TEXT && tag < INTEGER) {
      out.raw(row, position + 1, tag - SHORT_TEXT);
      return true;
    }
    if (tag == LONG_TEXT) {
      ByteReader body = body(row, position);
      out.raw(row, body.position(), body.remaining());
    }
    return tag == LONG_TEXT;
  }

  /** Whether the value is a numeric that {@link #unscaledAt} and {@link #scaleAt} can read. */
  public static boolean isSmallNumeric(byte[] row, int position) {
    int tag = row[position] & 0xFF;
    return tag >= SMALL_NUMERIC && tag < NULL;
  }

  public static long unscaledAt(byte[] row, int position) {
    return readSigned(row, position + 2, (row[position] & 0xFF) - SMALL_NUMERIC + 1);
  }

  public static int scaleAt(byte[] row, int position) {
    return row[position + 1];
  }

  private static Object sizedValue(int tag, ByteReader body) {
    byte[] row = body.array();
    return switch (tag) {
      case LONG_TEXT -> new String(row, body.position(), body.remaining(), StandardCharsets.UTF_8);
      case LARGE_NUMERIC -> {
        int scale = (int) body.varLong();
        yield new BigDecimal(new BigInteger(row, body.position(), body.remaining()), scale);
      }
      case INTERVAL -> Interval.readFrom(ByteBuffer.wrap(row, body.position(), body.remaining()));
      case JSONB -> new Jsonb((String) sizedValue(LONG_TEXT, body));
      case OPAQUE -> new Opaque(body.raw(body.remaining()));
      case LIST -> Arrays.asList(decode(row, body.position(), body.remaining()));
      default -> throw ByteReader.malformed();
    };
  }

  private static ByteReader body(byte[] row, int position) {
    ByteReader in = new ByteReader(row, position + 1, row.length - position - 1);
    int length = in.varInt();
    return new ByteReader(row, in.skip(length), length);
  }

  private static void appendInteger(ByteWriter out, long value) {
    if (value >= 0 && value < SHORT_TEXT) {
      out.int8((int) value);
    } else {
      int size = signedSize(value);
      out.int8(INTEGER + size - 1).bigEndian(value, size);
    }
  }

  private static void appendText(ByteWriter out, byte[] utf8) {
    if (utf8.length < INTEGER - SHORT_TEXT) {
      out.int8(SHORT_TEXT + utf8.length).raw(utf8);
    } else {
      out.int8(LONG_TEXT).bytes(utf8);
    }
  }

  private static void appendNumeric(ByteWriter out, BigDecimal value) {
    int scale = value.scale();
    if (value.precision() <= 18 && scale == (byte) scale) {
      long unscaled = value.scaleByPowerOfTen(scale).longValue();
      int size = signedSize(unscaled);
      out.int8(SMALL_NUMERIC + size - 1).int8(scale).bigEndian(unscaled, size);
    } else {
      ByteWriter body = new ByteWriter().varLong(scale).raw(value.unscaledValue().toByteArray());
      out.int8(LARGE_NUMERIC).bytes(body.toBytes());
    }
  }

  private static int signedSize(long value) {
    return (Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63))) / 8 + 1;
  }

  private static long readSigned(byte[] row, int position, int size) {
    if (position + Long.BYTES <= row.length) {
      return (long) ByteWriter.LONGS.get(row, position) >> (Long.SIZE - 8 * size);
    }
    long value = row[position];
    for (int i = 1; i < size; i++) {
      value = value << 8 | (row[position + i] & 0xFF);
    }
    return value;
  }

  private static byte[] sizes() {
    byte[] sizes = new byte[256];
    Arrays.fill(sizes, 0, SHORT_TEXT, (byte) 1);
    for (int tag = SHORT_TEXT; tag < INTEGER; tag++) {
      sizes[tag] = (byte) (1 + tag - SHORT_TEXT);
    }
    for (int i = 0; i < Long.BYTES; i++) {
      sizes[INTEGER + i] = (byte) (2 + i);
      sizes[SMALL_NUMERIC + i] = (byte) (3 + i);
    }
    Arrays.fill(sizes, NULL, DOUBLE, (byte) 1);
    sizes[DOUBLE] = 9;
    sizes[UUID_VALUE] = 17;
    return sizes;
  }
}
