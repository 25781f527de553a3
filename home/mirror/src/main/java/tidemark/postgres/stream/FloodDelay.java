package tidemark.postgres.stream;

import java.util.concurrent.TimeUnit;
import tidemark.core.Scheduler;
import tidemark.postgres.connect.PacedSockets;

/**
 * Keeps the reader a little behind a server that cannot keep up with a flood. PostgreSQL writes
 * each message to its socket by itself, and sending a packet for each costs it more than decoding
 * does. While the reader's buffer stays full, the server's kernel joins them. See
 * journal/full-size-in-front.md.
 */
final class FloodDelay {
  private static final long MAX_DELAY_NANOS = 60 * Scheduler.MILLIS;
  private static final long WINDOW_NANOS = 30 * Scheduler.MILLIS;

  /** A sender that is behind at a lower rate has some other trouble. */
  private static final long FLOOD_MESSAGES_PER_SECOND = 25_000;

  /** A sender that keeps up sends some commit of each window sooner than this. */
  private static final long BEHIND_MICROS = 8_000;

  /** The delay itself makes the sender look prompt, so it goes on for this long. */
  private static final long SPELL_NANOS = 3 * Scheduler.SECONDS;

  private long windowNanos;
  private long windowBytes;
  private long windowMessages;
  private long leastAgeMicros = Long.MAX_VALUE;
  private long spellEndNanos;
  private long delayNanos;

  /**
   * The least difference of the two clocks since the calm, which a message that never waited has.
   */
  private long promptNanos = Long.MAX_VALUE;

  FloodDelay(long nowNanos) {
    windowNanos = nowNanos;
    spellEndNanos = nowNanos;
  }

  /** Both times are by the server's clock. */
  void onCommit(long committedMicros, long sentMicros) {
    leastAgeMicros = Math.min(leastAgeMicros, sentMicros - committedMicros);
  }

  /**
   * How long to wait before reading on, after a message that was sent then by the server's clock.
   */
  long nanosAfter(int bytes, long sentMicros, long nowNanos) {
    long lateNanos = nowNanos - sentMicros * 1_000;
    if (nowNanos - windowNanos >= WINDOW_NANOS + delayNanos) {
      boolean wasCalm = delayNanos == 0;
      endWindow(nowNanos);
      promptNanos = wasCalm && delayNanos == 0 ? lateNanos : promptNanos;
    }
    windowBytes += bytes;
    windowMessages++;
    promptNanos = Math.min(promptNanos, lateNanos);
    long waitNanos = delayNanos - (lateNanos - promptNanos);
    return waitNanos >= Scheduler.MILLIS ? waitNanos : 0;
  }

  private void endWindow(long nowNanos) {
    long nanos = nowNanos - windowNanos;
    boolean isFlood = windowMessages * Scheduler.SECONDS / nanos >= FLOOD_MESSAGES_PER_SECOND;
    if (isFlood && leastAgeMicros > BEHIND_MICROS) {
      spellEndNanos = nowNanos + SPELL_NANOS;
    }
    delayNanos =
        isFlood && nowNanos - spellEndNanos < 0
            ? Math.min(MAX_DELAY_NANOS, fillingNanos(nanos))
            : 0;
    windowNanos = nowNanos;
    windowBytes = 0;
    windowMessages = 0;
    leastAgeMicros = Long.MAX_VALUE;
  }

  /** The buffer's size is not known here, so a sender that is far behind gets the longest. */
  private long fillingNanos(long nanos) {
    return Math.clamp(
        TimeUnit.MICROSECONDS.toNanos(leastAgeMicros),
        PacedSockets.LEAST_HELD_BYTES * nanos / windowBytes,
        PacedSockets.MOST_HELD_BYTES * nanos / windowBytes);
  }
}
