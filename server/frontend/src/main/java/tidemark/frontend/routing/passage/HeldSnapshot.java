package tidemark.frontend.routing.passage;

import org.jspecify.annotations.Nullable;
import tidemark.frontend.routing.state.State;
import tidemark.frontend.routing.text.Traits;

/**
 * Knows which tokens the one snapshot of a transaction in PostgreSQL is sure to cover: those that
 * the site had before it sent the first statement that could take it. It goes by the statements'
 * words, and errs towards a snapshot that is older.
 *
 * <p>The token that came with the transaction's first rows covers all that it can read later. The
 * session keeps that one, and may hand it back with each query.
 */
final class HeldSnapshot {
  /** What was known just before some messages were sent. */
  private record Floor(long token, long nanos) {}

  private boolean isOnePerTransaction;
  private boolean isSoByDefault;
  private Floor ofSending = new Floor(0, 0);

  /** Null while no snapshot can have been taken. */
  private @Nullable Floor taken;

  /** The first since PostgreSQL was last idle. */
  private @Nullable Floor oldest;

  // Of the first transaction since PostgreSQL was last idle.
  private boolean isSurelyOne;
  private boolean mayHaveEnded;

  /** The token of its first rows; 0 until they have come. */
  private long ownToken;

  /** Before a session with nothing under way in PostgreSQL sends its next group. */
  void begin(State state) {
    isSoByDefault = !state.settings.isolation.startsWith("read ");
    isOnePerTransaction =
        state.status == 'I' ? isSoByDefault : !state.isolation.startsWith("read ");
    taken = null;
    oldest = null;
    isSurelyOne = isOnePerTransaction;
    mayHaveEnded = false;
    ownToken = 0;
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
            && ((state.givenToken > taken.token && state.givenToken != ownToken)
                || (state.staleness.sinceNanos() != 0
                    && state.staleness.sinceNanos() - taken.nanos > 0));
    if (isBehind && !traits.isInert && !traits.beginsWithEnd) {
      return false;
    }
    isSurelyOne = (isSurelyOne || traits.setsHighIsolation) && !traits.setsOtherIsolation;
    mayHaveEnded |= traits.mayHideStatements;
    if (traits.endsTransaction && !traits.mayHideStatements) {
      onEnd();
    }
    onPrepared(traits);
    return true;
  }

  /** A query or a write has been answered, and the session's token was read after it had begun. */
  void onCovered(long token) {
    if (ownToken == 0 && isSurelyOne()) {
      ownToken = token;
    }
  }

  boolean isSurelyOne() {
    return isSurelyOne && !mayHaveEnded;
  }

  /** Whether nothing that the transaction reads from now on needs a later token. */
  boolean keepsToken() {
    return ownToken != 0 && isSurelyOne();
  }

  void onEnd() {
    mayHaveEnded = true;
    isOnePerTransaction |= isSoByDefault;
    taken = null;
  }

  /** The error may have had an end skipped, and a savepoint can bring that transaction back. */
  void onFailed() {
    taken = oldest;
  }
}
