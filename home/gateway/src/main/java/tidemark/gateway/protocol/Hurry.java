package tidemark.gateway.protocol;

import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.gateway.session.Residue;
import tidemark.gateway.session.SessionSql;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.postgres.connect.Link;

/**
 * Shortens a timeout for a loan's first group, and then gives its transaction the session's own
 * back. It only moves down the list of its states.
 */
final class Hurry {
  private static final String LOCK_TIMEOUT = "lock_timeout";

  private enum State {
    TO_SHORTEN,
    SHORTENED,
    TO_RESTORE,
    PATIENT
  }

  private final String setting;
  private final String shortValue;
  private State state;
  private boolean isForOneExecute;
  private @Nullable String ownTimeout;

  private Hurry(State state, String setting, String shortValue) {
    this.state = state;
    this.setting = setting;
    this.shortValue = shortValue;
  }

  static Hurry none() {
    return new Hurry(State.PATIENT, "", "");
  }

  /** The group fails rather than wait for a lock. */
  static Hurry pastLocks() {
    return new Hurry(State.TO_SHORTEN, LOCK_TIMEOUT, "5ms");
  }

  /** Its statement has spent the rest of its time in the queue. */
  static Hurry within(long nanos, boolean isBatch) {
    Hurry hurry = new Hurry(State.TO_SHORTEN, "statement_timeout", nanos / Scheduler.MILLIS + "ms");
    hurry.isForOneExecute = isBatch;
    return hurry;
  }

  /** The SQL, if any, that has to run before the next statement. */
  @Nullable String takeChange() {
    if (state == State.TO_SHORTEN) {
      state = State.SHORTENED;
      return SessionSql.setLocally(setting, shortValue);
    }
    return takeRestoration();
  }

  /** The same, if it gives the session's own back. */
  @Nullable String takeRestoration() {
    if (state != State.TO_RESTORE) {
      return null;
    }
    state = State.PATIENT;
    return ownTimeout == null ? null : SessionSql.setLocally(setting, ownTimeout);
  }

  /** Only the first statement of a batch has waited. */
  void onExecute(Residue residue) {
    if (isForOneExecute) {
      onReady('T', residue);
    }
  }

  void onReady(char status, Residue residue) {
    if (status != 'T') {
      state = State.PATIENT;
    } else if (isHurried()) {
      state = State.TO_RESTORE;
      ownTimeout = residue.valueOf(setting);
    }
  }

  /** Whether an error is only of the short wait for a lock. */
  boolean hasCaused(FramedMessage error) {
    return isHurried()
        && setting.equals(LOCK_TIMEOUT)
        && error.field('C').equals(Link.LOCKED)
        && error.field('R').equals("ProcessInterrupts");
  }

  private boolean isHurried() {
    return state == State.TO_SHORTEN || state == State.SHORTENED;
  }
}
