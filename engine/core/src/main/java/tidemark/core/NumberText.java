package tidemark.core;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text of integers, numerics and doubles. */
final class NumberText {
  static final int MAX_NUMERIC_CHARS = Arithmetic.MAX_WHOLE_DIGITS + Arithmetic.MAX_SCALE + 16;

  /** No number of this many digits overflows a long. */
  private static final int MAX_SAFE_DIGITS = 18;

  /** Forms that PostgreSQL takes where its C library does. */
  private static final Pattern C_LIBRARY_DOUBLE =
      Pattern.compile(
          "(?i)[+-]?(0x(\\p{XDigit}++\\.?|\\.\\p{XDigit})\\p{XDigit}*+(p[+-]?\\d+)?|nan\\(\\w*\\))");

  private NumberText() {}

  static long parseInteger(SqlType type, String text) {
    String number = TextFormat.trim(text);
    int radix = radix(number);
    String digits = wholeDigits(number, radix);
    if (digits == null) {
      throw overflowsEarly(type, number)
          ? ValueErrors.outOfRange(type, text)
          : ValueErrors.syntax(type, text);
    }
    long value;
    try {
      value = Long.parseLong(digits, radix);
    } catch (NumberFormatException e) {
      throw ValueErrors.outOfRange(type, text);
    }
    if (!Arithmetic.fits(type, value)) {
      throw ValueErrors.outOfRange(type, text);
    }
    return value;
  }

  /** Like {@link #parseInteger}, and quicker for plain digits. */
  static long parseInteger(SqlType type, byte[] utf8, int offset, int length) {
    long value = 0;
    boolean plain = length > 0 && length <= MAX_SAFE_DIGITS;
    for (int i = offset; plain && i < offset + length; i++) {
      plain = utf8[i] >= '0' && utf8[i] <= '9';
      value = 10 * value + utf8[i] - '0';
    }
    return plain && Arithmetic.fits(type, value)
        ? value
        : parseInteger(type, TextFormat.utf8(utf8, offset, length));
  }

  static BigDecimal parseNumeric(String text) {
    String trimmed = TextFormat.trim(text);
    int radix = radix(trimmed);
    String number = radix == 10 ? ungrouped(trimmed, radix) : wholeDigits(trimmed, radix);
    if (number == null || (radix == 10 && !isDecimal(number))) {
      Double special = special(trimmed);
      boolean signedNan = special != null && special.isNaN() && afterSign(trimmed, 0) > 0;
      throw special != null && !signedNan
          ? ValueErrors.nonFiniteNumeric()
          : ValueErrors.syntax(SqlType.NUMERIC, text);
    }
    if (number.length() > MAX_NUMERIC_CHARS) {
      throw ValueErrors.longNumeric();
    }
    try {
      return Arithmetic.checked(
          radix == 10 ? new BigDecimal(number) : new BigDecimal(new BigInteger(number, radix)));
    } catch (NumberFormatException exponentTooLarge) {
      throw ValueErrors.numericOverflow();
    }
  }

  static double parseDouble(String text) {
    String number = TextFormat.trim(text);
    if (!isDecimal(number)) {
      Double special = special(number);
      if (special == null) {
        throw C_LIBRARY_DOUBLE.matcher(number).matches()
            ? ValueErrors.unsupported("a double written as " + ValueErrors.quote(text))
            : ValueErrors.syntax(SqlType.DOUBLE, text);
      }
      return special;
    }
    double value = Double.parseDouble(number);
    if (Double.isInfinite(value) || (value == 0 && !isZero(number))) {
      throw ValueErrors.outOfRange(SqlType.DOUBLE, text);
    }
    return value;
  }

  static double parseReal(String text) {
    double wide = parseDouble(text);
    // Narrowing the double would round twice.
    float value = Double.isFinite(wide) ? Float.parseFloat(TextFormat.trim(text)) : (float) wide;
    if (Float.isInfinite(value) != Double.isInfinite(wide) || (value == 0 && wide != 0)) {
      throw ValueErrors.outOfRange(SqlType.REAL, text);
    }
    return value;
  }

  static void writeInteger(ByteWriter out, long value) {
    if (value == Long.MIN_VALUE) {
      TextFormat.write(out, Long.toString(value));
    } else if (value < 0) {
      writeDigits(out.int8('-'), -value, 1);
    } else {
      writeDigits(out, value, 1);
    }
  }

  /** Writes a value that is not negative, with leading zeros up to {@code width} digits. */
  static void writeDigits(ByteWriter out, long value, int width) {
    if (value >= 100_000_000) {
      writeDigits(out, value / 100_000_000, width - 8);
      writeDigits(out, value % 100_000_000, 8);
      return;
    }
    // Up to eight digits are packed in one long, so that they take one write.
    long packed = 0;
    int count = 0;
    for (int rest = (int) value; rest != 0 || count < width; rest /= 10) {
      packed |= (long) ('0' + rest % 10) << (8 * count++);
    }
    out.bigEndian(packed, count);
  }

  static String formatDouble(double value) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    String sign = Double.doubleToRawLongBits(value) < 0 ? "-" : "";
    double magnitude = Math.abs(value);
    if (magnitude >= 1e-3 && magnitude < 1e7) {
      String plain = Double.toString(value);
      return plain.endsWith(".0") ? plain.substring(0, plain.length() - 2) : plain;
    }
    return layOut(sign, shortest(magnitude), 15);
  }

  static String formatReal(float value) {
    float magnitude = Math.abs(value);
    if (value == 0 || !Float.isFinite(value)) {
      return formatDouble(value);
    }
    BigDecimal digits =
        magnitude >= Float.MIN_NORMAL && magnitude < 0x1p24
            ? new BigDecimal(Float.toString(magnitude))
            : shortest(magnitude, Math.nextDown(magnitude), Math.ulp(magnitude));
    return layOut(value < 0 ? "-" : "", digits, 6);
  }

  private static String layOut(String sign, BigDecimal digits, int plainDigits) {
    BigDecimal decimal = digits.stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    if (exponent >= -4 && exponent < plainDigits) {
      return sign + decimal.toPlainString();
    }
    return sign
        + decimal.scaleByPowerOfTen(-exponent).toPlainString()
        + (exponent < 0 ? "e-" : "e+")
        + (Math.abs(exponent) < 10 ? "0" : "")
        + Math.abs(exponent);
  }

  /**
   * The shortest decimal that is strictly nearer to this double than to any other. Java's own
   * choice differs in two places: it may lie exactly halfway (1e23), and it has at least two
   * digits.
   */
  private static BigDecimal shortest(double value) {
    if (value == 0 || (value >= Double.MIN_NORMAL && value < 0x1p53)) {
      return BigDecimal.valueOf(value);
    }
    return shortest(value, Math.nextDown(value), Math.ulp(value));
  }

  private static BigDecimal shortest(double value, double below, double gapAbove) {
    BigDecimal exact = new BigDecimal(value);
    BigDecimal low = exact.add(new BigDecimal(below)).divide(BigDecimal.TWO);
    BigDecimal high = exact.add(new BigDecimal(gapAbove).divide(BigDecimal.TWO));
    for (int digits = 1; ; digits++) {
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal candidate = exact.round(new MathContext(digits, mode));
        if (candidate.compareTo(low) > 0 && candidate.compareTo(high) < 0) {
          return candidate;
        }
      }
    }
  }

  private static @Nullable Double special(String number) {
    return switch (Comparisons.lower(number)) {
      case "nan", "+nan", "-nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> null;
    };
  }

  /** PostgreSQL checks the range before each digit, so it may never reach what is malformed. */
  private static boolean overflowsEarly(SqlType type, String number) {
    int start = afterSign(number, 0);
    int last = Math.min(afterDigits(number, start) - 1, start + MAX_NUMERIC_CHARS);
    BigInteger limit = BigInteger.TWO.pow(Byte.SIZE * type.length() - 1).divide(BigInteger.TEN);
    return last > start && new BigInteger(number.substring(start, last)).compareTo(limit) > 0;
  }

  /** The base that a prefix such as {@code 0x} names, or ten. */
  private static int radix(String number) {
    int start = afterSign(number, 0);
    if (!number.startsWith("0", start) || start + 1 == number.length()) {
      return 10;
    }
    return switch (number.charAt(start + 1)) {
      case 'x', 'X' -> 16;
      case 'o', 'O' -> 8;
      case 'b', 'B' -> 2;
      default -> 10;
    };
  }

  /** The sign and digits of a whole number, without prefix or underscores; null if it is none. */
  private static @Nullable String wholeDigits(String number, int radix) {
    int afterSign = afterSign(number, 0);
    int start = afterSign;
    if (radix != 10) {
      start += number.startsWith("_", start + 2) ? 3 : 2;
    }
    String digits = ungrouped(number.substring(start), radix);
    for (int i = 0; i < digits.length(); i++) {
      if (!isDigit(digits, i, radix)) {
        return null;
      }
    }
    return digits.isEmpty() ? null : number.substring(0, afterSign).concat(digits);
  }

  /** Drops the underscores, if each stands between two digits. */
  private static String ungrouped(String number, int radix) {
    for (int i = number.indexOf('_'); i >= 0; i = number.indexOf('_', i + 1)) {
      if (!isDigit(number, i - 1, radix) || !isDigit(number, i + 1, radix)) {
        return number;
      }
    }
    return number.replace("_", "");
  }

  private static boolean isDigit(String text, int position, int radix) {
    return position >= 0
        && position < text.length()
        && text.charAt(position) <= 'z'
        && Character.digit(text.charAt(position), radix) >= 0;
  }

  private static boolean isDecimal(String number) {
    int start = afterSign(number, 0);
    int end = afterDigits(number, start);
    int digits = end - start;
    if (number.startsWith(".", end)) {
      int point = end;
      end = afterDigits(number, point + 1);
      digits += end - point - 1;
    }
    if (digits > 0 && number.regionMatches(true, end, "e", 0, 1)) {
      int exponent = afterSign(number, end + 1);
      end = afterDigits(number, exponent);
      digits = end - exponent;
    }
    return digits > 0 && end == number.length();
  }

  private static boolean isZero(String decimal) {
    return decimal.chars().takeWhile(c -> c != 'e' && c != 'E').allMatch(c -> c <= '0');
  }

  private static int afterSign(String text, int position) {
    return text.startsWith("-", position) || text.startsWith("+", position)
        ? position + 1
        : position;
  }

  static int afterDigits(String text, int position) {
    int end = position;
    while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
      end++;
    }
    return end;
  }
}
