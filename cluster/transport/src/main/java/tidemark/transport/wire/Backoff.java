package tidemark.transport.wire;

import java.util.concurrent.ThreadLocalRandom;

/**
 * How long to wait before dialling again. The wait grows with the outage, so it adds only a small
 * part to it, and it is random, so that those who lost a peer together do not return together.
 */
public record Backoff(long leastNanos, long mostNanos) {
  private static final int PARTS_OF_OUTAGE = 16;

  /** From half to one and a half times the usual wait for an outage of this length. */
  public long waitNanos(long outageNanos) {
    long usualNanos = Math.clamp(outageNanos / PARTS_OF_OUTAGE, leastNanos, mostNanos);
    return usualNanos / 2 + ThreadLocalRandom.current().nextLong(usualNanos);
  }
}
