package tidemark.frontend.clients;

import tidemark.core.Scheduler;
import tidemark.core.SqlException;

/**
 * Whether a cache sends its clients elsewhere because no home node answers. It can do nothing for
 * them then, and a driver's next host or a balancer's backup may lead to PostgreSQL itself. One
 * thread calls {@link #onLook}, and any may ask.
 */
public final class Bypass {
  /** A home node restarts in less. */
  static final long ABSENCE_NANOS = 15 * Scheduler.SECONDS;

  /** By then a balancer has handed the clients back. */
  static final long RETURN_NANOS = 120 * Scheduler.SECONDS;

  private enum State {
    SERVING,
    /** Home has fallen silent. */
    WAITING,
    ON
  }

  private volatile State state = State.SERVING;
  private long silentSinceNanos;
  private volatile long returningUntilNanos = Long.MIN_VALUE;

  public void onLook(boolean isHomeAnswering, long nowNanos) {
    if (state == State.ON) {
      returningUntilNanos = nowNanos + RETURN_NANOS;
    }
    if (isHomeAnswering) {
      state = State.SERVING;
    } else if (state == State.SERVING) {
      state = State.WAITING;
      silentSinceNanos = nowNanos;
    } else if (nowNanos - silentSinceNanos >= ABSENCE_NANOS) {
      state = State.ON;
    }
  }

  public boolean isOn() {
    return state == State.ON;
  }

  /** Whether a client that comes now may just have written straight to PostgreSQL. */
  public boolean isRecent(long nowNanos) {
    return nowNanos < returningUntilNanos;
  }

  public static SqlException reason() {
    return new SqlException("57P01", "no home node answers this cache: connect to another host");
  }
}
