package tidemark.sql.function;

import static tidemark.core.SqlType.DOUBLE;
import static tidemark.core.SqlType.INTEGER;
import static tidemark.core.SqlType.INTERVAL;
import static tidemark.core.SqlType.TIMESTAMP;
import static tidemark.core.SqlType.TIMESTAMPTZ;

import java.util.List;
import java.util.stream.IntStream;
import tidemark.core.DateTimes;
import tidemark.core.Interval;
import tidemark.core.SqlType;
import tidemark.sql.Errors;

/** The functions that make an interval, or cut time into pieces of one's length. */
final class IntervalFunctions {
  /**
   * Versions of PostgreSQL differ in what they do on an overflow, which these parts stay clear of.
   */
  private static final long MAX_PART = 100_000_000;

  private IntervalFunctions() {}

  static void addTo(Library library) {
    List<SqlType> parts = List.of(INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE);
    for (int count = 0; count <= parts.size(); count++) {
      library.strict("make_interval", INTERVAL, parts.subList(0, count), IntervalFunctions::make);
    }
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      library.strict(
          "age", INTERVAL, List.of(type, type), a -> age(Moment.of(a, 0), Moment.of(a, 1)));
      library.strict("date_bin", type, List.of(INTERVAL, type, type), IntervalFunctions::bin);
    }
  }

  private static Interval make(Arguments a) {
    if (!a.values().stream()
        .allMatch(
            part -> part instanceof Number number && Math.abs(number.doubleValue()) <= MAX_PART)) {
      throw Errors.unsupported("make_interval of so large a number");
    }
    long[] parts = IntStream.range(0, 6).mapToLong(i -> i < a.size() ? a.integer(i) : 0).toArray();
    long micros = a.size() > parts.length ? (long) Math.rint(a.real(parts.length) * 1e6) : 0;
    return new Interval(
        (int) (parts[0] * 12 + parts[1]),
        (int) (parts[2] * 7 + parts[3]),
        parts[4] * TimeField.MICROS_PER_HOUR + parts[5] * TimeField.MICROS_PER_MINUTE + micros);
  }

  /** Subtracts field by field. A month that is borrowed is as long as the earlier time's. */
  private static Interval age(Moment end, Moment start) {
    if (end.instant() < start.instant()) {
      return age(start, end).negated();
    }
    long micros = end.clock() - start.clock();
    int days = end.date().getDayOfMonth() - start.date().getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        (end.date().getYear() - start.date().getYear()) * 12
            + end.date().getMonthValue()
            - start.date().getMonthValue();
    return new Interval(
        days < 0 ? months - 1 : months,
        days < 0 ? days + start.date().lengthOfMonth() : days,
        Math.floorMod(micros, DateTimes.MICROS_PER_DAY));
  }

  private static long bin(Arguments a) {
    Interval stride = a.interval(0);
    try {
      long length =
          Math.addExact(
              Math.multiplyExact(stride.days(), DateTimes.MICROS_PER_DAY), stride.micros());
      if (stride.months() == 0
          && length > 0
          && DateTimes.isFinite(a.integer(1))
          && DateTimes.isFinite(a.integer(2))) {
        return DateTimes.checkedTimestamp(
            Math.subtractExact(
                a.integer(1),
                Math.floorMod(Math.subtractExact(a.integer(1), a.integer(2)), length)));
      }
    } catch (ArithmeticException _) {
      // Reported below.
    }
    throw Errors.unsupported("date_bin of these values");
  }
}
