package tidemark.postgres.stream;

import tidemark.core.Scheduler;

/**
 * Keeps the reader of a flooded stream a fixed time behind the server. PostgreSQL writes each row
 * to its socket by itself, and sending a packet for each costs it more than decoding does. While
 * the reader's buffer stays full, the server's kernel joins them.
 */
final class FloodDelay {
  private static final long DELAY_NANOS = 25 * Scheduler.MILLIS;
  private static final long WINDOW_NANOS = 30 * Scheduler.MILLIS;

  /** A large transaction, or some 45,000 small ones a second. */
  private static final long FLOOD_BYTES_PER_SECOND = 9_000_000;

  private long windowNanos = System.nanoTime();
  private long windowBytes;
  private boolean isFlood;

  /**
   * The least difference of the two clocks since the calm, which a message that never waited has.
   */
  private long promptNanos = Long.MAX_VALUE;

  /**
   * How long to wait before reading on, after a message that was sent then by the server's clock.
   */
  long nanosAfter(int bytes, long sentMicros, long nowNanos) {
    long lateNanos = nowNanos - sentMicros * 1_000;
    if (nowNanos - windowNanos >= WINDOW_NANOS + (isFlood ? DELAY_NANOS : 0)) {
      boolean wasFlood = isFlood;
      isFlood =
          windowBytes * Scheduler.SECONDS / (nowNanos - windowNanos) >= FLOOD_BYTES_PER_SECOND;
      promptNanos = isFlood || wasFlood ? promptNanos : lateNanos;
      windowNanos = nowNanos;
      windowBytes = 0;
    }
    windowBytes += bytes;
    promptNanos = Math.min(promptNanos, lateNanos);
    long waitNanos = DELAY_NANOS - (lateNanos - promptNanos);
    return isFlood && waitNanos >= Scheduler.MILLIS ? waitNanos : 0;
  }
}
