package tidemark.core;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of index keys. Keys compare as unsigned bytes in the order in which their columns
 * compare in SQL, with NULL last, and equal values have equal bytes. Each column starts with a tag
 * below 0xFF and marks its own end, so no column's bytes are a prefix of another's.
 */
public final class Keys {
  public static final int PARTITIONS = 64;

  private static final int FALSE = 0x02;
  private static final int TRUE = 0x03;

  /** The tag of an integer is this plus its size in bytes, or minus that if it is negative. */
  private static final int INTEGER_ZERO = 0x18;

  private static final int DOUBLE = 0x30;
  private static final int NUMERIC_NEGATIVE = 0x38;
  private static final int NUMERIC_ZERO = 0x39;
  private static final int NUMERIC_POSITIVE = 0x3A;
  private static final int TEXT = 0x40;
  private static final int UUID_VALUE = 0x50;
  private static final int LIST = 0x60;
  private static final int END_OF_LIST = 0x01;
  private static final int NULL = 0xFE;

  private static final int EXPONENT_BYTES = 3;
  private static final int EXPONENT_BIAS = 1 << 23;

  private Keys() {}

  /** The key with these columns. */
  public static byte[] of(@Nullable Object... columns) {
    ByteWriter out = new ByteWriter(32);
    for (Object column : columns) {
      append(out, column);
    }
    return out.toBytes();
  }

  public static void append(ByteWriter out, @Nullable Object value) {
    switch (value) {
      case null -> out.int8(NULL);
      case Long integer -> appendInteger(out, integer);
      case String text -> appendTextPrefix(out, text).int8(0);
      case BigDecimal numeric -> appendNumeric(out, numeric);
      case Boolean truth -> out.int8(truth ? TRUE : FALSE);
      case Double real -> {
        // Adding zero turns -0.0 into 0.0.
        long bits = Double.doubleToLongBits(real + 0.0);
        out.int8(DOUBLE).int64(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
      }
      case UUID uuid -> out.int8(UUID_VALUE).uuid(uuid);
      // No index has the rest. They are only hashed and sorted by.
      case Interval _, Jsonb _ -> append(out, Comparisons.normalize(value));
      case List<?> list -> {
        out.int8(LIST);
        list.forEach(element -> append(out, element));
        out.int8(END_OF_LIST);
      }
      default -> throw new IllegalArgumentException("not a key value: " + value.getClass());
    }
  }

  /**
   * Writes the bytes shared by every text column that starts with {@code prefix}. The byte that
   * follows them is below 0xFF, so {@link KeyRange#prefix} gives the range of those columns.
   */
  public static ByteWriter appendTextPrefix(ByteWriter out, String prefix) {
    if (prefix.indexOf(0) >= 0) {
      throw ValueErrors.nulInText();
    }
    return out.int8(TEXT).raw(prefix.getBytes(StandardCharsets.UTF_8));
  }

  /** The length of the first column, or 0 if these bytes do not start with a whole column. */
  public static int firstColumnLength(byte[] key, int offset, int length) {
    if (length == 0) {
      return 0;
    }
    int tag = key[offset] & 0xFF;
    int integerSize = Math.abs(tag - INTEGER_ZERO);
    int size =
        integerSize <= Long.BYTES
            ? 1 + integerSize
            : switch (tag) {
              case FALSE, TRUE, NUMERIC_ZERO, NULL -> 1;
              case DOUBLE -> 9;
              case UUID_VALUE -> 17;
              case TEXT -> lengthThrough(0, key, offset, 1, length);
              case NUMERIC_POSITIVE -> lengthThrough(0, key, offset, 1 + EXPONENT_BYTES, length);
              case NUMERIC_NEGATIVE -> lengthThrough(-1, key, offset, 1 + EXPONENT_BYTES, length);
              default -> 0;
            };
    return size <= length ? size : 0;
  }

  /** The length of the first column if every key of the range has the same one, else 0. */
  public static int groupLength(KeyRange range) {
    byte[] low = range.low();
    byte[] high = range.high();
    int length = firstColumnLength(low, 0, low.length);
    return length <= high.length && Arrays.equals(low, 0, length, high, 0, length) ? length : 0;
  }

  /** How many whole columns the bytes start with. */
  public static int countColumns(byte[] key) {
    return countColumns(key, key.length);
  }

  /** How many columns are the same in every key of a range. */
  public static int countSharedColumns(KeyRange range) {
    int shared = Arrays.mismatch(range.low(), range.high());
    return countColumns(range.low(), Math.max(0, shared));
  }

  private static int countColumns(byte[] key, int end) {
    int count = 0;
    for (int at = 0, length; (length = firstColumnLength(key, at, end - at)) > 0; at += length) {
      count++;
    }
    return count;
  }

  /** A 64-bit hash that is the same in every process. It does not resist chosen collisions. */
  public static long hash(byte[] bytes, int offset, int length) {
    long hash = 0x9E3779B97F4A7C15L * (length + 1);
    int position = offset;
    int end = offset + length;
    for (; end - position > Long.BYTES; position += Long.BYTES) {
      hash = mix(hash ^ (long) ByteWriter.LONGS.get(bytes, position));
    }
    long tail = 0;
    for (; position < end; position++) {
      tail = tail << 8 | (bytes[position] & 0xFF);
    }
    return mix(hash ^ tail);
  }

  /** The finalizer of SplitMix64: a bijection in which every input bit moves every output bit. */
  public static long mix(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  /** The log partition of a row, from the first column of its primary key. */
  public static int partition(byte[] primaryKey) {
    int length = firstColumnLength(primaryKey, 0, primaryKey.length);
    return (int) hash(primaryKey, 0, length) & (PARTITIONS - 1);
  }

  /** The whole columns that the bytes start with. A numeric comes back with no trailing zeros. */
  public static List<@Nullable Object> decode(byte[] key) {
    List<@Nullable Object> columns = new ArrayList<>();
    int position = 0;
    int length;
    while ((length = firstColumnLength(key, position, key.length - position)) > 0) {
      columns.add(decodeColumn(new ByteReader(key, position, length)));
      position += length;
    }
    return columns;
  }

  /** What follows the whole columns of a bound, if that is from {@link #appendTextPrefix}. */
  static @Nullable String trailingTextPrefix(byte[] bound) {
    int position = 0;
    for (int length = -1; length != 0; position += length) {
      length = firstColumnLength(bound, position, bound.length - position);
    }
    if (position == bound.length || bound[position] != TEXT) {
      return null;
    }
    int end = bound[bound.length - 1] == (byte) 0xFF ? bound.length - 1 : bound.length;
    return new String(bound, position + 1, end - position - 1, StandardCharsets.UTF_8);
  }

  private static @Nullable Object decodeColumn(ByteReader in) {
    int tag = in.int8();
    return switch (tag) {
      case NULL -> null;
      case FALSE -> false;
      case TRUE -> true;
      case DOUBLE -> {
        long bits = in.int64();
        yield Double.longBitsToDouble(bits < 0 ? bits ^ Long.MIN_VALUE : ~bits);
      }
      case UUID_VALUE -> in.uuid();
      case TEXT -> new String(in.raw(in.remaining() - 1), StandardCharsets.UTF_8);
      case NUMERIC_ZERO -> BigDecimal.ZERO;
      case NUMERIC_POSITIVE -> decodeMagnitude(in, 0);
      case NUMERIC_NEGATIVE -> decodeMagnitude(in, 0xFF).negate();
      default -> {
        long value = tag < INTEGER_ZERO ? -1 : 0;
        while (in.remaining() > 0) {
          value = value << 8 | in.int8();
        }
        yield value;
      }
    };
  }

  private static void appendInteger(ByteWriter out, long value) {
    int size = (Long.SIZE + 7 - Long.numberOfLeadingZeros(value < 0 ? ~value | 1 : value)) / 8;
    out.int8(value < 0 ? INTEGER_ZERO - size : INTEGER_ZERO + size).bigEndian(value, size);
  }

  /** The decimal exponent, the digits in pairs and a zero; all inverted for a negative number. */
  private static void appendNumeric(ByteWriter out, BigDecimal value) {
    if (value.signum() == 0) {
      out.int8(NUMERIC_ZERO);
      return;
    }
    int invert = value.signum() < 0 ? -1 : 0;
    String digits = value.unscaledValue().abs().toString();
    int exponent = digits.length() - value.scale();
    int count = digits.length();
    while (digits.charAt(count - 1) == '0') {
      count--;
    }
    out.int8(invert == 0 ? NUMERIC_POSITIVE : NUMERIC_NEGATIVE);
    out.bigEndian((exponent + EXPONENT_BIAS) ^ invert, EXPONENT_BYTES);
    for (int i = 0; i < count; i += 2) {
      int pair = 10 * (digits.charAt(i) - '0') + (i + 1 < count ? digits.charAt(i + 1) - '0' : 0);
      out.int8((pair + 1) ^ invert);
    }
    out.int8(invert);
  }

  private static BigDecimal decodeMagnitude(ByteReader in, int invert) {
    int exponent = 0;
    for (int i = 0; i < EXPONENT_BYTES; i++) {
      exponent = exponent << 8 | (in.int8() ^ invert);
    }
    StringBuilder digits = new StringBuilder("0.");
    while (in.remaining() > 1) {
      int pair = (in.int8() ^ invert) - 1;
      digits.append(pair / 10).append(pair % 10);
    }
    BigDecimal value =
        new BigDecimal(digits.toString())
            .scaleByPowerOfTen(exponent - EXPONENT_BIAS)
            .stripTrailingZeros();
    return value.scale() < 0 ? value.setScale(0) : value;
  }

  private static int lengthThrough(int terminator, byte[] key, int offset, int from, int length) {
    for (int i = from; i < length; i++) {
      if (key[offset + i] == terminator) {
        return i + 1;
      }
    }
    return 0;
  }
}
