package tidemark.session.state;

import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.Read;
import tidemark.passthrough.wire.Profile;
import tidemark.results.Source;
import tidemark.session.requests.Portals;
import tidemark.session.text.OwnChange;
import tidemark.session.verdicts.Durations;
import tidemark.session.verdicts.PostgresSettings;

/** What a session is in the site. A group is tried on a copy, which replaces it on success. */
public final class State {
  /** The snapshot of a read that was passed through. */
  public static final long NO_SNAPSHOT = -1;

  public static final String POSTGRES = "postgres";
  public static final String STANDBY = "standby";

  // Tidemark's own settings.
  public static final String TOKEN = OwnChange.TOKEN;
  public static final String SNAPSHOT = "tidemark.snapshot";
  public static final String SOURCE = "tidemark.source";
  public static final String STALENESS = OwnChange.STALENESS;

  private static final long MAX_REPLY_WAIT_MILLIS = 50;

  /** Fails a transaction in PostgreSQL, and says why in its log. */
  private static final String FAIL = "SET transaction_failed_in_tidemark TO on;";

  /**
   * {@code tidemark.max_staleness} as {@code SHOW} gives it. It follows its transaction.
   *
   * @param sinceNanos if not 0, no proof from before this time counts
   */
  public record Staleness(String text, long limitNanos, long sinceNanos) {
    public static final Staleness DEFAULT = of("2s");

    /** Throws 22023 if it is no duration, or is too long. */
    public static Staleness of(String value) {
      return of(STALENESS, value);
    }

    public static Staleness of(String setting, String value) {
      long millis = millisUpTo(Read.MAX_STALENESS_NANOS / Scheduler.MILLIS, setting, value);
      return new Staleness(Durations.show(millis), millis * Scheduler.MILLIS, 0);
    }

    /** The other bound if it is the lower, and otherwise this one. */
    public Staleness atMost(Staleness other) {
      return other.limitNanos < limitNanos ? other.since(sinceNanos) : this;
    }

    Staleness since(long nanos) {
      return nanos == sinceNanos ? this : new Staleness(text, limitNanos, nanos);
    }
  }

  /** What the settings become at the end of a transaction in which the site has changed some. */
  public record Outcomes(PostgresSettings committed, PostgresSettings rolledBack) {}

  /**
   * A savepoint that PostgreSQL has not been told of.
   *
   * @param before the session just before it was made
   */
  public record Savepoint(String name, State before) {}

  public final LongSupplier clock;

  public long token;

  /** The highest that the client has handed in, and not taken back. */
  public long givenToken;

  /** How often the client has called {@code tidemark.use_token}, or a pooler has for it. */
  public long tokenReplacements;

  public long snapshot;

  /** The token of its last transaction in PostgreSQL, which may have shown it the time. */
  public long settledTs;

  /** Whether home has ever failed to prove that a transaction of its wrote nothing. */
  public boolean mayHaveWritten;

  public String source = "node";
  public PostgresSettings settings;
  public Staleness staleness;
  public Staleness stalenessAfterCommit;
  public Staleness stalenessAfterRollback;
  private String loginStaleness = "0";

  /**
   * {@code tidemark.reply_wait}: how long a write's confirmation may wait for this cache's log. The
   * role's reads then wait neither for a write that touches them nor for late early changes, and
   * each write takes its few milliseconds instead. It is off by default, since a write is promised
   * to return as soon as it has committed. Turn it on for a role that mostly reads what it has just
   * written, or gets kept answers. See journal/holding-the-confirmation.md.
   */
  public long replyWaitNanos;

  /** As ReadyForQuery gives it. */
  public char status = 'I';

  /** What brings PostgreSQL's transaction to that status. Empty if it has it. */
  public String deferred = "";

  public Postponed postponed = Postponed.NOTHING;

  /** The isolation level of a transaction that the site has begun. */
  public String isolation = "";

  /** Whether that transaction is declared read-only. */
  public boolean isReadOnly;

  // Of a transaction that PostgreSQL has not been told of.
  public @Nullable Outcomes outcomes;
  public @Nullable Savepoint savepoint;
  public boolean hasQueried;
  public RolesTaken rolesTaken = RolesTaken.NONE;
  public @Nullable LatestStart latestStart;

  /** When the site began its transaction. */
  public long beganNanos;

  // Of what has run in the site since the last transaction, which a Flush does not end.
  public int statementsRun;
  public int readsRun;
  public boolean hasMetQuery;

  /** It tells one transaction from the next. */
  public long transactionsEnded;

  public @Nullable Portals portals;

  /** By name. It is replaced, never changed. */
  public Map<String, LocalCursor> cursors = Map.of();

  /** Whether the site has reported an error, and ignores messages until a Sync. */
  public boolean skipsToSync;

  public State(PostgresSettings settings, Staleness staleness, LongSupplier clock) {
    this.clock = clock;
    this.settings = settings;
    this.staleness = staleness;
    stalenessAfterCommit = staleness;
    stalenessAfterRollback = staleness;
  }

  public State copy() {
    State copy = new State(settings, staleness, clock);
    copy.token = token;
    copy.givenToken = givenToken;
    copy.tokenReplacements = tokenReplacements;
    copy.snapshot = snapshot;
    copy.settledTs = settledTs;
    copy.mayHaveWritten = mayHaveWritten;
    copy.source = source;
    copy.stalenessAfterCommit = stalenessAfterCommit;
    copy.stalenessAfterRollback = stalenessAfterRollback;
    copy.loginStaleness = loginStaleness;
    copy.replyWaitNanos = replyWaitNanos;
    copy.status = status;
    copy.deferred = deferred;
    copy.postponed = postponed;
    copy.isolation = isolation;
    copy.isReadOnly = isReadOnly;
    copy.outcomes = outcomes;
    copy.savepoint = savepoint;
    copy.hasQueried = hasQueried;
    copy.rolesTaken = rolesTaken;
    copy.latestStart = latestStart;

    copy.beganNanos = beganNanos;
    copy.statementsRun = statementsRun;
    copy.readsRun = readsRun;
    copy.hasMetQuery = hasMetQuery;
    copy.transactionsEnded = transactionsEnded;
    copy.portals = portals;
    copy.cursors = cursors;
    copy.skipsToSync = skipsToSync;
    return copy;
  }

  /** Whether no transaction has begun, not even one that a Flush has left open. */
  public boolean isBetweenTransactions() {
    return status == 'I' && statementsRun == 0 && !hasMetQuery && portals == null && !skipsToSync;
  }

  /** How stale a read may be now. */
  public long stalenessNanos() {
    return staleness.sinceNanos == 0
        ? staleness.limitNanos
        : Math.min(staleness.limitNanos, clock.getAsLong() - staleness.sinceNanos);
  }

  public void raiseToken(long ts) {
    token = Math.max(token, ts);
  }

  /** Takes a token that the client hands in. 0 stands for none. */
  public void takeToken(long ts) {
    givenToken = Math.max(givenToken, ts);
    raiseToken(ts);
  }

  public void dropToken() {
    token = 0;
    givenToken = 0;
  }

  public void answeredAt(Source where) {
    source =
        switch (where) {
          case NODE -> "node";
          case SITE -> "site";
          case HOME -> "home";
        };
  }

  /** The change lasts until its transaction ends, and beyond a commit unless it is local. */
  public void changeSettings(UnaryOperator<PostgresSettings> change, boolean isLocal) {
    Outcomes before = Objects.requireNonNullElse(outcomes, new Outcomes(settings, settings));
    outcomes = isLocal ? before : new Outcomes(change.apply(before.committed), before.rolledBack);
    settings = change.apply(settings);
  }

  public void setStaleness(Staleness value, boolean isLocal) {
    staleness = value.since(staleness.sinceNanos);
    stalenessAfterCommit = isLocal ? stalenessAfterCommit : staleness;
  }

  /** For a change that may or may not come about. */
  public void lowerStaleness(Staleness value, boolean isLocal) {
    staleness = staleness.atMost(value);
    stalenessAfterCommit = isLocal ? stalenessAfterCommit : stalenessAfterCommit.atMost(value);
  }

  /** For a change from outside the session, which no rollback undoes. */
  public void lowerStalenessForGood(Staleness value) {
    lowerStaleness(value, false);
    stalenessAfterRollback = stalenessAfterRollback.atMost(value);
  }

  /** Like a token, this outlasts a rollback. */
  public void demandProofFromNow() {
    demandProofFrom(clock.getAsLong());
  }

  /** Its token covers what the proof was for, and waiting for both would take another trip. */
  public void waiveProof() {
    demandProofFrom(0);
  }

  private void demandProofFrom(long nanos) {
    staleness = staleness.since(nanos);
    stalenessAfterCommit = stalenessAfterCommit.since(nanos);
    stalenessAfterRollback = stalenessAfterRollback.since(nanos);
  }

  /** Leaves a transaction failed, as PostgreSQL does after an error. */
  public void fail(boolean isOpenAtHome) {
    beganNanos = status == 'I' || beganNanos == 0 ? clock.getAsLong() : beganNanos;
    status = 'E';
    portals = Portals.failed(portals);
    // The error undoes what was set since the savepoint.
    settings = savepoint == null ? settings : savepoint.before.settings;
    latestStart = savepoint == null ? null : latestStart;
    String before = isOpenAtHome ? "" : savepoint != null ? deferred : "BEGIN;";
    deferred = before.endsWith(FAIL) ? before : before + FAIL;
  }

  /** The settings with which its transaction began, if that is still the site's. */
  public PostgresSettings settingsOutside() {
    return outcomes == null ? settings : outcomes.rolledBack;
  }

  /**
   * Leaves the transaction to PostgreSQL, and gives what brings it about there.
   *
   * @param queriesNext whether the statement that follows takes a snapshot
   */
  public String handOver(boolean queriesNext) {
    // After a query, PostgreSQL refuses another isolation level.
    String sql = withTimeLeft(deferred) + (hasQueried && status == 'T' ? "SELECT;" : "");
    sql = rolesTaken.guarding(sql, status == 'T' && (hasQueried || queriesNext));
    sql = latestStart == null ? sql : latestStart.guarding(sql);
    forgetTransaction(false);
    return sql;
  }

  /**
   * Has PostgreSQL allow only what is left of {@code transaction_timeout}. A value of 0 stops its
   * timer, the next starts it, and the last leaves it running.
   */
  private String withTimeLeft(String sql) {
    long limitNanos = settings.timeouts.transactionNanos();
    if (limitNanos == 0 || !sql.startsWith("BEGIN")) {
      return sql;
    }
    long leftMillis = Math.max(1, (beganNanos + limitNanos - clock.getAsLong()) / Scheduler.MILLIS);
    StringBuilder timer = new StringBuilder();
    for (long millis : new long[] {0, leftMillis, limitNanos / Scheduler.MILLIS}) {
      timer.append("SET LOCAL transaction_timeout = ").append(millis).append(';');
    }
    return new StringBuilder(sql).insert(sql.indexOf(';') + 1, timer).toString();
  }

  /** Undoes a {@link #handOver} that has come to nothing, from a copy that was made before it. */
  public void takeBack(State before) {
    settings = before.settings;
    outcomes = before.outcomes;
    savepoint = before.savepoint;
    hasQueried = before.hasQueried;
    rolesTaken = before.rolesTaken;
    latestStart = before.latestStart;
    deferred = before.deferred;
  }

  private void forgetTransaction(boolean committed) {
    if (outcomes != null) {
      settings = committed ? outcomes.committed : outcomes.rolledBack;
    }
    outcomes = null;
    savepoint = null;
    hasQueried = false;
    latestStart = null;
    rolesTaken = RolesTaken.NONE;

    deferred = "";
  }

  public void endTransaction(boolean committed) {
    transactionsEnded++;
    postponed = Postponed.NOTHING;
    status = 'I';
    statementsRun = 0;
    readsRun = 0;
    beganNanos = 0;
    hasMetQuery = false;
    portals = null;
    forgetTransaction(committed);
    staleness = committed ? stalenessAfterCommit : stalenessAfterRollback;
    stalenessAfterCommit = staleness;
    stalenessAfterRollback = staleness;
  }

  /** The value of one of Tidemark's own settings; null if it has none of that name. */
  public @Nullable String own(String name) {
    return switch (name) {
      case TOKEN -> Long.toString(token);
      case SNAPSHOT -> snapshot == NO_SNAPSHOT ? "" : Long.toString(snapshot);
      case SOURCE -> source;
      case Profile.LOGIN_STALENESS -> loginStaleness;
      case Profile.REPLY_WAIT -> Durations.show(replyWaitNanos / Scheduler.MILLIS);
      default -> name.equals(STALENESS) ? staleness.text : null;
    };
  }

  /** Sets one of Tidemark's own settings, or with a null value resets it. */
  public void setOwn(
      String name,
      @Nullable String value,
      boolean isLocal,
      State initial,
      ToLongFunction<String> parseToken) {
    if (name.equals(TOKEN)) {
      if (value == null) {
        dropToken();
      } else {
        takeToken(parseToken.applyAsLong(value));
      }
    } else if (name.equals(STALENESS)) {
      setStaleness(value == null ? initial.staleness : Staleness.of(value), isLocal);
    } else if (name.equals(Profile.LOGIN_STALENESS) && value != null && equals(initial)) {
      loginStaleness = Staleness.of(name, value).text;
    } else if (name.equals(Profile.REPLY_WAIT) && value != null && equals(initial)) {
      replyWaitNanos = millisUpTo(MAX_REPLY_WAIT_MILLIS, name, value) * Scheduler.MILLIS;
    } else if (own(name) != null) {
      throw new SqlException("55P02", "parameter \"" + name + "\" cannot be changed");
    } else {
      throw unrecognized(name);
    }
  }

  public void resetOwn(State initial) {
    dropToken();
    setStaleness(initial.staleness, false);
  }

  /** Throws 22023 if a setting's value is no duration, or is too long. */
  private static long millisUpTo(long limit, String setting, String value) {
    try {
      long millis = Durations.millis(value);
      if (millis > limit) {
        throw Durations.invalid("the most is " + Durations.show(limit));
      }
      return millis;
    } catch (SqlException problem) {
      throw invalidValue(setting, value, problem);
    }
  }

  public static SqlException unrecognized(String name) {
    return new SqlException("42704", "unrecognized configuration parameter \"" + name + "\"");
  }

  public static SqlException invalidValue(String name, String value, SqlException problem) {
    return new SqlException(
        problem.state(),
        "invalid value for parameter \"%s\": \"%s\": %s"
            .formatted(name, value, problem.getMessage()));
  }

  public static SqlException aborted() {
    return new SqlException(
        "25P02", "current transaction is aborted, commands ignored until end of transaction block");
  }
}
