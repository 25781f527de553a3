package tidemark.frontend.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import tidemark.core.Metrics;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.Message;
import tidemark.sql.syntax.Redaction;

/**
 * Counts the reads that a node has passed through, by their text without its values. Thread-safe.
 */
public final class Reasons {
  private static final int MAX_SHAPES = 1_000;
  private static final int MAX_CHARS = 4_000;

  /**
   * How often a query has been passed through.
   *
   * @param why the latest reason, in words
   */
  public record Passed(String query, long calls, String why) {}

  private static final class Tally {
    final LongAdder calls = new LongAdder();
    volatile String why = "";
  }

  private final Cache<String, Tally> tallies =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_SHAPES).build();
  private final LongAdder reads;
  private final LongAdder others;

  public Reasons(Metrics metrics) {
    String name = "tidemark_passed_through_total";
    String help = "Queries and Executes that were sent to PostgreSQL";
    reads = metrics.counter(name, help, "kind", "read");
    others = metrics.counter(name, help, "kind", "other");
  }

  /** The most called first. */
  public List<Passed> passed() {
    return tallies.asMap().entrySet().stream()
        .map(each -> new Passed(each.getKey(), each.getValue().calls.sum(), each.getValue().why))
        .sorted(Comparator.comparingLong(Passed::calls).reversed())
        .toList();
  }

  void count(Text text, String why) {
    if (!text.traits().onlyReads || !text.traits().isData) {
      others.increment();
      return;
    }
    reads.increment();
    Tally tally = tallies.get(shown(text), _ -> new Tally());
    tally.calls.increment();
    tally.why = why;
  }

  private static String shown(Text text) {
    try {
      String shown = Redaction.withoutValues(Message.toText(text.sql));
      return shown.substring(0, Math.min(shown.length(), MAX_CHARS));
    } catch (SqlException _) {
      return "(a text that cannot be shown without its values)";
    }
  }
}
