package tidemark.core;

import static tidemark.core.DateTimeField.isDigit;
import static tidemark.core.DateTimeField.isLetter;
import static tidemark.core.DateTimeParts.DATE;
import static tidemark.core.DateTimeParts.DAY;
import static tidemark.core.DateTimeParts.MONTH;
import static tidemark.core.DateTimeParts.TIME;
import static tidemark.core.DateTimeParts.WEEKDAY;
import static tidemark.core.DateTimeParts.YEAR;
import static tidemark.core.DateTimeParts.ZONE;
import static tidemark.core.DateTimes.MICROS_PER_DAY;
import static tidemark.core.DateTimes.MICROS_PER_SECOND;
import static tidemark.core.NumberText.afterDigits;

import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads dates and timestamps as PostgreSQL does with {@code DateStyle} {@code MDY}. The fields may
 * come in nearly any order, and what one means depends on those before it. PostgreSQL's manual has
 * the rules, under "Date/Time Input Interpretation".
 */
final class DateTimeParser {
  private static final int JULIAN_DAY_OF_2000 = 2_451_545;

  private final SqlType type;
  private final String text;
  private final DateTimeParts parts;
  private boolean monthIsNamed;

  /** The word that has said what the next number is. */
  private @Nullable DateTimeWord announced;

  private @Nullable Long constant;

  /** What cannot be answered. It is reported last, since the text may turn out to be invalid. */
  private @Nullable String lacking;

  private DateTimeParser(SqlType type, String text) {
    this.type = type;
    this.text = text;
    this.parts = new DateTimeParts(type, text);
  }

  static long parse(SqlType type, String text, ZoneId zone) {
    LocalDate plain = type == SqlType.DATE ? plainDate(text) : null;
    if (plain != null) {
      return DateTimes.days(plain);
    }
    List<DateTimeField> fields = DateTimeField.split(text);
    if (fields == null) {
      throw ValueErrors.syntax(type, text);
    }
    return new DateTimeParser(type, text).read(fields, zone);
  }

  /** Spares nearly every date parameter the splitting. Null unless it is a valid YYYY-MM-DD. */
  private static @Nullable LocalDate plainDate(String text) {
    if (text.length() != 10
        || text.charAt(4) != '-'
        || text.charAt(7) != '-'
        || afterDigits(text, 0) != 4
        || afterDigits(text, 5) != 7
        || afterDigits(text, 8) != 10) {
      return null;
    }
    int year = Integer.parseInt(text, 0, 4, 10);
    int month = Integer.parseInt(text, 5, 7, 10);
    int day = Integer.parseInt(text, 8, 10, 10);
    return year > 0 && month >= 1 && month <= 12 && YearMonth.of(year, month).isValidDay(day)
        ? LocalDate.of(year, month, day)
        : null;
  }

  private long read(List<DateTimeField> fields, ZoneId zone) {
    for (DateTimeField field : fields) {
      switch (field.kind()) {
        case NUMBER -> readNumber(field.text());
        case CLOCK -> readClock(field.text());
        case JOINED -> readJoined(field.text());
        case OFFSET -> parts.setZone(offset(field.text()));
        case WORD -> readWord(field.text());
      }
    }
    parts.require(announced == null);
    // The range of a timestamp depends on its offset, which a lacking zone does not give.
    long value = constant != null ? constant : lacking != null ? parts.days() : parts.value(zone);
    if (lacking != null) {
      throw ValueErrors.unsupported(lacking + " in " + ValueErrors.quote(text));
    }
    return value;
  }

  private void readNumber(String field) {
    int whole = afterDigits(field, 0);
    boolean hasPoint = whole < field.length();
    if (takeAnnouncement(DateTimeWord.JULIAN_DAY_FOLLOWS)) {
      parts.setJulianDay(number(field, 0, whole));
      if (hasPoint) {
        long micros = (long) (fraction(field, whole) * MICROS_PER_DAY);
        long hour = MICROS_PER_DAY / 24;
        parts.setTime(micros / hour, micros % hour);
      }
    } else if (takeAnnouncement(DateTimeWord.TIME_FOLLOWS)) {
      number(field, 0, whole);
      readPackedTime(field);
    } else if (hasPoint && parts.among(DATE) == 0) {
      readDate(field);
    } else if (hasPoint ? whole > 2 : whole >= 6 && (parts.among(DATE) == 0 || !parts.has(TIME))) {
      readPacked(field);
    } else if (parts.has(DATE)) {
      parts.require(whole > 0);
      number(field, 0, whole);
      readPackedTime(field);
    } else {
      parts.require(whole > 0);
      parts.addToDate(number(field, 0, whole), field.length(), monthIsNamed);
      lacking = hasPoint ? "a fraction of a day, month or year" : lacking;
    }
  }

  /** {@code 20270105}, {@code 270105} or {@code 103000}. */
  private void readPacked(String field) {
    int length = field.length();
    if (parts.has(DATE) || length < 6 || afterDigits(field, 0) < length) {
      readPackedTime(field);
      return;
    }
    parts.set(MONTH, number(field, length - 4, length - 2), 2);
    parts.set(DAY, number(field, length - 2, length), 2);
    parts.set(YEAR, number(field, 0, length - 4), length - 4);
  }

  /** PostgreSQL checks no ranges in this form, so {@code 2590} is half past two the next day. */
  private void readPackedTime(String field) {
    int whole = afterDigits(field, 0);
    parts.require(whole == 4 || whole == 6);
    long seconds = number(field, 2, 4) * 60L + number(field, 4, whole);
    parts.setTime(number(field, 0, 2), seconds, micros(field, whole));
  }

  /** {@code 10:30}, {@code 10:30:15.5}, or with no hours {@code 30:15.5}. */
  private void readClock(String field) {
    takeAnnouncement(DateTimeWord.TIME_FOLLOWS);
    parts.require(announced == null);
    int firstEnd = afterDigits(field, 0);
    int end = afterDigits(field, firstEnd + 1);
    int hours = number(field, 0, firstEnd);
    int minutes = number(field, firstEnd + 1, end);
    int seconds = 0;
    if (field.startsWith(":", end)) {
      int start = end + 1;
      end = afterDigits(field, start);
      seconds = number(field, start, end);
    } else if (end < field.length()) {
      seconds = minutes;
      minutes = hours;
      hours = 0;
    }
    long microsOfHour = (minutes * 60L + seconds) * MICROS_PER_SECOND + micros(field, end);
    parts.requireInRange(
        minutes < 60 && seconds <= 60 && DateTimeParts.fitsInDay(hours, microsOfHour));
    parts.setTime(hours, minutes * 60L + seconds, micros(field, end));
  }

  /** A date; or once that is known, a zone's name, or a number that runs into its offset. */
  private void readJoined(String field) {
    if (takeAnnouncement(DateTimeWord.JULIAN_DAY_FOLLOWS)) {
      int end = afterDigits(field, 0);
      int day = number(field, 0, end);
      parts.setZone(offset(field.substring(end)));
      parts.setJulianDay(day);
      parts.setTime(0, 0);
    } else if (takeAnnouncement(DateTimeWord.TIME_FOLLOWS)
        || (parts.has(MONTH | DAY) && isDigit(field.charAt(0)))) {
      int minus = field.indexOf('-');
      parts.require(minus >= 0 && !parts.has(TIME));
      parts.setZone(offset(field.substring(minus)));
      readPacked(field.substring(0, minus));
    } else if (parts.has(MONTH | DAY)) {
      parts.setZone(TimeZones.parse(field));
    } else {
      readDate(field);
    }
  }

  /** A month's name counts first, wherever it stands, and then the numbers in their order. */
  private void readDate(String field) {
    List<String> numbers = new ArrayList<>(3);
    boolean named = false;
    for (String piece : pieces(field)) {
      if (isDigit(piece.charAt(0))) {
        numbers.add(piece);
      } else {
        parts.require(DateTimeWord.of(piece) == DateTimeWord.MONTH);
        parts.set(MONTH, DateTimeWord.month(piece), 2);
        named = true;
      }
    }
    for (String digits : numbers) {
      int number = number(digits, 0, digits.length());
      parts.addToDate(number, digits.length(), named);
    }
    parts.require(parts.among(~ZONE) == DATE);
  }

  /** The runs of digits and of letters. Whatever character follows a run is its separator. */
  private List<String> pieces(String field) {
    List<String> pieces = new ArrayList<>(3);
    for (int end = 0; end < field.length(); end++) {
      int start = end;
      while (!isDigit(field.charAt(start)) && !isLetter(field.charAt(start))) {
        parts.require(++start < field.length());
      }
      end = afterDigits(field, start);
      while (end < field.length() && isLetter(field.charAt(start)) && isLetter(field.charAt(end))) {
        end++;
      }
      pieces.add(field.substring(start, end));
    }
    return pieces;
  }

  private void readWord(String word) {
    DateTimeWord meaning = DateTimeWord.of(word);
    switch (meaning) {
      case null -> parts.setZone(zoneCalled(word));
      case MONTH -> {
        parts.require(!monthIsNamed);
        parts.nameMonth(DateTimeWord.month(word));
        monthIsNamed = true;
      }
      case WEEKDAY -> parts.claim(WEEKDAY);
      case HALF_OF_DAY -> parts.setHalfOfDay(word.equals("pm"));
      case ERA -> parts.setEra(word.equals("bc"));
      case FILLER -> {}
      case TIME_FOLLOWS, JULIAN_DAY_FOLLOWS -> {
        parts.require(
            announced == null && (meaning != DateTimeWord.TIME_FOLLOWS || parts.has(DATE)));
        announced = meaning;
      }
      case MIDNIGHT_UTC -> {
        parts.setTime(0, 0);
        parts.setZone(ZoneOffset.UTC);
      }
      case SUMMER_TIME -> lacking = "the word DST";
      case CONSTANT -> {
        parts.claim(DATE | TIME | ZONE);
        constant = constant(word);
      }
      // These would freeze one moment into a cached plan or result.
      case RELATIVE -> {
        parts.claim(word.equals("now") ? TIME | ZONE : 0);
        parts.setJulianDay(JULIAN_DAY_OF_2000);
        lacking = "the word " + ValueErrors.quote(word);
      }
    }
  }

  /** An abbreviation such as CET does not mean the zone of that name, but a fixed offset. */
  private ZoneId zoneCalled(String word) {
    if (DateTimeWord.meansUtc(word)) {
      return ZoneOffset.UTC;
    }
    if (DateTimeWord.mayAbbreviateZone(word)) {
      lacking = "the abbreviation of a time zone";
      return ZoneOffset.UTC;
    }
    parts.require(TimeZones.isNamed(word));
    return TimeZones.parse(word);
  }

  private long constant(String word) {
    return switch (word) {
      case "epoch" -> type == SqlType.DATE ? -DateTimes.EPOCH_DAY : DateTimes.fromUnixMicros(0);
      case "-infinity" -> DateTimes.MINUS_INFINITY;
      default -> DateTimes.INFINITY;
    };
  }

  /** {@code +5}, {@code -0530} or {@code +05:30:15}. */
  private ZoneOffset offset(String field) {
    parts.require(field.startsWith("+") || field.startsWith("-"));
    long[] units = new long[3];
    int end = 0;
    int count = 0;
    do {
      int start = end + 1;
      // PostgreSQL reads a sign here too, and then finds the number out of range unless it is 0.
      boolean negative = field.startsWith("-", start) && afterDigits(field, start + 1) > start + 1;
      end = afterDigits(field, negative ? start + 1 : start);
      units[count++] = cappedNumber(field, negative ? start + 1 : start, end) * (negative ? -1 : 1);
    } while (count < units.length && field.startsWith(":", end));
    if (count == 1 && end == field.length() && end > 3) {
      units[1] = units[0] % 100;
      units[0] /= 100;
    }
    if (units[0] > 15 || units[1] > 59 || units[2] > 59 || (units[0] | units[1] | units[2]) < 0) {
      throw new SqlException(
          "22009", "time zone displacement out of range: " + ValueErrors.quote(text));
    }
    parts.require(end == field.length());
    int seconds = (int) (units[0] * 3600 + units[1] * 60 + units[2]);
    return ZoneOffset.ofTotalSeconds(field.startsWith("-") ? -seconds : seconds);
  }

  private boolean takeAnnouncement(DateTimeWord word) {
    boolean found = announced == word;
    announced = found ? null : announced;
    return found;
  }

  /** The rest of a field, which is nothing or a fraction of a second. */
  private long micros(String field, int point) {
    return point == field.length()
        ? 0
        : (long) Math.rint(fraction(field, point) * MICROS_PER_SECOND);
  }

  private double fraction(String field, int point) {
    parts.require(field.charAt(point) == '.' && afterDigits(field, point + 1) == field.length());
    return Double.parseDouble("0" + field.substring(point));
  }

  /** No digits count as zero. */
  private int number(String field, int start, int end) {
    long value = cappedNumber(field, start, end);
    parts.requireInRange(value <= Integer.MAX_VALUE);
    return (int) value;
  }

  private static long cappedNumber(String field, int start, int end) {
    long value = 0;
    for (int i = start; i < end; i++) {
      value = Math.min(10 * value + field.charAt(i) - '0', 1L << Integer.SIZE);
    }
    return value;
  }
}
