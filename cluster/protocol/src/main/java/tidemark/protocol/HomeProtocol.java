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

  /**
   * The answer to {@link #RUNNING}. It has no id of its own, but lists requests' ids, each with
   * whether it is still wanted.
   */
  public static final int INTEREST = 6;

  /** A read whose answer is a first page, and the {@link CursorId} of the rest if there is more. */
  public static final int READ_IN_PAGES = 7;

  /** After a cursor's id: the pages received, and the bytes that there is room for beyond them. */
  public static final int PULL = 8;

  /** After a cursor's id, nothing. */
  public static final int CLOSE = 9;

  /** The request lists the indexes that its site holds and reads, and the answer those of all. */
  public static final int BUSY_INDEXES = 10;

  /** Neither it nor its answer has a body. */
  public static final int PING = 11;

  public static final int DONE = 0;

  /** The body is the error. */
  public static final int FAILED = 1;

  /**
   * Ask another replica. The body names the leader, and why this one waits; either may be empty.
   */
  public static final int ELSEWHERE = 2;

  /** Sent now and then while a slow request runs. The body has the ids of any others that do. */
  public static final int RUNNING = 3;

  /** The site is over its budget. The body is the grant. */
  public static final int SHED = 4;

  /** After a cursor's id: a page's number, whether it is the last, and its rows. */
  public static final int PAGE = 5;

  /** The answer to {@link #PULL}, after the cursor's id: whether it has failed, and then why. */
  public static final int CURSOR = 6;

  public static final long RUNNING_PERIOD_NANOS = 150 * Scheduler.MILLIS;

  private HomeProtocol() {}
}
