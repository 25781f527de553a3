package tidemark.store;

import java.time.Duration;

/**
 * Decides when a follower rehearses for the lead: once for each run of PostgreSQL, after that has
 * shown itself busy. A quiet one leaves a new leader no backlog, and so time enough for cold code.
 * See journal/changing-the-leader.md.
 */
final class Understudy {
  static final Duration PERIOD = Duration.ofSeconds(1);
  static final int BUSY_COMMITS = 50_000;

  /** A server or a leader that has just begun needs the processors itself. */
  static final int SETTLED_PERIODS = 5;

  private String server = "";
  private String rehearsedServer = "";
  private long commitsBefore;
  private int periodsInStep;

  /**
   * Whether to rehearse now. Call it once in each period.
   *
   * @param reached the run of the server; empty if none answers
   * @param isInStep whether this node follows a leader, and keeps up with it
   */
  boolean takeTurn(String reached, long appliedCommits, boolean isInStep) {
    periodsInStep = isInStep ? Math.min(periodsInStep + 1, SETTLED_PERIODS) : 0;
    if (reached.isEmpty() || !reached.equals(server)) {
      server = reached;
      commitsBefore = appliedCommits;
      periodsInStep = 0;
    }
    if (server.equals(rehearsedServer)
        || periodsInStep < SETTLED_PERIODS
        || appliedCommits - commitsBefore < BUSY_COMMITS) {
      return false;
    }
    rehearsedServer = server;
    return true;
  }
}
