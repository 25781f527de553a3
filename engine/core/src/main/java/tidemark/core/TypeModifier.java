package tidemark.core;

import java.math.BigDecimal;
import java.util.List;

/**
 * The numbers in {@code varchar(n)}, {@code numeric(p, s)} or {@code timestamp(p)}.
 *
 * @param precision {@code n} or {@code p}; negative if there is none
 */
public record TypeModifier(int precision, int scale) {
  public static final TypeModifier NONE = new TypeModifier(-1, 0);

  private static final int MAX_VARCHAR_CHARS = 10_485_760;
  private static final int MAX_NUMERIC_DIGITS = 1000;
  private static final int TIMESTAMP_DIGITS = 6;

  /** That of an interval literal that ends in the name of a field, and has been cut at it. */
  public static TypeModifier ofIntervalField(String field) {
    int bit =
        switch (field) {
          case "month" -> 1;
          case "year" -> 2;
          case "day" -> 3;
          case "hour" -> 10;
          case "minute" -> 11;
          default -> 12;
        };
    return new TypeModifier(1 << (16 + bit) | 0xFFFF, 0);
  }

  /** Checks the numbers written after a type's name. */
  public static TypeModifier of(SqlType type, List<Integer> arguments) {
    if (arguments.isEmpty()) {
      return NONE;
    }
    int precision = arguments.getFirst();
    int scale = arguments.size() > 1 ? arguments.get(1) : 0;
    switch (type) {
      case VARCHAR -> {
        require(arguments.size() == 1, "invalid type modifier");
        require(
            precision >= 1 && precision <= MAX_VARCHAR_CHARS,
            "length for type varchar must be between 1 and " + MAX_VARCHAR_CHARS);
      }
      case NUMERIC -> {
        require(arguments.size() <= 2, "invalid NUMERIC type modifier");
        require(
            precision >= 1 && precision <= MAX_NUMERIC_DIGITS,
            "NUMERIC precision must be between 1 and " + MAX_NUMERIC_DIGITS);
        require(
            scale >= -MAX_NUMERIC_DIGITS && scale <= MAX_NUMERIC_DIGITS,
            "NUMERIC scale must be between -1000 and 1000");
      }
      case TIMESTAMP, TIMESTAMPTZ -> {
        require(arguments.size() == 1 && precision >= 0, "invalid TIMESTAMP precision");
        precision = Math.min(precision, TIMESTAMP_DIGITS);
      }
      default ->
          throw new SqlException(
              "42601", "type modifier is not allowed for type \"" + type.sqlName() + '"');
    }
    return new TypeModifier(precision, scale);
  }

  /**
   * Fits a value of the type to this modifier.
   *
   * @param explicit whether for a {@code CAST}, which cuts text that an assignment refuses
   */
  public Object apply(Object value, SqlType type, boolean explicit) {
    if (precision < 0 || type == SqlType.INTERVAL) {
      return value;
    }
    if (value instanceof List<?> elements) {
      return elements.stream()
          .map(each -> each == null ? null : apply(each, type.element(), explicit))
          .toList();
    }
    return switch (type) {
      case VARCHAR -> fitText((String) value, explicit);
      case BPCHAR -> padded(fitText((String) value, explicit));
      case NUMERIC -> fitNumeric((BigDecimal) value);
      default -> fitTimestamp((Long) value);
    };
  }

  /** The modifier as one number, as in {@code pg_attribute} and a RowDescription. */
  public int typmod(SqlType type) {
    if (precision < 0) {
      return -1;
    }
    return switch (type.isArray() ? type.element() : type) {
      case VARCHAR, BPCHAR -> precision + 4;
      case NUMERIC -> (precision << 16 | (scale & 0x7FF)) + 4;
      default -> precision;
    };
  }

  /** The inverse of {@link #typmod}. */
  public static TypeModifier fromTypmod(SqlType type, int typmod) {
    if (typmod < 0) {
      return NONE;
    }
    int packed = typmod - 4;
    return switch (type.isArray() ? type.element() : type) {
      case VARCHAR, BPCHAR -> new TypeModifier(packed, 0);
      // The scale is the low eleven bits, signed.
      case NUMERIC -> new TypeModifier(packed >> 16, packed << 21 >> 21);
      default -> new TypeModifier(typmod, 0);
    };
  }

  /** The type's full name, such as {@code timestamp(3) with time zone}. */
  public String describe(SqlType type) {
    if (precision < 0) {
      return type.sqlName();
    }
    return switch (type) {
      case VARCHAR -> type.sqlName() + "(" + precision + ")";
      case NUMERIC -> "numeric(" + precision + "," + scale + ")";
      default -> type.sqlName().replace("timestamp", "timestamp(" + precision + ")");
    };
  }

  private String fitText(String text, boolean explicit) {
    if (text.length() <= precision || text.codePointCount(0, text.length()) <= precision) {
      return text;
    }
    int end = text.offsetByCodePoints(0, precision);
    if (!explicit && text.chars().skip(end).anyMatch(c -> c != ' ')) {
      throw new SqlException("22001", "value too long for type " + describe(SqlType.VARCHAR));
    }
    return text.substring(0, end);
  }

  private String padded(String text) {
    return text + " ".repeat(precision - text.codePointCount(0, text.length()));
  }

  private BigDecimal fitNumeric(BigDecimal value) {
    BigDecimal rounded = Arithmetic.round(value, scale);
    if (rounded.signum() != 0 && rounded.precision() - rounded.scale() > precision - scale) {
      throw new SqlException("22003", "numeric field overflow");
    }
    return rounded;
  }

  private long fitTimestamp(long micros) {
    if (!DateTimes.isFinite(micros)) {
      return micros;
    }
    long unit = Math.powExact(10L, TIMESTAMP_DIGITS - precision);
    return Long.signum(micros) * ((Math.abs(micros) + unit / 2) / unit * unit);
  }

  private static void require(boolean valid, String message) {
    if (!valid) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }
}
