package tidemark.gateway.lending;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.CatalogGraph;
import tidemark.pgclient.effects.Code;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.session.SessionSql;

/**
 * Carries {@code lastval()} between connections. It is read as a session loses its connection, and
 * planted on another only if the session asks for it. Where either fails, so does the call.
 */
public final class LastValues {
  private static final int MAX_SESSIONS = 50_000;
  private static final long READ_NANOS = Scheduler.SECONDS;

  /**
   * Only an error says that there is none, and one that is not caught would be logged. The call
   * locks its sequence, for which another session must not have to wait. The discard spares the
   * next session a round trip.
   */
  private static final String READ =
      """
      SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = 10;
      DO $$BEGIN RAISE INFO '%', pg_catalog.lastval(); EXCEPTION WHEN OTHERS THEN NULL; END$$;
      DISCARD SEQUENCES
      """;

  /** A whole Query that only asks for the value, with what it calls that. */
  private static final Pattern QUESTION =
      Pattern.compile(
          "(?i)\\s*+select\\s++(?:pg_catalog\\.)?+lastval\\s*+\\(\\s*+\\)(\\s++as\\s++\\w++)?+\\s*+;?+\\s*+");

  private static final class Reading {
    /** Until when its answer is waited for; null once that has come. */
    @Nullable Long dueNanos;

    @Nullable Long value;
  }

  private final Pool pool;

  /** By the names of sessions that have used no sequence since, the oldest first. */
  private final SequencedMap<Long, Reading> readings = new LinkedHashMap<>();

  /** The logins that have no PL/pgSQL. Each further try would be an error in the server's log. */
  private final Set<List<String>> unable = new HashSet<>();

  LastValues(Pool pool) {
    this.pool = pool;
  }

  private static List<String> loginOf(ServerConnection connection) {
    return List.of(connection.login.user(), connection.login.database());
  }

  private boolean mayHaveOne(ServerConnection connection) {
    return connection.isOpen()
        && connection.residue != null
        && connection.residue.hasSequences()
        && !unable.contains(loginOf(connection));
  }

  /** For a connection that its session is losing. If that ends first, nothing follows. */
  public void save(ServerConnection connection, Runnable then) {
    if (!mayHaveOne(connection)) {
      then.run();
      return;
    }
    Reading reading = new Reading();
    reading.dueNanos = pool.scheduler.nowNanos() + READ_NANOS;
    readings.putLast(connection.residue().session, reading);
    if (readings.size() > MAX_SESSIONS) {
      readings.pollFirstEntry();
    }
    connection.query(
        READ,
        outcome -> {
          SqlException error = outcome.error();
          if (error == null) {
            connection.residue().onSequencesDiscarded();
          } else if (error.state().startsWith("42")) {
            unable.add(loginOf(connection));
          }
          reading.dueNanos = null;
          reading.value = outcome.info().matches("-?\\d+") ? Long.valueOf(outcome.info()) : null;
          then.run();
        });
  }

  /** Closes a connection on which nothing is under way, and whose session may come back. */
  void saveAndLeave(ServerConnection connection, Runnable then) {
    if (mayHaveOne(connection)) {
      connection.handOver(new Leaving(connection, then));
      connection.resume();
      ServerConnection.closeSoon(pool.scheduler, connection.channel);
    }
    save(connection, () -> connection.leave(then));
  }

  public void onRenamed(long oldName, long newName) {
    Reading reading = readings.remove(oldName);
    if (reading != null) {
      readings.put(newName, reading);
    }
  }

  /** Takes all that a session's transaction may have done. */
  public void onSettled(long session, Consequences consequences) {
    if (mayChangeIt(consequences)) {
      readings.remove(session);
    }
  }

  private static boolean mayChangeIt(Consequences consequences) {
    return consequences.has(Effect.ADVANCES_SEQUENCES) || consequences.has(Effect.RESETS);
  }

  /**
   * Gives a connection its session's value, if what that opens with asks for it. If the connection
   * ends first, nothing follows.
   */
  public void plant(
      ServerConnection connection, long session, FirstMessages firstMessages, Runnable then) {
    Reading reading = readings.get(session);
    if (reading == null || !asksForIt(connection, firstMessages) || !mayPlant(connection)) {
      then.run();
    } else if (reading.dueNanos != null && pool.scheduler.nowNanos() - reading.dueNanos < 0) {
      pool.scheduler.schedule(
          Scheduler.MILLIS,
          () -> {
            if (connection.isOpen()) {
              plant(connection, session, firstMessages, then);
            }
          });
    } else if (reading.value == null || mayAnswerInPlace(connection, firstMessages)) {
      then.run();
    } else {
      connection.query(
          planting(reading.value),
          outcome -> {
            // No other session may find that sequence.
            connection.isRetired |= outcome.error() == null;
            then.run();
          });
    }
  }

  /** PostgreSQL prepares no transaction that has used a temporary sequence. */
  private boolean mayAnswerInPlace(ServerConnection connection, FirstMessages firstMessages) {
    return mayPrepareTransactions(connection)
        && firstMessages.isWhole()
        && firstMessages.messages().getLast().type() == 'Q'
        && firstMessages.texts().size() == 1
        && QUESTION.matcher(firstMessages.texts().getFirst()).matches();
  }

  private static boolean mayPrepareTransactions(ServerConnection connection) {
    return !connection
        .residue()
        .profile
        .settings()
        .getOrDefault("max_prepared_transactions", "0")
        .equals("0");
  }

  /**
   * Gives a Query, or one with its answer in it if it asks for a value that has not been planted.
   *
   * @param soFar what its transaction may have done, which must be no write
   */
  public FramedMessage answerInPlace(
      FramedMessage query,
      ServerConnection connection,
      long session,
      Supplier<Consequences> soFar) {
    Reading reading = readings.get(session);
    if (reading == null
        || reading.value == null
        || query.type() != 'Q'
        || !query.isLast()
        || !mayPrepareTransactions(connection)) {
      return query;
    }
    Matcher question = QUESTION.matcher(FramedMessage.string(query.body()));
    if (!question.matches()) {
      return query;
    }
    Consequences consequences = soFar.get();
    return mayChangeIt(consequences)
            || consequences.has(Effect.RUNS_ROUTINES)
            || !Set.of().equals(consequences.written())
        ? query
        : FramedMessage.query(
            "SELECT '%d'::pg_catalog.int8%s"
                .formatted(
                    reading.value, Objects.requireNonNullElse(question.group(1), " AS lastval")));
  }

  /** Only {@code nextval} sets it, and the session's own sequence must not move. */
  private static String planting(long value) {
    return """
      SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE; SET LOCAL synchronous_commit = off;
      CREATE TEMPORARY SEQUENCE "%1$s" MINVALUE -9223372036854775808 START %2$s;
      SELECT pg_catalog.nextval('pg_temp."%1$s"')
      """
        .formatted(SessionSql.LASTVAL_SEQUENCE, value);
  }

  private boolean asksForIt(ServerConnection connection, FirstMessages firstMessages) {
    if (!firstMessages.spells("lastval")) {
      return false;
    }
    CatalogGraph graph = pool.watchOf(connection).graph();
    Consequences consequences = new Consequences();
    Consequences named = new Consequences();
    for (String sql : firstMessages.texts()) {
      Code code = pool.statements.read(sql, true, true).code();
      consequences.add(graph.consequencesOf(code));
      named.add(graph.namedConsequencesOf(code));
    }
    // A domain's default counts for every statement, but only a write runs it.
    boolean onlyReads = Set.of().equals(named.written());
    return consequences.has(Effect.RECALLS_SEQUENCES)
        && !mayChangeIt(onlyReads ? named : consequences);
  }

  /** An event trigger must not fire, and a login whose token has expired gets no new connection. */
  private boolean mayPlant(ServerConnection connection) {
    Consequences consequences =
        consequencesOf(
            connection, "CREATE TEMPORARY SEQUENCE \"%s\"".formatted(SessionSql.LASTVAL_SEQUENCE));
    return !consequences.has(Effect.RUNS_ROUTINES)
        && !consequences.has(Effect.RUNS_UNREAD_CODE)
        && !pool.external.has(connection.login);
  }

  private Consequences consequencesOf(ServerConnection connection, String sql) {
    return pool.watchOf(connection)
        .graph()
        .consequencesOf(pool.statements.read(sql, true, true).code());
  }

  private record Leaving(ServerConnection connection, Runnable then)
      implements ServerConnection.Listener {
    @Override
    public void onMessage(FramedMessage message) {}

    @Override
    public void onClosed() {
      connection.close(then);
    }
  }
}
