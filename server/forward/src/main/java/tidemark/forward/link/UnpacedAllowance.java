package tidemark.forward.link;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.HashMap;
import java.util.Map;
import tidemark.core.Scheduler;
import tidemark.net.Network;

/**
 * How much of one node's forwarded traffic may cross at once, with spare packets. The rest is
 * paced. Each stream by itself sends its start at once, so many together would crowd out the log.
 */
public final class UnpacedAllowance {
  /** What fits in two packets is as urgent as a statement. */
  private static final int SMALL_BYTES = 2 << 10;

  private static final long BYTES_PER_SECOND = 1 << 20;
  private static final long FULL_LINK_BYTES_PER_SECOND = 64 << 10;
  private static final long BURST_NANOS = 250 * MILLIS;

  private final Scheduler scheduler;
  private final Network network;

  /** For each site, when all that it has been sent at once would have left at the allowed rate. */
  private final Map<String, Long> spentUntilNanos = new HashMap<>();

  public UnpacedAllowance(Scheduler scheduler, Network network) {
    this.scheduler = scheduler;
    this.network = network;
  }

  boolean tryTake(String site, int bytes) {
    if (bytes <= SMALL_BYTES) {
      return true;
    }
    long rate = network.isFull(site) ? FULL_LINK_BYTES_PER_SECOND : BYTES_PER_SECOND;
    long nowNanos = scheduler.nowNanos();
    long untilNanos =
        Math.max(nowNanos, spentUntilNanos.getOrDefault(site, 0L)) + bytes * SECONDS / rate;
    boolean fits = untilNanos - nowNanos <= BURST_NANOS;
    if (fits) {
      spentUntilNanos.put(site, untilNanos);
    }
    return fits;
  }
}
