package tidemark.store;

import java.time.Duration;

/**
 * Decides when a follower keeps itself ready to lead: once PostgreSQL has shown itself busy, and
 * for as long as the follower is in step. A quiet server leaves a new leader no backlog, and so
 * time enough to start from nothing. See journal/a-follower-that-is-ready.md.
 */
final class RehearsalCue {
  static final Duration PERIOD = Duration.ofSeconds(1);
  static final int BUSY_COMMITS = 1_000;

  /** A node that has only just caught up needs the processors for that. */
  static final int SETTLED_PERIODS = 5;

  enum Turn {
    WAIT,
    REHEARSE,
    /** Let go of whatever the rehearsals have kept. */
    END
  }

  private int periodsInStep;
  private boolean wasInStep;

  /**
   * Call it once in each period. A follower is out of step while it takes over, so the first such
   * period ends nothing.
   *
   * @param isInStep whether this node follows a leader, keeps up with it, and reaches PostgreSQL
   */
  Turn next(long appliedCommits, boolean isInStep) {
    boolean staysOut = !isInStep && !wasInStep;
    wasInStep = isInStep;
    periodsInStep = staysOut ? 0 : Math.min(periodsInStep + (isInStep ? 1 : 0), SETTLED_PERIODS);
    if (staysOut) {
      return Turn.END;
    }
    return isInStep && periodsInStep == SETTLED_PERIODS && appliedCommits >= BUSY_COMMITS
        ? Turn.REHEARSE
        : Turn.WAIT;
  }
}
