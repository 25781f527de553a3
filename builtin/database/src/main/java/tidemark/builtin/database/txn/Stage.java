package tidemark.builtin.database.txn;

/**
 * Where a part of a transaction is on its way through the leader. A small part is run and decided
 * in one step, so it passes through few of these. The others are those of a job.
 */
public enum Stage {
  /** With the sequencer, which has yet to run it or pass it on. */
  ARRIVED,
  /** Being tried as a small part, perhaps on a helper's thread. */
  SPECULATING,
  /** A small part that would spoil a reservation. It will be run again. */
  PARKED,
  /** A worker finds out whether it is a bulk rewrite. */
  SIZING,
  /** Behind another bulk rewrite of the same rows. */
  AWAITING_TURN,
  /** It has lost a conflict, and another job holds the reservation. */
  AWAITING_RESERVATION,
  /** Until all that has been sequenced is durable. */
  AWAITING_SNAPSHOT,
  /** On a worker, over a snapshot. */
  RUNNING,
  /** Its rows go to the replicas, ahead of its commit. */
  STAGING,
  /** Being checked against the commits since its snapshot. */
  CHASING,
  /** Ready to commit, but that would spoil another job's reservation. */
  HELD_BACK,
  /** Its outcome is in a batch, and is given once that is durable. */
  DECIDED,
  /** Turned away with no outcome. A repeat starts afresh. */
  SHED;

  /** The table of transitions. Besides, whatever is not over may be decided or shed. */
  boolean leadsTo(Stage next) {
    return (next.isOver() && !isOver())
        || switch (this) {
          case ARRIVED -> next == SPECULATING || next == PARKED || next.startsJob();
          case SPECULATING -> next == PARKED || next.startsJob();
          case PARKED -> next == ARRIVED;
          case SIZING, AWAITING_TURN, AWAITING_RESERVATION -> next == AWAITING_SNAPSHOT;
          case AWAITING_SNAPSHOT -> next == RUNNING;
          case RUNNING ->
              next == AWAITING_TURN
                  || next == AWAITING_RESERVATION
                  || next == STAGING
                  || next == CHASING;
          case STAGING, HELD_BACK -> next == CHASING;
          case CHASING ->
              next == CHASING
                  || next == STAGING
                  || next == HELD_BACK
                  || next == AWAITING_RESERVATION;
          case DECIDED, SHED -> false;
        };
  }

  public boolean isOver() {
    return this == DECIDED || this == SHED;
  }

  /** A small part is decided sooner than it could be stopped. */
  public boolean canBeCancelled() {
    return !isOver() && this != ARRIVED && this != SPECULATING;
  }

  private boolean startsJob() {
    return this == SIZING || this == AWAITING_SNAPSHOT;
  }
}
