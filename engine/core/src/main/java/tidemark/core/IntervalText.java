package tidemark.core;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Writes intervals in PostgreSQL's own style, and reads the forms that people and drivers write:
 * {@code 1 day 2.5 hours ago}, {@code 3 days 04:05:06} and {@code P1DT2H}. Any other text is
 * unsupported, since PostgreSQL has many more forms.
 */
final class IntervalText {
  static final long SECOND = DateTimes.MICROS_PER_SECOND;
  static final long MINUTE = 60 * SECOND;
  static final long HOUR = 60 * MINUTE;

  private static final String NUMBER = "(\\d{1,12}(?:\\.\\d{1,6})?)";
  private static final Pattern AMOUNT =
      Pattern.compile("\\s*([+-]?)" + NUMBER + "(?:\\s*(?!ago)([a-z]+)\\s*|\\s*$)");
  private static final Pattern CLOCK =
      Pattern.compile(
          "\\s*([+-]?)(\\d{1,8}):([0-5]?\\d)(?::([0-5]?\\d(?:\\.\\d{1,6})?))?(?:\\s+|$)");
  private static final Pattern ISO =
      Pattern.compile(
          "P(?=.)(?:nY)?(?:nM)?(?:nW)?(?:nD)?(?:T(?=.)(?:nH)?(?:nM)?(?:nS)?)?"
              .replace("n", "(-?)" + NUMBER));

  private enum Unit {
    YEAR("y|yrs?|years?", 12, 0, 0),
    MONTH("mons?|months?", 1, 0, 0),
    WEEK("w|weeks?", 0, 7, 0),
    DAY("d|days?", 0, 1, 0),
    HOUR("h|hrs?|hours?", 0, 0, IntervalText.HOUR),
    MINUTE("m|mins?|minutes?", 0, 0, IntervalText.MINUTE),
    SECOND("s|secs?|seconds?", 0, 0, IntervalText.SECOND),
    MILLISECOND("ms|msecs?|milliseconds?", 0, 0, 1000),
    MICROSECOND("us|usecs?|microseconds?", 0, 0, 1);

    private final String names;
    private final int months;
    private final int days;
    private final long micros;

    Unit(String names, int months, int days, long micros) {
      this.names = names;
      this.months = months;
      this.days = days;
      this.micros = micros;
    }
  }

  private final Set<Unit> seen = new HashSet<>();
  private Interval sum = new Interval(0, 0, 0);

  private IntervalText() {}

  static Interval parse(String text) {
    try {
      IntervalText in = new IntervalText();
      Matcher iso = ISO.matcher(text);
      return iso.matches()
          ? in.readIso(iso)
          : in.readWords(Comparisons.lower(TextFormat.trim(text)));
    } catch (ArithmeticException | SqlException _) {
      throw ValueErrors.unsupported("the form of interval " + ValueErrors.quote(text));
    }
  }

  static String format(Interval value) {
    if (!value.isFinite()) {
      return value.months() > 0 ? "infinity" : "-infinity";
    }
    StringJoiner out = new StringJoiner(" ");
    int[] counts = {value.months() / 12, value.months() % 12, value.days()};
    String[] units = {" year", " mon", " day"};
    boolean afterNegative = false;
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] != 0) {
        out.add(
            (afterNegative && counts[i] > 0 ? "+" : "")
                + counts[i]
                + units[i]
                + (counts[i] == 1 ? "" : "s"));
        afterNegative = counts[i] < 0;
      }
    }
    long micros = value.micros();
    if (micros != 0 || out.length() == 0) {
      String seconds =
          BigDecimal.valueOf(Math.abs(micros % MINUTE), 6).stripTrailingZeros().toPlainString();
      out.add(
          String.format(
              Locale.ROOT,
              "%s%02d:%02d:%s%s",
              micros < 0 ? "-" : afterNegative ? "+" : "",
              Math.abs(micros / HOUR),
              Math.abs(micros % HOUR / MINUTE),
              Math.abs(micros % MINUTE) < 10 * SECOND ? "0" : "",
              seconds));
    }
    return out.toString();
  }

  private Interval readIso(Matcher iso) {
    Unit[] units = Unit.values();
    for (int i = 0; 2 * i < iso.groupCount(); i++) {
      if (iso.group(2 * i + 2) != null) {
        add(iso.group(2 * i + 1) + iso.group(2 * i + 2), units[i]);
      }
    }
    return sum;
  }

  private Interval readWords(String whole) {
    boolean ago = whole.endsWith(" ago");
    String text = ago ? whole.substring(0, whole.length() - 4) : whole;
    Matcher amount = AMOUNT.matcher(text);
    Matcher clock = CLOCK.matcher(text);
    int position = 0;
    do {
      if (clock.region(position, text.length()).lookingAt()) {
        // PostgreSQL lets a clock overwrite the fraction of a day that follows it.
        require(
            clock.end() == text.length()
                && sum.micros() == 0
                && seen.add(Unit.MILLISECOND)
                && seen.add(Unit.MICROSECOND)
                && !text.substring(0, position).contains("."));
        add(clock.group(1) + clock.group(2), Unit.HOUR);
        add(clock.group(1) + clock.group(3), Unit.MINUTE);
        add(clock.group(1) + Objects.requireNonNullElse(clock.group(4), "0"), Unit.SECOND);
        position = clock.end();
      } else {
        require(
            amount.region(position, text.length()).lookingAt()
                && !(ago && amount.group(3) == null));
        Unit unit = unit(Objects.requireNonNullElse(amount.group(3), "s"));
        require(
            unit != Unit.SECOND || !amount.group(2).contains(".") || amount.end() == text.length());
        require(
            unit != Unit.SECOND
                || !amount.group(2).contains(".")
                || (seen.add(Unit.MILLISECOND) && seen.add(Unit.MICROSECOND)));
        add(amount.group(1) + amount.group(2), unit);
        position = amount.end();
      }
    } while (position < text.length());
    return ago ? sum.negated() : sum;
  }

  private static Unit unit(String word) {
    Unit unit =
        Arrays.stream(Unit.values())
            .filter(each -> word.matches(each.names))
            .findFirst()
            .orElse(null);
    require(unit != null);
    return Objects.requireNonNull(unit);
  }

  /** A fraction spills into smaller units. One that would have to be rounded is refused. */
  private void add(String number, Unit unit) {
    require(seen.add(unit));
    BigDecimal count = new BigDecimal(number);
    BigDecimal months = count.multiply(BigDecimal.valueOf(unit.months));
    BigDecimal days = count.multiply(BigDecimal.valueOf(unit.days));
    BigDecimal spareMonths = months.remainder(BigDecimal.ONE);
    require(unit != Unit.YEAR || spareMonths.signum() == 0);
    days = days.add(spareMonths.multiply(BigDecimal.valueOf(Interval.DAYS_PER_MONTH)));
    BigDecimal micros =
        count
            .multiply(BigDecimal.valueOf(unit.micros))
            .add(
                days.remainder(BigDecimal.ONE)
                    .multiply(BigDecimal.valueOf(DateTimes.MICROS_PER_DAY)));
    sum =
        sum.plus(
            new Interval(
                months.toBigInteger().intValueExact(),
                days.toBigInteger().intValueExact(),
                micros.longValueExact()));
  }

  private static void require(boolean isKnownForm) {
    if (!isKnownForm) {
      throw ValueErrors.unsupported("this form");
    }
  }
}
