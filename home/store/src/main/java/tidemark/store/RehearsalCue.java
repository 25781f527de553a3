package tidemark.store;

import java.time.Duration;

/**
 * Decides when a follower rehearses for the lead: once, after PostgreSQL has shown itself busy. A
 * quiet one leaves a new leader no backlog, and so time enough for cold code. See
 * journal/changing-the-leader.md.
 */
final class RehearsalCue {
  static final Duration PERIOD = Duration.ofSeconds(1);
  static final int BUSY_COMMITS = 1_000;

  /** A node that has only just caught up needs the processors for that. */
  static final int SETTLED_PERIODS = 5;

  private boolean hasRehearsed;
  private int periodsInStep;

  /**
   * Whether to rehearse now. Call it once in each period.
   *
   * @param isInStep whether this node follows a leader, keeps up with it, and reaches PostgreSQL
   */
  boolean takeTurn(long appliedCommits, boolean isInStep) {
    periodsInStep = isInStep ? Math.min(periodsInStep + 1, SETTLED_PERIODS) : 0;
    if (hasRehearsed || periodsInStep < SETTLED_PERIODS || appliedCommits < BUSY_COMMITS) {
      return false;
    }
    hasRehearsed = true;
    return true;
  }
}
