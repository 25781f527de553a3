package tidemark.session.verdicts;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** The values of settings that are spans of time. */
public final class Durations {
  private static final Pattern DURATION =
      Pattern.compile("\\s*(\\d{1,12}(?:\\.\\d{1,9})?)\\s*(us|ms|s|min|h|d)?\\s*");

  private Durations() {}

  /** A duration in PostgreSQL's notation, rounded down. A bare number is in milliseconds. */
  public static long millis(String value) {
    Matcher parts = DURATION.matcher(value);
    if (!parts.matches()) {
      throw invalid("expected a duration such as 0, 500ms or 2s");
    }
    long unitMicros =
        switch (Objects.requireNonNullElse(parts.group(2), "ms")) {
          case "us" -> 1;
          case "ms" -> 1_000;
          case "s" -> 1_000_000;
          case "min" -> 60_000_000;
          case "h" -> 3_600_000_000L;
          default -> 86_400_000_000L;
        };
    BigDecimal millis = new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(unitMicros, 3));
    if (millis.compareTo(BigDecimal.valueOf(Integer.MAX_VALUE)) > 0) {
      throw invalid("too long");
    }
    return millis.setScale(0, RoundingMode.DOWN).longValue();
  }

  /** In the largest unit that divides it. */
  public static String show(long millis) {
    long[] units = {86_400_000, 3_600_000, 60_000, 1_000, 1};
    int unit = 0;
    while (millis % units[unit] != 0) {
      unit++;
    }
    return millis == 0 ? "0" : millis / units[unit] + List.of("d", "h", "min", "s", "ms").get(unit);
  }

  public static SqlException invalid(String why) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, why);
  }
}
