package tidemark.core;

import static tidemark.core.DateTimes.MICROS_PER_DAY;
import static tidemark.core.DateTimes.MICROS_PER_SECOND;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.JulianFields;
import org.jspecify.annotations.Nullable;

/** What a date or timestamp's text has said so far. It may give each part only once. */
final class DateTimeParts {
  static final int YEAR = 1;
  static final int MONTH = 1 << 1;
  static final int DAY = 1 << 2;
  static final int TIME = 1 << 3;
  static final int ZONE = 1 << 4;
  static final int WEEKDAY = 1 << 5;
  static final int HALF_OF_DAY = 1 << 6;
  static final int ERA = 1 << 7;
  static final int DATE = YEAR | MONTH | DAY;

  private static final long MICROS_PER_HOUR = 3600 * MICROS_PER_SECOND;

  private final SqlType type;
  private final String text;
  private int given;

  private int year;
  private boolean yearIsShort;
  private int month;
  private int day;
  private int dayOfYear;
  private @Nullable LocalDate julianDate;
  private long hours;
  private long microsOfHour;
  private long fractionMicros;
  private @Nullable ZoneId zone;
  private boolean afternoon;
  private boolean beforeChrist;

  DateTimeParts(SqlType type, String text) {
    this.type = type;
    this.text = text;
  }

  /** Those of the parts that have been given. */
  int among(int parts) {
    return given & parts;
  }

  boolean has(int parts) {
    return among(parts) == parts;
  }

  void claim(int parts) {
    require(among(parts) == 0);
    given |= parts;
  }

  /** Takes a number for the next part of the date: month, day, year, unless a year comes first. */
  void addToDate(int number, int digits, boolean monthIsNamed) {
    boolean isLong = digits > 2;
    switch (among(DATE)) {
      case 0 -> set(isLong ? YEAR : MONTH, number, digits);
      case YEAR -> {
        if (digits == 3 && number >= 1 && number <= 366) {
          claim(MONTH | DAY);
          dayOfYear = number;
        } else {
          set(MONTH, number, digits);
        }
      }
      case MONTH -> set(monthIsNamed && isLong ? YEAR : DAY, number, digits);
      case YEAR | MONTH -> set(DAY, number, digits);
      case MONTH | DAY -> set(YEAR, number, digits);
      default -> throw syntax();
    }
  }

  void set(int part, int number, int digits) {
    claim(part);
    switch (part) {
      case YEAR -> {
        year = number;
        yearIsShort = digits <= 2;
      }
      case MONTH -> month = number;
      default -> day = number;
    }
  }

  /** A number that was taken for the month turns out to be the day, as in {@code 5 Jan}. */
  void nameMonth(int named) {
    if (among(MONTH | DAY) == MONTH && month >= 1 && month <= 31) {
      set(DAY, month, 2);
    } else {
      claim(MONTH);
    }
    month = named;
  }

  void setJulianDay(int number) {
    claim(DATE);
    julianDate = LocalDate.EPOCH.with(JulianFields.JULIAN_DAY, number);
  }

  /** The fraction may have been rounded up to a whole second, which has no say in the offset. */
  void setTime(long hours, long seconds, long fractionMicros) {
    setTime(hours, seconds * MICROS_PER_SECOND + fractionMicros);
    this.fractionMicros = fractionMicros;
  }

  void setTime(long hours, long microsOfHour) {
    claim(TIME);
    this.hours = hours;
    this.microsOfHour = microsOfHour;
  }

  void setZone(ZoneId zone) {
    claim(ZONE);
    this.zone = zone;
  }

  void setHalfOfDay(boolean afternoon) {
    claim(HALF_OF_DAY);
    this.afternoon = afternoon;
  }

  void setEra(boolean beforeChrist) {
    claim(ERA);
    this.beforeChrist = beforeChrist;
  }

  /** Checks the parts, and gives the date. */
  long days() {
    requireInRange(!has(YEAR) || julianDate != null || year > 0 || (yearIsShort && !beforeChrist));
    if (julianDate == null && dayOfYear == 0) {
      requireInRange(!has(MONTH) || (month >= 1 && month <= 12));
      requireInRange(!has(DAY) || (day >= 1 && day <= 31));
    }
    requireInRange(!has(HALF_OF_DAY) || hours <= 12);
    require(has(DATE));
    return DateTimes.days(date());
  }

  /** As in PostgreSQL, each type accepts every part and drops those that it has no use for. */
  long value(ZoneId sessionZone) {
    long days = days();
    if (type == SqlType.DATE) {
      return DateTimes.checkedDate(days);
    }
    long hour = has(HALF_OF_DAY) ? hours % 12 + (afternoon ? 12 : 0) : hours;
    long local = DateTimes.midnight(days) + hour * MICROS_PER_HOUR + microsOfHour;
    return DateTimes.checkedTimestamp(
        type == SqlType.TIMESTAMP
            ? local
            : DateTimes.toInstant(local - fractionMicros, zone == null ? sessionZone : zone)
                + fractionMicros);
  }

  static boolean fitsInDay(long hours, long microsOfHour) {
    return hours <= 24 && hours * MICROS_PER_HOUR + microsOfHour <= MICROS_PER_DAY;
  }

  private LocalDate date() {
    if (julianDate != null) {
      return julianDate;
    }
    int fullYear = year;
    if (beforeChrist) {
      fullYear = 1 - year;
    } else if (yearIsShort) {
      fullYear += year < 70 ? 2000 : 1900;
    }
    try {
      return dayOfYear > 0
          ? LocalDate.of(fullYear, 1, 1).plusDays(dayOfYear - 1L)
          : LocalDate.of(fullYear, month, day);
    } catch (DateTimeException _) {
      throw fieldOutOfRange();
    }
  }

  void require(boolean wellFormed) {
    if (!wellFormed) {
      throw syntax();
    }
  }

  void requireInRange(boolean inRange) {
    if (!inRange) {
      throw fieldOutOfRange();
    }
  }

  SqlException syntax() {
    return ValueErrors.syntax(type, text);
  }

  private SqlException fieldOutOfRange() {
    return new SqlException(
        "22008", "date/time field value out of range: " + ValueErrors.quote(text));
  }
}
