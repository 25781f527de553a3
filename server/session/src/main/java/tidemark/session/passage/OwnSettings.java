package tidemark.session.passage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.tunnel.ServerHistory;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.state.State;
import tidemark.session.text.Traits;
import tidemark.sql.catalog.Origin;

/**
 * Keeps Tidemark's settings current in PostgreSQL, which takes any name with a dot and so can
 * answer for them in the midst of other SQL. They are set before a group. Where its statements
 * change them, an <i>update</i> runs before the one that shows them, unseen by the client.
 */
final class OwnSettings {
  /** Names an update's statement, portal and column. */
  static final String UPDATE = "tidemark settings";

  private final Supplier<ServerHistory> bearings;

  /** When the last position was handed in that a token of home's has covered. */
  private long coveredNanos;

  // Of the group that is being sent.
  private long handedBeforeNanos;
  private boolean areDefined;
  private boolean wereSet;
  private boolean hasRead;
  private boolean hasRun;
  private boolean hasWritten;
  private boolean hasEnded;
  private boolean hasCommitted;
  private boolean wasHandedAny;
  private boolean isLabelOfCommit;

  // The staleness bound now, and after a commit.
  private State.Staleness current = State.Staleness.DEFAULT;
  private State.Staleness lasting = State.Staleness.DEFAULT;

  /** Whether a statement that was sent has set the staleness bound, which PostgreSQL then keeps. */
  private boolean hasStaleness;

  OwnSettings(Supplier<ServerHistory> bearings) {
    this.bearings = bearings;
  }

  boolean hasStaleness() {
    return hasStaleness;
  }

  void onNewTransaction() {
    hasStaleness = false;
  }

  void onRun(boolean setsStaleness) {
    hasStaleness |= setsStaleness;
  }

  /**
   * Gives the SQL to run before a group, if any.
   *
   * @param areNamed whether the part of the group that has come names one of the settings
   */
  @Nullable String beginGroup(boolean areNamed, State state) {
    wereSet = areNamed && state.status != 'E';
    areDefined = wereSet;
    handedBeforeNanos = state.staleness.sinceNanos();
    hasRead = false;
    hasRun = false;
    hasWritten &= state.status != 'I';
    hasEnded = false;
    hasCommitted = false;
    wasHandedAny = false;
    isLabelOfCommit = false;
    if (!wereSet) {
      return null;
    }
    StringBuilder sql = new StringBuilder();
    for (String name : List.of(State.TOKEN, State.SNAPSHOT, State.SOURCE)) {
      sql.append("SET %s = '%s';".formatted(name, state.own(name)));
    }
    if (!hasStaleness) {
      sql.append("SET %s = '%s';".formatted(State.STALENESS, lasting.text()));
      if (!current.equals(lasting)) {
        sql.append("SET LOCAL %s = '%s';".formatted(State.STALENESS, current.text()));
      }
    }
    return sql.toString();
  }

  /** Whether the session was handed a position that its token does not cover yet. */
  boolean isTokenShort(State state) {
    long handedNanos = state.staleness.sinceNanos();
    return handedNanos != 0 && handedNanos != coveredNanos;
  }

  /** Home has given a token in answer to the last group that was sent. */
  void onCovered(State state) {
    coveredNanos = state.staleness.sinceNanos();
    // An open transaction may have a snapshot from before the position.
    if (state.status == 'I' && coveredNanos == handedBeforeNanos) {
      state.waiveProof();
    }
  }

  /** Before the changes in the messages at hand are taken. */
  void noteStaleness(State state) {
    current = state.staleness;
    lasting = state.stalenessAfterCommit;
  }

  /**
   * Gives the update that has to run before a Parse, since PostgreSQL refuses to show an unknown
   * name.
   */
  @Nullable String beforeParse(Traits statement, State state) {
    if (areDefined || !statement.showsOurs) {
      return null;
    }
    areDefined = true;
    return update(state);
  }

  /** Takes the next statement, and gives the update that has to run before it, if any. */
  @Nullable String before(Traits statement, State state) {
    wasHandedAny |= statement.givenToken != 0;
    hasRun |= statement.reads;
    boolean isBehind = !wereSet || hasRun || hasEnded || wasHandedAny || isTokenShort(state);
    String update = statement.showsOurs && isBehind ? update(state) : null;
    wereSet &= !statement.rollsBack;
    hasRead |= statement.reads;
    hasRun |= !statement.isInert && !statement.showsOurs;
    isLabelOfCommit &= !statement.reads;
    hasWritten |= statement.writes;
    wasHandedAny |= statement.namesOurs && !statement.showsOurs;
    if (statement.endsTransaction || !statement.leavesOpen(true)) {
      hasEnded = true;
      hasCommitted |= statement.commits;
      isLabelOfCommit |= statement.commits && hasWritten;
      hasWritten = false;
    }
    return update;
  }

  /** The text of a Query, with the updates that its statements need. */
  String withUpdates(String sql, Traits traits, State state) {
    if (!traits.showsOurs || (traits.mayHideStatements && !state.settings.readsAsWeDo)) {
      hasRun |= !traits.isInert;
      hasWritten = (hasWritten || traits.writes) && traits.leavesOpen(true);
      return sql;
    }
    StringBuilder changed = new StringBuilder();
    int start = 0;
    Traits whole = traits.tokenCalls.isEmpty() ? traits : Traits.of(sql);
    for (int i = 0; i < whole.statementCount(); i++) {
      int end = whole.endOfStatement(i, sql);
      String statement = sql.substring(start, end);
      Traits part = Traits.of(statement);
      String update = before(part, state);
      changed.append(update == null ? "" : update + ";");
      changed.append(part.reads ? withLateToken(statement, part, state) : statement);
      start = end;
    }
    return changed.append(sql, start, sql.length()).toString();
  }

  /** A query takes its snapshot after the update before it, so it has to set the token again. */
  private String withLateToken(String query, Traits traits, State state) {
    String name =
        "(SELECT %s::pg_catalog.text WHERE %s IS NOT NULL)"
            .formatted(Traits.TOKEN_NAME, setting(State.TOKEN, newestToken(state)));
    StringBuilder changed = new StringBuilder(query);
    for (int start : traits.tokenReads.reversed()) {
      changed.replace(start, start + Traits.TOKEN_NAME.length(), name);
    }
    return changed.toString();
  }

  private String newestToken(State state) {
    return "GREATEST(%d, %s)::pg_catalog.text".formatted(state.token, endOfLog());
  }

  /** Whether a reply is the first to an update in a Query. */
  static boolean beginsUpdate(FramedMessage reply) {
    return reply.type() == 'T'
        && reply.body().getShort() == 1
        && FramedMessage.string(reply.body().position(FramedMessage.HEADER_BYTES + Short.BYTES))
            .equals(UPDATE);
  }

  /**
   * The WAL's end covers every commit, and every token that is handed in. If the query needs that,
   * it gives a row with the token, to be checked against home's.
   */
  private String update(State state) {
    boolean needsLog = hasRun || hasCommitted || wasHandedAny || isTokenShort(state);
    String token = needsLog ? newestToken(state) : "'" + state.token + "'";
    String snapshot = "'" + (hasRead ? "" : state.own(State.SNAPSHOT)) + "'";
    List<String> calls = new ArrayList<>();
    calls.add(setting(State.TOKEN, token));
    calls.add(
        setting(
            State.SNAPSHOT,
            isLabelOfCommit ? "pg_catalog.current_setting('" + State.TOKEN + "')" : snapshot));
    calls.add(setting(State.SOURCE, "'" + (hasRead ? State.POSTGRES : state.source) + "'"));
    if (!wasHandedAny && !hasStaleness) {
      State.Staleness staleness =
          hasCommitted
              ? state.stalenessAfterCommit
              : hasEnded ? state.stalenessAfterRollback : state.staleness;
      calls.add(setting(State.STALENESS, "'" + staleness.text() + "'"));
    }
    return "SELECT %s AS \"%s\" WHERE pg_catalog.concat(%s) IS %sNULL"
        .formatted(
            needsLog ? endOfLog() : "1", UPDATE, String.join(", ", calls), needsLog ? "NOT " : "");
  }

  /** Whether the token in an update's row was made with a lower offset than home's. */
  static boolean isTooLow(FramedMessage row, long homesToken) {
    return homesToken - Long.parseLong(Objects.requireNonNull(row.values().getFirst()))
        > Origin.LEAP / 2;
  }

  /**
   * The token for the end of the WAL. On a server that the site does not know, it is the least that
   * this may be.
   */
  private String endOfLog() {
    ServerHistory known = bearings.get();
    return """
        pg_catalog.pg_wal_lsn_diff(pg_catalog.pg_current_wal_insert_lsn(), '0/0') \
        OPERATOR(pg_catalog.+) CASE WHEN \
        extract(epoch FROM pg_catalog.pg_postmaster_start_time())::pg_catalog.text \
        OPERATOR(pg_catalog.=) '%s' THEN %d ELSE %d END"""
        .formatted(known.server(), known.offset() + 1, known.offset() + Origin.LEAP + 1);
  }

  private static String setting(String name, String expression) {
    return "pg_catalog.set_config('%s', %s, false)".formatted(name, expression);
  }
}
