package tidemark.core;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

/** The times that docs/guarantees.md promises, and those that follow from them in many places. */
public final class Promises {
  /** A read reflects every write that was confirmed this long before it began. */
  public static final long STALENESS_NANOS = 2 * SECONDS;

  /** After this, every read reflects a write without its token, even by the slowest clock. */
  public static final long COVERED_NANOS = STALENESS_NANOS + 100 * MILLIS;

  /** Whatever has failed, a statement has an answer or an error by then. */
  public static final long ANSWER_NANOS = 5 * SECONDS;

  /** The longest wait that leaves time to tell the client within {@link #ANSWER_NANOS}. */
  public static final long LAST_WAIT_NANOS = ANSWER_NANOS - SECONDS;

  /** A lost site's locks are freed by then. */
  public static final long LOCKS_NANOS = 10 * SECONDS;

  /**
   * For so long a row stays stale beyond its transaction. A program that keeps a copy for longer
   * would lose commits on a direct connection too.
   */
  public static final long STALE_SAVE_NANOS = 10 * SECONDS;

  private Promises() {}
}
