package tidemark.gateway.protocol;

import org.jspecify.annotations.Nullable;
import tidemark.gateway.session.SessionSql;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.postgres.connect.Link;

/**
 * Has a loan's first group fail rather than wait for a lock, and then gives its transaction the
 * session's own {@code lock_timeout} back. It only moves down the list of its states.
 */
final class Hurry {
  private static final String TIMEOUT = "5ms";

  private enum State {
    TO_SHORTEN,
    SHORTENED,
    TO_RESTORE,
    PATIENT
  }

  private State state;
  private @Nullable String ownTimeout;

  Hurry(boolean isHurried) {
    state = isHurried ? State.TO_SHORTEN : State.PATIENT;
  }

  /** The SQL, if any, that has to run before the next statement. */
  @Nullable String takeChange() {
    if (state == State.TO_SHORTEN) {
      state = State.SHORTENED;
      return SessionSql.lockTimeout(TIMEOUT);
    }
    return takeRestoration();
  }

  /** The same, if it gives the session's own back. */
  @Nullable String takeRestoration() {
    if (state != State.TO_RESTORE) {
      return null;
    }
    state = State.PATIENT;
    return ownTimeout == null ? null : SessionSql.lockTimeout(ownTimeout);
  }

  void onReady(char status, @Nullable String sessionsTimeout) {
    if (status != 'T') {
      state = State.PATIENT;
    } else if (isHurried()) {
      state = State.TO_RESTORE;
      ownTimeout = sessionsTimeout;
    }
  }

  /** Whether an error is only of the short timeout. */
  boolean hasCaused(FramedMessage error) {
    return isHurried()
        && error.field('C').equals(Link.LOCKED)
        && error.field('R').equals("ProcessInterrupts");
  }

  private boolean isHurried() {
    return state == State.TO_SHORTEN || state == State.SHORTENED;
  }
}
