package tidemark.conformance;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.conformance.Outcome.Failure;
import tidemark.conformance.Outcome.Success;
import tidemark.conformance.Step.Leeway;

/** Runs each step on PostgreSQL and on Tidemark, and keeps the differences. */
final class Comparison {
  private static final int MAX_SHOWN_CHARS = 700;

  private final Engine postgres;
  private final Engine tidemark;
  private final List<String> mismatches = new ArrayList<>();
  private int steps;
  private int withRows;
  private int undecided;

  Comparison(Engine postgres, Engine tidemark) {
    this.postgres = postgres;
    this.tidemark = tidemark;
  }

  /**
   * Runs a step on both.
   *
   * @param origin how to find the step again, for the report
   * @return PostgreSQL's outcome, or null if the two databases may now hold different data
   */
  @Nullable Outcome run(Step step, String origin) {
    Outcome expected = postgres.run(step);
    Outcome actual = tidemark.run(step);
    steps++;
    if (expected instanceof Success success && success.count() > 0) {
      withRows++;
    }
    if (agree(step, expected, actual)) {
      return expected;
    }
    if ((step.leeway().contains(Leeway.WHETHER_ERROR) && onlyOneFailsOnData(expected, actual))
        || (actual instanceof Failure failure && failure.refusesNonFiniteNumeric())) {
      undecided++;
    } else {
      mismatches.add(
          "%s: %s\n    PostgreSQL: %s\n    Tidemark:   %s"
              .formatted(
                  origin, step.text(), show(step, expected, actual), show(step, actual, expected)));
    }
    boolean bothFailed = expected instanceof Failure && actual instanceof Failure;
    return step.isQuery() || bothFailed ? expected : null;
  }

  /** Fails on any mismatch, and if so few steps gave rows that agreement would mean little. */
  void assertAgreed() {
    System.out.printf(
        "%d statements, %d with rows, %d undecided, %d mismatches%n",
        steps, withRows, undecided, mismatches.size());
    List<String> shortest =
        mismatches.stream().sorted(Comparator.comparingInt(String::length)).limit(60).toList();
    assertTrue(mismatches.isEmpty(), "the shortest mismatches:\n" + String.join("\n", shortest));
    assertTrue(withRows * 5 > steps, "too few statements gave rows");
    assertTrue(undecided * 50 < steps, "too many statements were undecided");
  }

  private static boolean agree(Step step, Outcome expected, Outcome actual) {
    if (expected instanceof Success a && actual instanceof Success b) {
      return a.canonical(step.leeway()).equals(b.canonical(step.leeway()));
    }
    return expected instanceof Failure a
        && actual instanceof Failure b
        && (a.state().equals(b.state())
            || (step.leeway().contains(Leeway.WHICH_ERROR)
                && a.dependsOnData()
                && b.dependsOnData()));
  }

  private static boolean onlyOneFailsOnData(Outcome a, Outcome b) {
    Outcome failed = a instanceof Failure ? a : b;
    return (a instanceof Success || b instanceof Success)
        && failed instanceof Failure failure
        && failure.dependsOnData();
  }

  /** The part of an outcome that differs from the other. */
  private static String show(Step step, Outcome outcome, Outcome other) {
    String text = outcome.toString();
    if (outcome instanceof Success mine && other instanceof Success theirs) {
      List<List<String>> rows = new ArrayList<>(mine.canonical(step.leeway()).rows());
      theirs.canonical(step.leeway()).rows().forEach(rows::remove);
      text =
          mine.columns().equals(theirs.columns())
              ? "count "
                  + mine.count()
                  + (rows.isEmpty() ? ", " + mine.rows() : ", only here " + rows)
              : mine.columns().toString();
    }
    return text.substring(0, Math.min(text.length(), MAX_SHOWN_CHARS)).replace('\n', ' ');
  }
}
