package tidemark.bench.report;

import java.util.Locale;

/** A measured figure and the most that it should be. */
public record Target(String what, double measured, double limit) {
  /** A figure worth showing that has no limit. */
  public static Target note(String what, double measured) {
    return new Target(what, measured, Double.NaN);
  }

  public static Target note(String what, long count) {
    return note(what, (double) count);
  }

  /** Something that should not happen at all. */
  public static Target none(String what, long count) {
    return new Target(what, (double) count, 0);
  }

  @Override
  public String toString() {
    String verdict =
        Double.isNaN(limit)
            ? ""
            : String.format(
                Locale.ROOT,
                "  at most %-9.2f %s",
                limit,
                Double.isNaN(measured) ? "not measured" : measured <= limit ? "met" : "MISSED");
    return String.format(Locale.ROOT, "%-68s %10.2f%s", what, measured, verdict);
  }
}
