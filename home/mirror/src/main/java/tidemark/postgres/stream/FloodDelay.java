package tidemark.postgres.stream;

import tidemark.core.Scheduler;

/**
 * Keeps the reader of a flooded stream a little behind the server. PostgreSQL writes each row to
 * its socket by itself, and sending a packet for each costs it more than decoding does. While the
 * reader's buffer stays full, the server's kernel joins them.
 */
final class FloodDelay {
  private static final long MAX_DELAY_NANOS = 25 * Scheduler.MILLIS;
  private static final long WINDOW_NANOS = 30 * Scheduler.MILLIS;

  /** A large transaction, or some 45,000 small ones a second. */
  private static final long FLOOD_BYTES_PER_SECOND = 9_000_000;

  /** About what the reader's buffer holds. Any more delay only makes the sites staler. */
  private static final long HELD_BYTES = 230_000;

  private long windowNanos = System.nanoTime();
  private long windowBytes;
  private boolean isFlood;
  private long delayNanos;

  /**
   * The least difference of the two clocks since the calm, which a message that never waited has.
   */
  private long promptNanos = Long.MAX_VALUE;

  /**
   * How long to wait before reading on, after a message that was sent then by the server's clock.
   */
  long nanosAfter(int bytes, long sentMicros, long nowNanos) {
    long lateNanos = nowNanos - sentMicros * 1_000;
    if (nowNanos - windowNanos >= WINDOW_NANOS + (isFlood ? MAX_DELAY_NANOS : 0)) {
      boolean wasFlood = isFlood;
      long bytesPerSecond = windowBytes * Scheduler.SECONDS / (nowNanos - windowNanos);
      isFlood = bytesPerSecond >= FLOOD_BYTES_PER_SECOND;
      delayNanos =
          Math.min(MAX_DELAY_NANOS, HELD_BYTES * Scheduler.SECONDS / Math.max(1, bytesPerSecond));
      promptNanos = isFlood || wasFlood ? promptNanos : lateNanos;
      windowNanos = nowNanos;
      windowBytes = 0;
    }
    windowBytes += bytes;
    promptNanos = Math.min(promptNanos, lateNanos);
    long waitNanos = delayNanos - (lateNanos - promptNanos);
    return isFlood && waitNanos >= Scheduler.MILLIS ? waitNanos : 0;
  }
}
