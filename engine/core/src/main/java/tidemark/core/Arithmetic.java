package tidemark.core;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * Arithmetic with PostgreSQL's results and errors. Both operands already have the given type, which
 * is the result's too, except that a date is added to, or has subtracted, a number of days.
 */
public final class Arithmetic {
  /**
   * PostgreSQL allows so many digits that the eight bytes of {@code 1e131071} make a number of 54
   * KB. These bounds keep every numeric small and quick to work on, however it was made, and still
   * hold any double.
   */
  static final int MAX_WHOLE_DIGITS = 400;

  static final int MAX_SCALE = 1000;

  private static final int POSTGRES_WHOLE_DIGITS = 131_072;
  private static final int POSTGRES_SCALE = 16_383;
  private static final int QUOTIENT_DIGITS = 16;
  private static final int MAX_ROUNDING_SCALE = 2000;

  private Arithmetic() {}

  public static Object add(SqlType type, Object left, Object right) {
    return switch (type) {
      case DOUBLE -> checkOverflow((Double) left + (Double) right, left, right);
      case NUMERIC -> checked(((BigDecimal) left).add((BigDecimal) right));
      case DATE -> plusDays((Long) left, (Long) right);
      default -> {
        long a = (Long) left;
        long b = (Long) right;
        long sum = a + b;
        yield checked(type, sum, ((a ^ sum) & (b ^ sum)) < 0);
      }
    };
  }

  public static Object subtract(SqlType type, Object left, Object right) {
    return switch (type) {
      case DOUBLE -> checkOverflow((Double) left - (Double) right, left, right);
      case NUMERIC -> checked(((BigDecimal) left).subtract((BigDecimal) right));
      case DATE -> plusDays((Long) left, -(Long) right);
      default -> {
        long a = (Long) left;
        long b = (Long) right;
        long difference = a - b;
        yield checked(type, difference, ((a ^ b) & (a ^ difference)) < 0);
      }
    };
  }

  public static Object multiply(SqlType type, Object left, Object right) {
    return switch (type) {
      case DOUBLE -> {
        double a = (Double) left;
        double b = (Double) right;
        checkUnderflow(a * b == 0 && a != 0 && b != 0);
        yield checkOverflow(a * b, left, right);
      }
      case NUMERIC -> checked(((BigDecimal) left).multiply((BigDecimal) right));
      default -> {
        long a = (Long) left;
        long b = (Long) right;
        yield checked(type, a * b, Math.multiplyHigh(a, b) != (a * b) >> 63);
      }
    };
  }

  public static Object divide(SqlType type, Object left, Object right) {
    return switch (type) {
      case DOUBLE -> {
        double a = (Double) left;
        double b = (Double) right;
        checkDivisor(b == 0 && !Double.isNaN(a));
        checkUnderflow(a / b == 0 && a != 0 && !Double.isInfinite(b));
        yield checkOverflow(a / b, left, right);
      }
      case NUMERIC -> quotient((BigDecimal) left, (BigDecimal) right);
      default -> {
        long a = (Long) left;
        long b = (Long) right;
        checkDivisor(b == 0);
        yield checked(type, a / b, a == Long.MIN_VALUE && b == -1);
      }
    };
  }

  /** The remainder of integers or numerics. Doubles have none. */
  public static Object modulo(SqlType type, Object left, Object right) {
    if (type == SqlType.NUMERIC) {
      BigDecimal a = (BigDecimal) left;
      BigDecimal b = (BigDecimal) right;
      checkDivisor(b.signum() == 0);
      return a.subtract(a.divide(b, 0, RoundingMode.DOWN).multiply(b));
    }
    checkDivisor((Long) right == 0);
    return (Long) left % (Long) right;
  }

  public static Object negate(SqlType type, Object value) {
    return switch (type) {
      case DOUBLE -> -(Double) value;
      case NUMERIC -> ((BigDecimal) value).negate();
      default -> subtract(type, 0L, value);
    };
  }

  public static Object abs(SqlType type, Object value) {
    return switch (type) {
      case DOUBLE -> Math.abs((Double) value);
      case NUMERIC -> ((BigDecimal) value).abs();
      default -> (Long) value < 0 ? negate(type, value) : value;
    };
  }

  /** The difference of two dates, {@code left - right}. */
  public static long daysBetween(Object left, Object right) {
    if (!DateTimes.isFinite((Long) left) || !DateTimes.isFinite((Long) right)) {
      throw new SqlException("22008", "cannot subtract infinite dates");
    }
    return (Long) left - (Long) right;
  }

  /** The {@code avg} of integers or numerics. */
  public static BigDecimal average(BigDecimal sum, long count) {
    return quotient(sum, BigDecimal.valueOf(count));
  }

  /** Rounds half away from zero. A negative scale rounds to tens, hundreds and so on. */
  public static BigDecimal round(BigDecimal value, int scale) {
    int bounded = Math.clamp(scale, -MAX_ROUNDING_SCALE, MAX_ROUNDING_SCALE);
    return checked(value.setScale(bounded, RoundingMode.HALF_UP));
  }

  static boolean fits(SqlType integerType, long value) {
    return switch (integerType) {
      case SMALLINT -> value == (short) value;
      case INTEGER -> value == (int) value;
      default -> true;
    };
  }

  static long checked(SqlType integerType, long value, boolean overflowed) {
    if (overflowed || !fits(integerType, value)) {
      throw ValueErrors.outOfRange(integerType);
    }
    return value;
  }

  /** The value with a scale that is not negative, if it is within the limits of a numeric. */
  static BigDecimal checked(BigDecimal value) {
    long wholeDigits = value.signum() == 0 ? 0 : (long) value.precision() - value.scale();
    if (wholeDigits > MAX_WHOLE_DIGITS || value.scale() > MAX_SCALE) {
      throw wholeDigits > POSTGRES_WHOLE_DIGITS || value.scale() > POSTGRES_SCALE
          ? ValueErrors.numericOverflow()
          : ValueErrors.longNumeric();
    }
    return value.scale() < 0 ? value.setScale(0) : value;
  }

  /** The power of 10,000 of the first digit in that base, in which PostgreSQL keeps numerics. */
  static int weight(BigDecimal value) {
    return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, 4);
  }

  /** Has about 16 significant digits, judged in base 10,000, and at least the operands' scales. */
  private static BigDecimal quotient(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor.signum() == 0);
    int weight = weight(dividend) - weight(divisor);
    if (firstDigit(dividend) <= firstDigit(divisor)) {
      weight--;
    }
    int scale = Math.max(QUOTIENT_DIGITS - 4 * weight, Math.max(dividend.scale(), divisor.scale()));
    return checked(dividend.divide(divisor, Math.clamp(scale, 0, MAX_SCALE), RoundingMode.HALF_UP));
  }

  private static int firstDigit(BigDecimal value) {
    return value.abs().scaleByPowerOfTen(-4 * weight(value)).intValue();
  }

  private static long plusDays(long date, long days) {
    return DateTimes.isFinite(date) ? DateTimes.checkedDate(date + days) : date;
  }

  private static double checkOverflow(double result, Object left, Object right) {
    if (Double.isInfinite(result)
        && !((Double) left).isInfinite()
        && !((Double) right).isInfinite()) {
      throw new SqlException("22003", "value out of range: overflow");
    }
    return result;
  }

  private static void checkUnderflow(boolean underflowed) {
    if (underflowed) {
      throw new SqlException("22003", "value out of range: underflow");
    }
  }

  private static void checkDivisor(boolean isZero) {
    if (isZero) {
      throw new SqlException("22012", "division by zero");
    }
  }
}
