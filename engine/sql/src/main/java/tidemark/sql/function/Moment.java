package tidemark.sql.function;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import tidemark.core.Casts;
import tidemark.core.DateTimes;
import tidemark.core.SqlType;
import tidemark.sql.Errors;

/**
 * A finite time, with what a zone's calendar and clocks read then.
 *
 * @param instant in microseconds since 2000
 * @param clock in microseconds since midnight
 */
record Moment(long instant, ZoneId zone, LocalDate date, long clock) {
  static Moment of(Arguments arguments, int position) {
    SqlType type = arguments.types().get(position);
    Object value = arguments.get(position);
    return type == SqlType.TIMESTAMPTZ
        ? at((Long) value, arguments.zone())
        : at((Long) Casts.cast(value, type, SqlType.TIMESTAMP, ZoneOffset.UTC), ZoneOffset.UTC);
  }

  static Moment at(long instant, ZoneId zone) {
    if (!DateTimes.isFinite(instant)) {
      throw Errors.unsupported("a part of an infinite time");
    }
    long local = DateTimes.toLocal(instant, zone);
    return new Moment(
        instant, zone, DateTimes.dateOf(local), Math.floorMod(local, DateTimes.MICROS_PER_DAY));
  }

  BigDecimal extract(TimeField field, boolean isDate) {
    if (isDate && field.compareTo(TimeField.DAY) < 0) {
      throw field.unsupported();
    }
    return switch (field) {
      case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> field.ofClock(clock);
      case DAY -> BigDecimal.valueOf(date.getDayOfMonth());
      case WEEK -> BigDecimal.valueOf(date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
      case MONTH -> BigDecimal.valueOf(date.getMonthValue());
      case QUARTER -> BigDecimal.valueOf(date.get(IsoFields.QUARTER_OF_YEAR));
      case YEAR -> withoutZero(date.getYear());
      case DOW -> BigDecimal.valueOf(date.getDayOfWeek().getValue() % 7);
      case ISODOW -> BigDecimal.valueOf(date.getDayOfWeek().getValue());
      case DOY -> BigDecimal.valueOf(date.getDayOfYear());
      case ISOYEAR -> withoutZero(date.get(IsoFields.WEEK_BASED_YEAR));
      case EPOCH -> BigDecimal.valueOf(unixMicros(), 6).setScale(isDate ? 0 : 6);
    };
  }

  double part(TimeField field) {
    return field == TimeField.EPOCH
        ? (double) unixMicros() / 1e6
        : field.approximate(extract(field, false));
  }

  /** Within a day the offset from UTC is kept. A day or more starts when the zone's clocks say. */
  long truncated(TimeField field) {
    return switch (field) {
      case MICROSECOND -> instant;
      case MILLISECOND -> instant - clock % 1000;
      case SECOND -> instant - clock % 1_000_000;
      case MINUTE -> instant - clock % TimeField.MICROS_PER_MINUTE;
      case HOUR -> instant - clock % TimeField.MICROS_PER_HOUR;
      case DAY -> startOf(date);
      case WEEK -> startOf(date.minusDays(date.getDayOfWeek().getValue() - 1L));
      case MONTH -> startOf(date.withDayOfMonth(1));
      case QUARTER -> startOf(date.with(IsoFields.DAY_OF_QUARTER, 1));
      case YEAR -> startOf(date.withDayOfYear(1));
      default -> throw field.unsupported();
    };
  }

  private long startOf(LocalDate day) {
    return DateTimes.checkedTimestamp(
        DateTimes.toInstant(DateTimes.days(day) * DateTimes.MICROS_PER_DAY, zone));
  }

  private long unixMicros() {
    long micros = instant - DateTimes.fromUnixMicros(0);
    if (micros < instant) {
      throw Errors.unsupported("the epoch of so distant a time");
    }
    return micros;
  }

  /** The year before 1 is -1. */
  private static BigDecimal withoutZero(int year) {
    return BigDecimal.valueOf(year > 0 ? year : year - 1);
  }
}
