package tidemark.core;

import static tidemark.core.DateTimes.MICROS_PER_DAY;
import static tidemark.core.DateTimes.MICROS_PER_SECOND;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads dates and timestamps: a date ({@code 2027-01-31}, {@code 2027/1/31}, {@code 20270131},
 * {@code 1/31/2027}, {@code 31 Jan 2027}, {@code January 31, 2027}), then perhaps a time, an offset
 * or zone name, and {@code BC}. As in PostgreSQL, each type accepts every part and drops those that
 * it has no use for.
 */
final class DateTimeParser {
  private static final Pattern NAMED_MONTH =
      Pattern.compile(
          "(?:(\\d{1,2})[ /-]([A-Za-z]+)|([A-Za-z]+)[ /-](\\d{1,2}))(?:, ?|[ /-])(\\d+)");

  private final SqlType type;
  private final String text;
  private int position;

  private int year;
  private int month;
  private int day;
  private long timeMicros;
  private @Nullable ZoneId statedZone;

  private DateTimeParser(SqlType type, String text) {
    this.type = type;
    this.text = text;
  }

  static long parse(SqlType type, String text, ZoneId zone) {
    DateTimeParser parser = new DateTimeParser(type, TextFormat.trim(text));
    return parser.atDigit() ? parser.value(zone) : parser.namedValue(zone);
  }

  private long namedValue(ZoneId zone) {
    return switch (Comparisons.lower(text)) {
      case "infinity", "+infinity" -> DateTimes.INFINITY;
      case "-infinity" -> DateTimes.MINUS_INFINITY;
      case "epoch" -> type == SqlType.DATE ? -DateTimes.EPOCH_DAY : DateTimes.fromUnixMicros(0);
      // These would freeze one moment into a cached plan or result.
      case "now", "today", "tomorrow", "yesterday" ->
          throw ValueErrors.unsupported("the date/time input " + ValueErrors.quote(text));
      default -> value(zone);
    };
  }

  private long value(ZoneId sessionZone) {
    readDate();
    boolean hasTime = take('T') || take('t');
    skipSpace();
    if (hasTime || atDigit()) {
      readTime();
    }
    boolean beforeChrist = readSuffixes();
    long days;
    try {
      require(year > 0);
      days = DateTimes.days(LocalDate.of(beforeChrist ? 1 - year : year, month, day));
    } catch (DateTimeException e) {
      throw fieldOutOfRange();
    }
    if (type == SqlType.DATE) {
      return DateTimes.checkedDate(days);
    }
    long local = DateTimes.midnight(days) + timeMicros;
    return DateTimes.checkedTimestamp(
        type == SqlType.TIMESTAMP
            ? local
            : DateTimes.toInstant(local, statedZone == null ? sessionZone : statedZone));
  }

  private void readDate() {
    Matcher named = startsAsIso() ? null : NAMED_MONTH.matcher(text);
    if (named != null && named.lookingAt()) {
      readNamedMonth(named);
      return;
    }
    int first = number();
    int firstDigits = position;
    char separator = position < text.length() ? text.charAt(position) : ' ';
    if (separator != '-' && separator != '/' && separator != '.') {
      if (firstDigits != 8) {
        throw syntax();
      }
      year = first / 10_000;
      month = first / 100 % 100;
      day = first % 100;
      return;
    }
    int second = numberAfter(separator);
    int thirdStart = position + 1;
    int third = numberAfter(separator);
    if (firstDigits > 2) {
      year = first;
      month = second;
      day = third;
    } else {
      year = fullYear(third, position - thirdStart);
      month = first;
      day = second;
    }
  }

  /** Spares the usual form a regular expression. */
  private boolean startsAsIso() {
    return NumberText.afterDigits(text, 0) == 4;
  }

  private void readNamedMonth(Matcher date) {
    boolean dayFirst = date.group(1) != null;
    String name = Comparisons.upper(date.group(dayFirst ? 2 : 3));
    month =
        Stream.of(Month.values())
            .filter(
                candidate ->
                    candidate.name().equals(name) || candidate.name().substring(0, 3).equals(name))
            .findFirst()
            .orElseThrow(this::syntax)
            .getValue();
    day = Integer.parseInt(date.group(dayFirst ? 1 : 4));
    position = date.start(5);
    year = fullYear(number(), date.group(5).length());
  }

  private static int fullYear(int year, int digits) {
    return digits > 2 ? year : year + (year < 70 ? 2000 : 1900);
  }

  private void readTime() {
    int start = position;
    int hours = number();
    int minutes;
    int seconds;
    if (position - start == 6) {
      seconds = hours % 100;
      minutes = hours / 100 % 100;
      hours /= 10_000;
    } else {
      minutes = numberAfter(':');
      seconds = take(':') ? number() : -1;
    }
    require(hours <= 24 && minutes < 60 && seconds <= 60);
    timeMicros = (hours * 3600L + minutes * 60L + Math.max(seconds, 0)) * MICROS_PER_SECOND;
    if (seconds >= 0 && take('.')) {
      int point = position - 1;
      position = NumberText.afterDigits(text, position);
      double fraction = Double.parseDouble("0" + text.substring(point, position));
      timeMicros += (long) Math.rint(fraction * MICROS_PER_SECOND);
    }
    require(timeMicros <= MICROS_PER_DAY);
  }

  /** Reads what may follow the time, and says whether the year is BC. */
  private boolean readSuffixes() {
    boolean beforeChrist = false;
    for (skipSpace(); position < text.length(); skipSpace()) {
      if (take('+')) {
        setZone(offset(1));
      } else if (take('-')) {
        setZone(offset(-1));
      } else {
        String word = word();
        switch (word) {
          case "bc", "ad" -> beforeChrist = word.equals("bc");
          case "am", "pm" -> {
            long halfDay = MICROS_PER_DAY / 2;
            require(timeMicros < halfDay + 3600 * MICROS_PER_SECOND);
            timeMicros = timeMicros % halfDay + (word.equals("pm") ? halfDay : 0);
          }
          default -> setZone(namedZone(word));
        }
      }
    }
    return beforeChrist;
  }

  private ZoneId namedZone(String name) {
    if (name.equals("z")) {
      return ZoneOffset.UTC;
    }
    // An abbreviation such as CET means a fixed offset here, not the zone that has the same name.
    if (name.contains("/") || name.startsWith("utc") || name.startsWith("gmt")) {
      return TimeZones.parse(name);
    }
    throw syntax();
  }

  private ZoneOffset offset(int sign) {
    int start = position;
    int hours = number();
    int minutes = 0;
    int seconds = 0;
    if (take(':')) {
      minutes = number();
      seconds = take(':') ? number() : 0;
    } else if (position - start > 2) {
      minutes = hours % 100;
      hours /= 100;
    }
    if (hours > 15 || minutes > 59 || seconds > 59) {
      throw new SqlException(
          "22009", "time zone displacement out of range: " + ValueErrors.quote(text));
    }
    return ZoneOffset.ofTotalSeconds(sign * (hours * 3600 + minutes * 60 + seconds));
  }

  private void setZone(ZoneId zone) {
    if (statedZone != null) {
      throw syntax();
    }
    statedZone = zone;
  }

  private String word() {
    int start = position;
    while (position < text.length() && !TextFormat.isSpace(text.charAt(position))) {
      position++;
    }
    return Comparisons.lower(text.substring(start, position));
  }

  private int numberAfter(char separator) {
    if (!take(separator)) {
      throw syntax();
    }
    return number();
  }

  private int number() {
    int start = position;
    position = NumberText.afterDigits(text, start);
    if (position == start) {
      throw syntax();
    }
    require(position - start <= 9);
    return Integer.parseInt(text, start, position, 10);
  }

  private boolean atDigit() {
    return position < text.length() && text.charAt(position) >= '0' && text.charAt(position) <= '9';
  }

  private boolean take(char expected) {
    boolean found = position < text.length() && text.charAt(position) == expected;
    if (found) {
      position++;
    }
    return found;
  }

  private void skipSpace() {
    while (position < text.length() && TextFormat.isSpace(text.charAt(position))) {
      position++;
    }
  }

  private void require(boolean inRange) {
    if (!inRange) {
      throw fieldOutOfRange();
    }
  }

  private SqlException fieldOutOfRange() {
    return new SqlException(
        "22008", "date/time field value out of range: " + ValueErrors.quote(text));
  }

  private SqlException syntax() {
    return ValueErrors.syntax(type, text);
  }
}
