package tidemark.session.local;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.session.passage.Passage;
import tidemark.session.requests.Portals;
import tidemark.session.state.State;
import tidemark.session.state.SuspendedPortal;
import tidemark.session.text.Reasons;
import tidemark.session.text.Sql;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.syntax.Statement;

/**
 * Follows a transaction that has only read. Each statement that shapes it is also written down, for
 * PostgreSQL to run if anything in it is passed through. Methods throw {@link Reasons#because} if
 * it takes PostgreSQL.
 */
final class LocalTransaction {
  private static final int MAX_DEFERRED_CHARS = 16 << 10;
  private static final int MAX_SAVEPOINTS = 16;

  private final State state;
  private final Passage passage;

  LocalTransaction(State state, Passage passage) {
    this.state = state;
    this.passage = passage;
  }

  void begin(Statement.Modes modes) {
    if (state.status != 'I') {
      throw Reasons.because("a transaction is open already");
    }
    state.status = 'T';
    state.isolation = state.settings.isolation;
    state.isReadOnly = "on".equals(state.settings.get("default_transaction_read_only"));
    state.hasQueried = false;
    state.beganNanos = state.clock.getAsLong();
    state.deferred = "BEGIN" + adopt(modes) + ";";
  }

  void setModes(Statement.Modes modes) {
    requireOwn();
    if (state.hasQueried || state.savepoint != null) {
      throw Reasons.because("it is not at the start of its transaction");
    }
    defer("SET TRANSACTION" + adopt(modes));
  }

  private String adopt(Statement.Modes modes) {
    Statement.Isolation level = modes.isolation();
    Boolean readOnly = modes.readOnly();
    state.isolation = level == null ? state.isolation : PostgresSettings.nameOf(level);

    state.isReadOnly = readOnly == null ? state.isReadOnly : readOnly;
    return (level == null ? "" : " ISOLATION LEVEL " + PostgresSettings.nameOf(level))
        + (readOnly == null ? "" : readOnly ? " READ ONLY" : " READ WRITE");
  }

  /**
   * Changes a setting, which the site has found to take the value.
   *
   * @param sql does the same in PostgreSQL
   */
  void set(String name, @Nullable String value, boolean isLocal, String sql) {
    requireOwn();
    State.Outcomes before =
        Objects.requireNonNullElse(
            state.outcomes, new State.Outcomes(state.settings, state.settings));
    PostgresSettings rolledBack = before.rolledBack().knowing(name);
    PostgresSettings committed =
        before.committed().equals(before.rolledBack())
            ? rolledBack
            : before.committed().knowing(name);
    state.outcomes =
        new State.Outcomes(isLocal ? committed : with(committed, name, value), rolledBack);
    state.settings = with(state.settings, name, value);
    defer(sql);
  }

  static PostgresSettings with(PostgresSettings settings, String name, @Nullable String value) {
    PostgresSettings changed = value == null ? settings.without(name) : settings.with(name, value);
    if (changed == null) {
      throw Reasons.because("only PostgreSQL can check the setting");
    }
    return changed;
  }

  void save(String name) {
    state.portals = Portals.saving(state.portals, name);
    if (isHealthyInPostgres()) {
      state.postponed = state.postponed.saving(name);
      return;
    }
    requireOwn();
    int depth = 0;
    for (State.Savepoint each = state.savepoint; each != null; each = each.before().savepoint) {
      depth++;
    }
    if (depth == MAX_SAVEPOINTS) {
      throw Reasons.because("its transaction has many savepoints");
    }
    state.savepoint = new State.Savepoint(name, state.copy());
    defer(Sql.savepoint(name));
  }

  void release(String name) {
    state.portals = Portals.releasing(state.portals, name);
    if (isHealthyInPostgres()) {
      state.postponed = state.postponed.releasing(name);
      return;
    }
    State before = find(name).before();
    state.savepoint = before.savepoint;
    if (state.deferred.equals(before.deferred + Sql.savepoint(name) + ";")) {
      state.deferred = before.deferred;
    } else {
      defer("RELEASE SAVEPOINT " + Sql.name(name));
    }
  }

  void rollBackTo(String name) {
    State.Savepoint found = find(name);
    State before = found.before();
    if (!Objects.equals(state.outcomes, before.outcomes)
        || !state.settings.equals(before.settings)) {
      throw Reasons.because("it undoes a setting");
    }
    state.savepoint = found;
    state.portals = Portals.rolledBackTo(state.portals, name);
    state.setStaleness(before.stalenessAfterCommit, false);
    state.setStaleness(before.staleness, true);
    state.deferred = before.deferred;
    defer(Sql.savepoint(name));
  }

  private State.Savepoint find(String name) {
    requireOwn();
    for (State.Savepoint each = state.savepoint; each != null; each = each.before().savepoint) {
      if (each.name().equals(name)) {
        return each;
      }
    }
    throw Reasons.because(Reasons.NO_SAVEPOINT);
  }

  private boolean isHealthyInPostgres() {
    return state.status == 'T' && passage.isInTransaction();
  }

  private void requireOwn() {
    if (state.status != 'T' || passage.isInTransaction()) {
      throw Reasons.because(state.status == 'I' ? "no transaction is open" : Reasons.GONE);
    }
  }

  private void defer(String sql) {
    if (!SuspendedPortal.among(state.portals).isEmpty()) {
      // PostgreSQL would be given the portal after this statement, and not before it.
      throw Reasons.because("a portal of its transaction is fetched in parts");
    }
    if (state.deferred.length() + sql.length() > MAX_DEFERRED_CHARS) {
      throw Reasons.because("its transaction has changed too many settings");
    }
    state.deferred += sql + ";";
  }
}
