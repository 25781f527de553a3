package tidemark.sql.function;

import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.sql.Errors;

/** The common patterns of {@code to_char} for timestamps. Any other letter is unsupported. */
final class TimePattern {
  /** A pattern must not run on into a longer one, or into a suffix, that PostgreSQL knows. */
  private static final Pattern PART =
      Pattern.compile(
          "(FM)?(YYYY|yyyy|IYYY|YY(?!Y)|MM|mm|DD(?!D)|dd(?!d)|HH24|hh24|HH12|HH|MI|mi|SS(?!SS)|ss(?!ss)|MS|US|IW|Q|AM|PM|Month|Mon(?!th)|Day|Dy)|\"([^\"\\\\]*)\"|([-/:.,_ ])");

  private static final int NAME_WIDTH = 9;

  private TimePattern() {}

  static @Nullable String format(Moment time, String pattern) {
    if (time.date().getYear() < 2) {
      throw Errors.unsupported("to_char of so early a time");
    }
    StringBuilder out = new StringBuilder();
    Matcher part = PART.matcher(pattern);
    for (int position = 0; position < pattern.length(); position = part.end()) {
      if (!part.region(position, pattern.length()).lookingAt()) {
        throw Errors.unsupported("this pattern of to_char");
      }
      out.append(
          part.group(2) != null
              ? field(time, part.group(2), part.group(1) == null)
              : part.group(3) != null ? part.group(3) : part.group(4));
    }
    return pattern.isEmpty() ? null : out.toString();
  }

  private static String field(Moment time, String name, boolean pads) {
    LocalDate date = time.date();
    long hour = time.clock() / TimeField.MICROS_PER_HOUR;
    int two = pads ? 2 : 1;
    return switch (Comparisons.upper(name)) {
      case "YYYY" -> digits(date.getYear(), pads ? 4 : 1);
      case "IYYY" -> digits(date.get(IsoFields.WEEK_BASED_YEAR), pads ? 4 : 1);
      case "YY" -> digits(date.getYear() % 100, two);
      case "MM" -> digits(date.getMonthValue(), two);
      case "DD" -> digits(date.getDayOfMonth(), two);
      case "HH24" -> digits(hour, two);
      case "HH12", "HH" -> digits((hour + 11) % 12 + 1, two);
      case "MI" -> digits(time.clock() / TimeField.MICROS_PER_MINUTE % 60, two);
      case "SS" -> digits(time.clock() / 1_000_000 % 60, two);
      case "MS" -> digits(time.clock() / 1000 % 1000, 3);
      case "US" -> digits(time.clock() % 1_000_000, 6);
      case "IW" -> digits(date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), two);
      case "Q" -> digits(date.get(IsoFields.QUARTER_OF_YEAR), 1);
      case "AM", "PM" -> hour < 12 ? "AM" : "PM";
      case "MONTH" -> word(date.getMonth().name(), pads);
      case "MON" -> word(date.getMonth().name().substring(0, 3), false);
      case "DAY" -> word(date.getDayOfWeek().name(), pads);
      default -> word(date.getDayOfWeek().name().substring(0, 3), false);
    };
  }

  private static String digits(long value, int width) {
    String text = Long.toString(value);
    return "0".repeat(Math.max(0, width - text.length())) + text;
  }

  private static String word(String upper, boolean pads) {
    return upper.charAt(0)
        + Comparisons.lower(upper.substring(1))
        + " ".repeat(pads ? NAME_WIDTH - upper.length() : 0);
  }
}
