package tidemark.bench.pages;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import tidemark.bench.report.Tally;

/** What a run's pages have met. Its methods may be called from any thread. */
public final class Figures {
  private static final int MAX_EXAMPLES = 5;

  enum Kind {
    VIEW("view"),
    EDIT("edit"),
    VIEW_ON_OWN_NODE("view after an edit, same node"),
    VIEW_ON_OTHER_NODE("view after an edit, other node");

    private final String title;

    Kind(String title) {
      this.title = title;
    }
  }

  enum Event {
    READ("reads"),
    ROUND_TRIP("reads that took a round trip"),
    MISS_ON_OWN_NODE("pages that missed their own edit, same node"),
    MISS_ON_OTHER_NODE("pages that missed their own edit, other node"),
    LOST_EDIT("saves that undid another's edit"),
    STALE_SAVE_REFUSED("40001s after a stale load"),
    FRESH_SAVE_REFUSED("40001s after a fresh load");

    private final String title;

    Event(String title) {
      this.title = title;
    }
  }

  private final Map<Kind, Histogram> latencies = new EnumMap<>(Kind.class);
  private final Map<Event, Long> events = new EnumMap<>(Event.class);
  private final Map<String, Long> failures = new TreeMap<>();
  private final List<String> wrongExamples = new ArrayList<>();
  private long wrongAnswers;

  synchronized void time(Kind kind, long nanos) {
    Tally.recordNanos(latencies.computeIfAbsent(kind, _ -> Tally.newHistogram()), nanos);
  }

  synchronized void add(Event event) {
    events.merge(event, 1L, Long::sum);
  }

  synchronized long count(Event event) {
    return events.getOrDefault(event, 0L);
  }

  synchronized void addFailure(String code) {
    failures.merge(code, 1L, Long::sum);
  }

  synchronized void addWrongAnswer(String example) {
    if (wrongAnswers++ < MAX_EXAMPLES) {
      wrongExamples.add(example);
    }
  }

  /** A wrong answer counts even if it came in the warm-up. */
  synchronized void adoptWrongAnswers(Figures warmUp) {
    wrongAnswers += warmUp.wrongAnswers;
    wrongExamples.addAll(warmUp.wrongExamples);
  }

  public synchronized boolean isAnyAnswerWrong() {
    return wrongAnswers > 0;
  }

  public synchronized void print(PrintWriter out) {
    out.printf("%-32s %8s %9s %9s%n", "page", "count", "p50 ms", "p99 ms");
    latencies.forEach(
        (kind, micros) ->
            out.printf(
                Locale.ROOT,
                "%-32s %8d %9.2f %9.2f%n",
                kind.title,
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3));
    out.println();
    for (Event event : Event.values()) {
      out.printf(Locale.ROOT, "%s: %d", event.title, count(event));
      if (event == Event.ROUND_TRIP && count(Event.READ) > 0) {
        out.printf(Locale.ROOT, " (%.3f%%)", 100.0 * count(event) / count(Event.READ));
      }
      out.println();
    }
    out.println("failed pages: " + (failures.isEmpty() ? "0" : failures));
    out.println("wrong answers: " + wrongAnswers);
    wrongExamples.forEach(out::println);
  }
}
