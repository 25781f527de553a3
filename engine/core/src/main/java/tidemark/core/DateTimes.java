package tidemark.core;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;

/** Dates as days and timestamps as microseconds, both counted from 2000-01-01. */
public final class DateTimes {
  public static final long INFINITY = Long.MAX_VALUE;
  public static final long MINUS_INFINITY = Long.MIN_VALUE;

  static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;

  /** 2000-01-01, counted from 1970-01-01. */
  static final long EPOCH_DAY = 10_957;

  private static final long EPOCH_SECOND = EPOCH_DAY * 86_400;

  // PostgreSQL's limits.
  private static final long FIRST_DAY = days(LocalDate.of(-4713, 11, 24));
  private static final long LAST_DAY = days(LocalDate.of(5_874_897, 12, 31));
  private static final long LAST_TIMESTAMP_DAY = days(LocalDate.of(294_276, 12, 31));

  private DateTimes() {}

  /** The {@code timestamptz} value of an instant given in microseconds since 1970. */
  public static long fromUnixMicros(long micros) {
    return micros - EPOCH_SECOND * MICROS_PER_SECOND;
  }

  public static long days(LocalDate date) {
    return date.toEpochDay() - EPOCH_DAY;
  }

  /** The day of a timestamp. */
  public static LocalDate dateOf(long micros) {
    return LocalDate.ofEpochDay(Math.floorDiv(micros, MICROS_PER_DAY) + EPOCH_DAY);
  }

  public static boolean isFinite(long value) {
    return value != INFINITY && value != MINUS_INFINITY;
  }

  public static long checkedDate(long days) {
    if (days < FIRST_DAY || days > LAST_DAY) {
      throw ValueErrors.outOfRange(SqlType.DATE);
    }
    return days;
  }

  public static long checkedTimestamp(long micros) {
    if (micros < FIRST_DAY * MICROS_PER_DAY
        || micros >= (LAST_TIMESTAMP_DAY + 1) * MICROS_PER_DAY) {
      throw ValueErrors.outOfRange(SqlType.TIMESTAMP);
    }
    return micros;
  }

  /** The start of a day. A day just out of range passes, since an offset may bring it back. */
  static long midnight(long days) {
    if (days < FIRST_DAY - 1 || days > LAST_TIMESTAMP_DAY + 1) {
      throw ValueErrors.outOfRange(SqlType.TIMESTAMP);
    }
    return days * MICROS_PER_DAY;
  }

  /** How many seconds the zone's clocks are ahead of UTC at an instant. */
  static int offsetSeconds(long instant, ZoneId zone) {
    return DifferingZones.rulesOf(zone)
        .getOffset(Instant.ofEpochSecond(ruleSecond(instant)))
        .getTotalSeconds();
  }

  /** What the zone's clocks read at an instant. */
  public static long toLocal(long instant, ZoneId zone) {
    return instant + offsetSeconds(instant, zone) * MICROS_PER_SECOND;
  }

  /**
   * The instant at which the zone's clocks read {@code local}. Where a change of offset skips or
   * repeats that reading, PostgreSQL takes the later of the two candidates.
   */
  public static long toInstant(long local, ZoneId zone) {
    LocalDateTime clock = LocalDateTime.ofEpochSecond(ruleSecond(local), 0, ZoneOffset.UTC);
    ZoneRules rules = DifferingZones.rulesOf(zone);
    ZoneOffsetTransition change = rules.getTransition(clock);
    ZoneOffset offset;
    if (change == null) {
      offset = rules.getOffset(clock);
    } else {
      offset = change.isGap() ? change.getOffsetBefore() : change.getOffsetAfter();
    }
    return local - offset.getTotalSeconds() * MICROS_PER_SECOND;
  }

  /** The second, since 1970, at which to look up a zone's rules. */
  private static long ruleSecond(long micros) {
    return ZoneDatabase.withinRules(Math.floorDiv(micros, MICROS_PER_SECOND) + EPOCH_SECOND);
  }
}
