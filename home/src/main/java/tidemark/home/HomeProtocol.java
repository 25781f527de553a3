package tidemark.home;

import tidemark.core.Scheduler;

/**
 * The messages between a {@link HomeClient} and a {@link HomeServer}. A request is its id, its kind
 * and a body; a reply is that id, a status and a body.
 */
final class HomeProtocol {
  /** The request starts with the rate that its node wants, and the answer with its grant. */
  static final int READ = 0;

  static final int WRITE = 1;
  static final int CATALOG = 2;
  static final int FETCH = 3;
  static final int LAYOUT = 4;
  static final int TIME = 5;

  static final int DONE = 0;

  /** The body is the error. */
  static final int FAILED = 1;

  /**
   * Ask another replica. The body names the leader, and why this one waits; either may be empty.
   */
  static final int ELSEWHERE = 2;

  /** Sent now and then while a slow request runs. */
  static final int RUNNING = 3;

  /** The site is over its budget. The body is the grant. */
  static final int SHED = 4;

  static final long RUNNING_PERIOD_NANOS = 150 * Scheduler.MILLIS;

  private HomeProtocol() {}
}
