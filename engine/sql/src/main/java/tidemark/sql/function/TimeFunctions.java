package tidemark.sql.function;

import static tidemark.core.SqlType.DATE;
import static tidemark.core.SqlType.DOUBLE;
import static tidemark.core.SqlType.INTEGER;
import static tidemark.core.SqlType.INTERVAL;
import static tidemark.core.SqlType.NUMERIC;
import static tidemark.core.SqlType.TEXT;
import static tidemark.core.SqlType.TIMESTAMP;
import static tidemark.core.SqlType.TIMESTAMPTZ;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import tidemark.core.Arithmetic;
import tidemark.core.Casts;
import tidemark.core.Comparisons;
import tidemark.core.DateTimes;
import tidemark.core.Interval;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.core.TimeZones;
import tidemark.sql.Errors;
import tidemark.sql.ResultColumn;

/** The functions and operators on dates, timestamps and intervals. */
final class TimeFunctions {
  private static final double MAX_UNIX_SECONDS = 9e12;

  private TimeFunctions() {}

  static void addTo(Library library) {
    for (SqlType type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ)) {
      SqlType result = type == DATE ? TIMESTAMP : type;
      library.strict("+", result, List.of(type, INTERVAL), a -> shifted(a, 0, a.interval(1)));
      library.strict("+", result, List.of(INTERVAL, type), a -> shifted(a, 1, a.interval(0)));
      library.strict(
          "-", result, List.of(type, INTERVAL), a -> shifted(a, 0, a.interval(1).negated()));
      library.strict(
          "extract",
          NUMERIC,
          List.of(TEXT, type),
          a -> Moment.of(a, 1).extract(TimeField.named(a.text(0)), type == DATE));
      library.strict(
          "date_part",
          DOUBLE,
          List.of(TEXT, type),
          a -> Moment.of(a, 1).part(TimeField.named(a.text(0))));
    }
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      library.strict(
          "-", INTERVAL, List.of(type, type), a -> Interval.between(a.integer(1), a.integer(0)));
      library.strict(
          "date_trunc",
          type,
          List.of(TEXT, type),
          a -> Moment.of(a, 1).truncated(TimeField.named(a.text(0))));
      library.strict(
          "to_char",
          TEXT,
          List.of(type, TEXT),
          a -> TimePattern.format(Moment.of(a, 0), a.text(1)));
      library.rows(
          "generate_series",
          List.of(new ResultColumn("", type)),
          List.of(type, type, INTERVAL),
          TimeFunctions::series);
    }
    library.strict(
        "date_trunc",
        TIMESTAMPTZ,
        List.of(TEXT, TIMESTAMPTZ, TEXT),
        a -> Moment.at(a.integer(1), zone(a, 2)).truncated(TimeField.named(a.text(0))));
    library.strict(
        "timezone",
        TIMESTAMP,
        List.of(TEXT, TIMESTAMPTZ),
        a -> Casts.cast(a.get(1), TIMESTAMPTZ, TIMESTAMP, zone(a, 0)));
    library.strict(
        "timezone",
        TIMESTAMPTZ,
        List.of(TEXT, TIMESTAMP),
        a -> Casts.cast(a.get(1), TIMESTAMP, TIMESTAMPTZ, zone(a, 0)));
    library.strict("to_timestamp", TIMESTAMPTZ, List.of(DOUBLE), a -> fromUnixSeconds(a.real(0)));
    library.strict("make_date", DATE, List.of(INTEGER, INTEGER, INTEGER), TimeFunctions::makeDate);
    addIntervals(library);
  }

  private static void addIntervals(Library library) {
    List<SqlType> two = List.of(INTERVAL, INTERVAL);
    library.strict("+", INTERVAL, two, a -> a.interval(0).plus(a.interval(1)));
    library.strict("-", INTERVAL, two, a -> a.interval(0).minus(a.interval(1)));
    library.strict("-", INTERVAL, List.of(INTERVAL), a -> a.interval(0).negated());
    library.strict(
        "*",
        INTERVAL,
        List.of(INTERVAL, DOUBLE),
        a -> a.interval(0).scaled(part -> part * a.real(1)));
    library.strict(
        "*",
        INTERVAL,
        List.of(DOUBLE, INTERVAL),
        a -> a.interval(1).scaled(part -> part * a.real(0)));
    library.strict(
        "/",
        INTERVAL,
        List.of(INTERVAL, DOUBLE),
        a -> a.interval(0).scaled(part -> (Double) Arithmetic.divide(DOUBLE, part, a.get(1))));
    library.strict(
        "extract",
        NUMERIC,
        List.of(TEXT, INTERVAL),
        a -> TimeField.named(a.text(0)).extract(a.interval(1).requireFinite()));
    library.strict(
        "date_part",
        DOUBLE,
        List.of(TEXT, INTERVAL),
        a -> TimeField.named(a.text(0)).part(a.interval(1).requireFinite()));
  }

  private static long shifted(Arguments a, int position, Interval by) {
    SqlType type = a.types().get(position);
    return type == TIMESTAMPTZ
        ? by.addTo(a.integer(position), a.zone())
        : by.addTo((Long) Casts.cast(a.get(position), type, TIMESTAMP, a.zone()), ZoneOffset.UTC);
  }

  /** PostgreSQL would take a short name for an abbreviation, and its own rules for an offset. */
  private static ZoneId zone(Arguments a, int position) {
    String name = a.text(position);
    a.zones().requireNoneIn(name);
    if (!name.matches("(?i)utc|gmt|[a-z_]+/[\\w/+-]+")) {
      throw Errors.unsupported("a time zone that is neither UTC nor a name such as Europe/Paris");
    }
    return TimeZones.parse(name);
  }

  private static Stream<Long> series(Arguments a) {
    int direction = Comparisons.compare(a.interval(2), new Interval(0, 0, 0));
    if (direction == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    ZoneId zone = a.types().getFirst() == TIMESTAMPTZ ? a.zone() : ZoneOffset.UTC;
    long last = a.integer(1);
    return Stream.iterate(
        a.integer(0),
        time -> direction > 0 ? time <= last : time >= last,
        time -> a.interval(2).addTo(time, zone));
  }

  private static long fromUnixSeconds(double seconds) {
    if (!(Math.abs(seconds) < MAX_UNIX_SECONDS)) {
      throw Errors.unsupported("to_timestamp of so distant a time");
    }
    double sinceEpoch = seconds + DateTimes.fromUnixMicros(0) / 1e6;
    return DateTimes.checkedTimestamp((long) Math.rint(sinceEpoch * 1e6));
  }

  private static long makeDate(Arguments a) {
    long year = a.integer(0);
    try {
      if (year != 0) {
        return DateTimes.checkedDate(
            DateTimes.days(
                LocalDate.of(
                    (int) (year < 0 ? year + 1 : year), (int) a.integer(1), (int) a.integer(2))));
      }
    } catch (DateTimeException _) {
      // Reported below.
    }
    throw new SqlException("22008", "date field value out of range");
  }
}
