package tidemark.protocol;

import tidemark.core.Scheduler;

/**
 * The messages between a {@link HomeClient} and a {@code HomeServer}. A request is its id, its kind
 * and a body; a reply is that id, a status and a body.
 */
public final class HomeProtocol {
  /** The request starts with the rate that its node wants, and the answer with its grant. */
  public static final int READ = 0;

  public static final int WRITE = 1;
  public static final int CATALOG = 2;
  public static final int FETCH = 3;
  public static final int LAYOUT = 4;
  public static final int TIME = 5;

  public static final int DONE = 0;

  /** The body is the error. */
  public static final int FAILED = 1;

  /**
   * Ask another replica. The body names the leader, and why this one waits; either may be empty.
   */
  public static final int ELSEWHERE = 2;

  /** Sent now and then while a slow request runs. */
  public static final int RUNNING = 3;

  /** The site is over its budget. The body is the grant. */
  public static final int SHED = 4;

  public static final long RUNNING_PERIOD_NANOS = 150 * Scheduler.MILLIS;

  private HomeProtocol() {}
}
