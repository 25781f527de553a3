package tidemark.postgres.stream;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import tidemark.core.Scheduler;

/**
 * Keeps the reader a little behind a server that cannot keep up with a flood. PostgreSQL writes
 * each message to its socket by itself, and sending a packet for each costs it more than decoding
 * does. While the reader's buffer stays full, the server's kernel joins them. Readers at the sites
 * wait for the stream, so it is delayed only once the sender is further behind than the delay would
 * put it. See journal/the-brief-s-whole-load.md.
 */
final class FloodDelay {
  private static final long MAX_DELAY_NANOS = 60 * Scheduler.MILLIS;
  private static final long WINDOW_NANOS = 30 * Scheduler.MILLIS;

  /** A sender that is behind at a lower rate has some other trouble. */
  private static final long FLOOD_MESSAGES_PER_SECOND = 25_000;

  /** A sender that keeps up sends some commit of each window sooner than this. */
  private static final long BEHIND_NANOS = 8 * Scheduler.MILLIS;

  /** The delay itself makes the sender look prompt, so it goes on for this long. */
  private static final long SPELL_NANOS = 3 * Scheduler.SECONDS;

  private final IntSupplier bufferBytes;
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

  FloodDelay(long nowNanos, IntSupplier bufferBytes) {
    this.bufferBytes = bufferBytes;
    windowNanos = nowNanos;
    spellEndNanos = nowNanos;
  }

  /** Both times are by the server's clock. */
  void onCommit(long committedMicros, long sentMicros) {
    leastAgeMicros = Math.min(leastAgeMicros, sentMicros - committedMicros);
  }

  /**
   * How long to wait before reading on, after a message that was sent then by the server's clock.
   *
   * @param bytes all that has come since the last message, with notices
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
    delayNanos = 0;
    if (windowMessages * Scheduler.SECONDS / nanos >= FLOOD_MESSAGES_PER_SECOND) {
      long fillingNanos = bufferBytes.getAsInt() * nanos / windowBytes;
      long behindNanos = TimeUnit.MICROSECONDS.toNanos(leastAgeMicros);
      if (behindNanos > Math.max(BEHIND_NANOS, fillingNanos)) {
        spellEndNanos = nowNanos + SPELL_NANOS;
      }
      // A delay that cannot fill the buffer joins nothing.
      if (nowNanos - spellEndNanos < 0 && fillingNanos <= MAX_DELAY_NANOS) {
        delayNanos =
            Math.clamp(behindNanos, fillingNanos, Math.min(MAX_DELAY_NANOS, 2 * fillingNanos));
      }
    }
    windowNanos = nowNanos;
    windowBytes = 0;
    windowMessages = 0;
    leastAgeMicros = Long.MAX_VALUE;
  }
}
