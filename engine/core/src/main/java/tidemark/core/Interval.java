package tidemark.core;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;

/**
 * A span of time. Months and days have no fixed length, so they are kept apart; but to compare two
 * spans, a month counts as 30 days and a day as 24 hours.
 */
public record Interval(int months, int days, long micros) {
  public static final int DAYS_PER_MONTH = 30;

  private static final long SECONDS_PER_DAY = 86_400;
  private static final Interval INFINITY =
      new Interval(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE);
  private static final Interval MINUS_INFINITY =
      new Interval(Integer.MIN_VALUE, Integer.MIN_VALUE, Long.MIN_VALUE);

  /** The time from one timestamp to another, in days of 24 hours. */
  public static Interval between(long from, long to) {
    if (!DateTimes.isFinite(from) || !DateTimes.isFinite(to)) {
      throw infinite();
    }
    long micros = exactly(() -> Math.subtractExact(to, from));
    return new Interval(
        0, (int) (micros / DateTimes.MICROS_PER_DAY), micros % DateTimes.MICROS_PER_DAY);
  }

  /** Only a mirrored PostgreSQL, from version 17, has others. */
  public boolean isFinite() {
    return !equals(INFINITY) && !equals(MINUS_INFINITY);
  }

  public Interval requireFinite() {
    if (!isFinite()) {
      throw infinite();
    }
    return this;
  }

  public Interval plus(Interval other) {
    requireFinite();
    other.requireFinite();
    return exactly(
        () ->
            new Interval(
                Math.addExact(months, other.months),
                Math.addExact(days, other.days),
                Math.addExact(micros, other.micros)));
  }

  public Interval minus(Interval other) {
    requireFinite();
    other.requireFinite();
    return exactly(
        () ->
            new Interval(
                Math.subtractExact(months, other.months),
                Math.subtractExact(days, other.days),
                Math.subtractExact(micros, other.micros)));
  }

  public Interval negated() {
    requireFinite();
    return exactly(
        () ->
            new Interval(
                Math.negateExact(months), Math.negateExact(days), Math.negateExact(micros)));
  }

  /**
   * Multiplies or divides each part. A fraction of a month goes to the days, and of a day to the
   * time.
   */
  public Interval scaled(DoubleUnaryOperator scale) {
    requireFinite();
    double allMonths = scale.applyAsDouble(months);
    double allDays = scale.applyAsDouble(days);
    double allMicros = scale.applyAsDouble((double) micros);
    if (!(Math.abs(allMonths) < 1e9 && Math.abs(allDays) < 1e9 && Math.abs(allMicros) < 9e18)) {
      throw ValueErrors.unsupported("so large a multiple of an interval");
    }
    double spareDays = toMillionths((allMonths - (int) allMonths) * DAYS_PER_MONTH);
    double seconds =
        toMillionths((allDays - (int) allDays + spareDays - (int) spareDays) * SECONDS_PER_DAY);
    int carried = (int) (seconds / SECONDS_PER_DAY);
    seconds -= carried * (double) SECONDS_PER_DAY;
    return new Interval(
        (int) allMonths,
        (int) allDays + carried + (int) spareDays,
        (long) Math.rint(allMicros + seconds * 1e6));
  }

  /**
   * A timestamp plus this. Months and then days move the zone's calendar, and the rest is elapsed
   * time.
   */
  public long addTo(long time, ZoneId zone) {
    requireFinite();
    if (!DateTimes.isFinite(time)) {
      return time;
    }
    try {
      long moved = onCalendar(onCalendar(time, months, 0, zone), 0, days, zone);
      return DateTimes.checkedTimestamp(Math.addExact(moved, micros));
    } catch (ArithmeticException | DateTimeException _) {
      throw new SqlException("22008", "timestamp out of range");
    }
  }

  /** Without the parts that are smaller than a field, as in {@code interval '90 minutes' hour}. */
  public Interval cutAt(String field) {
    return switch (field) {
      case "year" -> new Interval(months - months % 12, 0, 0);
      case "month" -> new Interval(months, 0, 0);
      case "day" -> new Interval(months, days, 0);
      case "hour" -> new Interval(months, days, micros - micros % IntervalText.HOUR);
      case "minute" -> new Interval(months, days, micros - micros % IntervalText.MINUTE);
      default -> this;
    };
  }

  /** The microseconds by which it is compared. */
  BigDecimal span() {
    return BigDecimal.valueOf((long) months * DAYS_PER_MONTH + days)
        .multiply(BigDecimal.valueOf(DateTimes.MICROS_PER_DAY))
        .add(BigDecimal.valueOf(micros));
  }

  /** PostgreSQL's binary form. */
  ByteWriter writeTo(ByteWriter out) {
    return out.int64(micros).bigEndian(days, 4).bigEndian(months, 4);
  }

  static Interval readFrom(ByteBuffer in) {
    long micros = in.getLong();
    int days = in.getInt();
    return new Interval(in.getInt(), days, micros);
  }

  private static long onCalendar(long start, long months, long days, ZoneId zone) {
    if (months == 0 && days == 0) {
      return start;
    }
    long local = DateTimes.toLocal(start, zone);
    long target = DateTimes.days(DateTimes.dateOf(local).plusMonths(months)) + days;
    long moved =
        Math.addExact(
            Math.floorMod(local, DateTimes.MICROS_PER_DAY),
            Math.multiplyExact(target, DateTimes.MICROS_PER_DAY));
    return DateTimes.toInstant(DateTimes.checkedTimestamp(moved), zone);
  }

  private static double toMillionths(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  private static <T> T exactly(Supplier<T> arithmetic) {
    try {
      return arithmetic.get();
    } catch (ArithmeticException _) {
      throw new SqlException("22008", "interval out of range");
    }
  }

  private static SqlException infinite() {
    return ValueErrors.unsupported("arithmetic on an infinite span of time");
  }
}
