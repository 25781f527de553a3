package tidemark.pool;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.passthrough.wire.Note;

/**
 * What a session has in PostgreSQL between its transactions. It asks PostgreSQL, and so needs no
 * understanding of the SQL that ran; the site's hints only spare it the costlier questions.
 */
final class SessionState {
  private static final int MAX_NAMES = 200;
  private static final int MAX_UNPARSED = 10_000;

  /** A late cancel or the session's own timeout can fail a question. */
  private static final int ATTEMPTS = 3;

  /** Statements whose Parse has not succeeded. The site may use one before it learns that. */
  final SequencedSet<Long> unparsed = new LinkedHashSet<>();

  private final Pool pool;
  private final Set<String> routines = new HashSet<>();
  private final Set<String> customSettings = new HashSet<>();
  private Map<String, String> settings;
  private boolean mayHaveChanged;
  private boolean listens;
  private boolean holdsMore;
  private boolean hasTemporaries;

  SessionState(Pool pool, Map<String, String> settings) {
    this.pool = pool;
    this.settings = settings;
  }

  Map<String, String> settings() {
    return settings;
  }

  boolean isPinned() {
    return listens || holdsMore || hasTemporaries;
  }

  void foresee(Note.Foresee hint) {
    mayHaveChanged |= hint.changesSession() || routines.size() >= MAX_NAMES;
    addSome(hint.routines(), routines);
    addSome(hint.customSettings(), customSettings);
  }

  void noteUnparsed(long statement) {
    unparsed.add(statement);
    if (unparsed.size() > MAX_UNPARSED) {
      unparsed.removeFirst();
    }
  }

  /** PostgreSQL has reported a new value of a setting. */
  void noteChange() {
    mayHaveChanged = true;
  }

  private static void addSome(List<String> names, Set<String> to) {
    names.stream().limit(Math.max(0, MAX_NAMES - to.size())).forEach(to::add);
  }

  /** The note for a transaction that ran nothing. */
  Note.Settled unchanged() {
    return new Note.Settled(0, isPinned(), hasTemporaries, null);
  }

  /** Looks at the session after a transaction. */
  void review(ServerConnection connection, LongUnaryOperator tokenOf, Reply<Note.Settled> reply) {
    String sql =
        SessionSql.glance(connection.hasTemporarySchema)
            + (routines.isEmpty() ? "" : ";" + SessionSql.routines(routines));
    routines.clear();
    ask(
        connection,
        sql,
        ATTEMPTS,
        reply,
        rows -> {
          List<@Nullable String> first = rows.getFirst();
          long token = tokenOf.applyAsLong(position(first));
          boolean mayHaveTemporaries = "t".equals(first.get(1));
          connection.hasTemporarySchema |= mayHaveTemporaries;
          listens = "t".equals(first.get(2));
          List<List<@Nullable String>> called = rows.subList(1, rows.size());
          addSome(SessionSql.namesIn(called), customSettings);
          // A trigger may have made a temporary table.
          mayHaveChanged |=
              SessionSql.anyChangesSessions(called) || mayHaveTemporaries != hasTemporaries;
          Runnable conclude = () -> conclude(connection, !called.isEmpty(), token, reply);
          if ((mayHaveChanged || !called.isEmpty()) && pool.isMirrored(connection.login)) {
            pool.routines.refresh(connection, conclude);
          } else {
            conclude.run();
          }
        });
  }

  private void conclude(
      ServerConnection connection, boolean calledRoutines, long token, Reply<Note.Settled> reply) {
    if (mayHaveChanged || (calledRoutines && pool.routines.anyChangesSessions())) {
      inspect(connection, token, reply);
    } else {
      reply.succeed(new Note.Settled(token, isPinned(), hasTemporaries, null));
    }
  }

  static long position(List<@Nullable String> row) {
    String[] halves = Objects.requireNonNull(row.getFirst()).split("/", 2);
    return Long.parseLong(halves[0], 16) << 32 | Long.parseLong(halves[1], 16);
  }

  private void inspect(ServerConnection connection, long token, Reply<Note.Settled> reply) {
    Set<String> names = new HashSet<>(customSettings);
    names.addAll(pool.routines.customSettings());
    settings.keySet().stream().filter(name -> name.contains(".")).forEach(names::add);
    customSettings.clear();
    mayHaveChanged = false;
    ask(
        connection,
        SessionSql.inspect(names),
        ATTEMPTS,
        reply,
        rows -> {
          hasTemporaries = "t".equals(rows.getFirst().get(0));
          holdsMore = "t".equals(rows.getFirst().get(1));
          Map<String, String> found = SessionSql.settingsIn(rows.subList(1, rows.size()));
          found.remove("session_authorization", connection.login.user());
          found.remove("role", pool.initialRole(connection.login));
          Map<String, String> told = Map.copyOf(found);
          // The site keeps these itself.
          found.keySet().removeIf(name -> name.startsWith("tidemark."));
          settings = Map.copyOf(found);
          connection.settings = settings;
          reply.succeed(new Note.Settled(token, isPinned(), hasTemporaries, told));
        });
  }

  private static void ask(
      ServerConnection connection,
      String sql,
      int attempts,
      Reply<?> reply,
      Consumer<List<List<@Nullable String>>> then) {
    connection.query(
        sql,
        outcome -> {
          if (outcome.error() == null) {
            then.accept(outcome.rows());
          } else if (attempts > 1) {
            ask(connection, sql, attempts - 1, reply, then);
          } else {
            reply.fail(outcome.error());
          }
        });
  }
}
