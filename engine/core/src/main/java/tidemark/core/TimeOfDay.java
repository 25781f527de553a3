package tidemark.core;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a {@code time}, as microseconds since midnight, in the form that drivers write. */
final class TimeOfDay {
  private static final Pattern PLAIN =
      Pattern.compile("([01]?\\d|2[0-3]):([0-5]\\d)(?::([0-5]\\d)(?:\\.(\\d{1,6}))?)?");

  private TimeOfDay() {}

  static long parse(String text) {
    Matcher fields = PLAIN.matcher(text);
    if (!fields.matches()) {
      throw ValueErrors.unsupported("a time written as " + ValueErrors.quote(text));
    }
    long minutes = 60 * Long.parseLong(fields.group(1)) + Long.parseLong(fields.group(2));
    long seconds = 60 * minutes + Long.parseLong(Objects.requireNonNullElse(fields.group(3), "0"));
    String micros = Objects.requireNonNullElse(fields.group(4), "") + "000000";
    return seconds * DateTimes.MICROS_PER_SECOND + Long.parseLong(micros, 0, 6, 10);
  }

  static long checked(long micros) {
    if (micros < 0 || micros > DateTimes.MICROS_PER_DAY) {
      throw new SqlException("22008", "time out of range");
    }
    return micros;
  }
}
