package tidemark.gateway.verdict;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.gateway.catalog.CatalogWatch;
import tidemark.gateway.lending.Pool;
import tidemark.passthrough.wire.Coverage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Profile;
import tidemark.passthrough.wire.TransactionEffects;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.CatalogGraph;
import tidemark.pgclient.effects.Code;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.effects.GraphKeeper;
import tidemark.pgclient.effects.Meanings;
import tidemark.pgclient.session.Holdings;
import tidemark.pgclient.session.Residue;
import tidemark.pgclient.session.Restoration;
import tidemark.pgclient.session.SessionSql;
import tidemark.pgclient.session.SessionState;

/**
 * Finds out what a transaction has done, once it has ended. The catalog proves what it cannot have
 * done, and the rest is read back from its connection. For most, that leaves nothing to read.
 */
public final class Review {
  private static final String STALENESS = "tidemark.max_staleness";

  /**
   * What to tell the site.
   *
   * @param consequences all that it may have done
   */
  public record Finding(Note.Settled note, Consequences consequences) {}

  private final Pool pool;
  private final ServerConnection connection;
  private final Residue residue;
  private final SessionState state;
  private final Transcript transcript;
  private final long leastToken;
  private final long blindSpotsBefore;
  private final Reply<Finding> reply;
  private final Consequences consequences = new Consequences();
  private TransactionEffects doings = TransactionEffects.ANYTHING;
  private long token;

  private boolean isSuspected;
  private boolean ranOldPlans;

  /** If the connection ends first, there is no reply. */
  public Review(
      Pool pool,
      ServerConnection connection,
      SessionState state,
      Transcript transcript,
      long leastToken,
      long blindSpotsBefore,
      Reply<Finding> reply) {
    this.pool = pool;
    this.connection = connection;
    this.state = state;
    this.transcript = transcript;
    this.leastToken = leastToken;
    this.blindSpotsBefore = blindSpotsBefore;
    this.reply = reply;
    residue = connection.residue();
  }

  public void start() {
    CatalogWatch watch = pool.watchOf(connection);
    if (state.isReadBack && watch.equals(pool.watches.mirrored) && transcript.namesWrite()) {
      watch.atNextStart(pool.timeline::expectWrites);
    }
    watch.look(this::onLook);
  }

  private void onLook(GraphKeeper.@Nullable Look look) {
    if (!connection.isOpen()) {
      return;
    }
    if (state.hasTemporaries || transcript.code.has(Effect.RUNS_PREPARED)) {
      transcript.code.add(state.retained);
    }
    if (look != null && look.server().equals(residue.server)) {
      if (look.blindSpots() != blindSpotsBefore
          || look.graph().mayMissTemporaries(transcript.code, transcript.graphBefore)) {
        // It may have run something that is gone again.
        suspectUnreadCode();
      }
      judge(look);
      onPosition(look.position());
      return;
    }
    if (look != null) {
      pool.watchOf(connection).redial();
    }
    suspectUnreadCode();
    judge(null);
    pool.otherClusters.maybeTake(connection, residue.server, this::askForPosition);
  }

  /**
   * Any transaction beside a migration may have run some. Pinning them all would have an ordinary
   * migration fill the pool, so such a session only ends if it comes to miss its connection.
   */
  private void suspectUnreadCode() {
    isSuspected = true;
    transcript.code.add(Code.of(Effect.RUNS_UNREAD_CODE, Effect.ADDS_UNREAD_NAMES));
  }

  private void judge(GraphKeeper.@Nullable Look look) {
    Code code = transcript.code;
    CatalogGraph graph = pool.watchOf(connection).graph();
    consequences.add(graph.consequencesOf(code));
    boolean isAsBefore = graph.agreesOn(code, transcript.graphBefore);
    boolean isProved = isAsBefore && !consequences.has(Effect.RUNS_UNREAD_CODE);
    if (!isAsBefore) {
      // It may have run under either, or under one between them.
      consequences.add(transcript.graphBefore.consequencesOf(code));
      consequences.widen(graph, code);
    }
    ranOldPlans =
        residue.hasPlansOlderThan(graph)
            && (consequences.has(Effect.RUNS_ROUTINES) || graph.hasRoutinesAnywhere());
    boolean hadOwnPlans = residue.hasOwnPlans() || consequences.has(Effect.CHANGES_MEANINGS);
    residue.expectRoutines(graph);
    residue.note(consequences, transcript.graphBefore);
    // A routine or a block can drop prepared statements without a word to the client.
    boolean mayHaveDropped =
        consequences.has(Effect.RELEASES)
            && (consequences.has(Effect.RUNS_ROUTINES) || consequences.has(Effect.HOLDS));
    // One that is bound again after such a change is planned under another role than its key has.
    if (mayHaveDropped || (transcript.hasShared && consequences.has(Effect.CHANGES_MEANINGS))) {
      connection.statements.doubtShared();
    }
    boolean routinesMayDiffer = hadOwnPlans || residue.hasOwnRoutines(graph);
    state.noteRun(consequences);
    state.hidden = isSuspected ? state.hidden.afterRunning() : state.hidden;
    Set<String> written = consequences.written();
    boolean mayShowHiddenSetting =
        residue.hasUnreadNames && !residue.settings().keySet().containsAll(code.possibleSettings());
    doings =
        new TransactionEffects(
            written,
            look != null
                    && written != null
                    && isProved
                    && !consequences.has(Effect.WRITES_INDIRECTLY)
                ? Meanings.of(
                    written, transcript.graphBefore, look, at -> pool.timestampOf(connection, at))
                : List.of(),
            isProved
                && !mayShowHiddenSetting
                && !ranOldPlans
                && !connection.hasOldDefinitions
                && !(routinesMayDiffer && consequences.has(Effect.RUNS_ROUTINES)));
  }

  private void askForPosition() {
    connection.ask(SessionSql.POSITION, reply, rows -> onPosition(rows.getFirst().getFirst()));
  }

  private void onPosition(@Nullable String position) {
    pool.tokens.await(residue.server, SessionSql.position(position), this::onToken);
  }

  private void onToken(long issued) {
    if (!connection.isOpen()) {
      return;
    }
    token = Math.max(issued, leastToken);
    TypeRights.check(connection, consequences, this::readState);
  }

  private void readState() {
    if (consequences.has(Effect.HOLDS)
        || (consequences.has(Effect.RELEASES) && state.holdsAnything())) {
      askPatiently(
          SessionSql.HOLDINGS, this::onHoldingsUnread, rows -> onHoldings(Holdings.in(rows)));
    } else {
      readSettings(consequences.has(Effect.CHANGES_SETTINGS));
    }
  }

  /**
   * For a query that may be slower than the session's {@code statement_timeout}. If that has to be
   * lifted, its true value comes as a last row.
   */
  private void askPatiently(
      String sql, Consumer<SqlException> onError, Consumer<List<List<@Nullable String>>> then) {
    Consumer<SqlException> again =
        _ ->
            connection.ask(
                SessionSql.UNTIMED + sql,
                Reply.of(reply::succeed, onError),
                rows -> {
                  List<List<@Nullable String>> rotated = new ArrayList<>(rows);
                  Collections.rotate(rotated, -1);
                  then.accept(rotated);
                });
    connection.ask(
        sql,
        Reply.of(reply::succeed, error -> (error.is("57014") ? again : onError).accept(error)),
        then);
  }

  /** If its role may not read the catalogs that would tell, it keeps its connection. */
  private void onHoldingsUnread(SqlException error) {
    if (error.is("42501")) {
      onHoldings(Holdings.ALL);
    } else {
      reply.fail(error);
    }
  }

  private void onHoldings(Holdings found) {
    // Once it has had temporary tables, PostgreSQL refuses a connection another temp_buffers.
    residue.isPrivate |= found.hasTemporarySchema();
    state.hold(found, transcript.code);
    readSettings(consequences.has(Effect.CHANGES_SETTINGS));
  }

  private void readSettings(boolean readsAll) {
    Set<String> names = new HashSet<>(consequences.settings());

    for (String name : consequences.localSettings()) {
      if (!residue.settings().containsKey(name) && !residue.profile.settings().containsKey(name)) {
        names.add(name);
      }
    }
    transcript.setsStaleness |= consequences.has(Effect.SETS_STALENESS);
    if (transcript.setsStaleness) {
      names.add(STALENESS);
    }
    if (readsAll) {
      names.addAll(SessionSql.ROLES);
      // The site answers from those that the session started with too.
      Stream.of(residue.settings(), residue.profile.settings())
          .flatMap(known -> known.keySet().stream())
          .filter(name -> name.contains("."))
          .forEach(names::add);
    }
    names.remove(Profile.ROLE_ID);
    if (names.isEmpty()) {
      conclude(null);
      return;
    }
    askPatiently(
        (readsAll ? SessionSql.listedSettings(connection.login.user()) : "")
            + SessionSql.namedSettings(names),
        reply::fail,
        rows -> {
          if (!readsAll && rows.stream().anyMatch(row -> row.get(1) == null)) {
            readSettings(true);
          } else {
            onSettings(rows, readsAll);
          }
        });
  }

  private void onSettings(List<List<@Nullable String>> rows, boolean areAll) {
    Map<String, String> found = new HashMap<>(areAll ? Map.of() : residue.settings());
    found.putAll(SessionSql.settingsIn(rows));
    state.hasPrivilegedSetting &= !areAll;
    // Restoring that takes the role away, even one that the login starts with.
    String user = found.get("session_authorization");
    boolean isAnotherUser =
        user != null
            && !residue.isAsReset("session_authorization", user)
            && !"none".equals(found.get("role"));
    for (List<@Nullable String> row : rows) {
      String name = SessionSql.nameIn(row);
      String value = found.get(name);
      if (value != null
          && row.get(1) != null
          && row.get(2) == null
          && residue.isAsReset(name, value)
          && !wasSet(name, value)
          && !(name.equals("role") && isAnotherUser)) {
        found.remove(name);
      }
      state.hasPrivilegedSetting |=
          "t".equals(row.get(2))
              && value != null
              && !value.equals(residue.profile.preset().get(name));
    }
    String staleness = found.get(STALENESS);
    boolean hasRole = SessionSql.ROLES.stream().anyMatch(found::containsKey);
    // The site keeps these itself.
    found
        .keySet()
        .removeIf(
            name -> name.startsWith("tidemark.") && !(hasRole && name.equals(Profile.ROLE_ID)));
    List<String> maybeReset =
        rows.stream()
            .filter(row -> row.get(2) == null)
            .map(SessionSql::nameIn)
            .filter(name -> mayBeAsReset(name, found.get(name)))
            .toList();
    if (maybeReset.isEmpty()) {
      adopt(found, staleness);
      return;
    }
    // A library that defines the setting may refuse an empty value, and never refuses a reset.
    connection.ask(
        SessionSql.resetSettings(maybeReset),
        reply,
        reset -> {
          // A reset that takes set_config gives a row too.
          SessionSql.settingsIn(reset.stream().filter(row -> row.size() > 1).toList())
              .forEach((name, value) -> found.replace(name, value, Profile.AS_RESET));
          adopt(found, staleness);
        });
  }

  /** Only a trial shows the default of a custom setting that the login's profile lacks. */
  private boolean mayBeAsReset(String name, @Nullable String value) {
    return value != null
        && !residue.profile.settings().containsKey(name)
        && (value.isEmpty() || (name.contains(".") && !wasSet(name, value)));
  }

  /**
   * Whether a custom setting that has its default was set to that, and so must not follow a reload.
   * PostgreSQL does not say.
   */
  private boolean wasSet(String name, String value) {
    return name.contains(".")
        && !consequences.has(Effect.RESETS)
        && (value.equals(state.settings.get(name))
            || (transcript.code.setsForGood(name) && !transcript.wasUndone));
  }

  private void adopt(Map<String, String> found, @Nullable String staleness) {
    residue.setSettings(found);
    state.adopt(residue);
    connection.isRetired |= residue.hasCompiledOtherwise(state);
    Map<String, String> told = new HashMap<>(state.settings);
    if (staleness != null
        && (transcript.setsStaleness || consequences.settings().contains(STALENESS))) {
      told.put(STALENESS, staleness);
    }
    // A reset has also undone what the pool had set.
    Restoration again = residue.changeTo(state);
    if (again.isEmpty()) {
      conclude(told);
    } else {
      again.run(connection, "", Reply.of(_ -> conclude(told), reply::fail));
    }
  }

  private void conclude(@Nullable Map<String, String> newSettings) {
    // Another database's idle connections are soon closed, and nothing could replace this one.
    state.hidesState |=
        !pool.isMirrored(connection.login)
            && !state.isPinnedByDoubt()
            && (residue.isPrivate || pool.external.has(connection.login));
    Finding finding =
        new Finding(
            state.settled(new Coverage(token, transcript.xid), doings, newSettings), consequences);
    if ((ranOldPlans || (residue.hasOwnPlans() && consequences.has(Effect.RUNS_ROUTINES)))
        && !doings.mayHaveWritten()
        && !state.hasPrepared) {
      // Otherwise no later answer of a routine's could be kept from this connection. PostgreSQL
      // would read a statement's literals again under today's settings, so it is prepared anew.
      connection.statements.doubtOwn();
      connection.ask(residue.discardPlans(), reply, _ -> reply.succeed(finding));
    } else {
      reply.succeed(finding);
    }
  }
}
