package tidemark.gateway.protocol;

import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.pgclient.session.Residue;
import tidemark.pgclient.session.SessionSql;
import tidemark.postgres.connect.Link;

/**
 * Shortens a timeout for a loan's first group, and then gives its transaction the session's own
 * back. It only moves down the list of its states.
 */
final class TimeoutOverride {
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

  private TimeoutOverride(State state, String setting, String shortValue) {
    this.state = state;
    this.setting = setting;
    this.shortValue = shortValue;
  }

  static TimeoutOverride none() {
    return new TimeoutOverride(State.PATIENT, "", "");
  }

  /** The group fails rather than wait for a lock. */
  static TimeoutOverride pastLocks() {
    return new TimeoutOverride(State.TO_SHORTEN, LOCK_TIMEOUT, "5ms");
  }

  /** Its statement has spent the rest of its time in the queue. */
  static TimeoutOverride within(long nanos, boolean isBatch) {
    TimeoutOverride timeoutOverride =
        new TimeoutOverride(State.TO_SHORTEN, "statement_timeout", nanos / Scheduler.MILLIS + "ms");
    timeoutOverride.isForOneExecute = isBatch;
    return timeoutOverride;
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
