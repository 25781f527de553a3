package tidemark.session.base;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import tidemark.passthrough.standby.Standby;

/** The site's standby, and the transactions that it has failed to see through. Thread-safe. */
public final class StandbyUse {
  private static final int MAX_SHUNNED = 10_000;
  private static final long SMALL_BYTES = 256 << 10;
  private static final Duration MEMORY = Duration.ofDays(1);
  private static final Duration RETRY_WINDOW = Duration.ofSeconds(10);

  /**
   * All that is known of a transaction when its place is chosen.
   *
   * @param shape a hash of its first query's
   */
  public record Opening(String user, int shape) {}

  public final Standby standby;

  /** Of its results that clients have yet to read. */
  public final AtomicLong unsentBytes = new AtomicLong();

  private final Cache<Opening, Boolean> shunned;
  private final Cache<Opening, Boolean> retried;

  public StandbyUse(Standby standby, LongSupplier clock) {
    this.standby = standby;
    shunned = bounded(clock).expireAfterAccess(MEMORY).build();
    retried = bounded(clock).expireAfterWrite(RETRY_WINDOW).build();
  }

  private static Caffeine<Object, Object> bounded(LongSupplier clock) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .ticker(clock::getAsLong)
        .maximumSize(MAX_SHUNNED);
  }

  /** A slow client's large result is better streamed from home than held until it is evicted. */
  public boolean hasRoomFor(long bytes) {
    return bytes < SMALL_BYTES
        || unsentBytes.get() + bytes <= Runtime.getRuntime().maxMemory() / 16;
  }

  /** Has those that open like this one go to the primary, so that its retry succeeds. */
  public void shun(Opening opening) {
    shunned.put(opening, true);
  }

  /** The same for a few seconds. A long report might meet a conflict or a migration every time. */
  public void shunRetry(Opening opening) {
    retried.put(opening, true);
  }

  public boolean shuns(Opening opening) {
    return shunned.getIfPresent(opening) != null || retried.getIfPresent(opening) != null;
  }
}
