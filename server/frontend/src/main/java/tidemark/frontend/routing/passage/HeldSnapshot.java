package tidemark.frontend.routing.passage;

import org.jspecify.annotations.Nullable;
import tidemark.frontend.routing.state.State;
import tidemark.frontend.routing.text.Traits;

/**
 * Knows which tokens the one snapshot of a transaction in PostgreSQL is sure to cover: those that
 * the site had before it sent the first statement that could take it. It goes by the statements'
 * words, and errs towards a snapshot that is older.
 */
final class HeldSnapshot {
  /** What was known just before some messages were sent. */
  private record Floor(long token, long nanos) {}

  private boolean isOnePerTransaction;
  private Floor ofSending = new Floor(0, 0);

  /** Null while no snapshot can have been taken. */
  private @Nullable Floor taken;

  /** The first since PostgreSQL was last idle. */
  private @Nullable Floor oldest;

  /** Before a session with nothing under way in PostgreSQL sends its next group. */
  void begin(State state) {
    String level = state.status == 'I' ? state.settings.isolation : state.isolation;
    isOnePerTransaction = !level.startsWith("read ");
    taken = null;
    oldest = null;
  }

  /** Once the tokens in the messages that are about to be sent have been taken. */
  void onSend(long token, long nowNanos) {
    ofSending = new Floor(token, nowNanos);
  }

  /** PostgreSQL takes its snapshot as early as a Parse. */
  void onPrepared(Traits traits) {
    if (taken == null && !traits.isInert) {
      taken = ofSending;
      oldest = oldest == null ? taken : oldest;
    }
  }

  /** Gives false if it could read from a snapshot that lacks what the client has asked for. */
  boolean admits(Traits traits, State state) {
    isOnePerTransaction |= traits.raisesIsolation;
    boolean isBehind =
        isOnePerTransaction
            && taken != null
            && (state.givenToken > taken.token
                || (state.staleness.sinceNanos() != 0
                    && state.staleness.sinceNanos() - taken.nanos > 0));
    if (isBehind && !traits.isInert && !traits.beginsWithEnd) {
      return false;
    }
    if (traits.endsTransaction && !traits.mayHideStatements) {
      onEnd();
    }
    onPrepared(traits);
    return true;
  }

  void onEnd() {
    taken = null;
  }

  /** The error may have had an end skipped, and a savepoint can bring that transaction back. */
  void onFailed() {
    taken = oldest;
  }
}
