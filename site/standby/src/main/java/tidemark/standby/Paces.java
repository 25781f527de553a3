package tidemark.standby;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import tidemark.core.Scheduler;

/**
 * The longest that each query has run on the standby. Nothing else tells a backend that has stopped
 * in the middle of a query from one that is working.
 */
final class Paces {
  private static final int MAX_QUERIES = 10_000;
  private static final int SLACK = 4;

  /** By the hash of the text. A collision costs a trip at worst. */
  private final Cache<Integer, Long> longestNanos =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_QUERIES).build();

  /** Also for one that was given up, so that the next gets longer. */
  void note(String sql, long nanos) {
    longestNanos.asMap().merge(sql.hashCode(), nanos, Math::max);
  }

  boolean isOverdue(String sql, long nanos) {
    Long longest = longestNanos.getIfPresent(sql.hashCode());
    return longest != null && nanos > Scheduler.SECONDS + SLACK * longest;
  }
}
