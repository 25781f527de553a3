package tidemark.conformance;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import tidemark.core.SqlType;

/** The text of values: mostly from a few, so that they collide, and sometimes extreme. */
final class Samples {
  static final List<SqlType> TYPES =
      Arrays.stream(SqlType.values())
          .filter(
              t ->
                  t != SqlType.UNKNOWN
                      && t.isIndexable()
                      && !t.isParameterText()
                      && !t.isMirrored())
          .toList();

  static final List<String> ZONES =
      List.of("UTC", "Europe/Berlin", "America/New_York", "Asia/Kolkata", "Australia/Lord_Howe");

  private Samples() {}

  static String of(SqlType type, Dice dice) {
    return dice.percent(88) ? common(type, dice) : extreme(type, dice);
  }

  static String common(SqlType type, Dice dice) {
    return switch (type) {
      case BOOLEAN -> dice.pick("t", "false");
      case SMALLINT, INTEGER, BIGINT -> Integer.toString(dice.between(-2, 9));
      case DOUBLE -> dice.pick("0", "1", "-1.5", "2", "2.5", "0.1", "7.1", "3");
      case NUMERIC -> dice.pick("0", "1", "1.0", "-1.5", "2", "2.50", "7.1", "7.10", "0.005", "3");
      case DATE -> "2027-03-2" + dice.between(5, 9);
      case TIMESTAMP -> common(SqlType.DATE, dice) + dice.pick("", " 02:30", " 23:59:59.9995");
      case TIMESTAMPTZ -> common(SqlType.TIMESTAMP, dice) + dice.pick("", " +00", " -05:30");
      case UUID ->
          dice.pick("00", "7f", "80", "ff")
              + "eebc99-9c0b-4ef8-"
              + dice.pick("0", "b")
              + "b6d-6bb9bd380a11";
      default -> dice.pick("", "a", "A", "ab", "abc", "b", "b ", "Ba", "é", "a%", "1");
    };
  }

  private static String extreme(SqlType type, Dice dice) {
    return switch (type) {
      case BOOLEAN -> dice.pick("yes", "OFF", "1", " n ");
      case SMALLINT -> dice.pick("32767", "-32768", "127", "128", "-256", "-257");
      case INTEGER -> dice.pick("2147483647", "-2147483648", "65536", "255", "256", "40000");
      case BIGINT ->
          dice.pick(
              "9223372036854775807", "-9223372036854775808", "4294967296", "9007199254740993");
      case DOUBLE ->
          dice.pick(
              "NaN", "Infinity", "-Infinity", "-0", "1e308", "5e-324", "1e15", "9007199254740992");
      case NUMERIC ->
          dice.pick("99999.995", "-0.000001", "12345678901234567890.123", "1e30", "9999", "10000");
      case DATE -> dice.pick("1999-12-31", "2000-02-29", "0001-01-01 BC", "infinity", "1969-07-20");
      case TIMESTAMP, TIMESTAMPTZ ->
          dice.pick("1999-12-31 23:59:59.5", "2027-10-31 02:30", "-infinity", "2027-11-07 01:30");
      case UUID ->
          dice.pick("00000000000000000000000000000000", "{FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF}");
      default ->
          dice.pick(
              "it's", "😀", "\uFFFD", "a\\b", "a_c", "É", "x".repeat(70), "ab    ", "\"q\", {}");
    };
  }

  static String quote(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
