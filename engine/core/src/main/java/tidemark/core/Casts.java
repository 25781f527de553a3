package tidemark.core;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Conversions between types, and where PostgreSQL allows each. */
public final class Casts {
  /** The digits of a double that survive in a numeric. */
  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private Casts() {}

  /** Whether an operator or function converts an argument this way unasked. */
  public static boolean isImplicit(SqlType from, SqlType to) {
    if (from.isArray() && to.isArray()) {
      return isImplicit(from.element(), to.element());
    }
    if (from == SqlType.NAME) {
      return to == SqlType.NAME || to == SqlType.TEXT;
    }
    if (from.isObjectId()) {
      return from == to || to == SqlType.INTEGER || to == SqlType.BIGINT;
    }
    return from == SqlType.UNKNOWN
        || (sameFamily(from, to) && (isString(to) || rank(from) <= rank(to)));
  }

  /** Whether a value is converted this way when it is stored in a column. */
  public static boolean isAssignable(SqlType from, SqlType to) {
    if (from.isArray() && to.isArray()) {
      return isAssignable(from.element(), to.element());
    }
    return from == SqlType.UNKNOWN
        || sameFamily(from, to)
        || isString(to)
        || (from.isJson() && to.isJson())
        || (from.isObjectId() && to.isInteger());
  }

  /** Whether {@code CAST} can do it. */
  public static boolean isExplicit(SqlType from, SqlType to) {
    if (from.isArray() && to.isArray()) {
      return isExplicit(from.element(), to.element());
    }
    if (from.isMirrored() || to.isMirrored()) {
      return from == to
          || from == SqlType.UNKNOWN
          || isString(from)
          || (to.isText() && from != SqlType.BYTEA && from != SqlType.OPAQUE)
          || (from == SqlType.REAL && to == SqlType.DOUBLE);
    }
    return isAssignable(from, to)
        || isString(from)
        || (from == SqlType.JSONB && (to.isNumber() || to == SqlType.BOOLEAN))
        || (from == SqlType.INTEGER && to == SqlType.BOOLEAN)
        || (from == SqlType.BOOLEAN && to == SqlType.INTEGER);
  }

  /**
   * The type in which {@code CASE}, {@code COALESCE} and comparisons meet two values, or null if
   * there is none. It is the first type if either would do, and unknown if both are.
   */
  public static @Nullable SqlType commonType(SqlType first, SqlType second) {
    if (isImplicit(second, first)) {
      return first;
    }
    return isImplicit(first, second) ? second : null;
  }

  public static boolean usesTimeZone(SqlType from, SqlType to) {
    return TextFormat.dependsOnZone(from) != TextFormat.dependsOnZone(to);
  }

  /** Makes a conversion that {@link #isExplicit} allows. */
  public static Object cast(Object value, SqlType from, SqlType to, ZoneId zone) {
    if (from == to) {
      return value;
    }
    if (value instanceof String text) {
      return TextFormat.parse(
          to, from == SqlType.BPCHAR && isString(to) ? withoutPadding(text) : text, zone);
    }
    if (value instanceof Jsonb json) {
      return to.isNumber() || to == SqlType.BOOLEAN ? json.scalar(to) : json.text();
    }
    return switch (to) {
      case TEXT, VARCHAR ->
          value instanceof Boolean ? value.toString() : TextFormat.format(from, value, zone);
      case SMALLINT, INTEGER, BIGINT -> toInteger(value, to);
      case NUMERIC -> toNumeric(value);
      case DOUBLE -> toDouble((Number) value);
      case BOOLEAN -> (Long) value != 0;
      case DATE, TIMESTAMP, TIMESTAMPTZ -> toTemporal((Long) value, from, to, zone);
      default -> {
        List<@Nullable Object> elements = new ArrayList<>();
        for (Object element : (List<?>) value) {
          elements.add(element == null ? null : cast(element, from.element(), to.element(), zone));
        }
        yield elements;
      }
    };
  }

  private static long toInteger(Object value, SqlType to) {
    return switch (value) {
      case Boolean truth -> truth ? 1 : 0;
      case Double real -> {
        double rounded = Math.rint(real);
        yield Arithmetic.checked(to, (long) rounded, !(rounded >= -0x1p63 && rounded < 0x1p63));
      }
      case BigDecimal numeric -> {
        BigDecimal rounded = numeric.setScale(0, RoundingMode.HALF_UP);
        yield Arithmetic.checked(
            to, rounded.longValue(), rounded.unscaledValue().bitLength() >= Long.SIZE);
      }
      default -> Arithmetic.checked(to, (Long) value, false);
    };
  }

  private static BigDecimal toNumeric(Object value) {
    if (!(value instanceof Double real)) {
      return BigDecimal.valueOf((Long) value);
    }
    if (!Double.isFinite(real)) {
      throw ValueErrors.nonFiniteNumeric();
    }
    return Arithmetic.checked(new BigDecimal(real, DOUBLE_DIGITS).stripTrailingZeros());
  }

  private static double toDouble(Number value) {
    double real = value.doubleValue();
    if (value instanceof BigDecimal numeric
        && (Double.isInfinite(real) || (real == 0 && numeric.signum() != 0))) {
      throw ValueErrors.outOfRange(SqlType.DOUBLE);
    }
    return real;
  }

  private static long toTemporal(long value, SqlType from, SqlType to, ZoneId zone) {
    if (!DateTimes.isFinite(value)) {
      return value;
    }
    long local =
        switch (from) {
          case DATE -> DateTimes.midnight(value);
          case TIMESTAMPTZ -> DateTimes.toLocal(value, zone);
          default -> value;
        };
    return switch (to) {
      case DATE -> DateTimes.checkedDate(Math.floorDiv(local, DateTimes.MICROS_PER_DAY));
      case TIMESTAMPTZ -> DateTimes.checkedTimestamp(DateTimes.toInstant(local, zone));
      default -> DateTimes.checkedTimestamp(local);
    };
  }

  public static String withoutPadding(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(0, end);
  }

  private static boolean isString(SqlType type) {
    return type.isText() || type.isParameterText();
  }

  private static boolean sameFamily(SqlType a, SqlType b) {
    return a == b
        || (a.isNumber() && b.isNumber())
        || (isString(a) && isString(b))
        || (a.isTemporal() && b.isTemporal());
  }

  /** Within a family, a type converts implicitly to those of higher rank. */
  private static int rank(SqlType type) {
    return switch (type) {
      case INTEGER, TIMESTAMP -> 1;
      case BIGINT, TIMESTAMPTZ -> 2;
      case NUMERIC -> 3;
      case DOUBLE -> 4;
      default -> 0;
    };
  }
}
