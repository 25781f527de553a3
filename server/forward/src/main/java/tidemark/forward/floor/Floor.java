package tidemark.forward.floor;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.concurrent.locks.LockSupport;
import tidemark.core.Scheduler;

/**
 * The token that all of one cache's reads must reflect, for the sake of forwarded requests. One
 * thread raises it, and any may read it.
 *
 * <p>A neighbour's response does not wait for a cache that is paused. When that wakes, the word to
 * raise its floor and the user's next read are both in its sockets. So a read waits until the
 * floor's thread has lately looked at those.
 */
public final class Floor {
  /** By then the bound on staleness covers the write, which PostgreSQL may even have lost. */
  private static final long USEFUL_NANOS = 3 * SECONDS;

  private static final long LISTENING_PERIOD_NANOS = 5 * MILLIS;

  /** A word that was sent before a response left has been in the socket for longer than this. */
  private static final long DEAF_NANOS = SiteFloors.ANSWER_NANOS - 2 * MILLIS;

  private static final long LONGEST_WAIT_NANOS = 500 * MILLIS;
  private static final long STEP_NANOS = MILLIS / 10;

  private record Level(long token, long sinceNanos) {}

  private final Scheduler scheduler;
  private volatile Level level = new Level(0, 0);

  /** All that had arrived by then has been read. It is 0 in a site that forwards nothing. */
  private volatile long listenedNanos;

  public Floor(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** For a read that had arrived by then; 0 if there is none. It blocks just after a pause. */
  public long at(long arrivalNanos) {
    while (mayHaveMissedWord(arrivalNanos)
        && scheduler.nowNanos() - arrivalNanos < LONGEST_WAIT_NANOS) {
      LockSupport.parkNanos(STEP_NANOS);
    }
    return usefulAt(arrivalNanos);
  }

  /** Whether {@link #at} would block. */
  public boolean mayHaveMissedWord(long arrivalNanos) {
    long listened = listenedNanos;
    return listened != 0 && arrivalNanos - listened > DEAF_NANOS;
  }

  private long usefulAt(long nanos) {
    Level known = level;
    return nanos - known.sinceNanos < USEFUL_NANOS ? known.token : 0;
  }

  void raise(long token) {
    long nowNanos = scheduler.nowNanos();
    level = new Level(Math.max(token, usefulAt(nowNanos)), nowNanos);
  }

  /** From now on it notices pauses. */
  void keepListening() {
    if (listenedNanos == 0) {
      listenedNanos = scheduler.nowNanos();
      scheduler.repeat(LISTENING_PERIOD_NANOS, this::listen);
    }
  }

  private void listen() {
    long nowNanos = scheduler.nowNanos();
    // The thread reads its sockets before it runs a new timer.
    scheduler.schedule(0, () -> listenedNanos = nowNanos);
  }
}
