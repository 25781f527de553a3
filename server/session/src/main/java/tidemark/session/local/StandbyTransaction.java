package tidemark.session.local;

import tidemark.passthrough.standby.Standby;
import tidemark.session.base.StandbyUse;
import tidemark.session.state.State;
import tidemark.session.text.Reasons;

/** A transaction at {@code REPEATABLE READ} whose snapshot is the standby's. */
final class StandbyTransaction {
  final Standby.Transaction there;
  final StandbyUse.Opening opening;

  /** Its snapshot has every commit up to this. */
  long sinceTs;

  /** Whether the client has had an answer from that snapshot, after which no other will do. */
  boolean isBinding;

  private final long number;
  private final long proofNanos;

  StandbyTransaction(Standby standby, StandbyUse.Opening opening, State state) {
    there = standby.newTransaction();
    this.opening = opening;
    number = state.transactionsEnded;
    proofNanos = state.staleness.sinceNanos();
  }

  boolean isThatOf(State state) {
    return state.status != 'I' && state.transactionsEnded == number;
  }

  void requireReflects(State state) {
    if (state.givenToken > sinceTs || state.staleness.sinceNanos() != proofNanos) {
      throw Reasons.because("it was handed a token that may be later than its snapshot");
    }
  }
}
