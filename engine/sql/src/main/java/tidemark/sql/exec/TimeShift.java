package tidemark.sql.exec;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.DateTimes;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.syntax.Node;

/**
 * A timestamp plus an interval literal. As in PostgreSQL, months and then days move the local
 * calendar, and the rest is elapsed time.
 */
public record TimeShift(Expr time, long months, long days, long micros) implements Expr {
  private static final Pattern FIELD = Pattern.compile("\\s*([+-]?\\d{1,8})\\s*([a-z]+)\\s*");
  private static final Pattern BARE_NUMBER = Pattern.compile("\\s*[+-]?\\d+\\s*");
  private static final LocalDate EPOCH = LocalDate.of(2000, 1, 1);
  private static final long SECOND = 1_000_000;

  /** Reads whole numbers of units, such as {@code 1 day 12 hours}. */
  public static Expr of(Expr time, Node.Interval literal, boolean subtract) {
    String last = literal.field();
    String interval =
        last != null && BARE_NUMBER.matcher(literal.text()).matches()
            ? literal.text() + last
            : literal.text();
    Matcher field = FIELD.matcher(Comparisons.lower(interval));
    Set<String> seen = new HashSet<>();
    long months = 0;
    long days = 0;
    long micros = 0;
    do {
      String unit = field.lookingAt() ? unit(field.group(2)) : null;
      if (unit == null || !seen.add(unit)) {
        throw Errors.unsupported("an interval that is not whole numbers of distinct units");
      }
      long count = Long.parseLong(field.group(1)) * (subtract ? -1 : 1);
      switch (unit) {
        case "year" -> months += 12 * count;
        case "month" -> months += count;
        case "week" -> days += 7 * count;
        case "day" -> days += count;
        case "hour" -> micros += 3600 * SECOND * count;
        case "minute" -> micros += 60 * SECOND * count;
        case "second" -> micros += SECOND * count;
        default -> micros += SECOND / 1000 * count;
      }
      field.region(field.end(), interval.length());
    } while (field.regionStart() < interval.length());
    return switch (last) {
      case "year" -> new TimeShift(time, months - months % 12, 0, 0);
      case "month" -> new TimeShift(time, months, 0, 0);
      case "day" -> new TimeShift(time, months, days, 0);
      case "hour" -> new TimeShift(time, months, days, micros - micros % (3600 * SECOND));
      case "minute" -> new TimeShift(time, months, days, micros - micros % (60 * SECOND));
      case null, default -> new TimeShift(time, months, days, micros);
    };
  }

  @Override
  public SqlType type() {
    return time.type();
  }

  @Override
  public @Nullable Object eval(Run run) {
    Object value = time.eval(run);
    if (!(value instanceof Long start) || !DateTimes.isFinite(start)) {
      return value;
    }
    try {
      long moved = onCalendar(onCalendar(start, months, 0, run), 0, days, run);
      return DateTimes.checkedTimestamp(Math.addExact(moved, micros));
    } catch (ArithmeticException | DateTimeException _) {
      throw new SqlException("22008", "timestamp out of range");
    }
  }

  @Override
  public List<Expr> operands() {
    return List.of(time);
  }

  private long onCalendar(long start, long addedMonths, long addedDays, Run run) {
    if (addedMonths == 0 && addedDays == 0) {
      return start;
    }
    boolean zoned = type() == SqlType.TIMESTAMPTZ;
    long local = zoned ? DateTimes.toLocal(start, run.zone()) : start;
    long day = Math.floorDiv(local, DateTimes.MICROS_PER_DAY);
    long target = DateTimes.days(EPOCH.plusDays(day).plusMonths(addedMonths)) + addedDays;
    long moved = Math.addExact(local, Math.multiplyExact(target - day, DateTimes.MICROS_PER_DAY));
    return zoned ? DateTimes.toInstant(DateTimes.checkedTimestamp(moved), run.zone()) : moved;
  }

  private static @Nullable String unit(String word) {
    return switch (word) {
      case "year", "years", "y" -> "year";
      case "month", "months", "mon", "mons" -> "month";
      case "week", "weeks", "w" -> "week";
      case "day", "days", "d" -> "day";
      case "hour", "hours", "h" -> "hour";
      case "minute", "minutes", "min", "mins", "m" -> "minute";
      case "second", "seconds", "sec", "secs", "s" -> "second";
      case "millisecond", "milliseconds", "ms" -> "millisecond";
      default -> null;
    };
  }
}
