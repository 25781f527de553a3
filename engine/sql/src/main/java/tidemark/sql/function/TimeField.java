package tidemark.sql.function;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import tidemark.core.Comparisons;
import tidemark.core.Interval;
import tidemark.core.SqlException;
import tidemark.sql.Errors;

/** A unit of {@code extract} and {@code date_trunc}. */
enum TimeField {
  MICROSECOND,
  MILLISECOND,
  SECOND,
  MINUTE,
  HOUR,
  DAY,
  WEEK,
  MONTH,
  QUARTER,
  YEAR,
  DOW,
  ISODOW,
  DOY,
  ISOYEAR,
  EPOCH;

  static final long MICROS_PER_MINUTE = 60_000_000;
  static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;

  private static final long SECONDS_PER_DAY = 86_400;

  /** Of 365.25 days. */
  private static final long SECONDS_PER_YEAR = 31_557_600;

  private static final Map<String, TimeField> BY_NAME = names();

  static TimeField named(String name) {
    TimeField field = BY_NAME.get(Comparisons.upper(name));
    if (field == null) {
      throw Errors.unsupported("this unit of time");
    }
    return field;
  }

  /** Of a time of day, or of an interval's time. */
  BigDecimal ofClock(long micros) {
    return switch (this) {
      case MICROSECOND -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE);
      case MILLISECOND -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE, 3);
      case SECOND -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE, 6);
      case MINUTE -> BigDecimal.valueOf(micros % MICROS_PER_HOUR / MICROS_PER_MINUTE);
      case HOUR -> BigDecimal.valueOf(micros / MICROS_PER_HOUR);
      default -> throw unsupported();
    };
  }

  /** An exact value as a double, with the rounding of PostgreSQL's own steps. */
  double approximate(BigDecimal exact) {
    if (this != SECOND && this != MILLISECOND) {
      return exact.doubleValue();
    }
    long micros = exact.unscaledValue().longValue();
    long seconds = micros / 1_000_000;
    double fraction = (double) (micros % 1_000_000);
    return this == SECOND
        ? (double) seconds + fraction / 1e6
        : (double) seconds * 1e3 + fraction / 1e3;
  }

  BigDecimal extract(Interval span) {
    return switch (this) {
      case DAY -> BigDecimal.valueOf(span.days());
      case MONTH -> BigDecimal.valueOf(span.months() % 12);
      case YEAR -> BigDecimal.valueOf(span.months() / 12);
      case EPOCH ->
          BigDecimal.valueOf(span.micros(), 6)
              .add(
                  BigDecimal.valueOf(
                      yearSeconds(span) + monthSeconds(span) + span.days() * SECONDS_PER_DAY));
      default -> ofClock(span.micros());
    };
  }

  double part(Interval span) {
    return this == EPOCH
        ? (double) span.micros() / 1e6
            + (double) yearSeconds(span)
            + (double) monthSeconds(span)
            + (double) (span.days() * SECONDS_PER_DAY)
        : approximate(extract(span));
  }

  SqlException unsupported() {
    return Errors.unsupported("the unit " + Comparisons.lower(name()) + " for this type");
  }

  private static long yearSeconds(Interval span) {
    return span.months() / 12 * SECONDS_PER_YEAR;
  }

  private static long monthSeconds(Interval span) {
    return span.months() % 12 * SECONDS_PER_DAY * Interval.DAYS_PER_MONTH;
  }

  private static Map<String, TimeField> names() {
    Map<String, TimeField> names = new HashMap<>();
    for (TimeField field : values()) {
      names.put(field.name(), field);
      if (field.compareTo(YEAR) <= 0 && field != QUARTER) {
        names.put(field.name() + "S", field);
      }
    }
    return names;
  }
}
