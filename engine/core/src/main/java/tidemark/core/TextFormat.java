package tidemark.core;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/** PostgreSQL's text form of each type, with ISO dates and shortest exact doubles. */
public final class TextFormat {
  static final int MAX_NAME_BYTES = 63;

  private TextFormat() {}

  /** Whether the type's text is read and written in the connection's time zone. */
  public static boolean dependsOnZone(SqlType type) {
    return type == SqlType.TIMESTAMPTZ || type == SqlType.TIMESTAMPTZ_ARRAY;
  }

  public static Object parse(SqlType type, byte[] utf8, int offset, int length, ZoneId zone) {
    return switch (type) {
      case SMALLINT, INTEGER, BIGINT -> NumberText.parseInteger(type, utf8, offset, length);
      default -> parse(type, utf8(utf8, offset, length), zone);
    };
  }

  public static Object parse(SqlType type, String text, ZoneId zone) {
    return switch (type) {
      case UNKNOWN, TEXT, VARCHAR, BPCHAR, ENUM -> checked(text);
      case REAL -> NumberText.parseReal(text);
      case BYTEA -> ByteaText.parse(checked(text));
      case TIME -> TimeOfDay.parse(text);
      case OPAQUE -> throw ValueErrors.opaque();
      case NAME -> cutToName(checked(text));
      case BOOLEAN -> parseBoolean(text);
      case SMALLINT, INTEGER, BIGINT -> NumberText.parseInteger(type, text);
      case DOUBLE -> NumberText.parseDouble(text);
      case NUMERIC -> NumberText.parseNumeric(text);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parse(type, text, zone);
      case UUID -> parseUuid(text);
      case INTERVAL -> IntervalText.parse(text);
      case JSON -> Json.checked(checked(text));
      case JSONB -> Jsonb.of(Json.checked(checked(text)));
      case REGCLASS, REGTYPE, REGNAMESPACE, INT2VECTOR ->
          throw ValueErrors.unsupported("a string as a " + type.sqlName());
      default -> ArrayText.parse(type.element(), text, zone);
    };
  }

  /** Decodes a client's bytes, and throws 22021 unless they are UTF-8 with no zero byte. */
  public static String utf8(byte[] bytes, int offset, int length) {
    String text = new String(bytes, offset, length, StandardCharsets.UTF_8);
    // The fast decoder replaces bad bytes, so only text with a replacement needs the strict one.
    if (text.indexOf('\uFFFD') >= 0) {
      try {
        StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length));
      } catch (CharacterCodingException e) {
        throw ValueErrors.invalidUtf8();
      }
    }
    return checked(text);
  }

  public static String format(SqlType type, Object value, ZoneId zone) {
    if (value instanceof String text) {
      return text;
    }
    ByteWriter out = new ByteWriter(48);
    write(out, type, value, zone);
    return new String(out.array(), 0, out.size(), StandardCharsets.UTF_8);
  }

  /** Writes the value's text as UTF-8, with no length. */
  public static void write(ByteWriter out, SqlType type, Object value, ZoneId zone) {
    switch (type) {
      case SMALLINT, INTEGER, BIGINT -> NumberText.writeInteger(out, (Long) value);
      case UNKNOWN, TEXT, VARCHAR, BPCHAR, NAME, UUID -> write(out, value.toString());
      case ENUM, BYTEA, JSON -> write(out, (String) value);
      case JSONB -> write(out, ((Jsonb) value).text());
      case INTERVAL -> write(out, IntervalText.format((Interval) value));
      case REAL -> write(out, NumberText.formatReal(((Double) value).floatValue()));
      case TIME -> DateTimeWriter.writeTime(out, (Long) value);
      case OPAQUE -> throw ValueErrors.opaque();
      case BOOLEAN -> out.int8((Boolean) value ? 't' : 'f');
      case DOUBLE -> write(out, NumberText.formatDouble((Double) value));
      case NUMERIC -> write(out, ((BigDecimal) value).toPlainString());
      case DATE, TIMESTAMP, TIMESTAMPTZ -> DateTimeWriter.write(out, type, (Long) value, zone);
      case REGCLASS, REGTYPE, REGNAMESPACE, INT2VECTOR ->
          throw ValueErrors.unsupported("this use of a " + type.sqlName());
      default -> ArrayText.write(out, type.element(), (List<?>) value, zone);
    }
  }

  /** The same, for a value that is not null in an encoded row. Most need not be decoded. */
  public static void writeStored(
      ByteWriter out, SqlType type, byte[] row, int position, ZoneId zone) {
    if (!Rows.isInteger(row, position)) {
      if (!Rows.copyText(row, position, out)) {
        write(out, type, Objects.requireNonNull(Rows.valueAt(row, position)), zone);
      }
    } else if (type == SqlType.DATE || type == SqlType.TIMESTAMP || type == SqlType.TIMESTAMPTZ) {
      DateTimeWriter.write(out, type, Rows.integerAt(row, position), zone);
    } else if (type == SqlType.TIME) {
      DateTimeWriter.writeTime(out, Rows.integerAt(row, position));
    } else {
      NumberText.writeInteger(out, Rows.integerAt(row, position));
    }
  }

  /** A value's text as it stands in an array's. */
  public static String arrayItem(String text) {
    return ArrayText.quoted(text);
  }

  /** A zone's offset as it stands after a time. */
  public static String offset(int seconds) {
    ByteWriter out = new ByteWriter(16);
    DateTimeWriter.writeOffset(out, seconds);
    return utf8(out.array(), 0, out.size());
  }

  static void write(ByteWriter out, String text) {
    out.raw(text.getBytes(StandardCharsets.UTF_8));
  }

  static boolean isSpace(int character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  /** The text without the ASCII white space around it. */
  static String trim(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isSpace(text.charAt(start))) {
      start++;
    }
    while (end > start && isSpace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  private static String checked(String text) {
    if (text.indexOf(0) >= 0) {
      throw ValueErrors.nulInText();
    }
    return text;
  }

  private static String cutToName(String text) {
    CharBuffer chars = CharBuffer.wrap(text);
    StandardCharsets.UTF_8.newEncoder().encode(chars, ByteBuffer.allocate(MAX_NAME_BYTES), true);
    return text.substring(0, chars.position());
  }

  private static boolean parseBoolean(String text) {
    return switch (Comparisons.lower(trim(text))) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default -> throw ValueErrors.syntax(SqlType.BOOLEAN, text);
    };
  }

  /** Takes 32 hex digits, perhaps in braces, with a hyphen allowed between any groups of four. */
  private static UUID parseUuid(String text) {
    boolean braced = text.startsWith("{") && text.endsWith("}");
    int position = braced ? 1 : 0;
    int end = text.length() - position;
    long high = 0;
    long low = 0;
    for (int digit = 0; digit < 32; digit++) {
      if (digit > 0 && digit % 4 == 0 && text.startsWith("-", position)) {
        position++;
      }
      if (position >= end || !HexFormat.isHexDigit(text.charAt(position))) {
        throw ValueErrors.syntax(SqlType.UUID, text);
      }
      high = high << 4 | low >>> 60;
      low = low << 4 | HexFormat.fromHexDigit(text.charAt(position++));
    }
    if (position != end) {
      throw ValueErrors.syntax(SqlType.UUID, text);
    }
    return new UUID(high, low);
  }
}
