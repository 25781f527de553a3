package tidemark.core;

/** The errors that values cause, with PostgreSQL's codes. */
final class ValueErrors {
  private static final int MAX_QUOTED_CHARS = 200;
  private static final int MAX_ARRAY_ELEMENTS = 100_000;

  private ValueErrors() {}

  static SqlException nulInText() {
    return new SqlException("22021", "invalid byte sequence for encoding \"UTF8\": 0x00");
  }

  static SqlException invalidUtf8() {
    return new SqlException("22021", "invalid byte sequence for encoding \"UTF8\"");
  }

  static SqlException syntax(SqlType type, String text) {
    String state = type.isTemporal() ? "22007" : "22P02";
    return new SqlException(
        state, "invalid input syntax for type " + type.sqlName() + ": " + quote(text));
  }

  static SqlException outOfRange(SqlType type) {
    return new SqlException(
        type.isTemporal() ? "22008" : "22003", type.sqlName() + " out of range");
  }

  static SqlException outOfRange(SqlType type, String text) {
    return new SqlException(
        type.isTemporal() ? "22008" : "22003",
        "value " + quote(text) + " is out of range for type " + type.sqlName());
  }

  static SqlException numericOverflow() {
    return new SqlException("22003", "value overflows numeric format");
  }

  /** For a number that PostgreSQL would hold. */
  static SqlException longNumeric() {
    return unsupported(
        "a numeric of more than %d digits before the point or %d after"
            .formatted(Arithmetic.MAX_WHOLE_DIGITS, Arithmetic.MAX_SCALE));
  }

  /** Decoded elements are many times the size of their text, so a message's size is no bound. */
  static void checkArrayLength(int elements) {
    if (elements > MAX_ARRAY_ELEMENTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "an array may have " + MAX_ARRAY_ELEMENTS + " elements at most");
    }
  }

  static SqlException opaque() {
    return unsupported("computing on a type that is only carried");
  }

  static SqlException nonFiniteNumeric() {
    return unsupported("a numeric NaN or infinity");
  }

  static SqlException unsupported(String construct) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported");
  }

  static String quote(String text) {
    boolean cut = text.length() > MAX_QUOTED_CHARS;
    return '"' + (cut ? text.substring(0, MAX_QUOTED_CHARS) + "..." : text) + '"';
  }
}
