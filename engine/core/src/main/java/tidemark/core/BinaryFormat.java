package tidemark.core;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's binary form of each type. */
public final class BinaryFormat {
  private static final int NUMERIC_NEGATIVE = 0x4000;
  private static final int NUMERIC_NOT_FINITE = 0xC000;

  /** In base 10,000. */
  private static final int DIGITS_IN_LONG = 4;

  private BinaryFormat() {}

  public static Object parse(SqlType type, byte[] bytes, int offset, int length) {
    if (type == SqlType.NAME && length > TextFormat.MAX_NAME_BYTES) {
      throw new SqlException("42622", "identifier too long");
    }
    if (type.isText()
        || type.isParameterText()
        || type == SqlType.UNKNOWN
        || type == SqlType.ENUM) {
      return TextFormat.utf8(bytes, offset, length);
    }
    if (type.isJson()) {
      int header = type == SqlType.JSONB ? 1 : 0;
      require(header == 0 || (length > 0 && bytes[offset] == Jsonb.VERSION), type);
      return TextFormat.parse(type, bytes, offset + header, length - header, ZoneOffset.UTC);
    }
    if (type == SqlType.BYTEA) {
      return ByteaText.of(bytes, offset, length);
    }
    ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
    try {
      Object value = read(type, in);
      require(!in.hasRemaining(), type);
      return value;
    } catch (BufferUnderflowException e) {
      throw ByteReader.malformed();
    }
  }

  /** Writes the value, with no length. */
  public static void write(ByteWriter out, SqlType type, Object value) {
    switch (type) {
      case SMALLINT, INTEGER, BIGINT, TIMESTAMP, TIMESTAMPTZ ->
          out.bigEndian((Long) value, type.length());
      case UNKNOWN, TEXT, VARCHAR, BPCHAR, NAME -> TextFormat.write(out, (String) value);
      case BOOLEAN -> out.bool((Boolean) value);
      case ENUM, JSON -> TextFormat.write(out, (String) value);
      case JSONB -> TextFormat.write(out.int8(Jsonb.VERSION), ((Jsonb) value).text());
      case INTERVAL -> ((Interval) value).writeTo(out);
      case REAL -> out.bigEndian(Float.floatToIntBits(((Double) value).floatValue()), Float.BYTES);
      case BYTEA -> out.raw(ByteaText.bytes((String) value));
      case TIME -> out.int64((Long) value);
      case OPAQUE -> out.raw(((Opaque) value).bytes());
      case DOUBLE -> out.int64(Double.doubleToLongBits((Double) value));
      case NUMERIC -> writeNumeric(out, (BigDecimal) value);
      case DATE -> out.bigEndian(Math.clamp((Long) value, Integer.MIN_VALUE, Integer.MAX_VALUE), 4);
      case UUID -> out.uuid((UUID) value);
      default -> writeArray(out, type.element(), (List<?>) value);
    }
  }

  /** The same, for a value that is not null in an encoded row. Text need not be decoded. */
  public static void writeStored(ByteWriter out, SqlType type, byte[] row, int position) {
    if (Rows.isInteger(row, position)) {
      write(out, type, Rows.integerAt(row, position));
    } else if (type == SqlType.BYTEA || !Rows.copyText(row, position, out)) {
      write(out, type, Objects.requireNonNull(Rows.valueAt(row, position)));
    }
  }

  private static Object read(SqlType type, ByteBuffer in) {
    return switch (type) {
      case BOOLEAN -> in.get() != 0;
      case SMALLINT -> (long) in.getShort();
      case INTEGER -> (long) in.getInt();
      case BIGINT -> in.getLong();
      case DOUBLE -> in.getDouble();
      case REAL -> (double) in.getFloat();
      case TIME -> TimeOfDay.checked(in.getLong());
      case OPAQUE -> throw ValueErrors.opaque();
      case NUMERIC -> readNumeric(in);
      case DATE -> readDate(in.getInt());
      case TIMESTAMP, TIMESTAMPTZ -> {
        long micros = in.getLong();
        yield DateTimes.isFinite(micros) ? DateTimes.checkedTimestamp(micros) : micros;
      }
      case INTERVAL -> Interval.readFrom(in);
      case UUID -> new UUID(in.getLong(), in.getLong());
      default -> readArray(type, in);
    };
  }

  private static long readDate(int days) {
    return switch (days) {
      case Integer.MAX_VALUE -> DateTimes.INFINITY;
      case Integer.MIN_VALUE -> DateTimes.MINUS_INFINITY;
      default -> DateTimes.checkedDate(days);
    };
  }

  /** A count of base-10,000 digits, the first one's weight, a sign, the scale, then the digits. */
  private static BigDecimal readNumeric(ByteBuffer in) {
    int count = in.getChar();
    int weight = in.getShort();
    int sign = in.getChar();
    int scale = in.getChar();
    if (sign >= NUMERIC_NOT_FINITE) {
      throw ValueErrors.nonFiniteNumeric();
    }
    require(sign == 0 || sign == NUMERIC_NEGATIVE, SqlType.NUMERIC);
    if (scale > Arithmetic.MAX_SCALE || 4 * count > NumberText.MAX_NUMERIC_CHARS) {
      throw ValueErrors.longNumeric();
    }
    long small = 0;
    StringBuilder digits = count > DIGITS_IN_LONG ? new StringBuilder() : null;
    for (int i = 0; i < count; i++) {
      int digit = in.getChar();
      require(digit < 10_000, SqlType.NUMERIC);
      if (digits == null) {
        small = 10_000 * small + digit;
      } else {
        digits.append(Integer.toString(10_000 + digit), 1, 5);
      }
    }
    int fraction = 4 * (count - 1 - weight);
    BigDecimal size =
        digits == null
            ? BigDecimal.valueOf(small, fraction)
            : new BigDecimal(new BigInteger(digits.toString()), fraction);
    BigDecimal value = sign == 0 ? size : size.negate();
    return Arithmetic.checked(value).setScale(scale, RoundingMode.DOWN);
  }

  private static void writeNumeric(ByteWriter out, BigDecimal value) {
    String digits = value.unscaledValue().abs().toString();
    int weight = Arithmetic.weight(value);
    // The first group of four starts this far before the first decimal digit.
    int start = digits.length() - value.scale() - 4 * (weight + 1);
    int end = digits.length();
    while (end > 0 && digits.charAt(end - 1) == '0') {
      end--;
    }
    int count = end == 0 ? 0 : Math.ceilDiv(end - start, 4);
    out.bigEndian(count, 2).bigEndian(weight, 2);
    out.bigEndian(value.signum() < 0 ? NUMERIC_NEGATIVE : 0, 2).bigEndian(value.scale(), 2);
    for (int group = start; group < start + 4 * count; group += 4) {
      int digit = 0;
      for (int i = group; i < group + 4; i++) {
        digit = 10 * digit + (i >= 0 && i < end ? digits.charAt(i) - '0' : 0);
      }
      out.bigEndian(digit, 2);
    }
  }

  private static List<@Nullable Object> readArray(SqlType type, ByteBuffer in) {
    int dimensions = in.getInt();
    int hasNulls = in.getInt();
    require(dimensions >= 0 && (hasNulls == 0 || hasNulls == 1), type);
    if (in.getInt() != type.element().oid()) {
      throw new SqlException(
          "42804", "binary data has the wrong element type for " + type.sqlName());
    }
    if (dimensions > 1) {
      throw ValueErrors.unsupported("an array of arrays");
    }
    List<@Nullable Object> values = new ArrayList<>();
    if (dimensions == 0) {
      return values;
    }
    int count = in.getInt();
    require(count >= 0, type);
    ValueErrors.checkArrayLength(count);
    if (in.getInt() != 1 && count > 0) {
      throw ValueErrors.unsupported("an array whose first element is not number 1");
    }
    for (int i = 0; i < count; i++) {
      int length = in.getInt();
      require(length >= -1 && length <= in.remaining(), type);
      if (length < 0) {
        values.add(null);
      } else {
        byte[] element = new byte[length];
        in.get(element);
        values.add(parse(type.element(), element, 0, length));
      }
    }
    return values;
  }

  private static void writeArray(ByteWriter out, SqlType element, List<?> values) {
    out.bigEndian(values.isEmpty() ? 0 : 1, 4);
    out.bigEndian(values.stream().anyMatch(Objects::isNull) ? 1 : 0, 4).bigEndian(element.oid(), 4);
    if (!values.isEmpty()) {
      out.bigEndian(values.size(), 4).bigEndian(1, 4);
    }
    ByteWriter item = new ByteWriter();
    for (Object value : values) {
      if (value == null) {
        out.bigEndian(-1, 4);
      } else {
        item.clear();
        write(item, element, value);
        out.bigEndian(item.size(), 4).raw(item.array(), 0, item.size());
      }
    }
  }

  private static void require(boolean wellFormed, SqlType type) {
    if (!wellFormed) {
      throw new SqlException("22P03", "incorrect binary data format for type " + type.sqlName());
    }
  }
}
