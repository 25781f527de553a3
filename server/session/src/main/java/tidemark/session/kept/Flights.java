package tidemark.session.kept;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import tidemark.core.Scheduler;

/**
 * The descriptions that some session of this node has gone to ask for. When an application starts,
 * thousands of connections prepare the same statements at once, and one trip serves them all. Safe
 * for any thread.
 */
public final class Flights {
  private static final long PATIENCE_NANOS = Scheduler.SECONDS;
  private static final int MAX_FLIGHTS = 10_000;

  /** Until when to wait for each, by its question's hash. A collision only costs time. */
  private final Cache<Integer, Long> deadlines =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_FLIGHTS)
          .expireAfterWrite(Duration.ofSeconds(5))
          .build();

  /** If not, the caller is taken to be asking now. */
  public boolean isWorthWaitingFor(KeptAnswers.Question question, long nowNanos) {
    Long deadline = deadlines.asMap().putIfAbsent(question.hashCode(), nowNanos + PATIENCE_NANOS);
    return deadline != null && nowNanos - deadline < 0;
  }

  public void onAnswered(KeptAnswers.Question question) {
    deadlines.invalidate(question.hashCode());
  }

  /** Errors are not kept, so each session has to fetch its own. */
  public void onFailed(KeptAnswers.Question question, long nowNanos) {
    deadlines.put(question.hashCode(), nowNanos);
  }
}
