package tidemark.gateway.verdict;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.gateway.lending.Pool;
import tidemark.passthrough.wire.Coverage;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Hidden;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.CatalogGraph;
import tidemark.pgclient.effects.Code;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.effects.Statement;
import tidemark.pgclient.effects.Statements;
import tidemark.pgclient.session.SessionState;

/** All that a connection has been given to run since it was last outside a transaction. */
public final class Transcript {
  public final Code code = new Code();

  /** The catalog as it was last seen before any of it ran. */
  public final CatalogGraph graphBefore;

  /** Whether the client has set the one setting of Tidemark's own that it may. */
  public boolean setsStaleness;

  /** Whether any of it has failed or been rolled back. */
  public boolean wasUndone;

  /** Whether it has used a statement that the connection shares among sessions. */
  public boolean hasShared;

  /** As in {@link Coverage}, once it has ended. */
  public int xid;

  /** The sum of the counts that its inserts have given. */
  long insertedRows;

  private final Statements statements;

  private final ServerConnection connection;
  private final Map<String, Statement> prepared = new HashMap<>(2);

  /** What the statements that were closed may do, since an error makes PostgreSQL skip a Close. */
  private @Nullable Code ofClosed;

  /** Null unless the site began the transaction with settings of its own. */
  private @Nullable Code sinceHandOver;

  /** Null while it is all of {@link #code}. */
  private @Nullable Code ofGroup;

  private boolean isBetweenGroups;

  /** Whether a portal may outlast the next statement, and run its own in a later group. */
  private boolean hasPortals;

  /** A Query that comes in pieces. */
  private @Nullable StringBuilder longQuery;

  /** Null if more has been run since it was worked out. */
  private @Nullable Consequences foreseen;

  public Transcript(Pool pool, ServerConnection connection) {
    this.connection = connection;
    statements = pool.statements;

    graphBefore = pool.watchOf(connection).graph();
  }

  /** Takes each piece of each message that the client sends. */
  public void add(FramedMessage message) {
    if (message.type() == 'Q') {
      addQueryPiece(message);
    } else if (message.type() == 'P') {
      define(message);
    } else if (message.type() == 'C') {
      ByteBuffer body = message.body();
      if (body.get() == 'S') {
        forget(FramedMessage.string(body));
      }
    } else if (message.isFirst() && message.type() == 'B') {
      addBind(message);
    } else if (message.isFirst() && message.type() == 'F') {
      addCode(codeOf(message));
    }
  }

  /** That of a whole Query, or of a FunctionCall. It is not added, and not to be changed. */
  private Code codeOf(FramedMessage request) {
    return request.type() == 'F'
        ? Code.calling(Integer.toUnsignedLong(request.body().getInt()))
        : read(FramedMessage.string(request.body())).code();
  }

  /** Whether a request may write by the catalog as it was last seen. It is not added. */
  public boolean mayWrite(FramedMessage request) {
    Code own = codeOf(request);
    return own.has(Effect.RUNS_PREPARED)
        || !Set.of().equals(graphBefore.consequencesOf(own).written());
  }

  /** Whether a Query names something that may tell it from an extended one. */
  public boolean mayTellProtocols(FramedMessage query) {
    Code own = codeOf(query);
    Consequences spelled = graphBefore.spelledConsequencesOf(own);
    return spelled.has(Effect.FIRES_RULE)
        || spelled.has(Effect.TIMES_STATEMENT)
        || own.has(Effect.RUNS_PREPARED)
        // It lists the unnamed portal only of an extended query.
        || own.reads("pg_cursors");
  }

  private void addQueryPiece(FramedMessage piece) {
    int start = piece.isFirst() ? FramedMessage.HEADER_BYTES : 0;
    int end = piece.bytes().length - (piece.isLast() ? 1 : 0);
    String text =
        new String(piece.bytes(), start, Math.max(0, end - start), StandardCharsets.ISO_8859_1);
    if (piece.isFirst()) {
      longQuery = piece.isLast() ? null : new StringBuilder();
    }
    if (longQuery == null) {
      addQuery(text);
      return;
    }
    if (longQuery.length() <= Statement.MAX_CHARS) {
      longQuery.append(text);
    }
    if (piece.isLast()) {
      addQuery(longQuery.toString());
      longQuery = null;
    }
  }

  /** Takes what the site has answered already. */
  public void addReplay(String sql) {
    boolean holdsNothing = !code.has(Effect.HOLDS);
    addQuery(sql);
    if (holdsNothing
        && sql.startsWith("BEGIN")
        && (sql.contains("SET LOCAL") || sql.contains("set_config"))) {
      sinceHandOver = new Code();
    }
  }

  /** Takes the catalog as it is seen on the way, whose routines may be gone by the end. */
  public void meet(CatalogGraph graph) {
    if (!graph.equals(graphBefore) && graph.consequencesOf(code).has(Effect.HIDES_STATE)) {
      addCode(Code.of(Effect.HIDES_STATE));
    }
  }

  /** What may have done something that the site does not know of. */
  Code unknownToSite() {
    return sinceHandOver == null ? code : sinceHandOver;
  }

  private void addCode(Code more) {
    foreseen = null;
    code.add(more);
    if (sinceHandOver != null) {
      sinceHandOver.add(more);
    }
    if (ofGroup != null) {
      ofGroup.add(more);
    }
  }

  /** What the last group may have run. It grows with that group. */
  Code ofGroup() {
    return ofGroup == null ? code : ofGroup;
  }

  public void endGroup() {
    isBetweenGroups = true;
  }

  private void maybeBeginGroup() {
    if (isBetweenGroups) {
      isBetweenGroups = false;
      // No graph has what the transaction itself has defined.
      ofGroup = hasPortals || code.has(Effect.HOLDS) ? null : new Code();
    }
  }

  public void onCompleted(String tag) {
    hasPortals |= tag.equals("DECLARE CURSOR");
    if (tag.startsWith("INSERT ")) {
      insertedRows += Long.parseLong(tag.substring(tag.lastIndexOf(' ') + 1));
    }
  }

  private void addQuery(String sql) {
    maybeBeginGroup();
    Statement statement = read(sql);
    addRun(statement, null);
    if (statement.needsValues()) {
      addCode(statement.unbound());
    }
  }

  private void addBind(FramedMessage bind) {
    maybeBeginGroup();
    ByteBuffer body = bind.body();
    String portal = FramedMessage.string(body);
    hasPortals |= !portal.isEmpty() && !portal.startsWith("tidemark ");
    Statement statement = prepared.get(FramedMessage.string(body));
    if (statement == null) {
      // No Parse has given the name, so it can only be one of SQL's PREPARE.
      addCode(Code.of(Effect.RUNS_PREPARED));
      addClosed();
      return;
    }
    addRun(statement, bind);
    if (statement.needsValues()) {
      addCode(statement.boundTo(bind));
    }
  }

  private void addRun(Statement statement, @Nullable FramedMessage bind) {
    addCode(statement.withGivenCommands(graphBefore, bind));
    if (statement.code().has(Effect.RUNS_PREPARED)) {
      for (Statement named : prepared.values()) {
        addCode(named.code());
        addCode(named.unbound());
      }
      addClosed();
    }
  }

  private void addClosed() {
    if (ofClosed != null) {
      addCode(ofClosed);
    }
  }

  /** Lets a statement's text go, since a transaction may prepare and close any number. */
  public void forget(String name) {
    Statement closed = prepared.remove(name);
    if (closed != null) {
      ofClosed = ofClosed == null ? new Code() : ofClosed;
      ofClosed.add(closed.code());
      ofClosed.add(closed.unbound());
    }
  }

  /** The site says what a name stands for in each group that uses it. */
  private void define(FramedMessage parse) {
    ByteBuffer body = parse.body();
    String name = FramedMessage.string(body);
    prepared.put(name, read(FramedMessage.string(body)));
  }

  /**
   * Whether a Parse that it has taken gives what the same would have given at any other time, to
   * any session that starts a transaction with these settings.
   *
   * @param isDescribed whether it is known which columns the client expects
   */
  public boolean isSameForAll(FramedMessage parse, boolean isDescribed) {
    Statement statement = prepared.get(FramedMessage.string(parse.body()));
    if (statement == null || statement.mayFixTime() || !(isDescribed || statement.onlyWrites())) {
      return false;
    }
    Consequences own = graphBefore.consequencesOf(statement.code());
    return !own.has(Effect.FOLDS_STATE)
        && !own.has(Effect.CHANGES_MEANINGS)
        && !foresees(Effect.CHANGES_MEANINGS);
  }

  /** By the catalog as it was last seen. */
  public boolean foresees(Effect effect) {
    return foreseen().has(effect);
  }

  /** All that it may do, by that catalog. It is not to be changed. */
  public Consequences foreseen() {
    if (foreseen == null) {
      foreseen = graphBefore.consequencesOf(code);
    }
    return foreseen;
  }

  /** By the catalog as it was last seen, without what any statement may run. */
  public Consequences namedConsequences() {
    return graphBefore.namedConsequencesOf(code);
  }

  /** Whether it may read what a migration's passing code has left on a connection that is gone. */
  public boolean mayMissState(SessionState state) {
    return state.hidden == Hidden.LOST
        && (foresees(Effect.READS_UNREAD_STATE)
            || foresees(Effect.KEEPS_UNREAD_STATE)
            || !code.readSettings().stream().allMatch(name -> isCarried(name, state)));
  }

  /** Whether it was read back after that code, or has been set since. */
  private boolean isCarried(String setting, SessionState state) {
    return setting.startsWith("tidemark.")
        || state.settings.containsKey(setting)
        || connection.residue().profile.settings().containsKey(setting)
        || graphBefore.customSettings().contains(setting)
        || code.sets(setting);
  }

  /** By the catalog as it was last seen. */
  boolean namesWrite() {
    Set<String> written = foreseen().written();
    return written != null && !written.isEmpty();
  }

  /** Those of a text which has not been added, by the catalog as it was last seen. */
  public Consequences consequencesOf(String sql) {
    return graphBefore.consequencesOf(read(sql).code());
  }

  /** Whether a text, which has not been added, is proved to leave the database as it is. */
  public boolean wouldOnlyRead(String sql, CatalogGraph graph) {
    Consequences consequences = graph.consequencesOf(read(sql).code());
    return Set.of().equals(consequences.written())
        && !consequences.has(Effect.ADVANCES_SEQUENCES)
        && !consequences.has(Effect.ACTS);
  }

  private Statement read(String sql) {
    // PostgreSQL reports a change only as the group ends.
    boolean isAsReported = Statement.readsAlikeAlways(sql) || !foresees(Effect.CHANGES_SYNTAX);
    return statements.read(
        sql,
        isAsReported && "UTF8".equals(connection.reported.get("client_encoding")),
        isAsReported && "on".equals(connection.reported.get("standard_conforming_strings")));
  }
}
