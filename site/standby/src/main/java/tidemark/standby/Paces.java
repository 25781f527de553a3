package tidemark.standby;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.regex.Pattern;
import tidemark.core.Promises;
import tidemark.core.Scheduler;

/**
 * Gives each query a deadline, by the longest that it and its like have run on the standby. Nothing
 * else tells a backend that has stopped in the middle of a query from one that is working.
 */
final class Paces {
  private static final int MAX_QUERIES = 10_000;
  private static final int SLACK = 4;

  /** For a new text. It leaves time for home to answer within 5 s. */
  private static final long FIRST_NANOS = Promises.ANSWER_NANOS - 2 * Scheduler.SECONDS;

  private static final Pattern VALUES = Pattern.compile("'[^']*+'|\\d++");

  /**
   * By the hash of a text, or of a slow text without its values. A collision costs a trip at worst.
   */
  private final Cache<Integer, Long> longestNanos =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_QUERIES).build();

  /** Also for one that was given up, so that the next gets longer. */
  void note(String sql, long nanos) {
    longestNanos.asMap().merge(sql.hashCode(), nanos, Math::max);
    if (allowedAfter(nanos) > FIRST_NANOS) {
      longestNanos.asMap().merge(shapeOf(sql), nanos, Math::max);
    }
  }

  boolean isOverdue(String sql, long nanos) {
    Long longest = longestNanos.getIfPresent(sql.hashCode());
    if (longest != null) {
      return nanos > allowedAfter(longest);
    }
    return nanos > FIRST_NANOS
        && nanos > allowedAfter(longestNanos.asMap().getOrDefault(shapeOf(sql), 0L));
  }

  private static long allowedAfter(long longestNanos) {
    return Scheduler.SECONDS + SLACK * longestNanos;
  }

  private static int shapeOf(String sql) {
    return VALUES.matcher(sql).replaceAll("").hashCode();
  }
}
