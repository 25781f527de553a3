package tidemark.check.judge;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * For each promise: how often it was put to the test, how often it broke, and the first evidence.
 */
public final class Findings {
  private static final int EXAMPLES = 3;
  private static final int EXAMPLE_LENGTH = 1500;

  private static final class Tally {
    long checks;
    long breaks;
    final List<String> examples = new ArrayList<>();
  }

  private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);

  void check(Promise promise, boolean isKept, Supplier<String> evidence) {
    Tally tally = tally(promise);
    tally.checks++;
    if (!isKept && tally.breaks++ < EXAMPLES) {
      String text = evidence.get();
      tally.examples.add(
          text.length() > EXAMPLE_LENGTH ? text.substring(0, EXAMPLE_LENGTH) + "..." : text);
    }
  }

  public List<Promise> broken() {
    return Stream.of(Promise.values()).filter(promise -> tally(promise).breaks > 0).toList();
  }

  public void print(PrintWriter out) {
    out.printf("%n%-52s %9s %7s%n", "promise", "checks", "broken");
    for (Promise promise : Promise.values()) {
      out.printf(
          "%-52s %9d %7d%n", promise.wording(), tally(promise).checks, tally(promise).breaks);
    }
    for (Promise promise : broken()) {
      out.printf("%nBROKEN: %s%n", promise.wording());
      tally(promise).examples.forEach(example -> out.println("  " + example));
    }
  }

  private Tally tally(Promise promise) {
    return tallies.computeIfAbsent(promise, _ -> new Tally());
  }
}
