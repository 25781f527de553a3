package tidemark.standby;

import static tidemark.standby.Refusals.because;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.jdbcurlresolver.PgPassParser;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.pgclient.connection.Dialler;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.session.SessionSql;
import tidemark.postgres.catalog.Dictionaries;
import tidemark.postgres.connect.PostgresUrl;

/**
 * Takes {@link Look}s on a connection of its own. That is one for replication, since only {@code
 * IDENTIFY_SYSTEM} tells an ordinary role which timeline a standby is replaying.
 */
final class Watch implements ServerConnection.Listener {
  private static final long SILENCE_NANOS = 700 * Scheduler.MILLIS;
  private static final long CHECK_NANOS = 100 * Scheduler.MILLIS;
  private static final long REDIAL_NANOS = Scheduler.SECONDS;
  private static final long DICTIONARIES_REST_NANOS = Scheduler.SECONDS;

  /**
   * While a receiver runs, nothing is replayed that it has not received. So the receiver comes
   * first and its position last.
   */
  private static final String PREPARE =
      """
      PREPARE look AS SELECT (pg_stat_get_wal_receiver()).pid,
        (extract(epoch FROM pg_last_xact_replay_timestamp()) * 1000000)::int8,
        pg_last_wal_replay_lsn(), pg_last_wal_receive_lsn(),
        (extract(epoch FROM clock_timestamp()) * 1000000)::int8,
        extract(epoch FROM pg_postmaster_start_time()), extract(epoch FROM pg_conf_load_time()),
        pg_is_in_recovery();
      SHOW max_connections
      """;

  private static final FramedMessage POSITIONS = FramedMessage.query("EXECUTE look");
  private static final FramedMessage TIMELINE = FramedMessage.query("IDENTIFY_SYSTEM");

  private static final Map<String, String> PARAMETERS =
      Map.of(
          "replication", "database",
          "application_name", "tidemark standby watch",
          "search_path", "pg_catalog",
          "role", "none",
          "default_transaction_isolation", "read committed",
          "statement_timeout", "0",
          "idle_session_timeout", "0");

  private final Scheduler scheduler;
  private final Dialler dialler;
  private final PostgresLogin login;
  private final List<List<@Nullable String>> rows = new ArrayList<>();

  private @Nullable ServerConnection connection;
  private SqlException whyNone = because("it has not been reached yet");
  private long connections;
  private long nextDialNanos;
  private int maxConnections;
  private List<List<@Nullable String>> dictionaries = List.of();
  private long dictionaryEdits;
  private long nextDictionariesNanos;

  private @Nullable Reply<Look> asker;

  /** Counted in checks, so that a pause of this process is not taken for the standby's. */
  private long silentNanos;

  Watch(Scheduler scheduler, Dialler dialler, PostgresUrl url) {
    this.scheduler = scheduler;
    this.dialler = dialler;
    login = new PostgresLogin(url.user(), url.database(), passwordOf(url), PARAMETERS);
    scheduler.repeat(CHECK_NANOS, this::checkSilence);
  }

  private static String passwordOf(PostgresUrl url) {
    PostgresUrl.Host host = url.hosts().getFirst();
    String given = url.password().text();
    return Objects.requireNonNullElse(
        given != null
            ? given
            : PgPassParser.getPassword(
                host.name(), Integer.toString(host.port()), url.database(), url.user()),
        "");
  }

  /** The standby's setting. */
  int maxConnections() {
    return maxConnections;
  }

  /** One at a time. */
  void look(Reply<Look> reply) {
    if (connection == null || maxConnections == 0) {
      maybeDial();
      scheduler.execute(() -> reply.fail(whyNone));
      return;
    }
    asker = reply;
    if (scheduler.nowNanos() >= nextDictionariesNanos) {
      nextDictionariesNanos = scheduler.nowNanos() + DICTIONARIES_REST_NANOS;
      askDictionaries(connection);
    } else {
      askPositions(connection);
    }
  }

  private void askDictionaries(ServerConnection open) {
    open.query(
        Dictionaries.ARE_SHOWN,
        shown -> {
          silentNanos = 0;
          if (!shown.rows().equals(List.of(List.of("t")))) {
            askPositions(open);
            return;
          }
          open.query(
              Dictionaries.FILES,
              files -> {
                silentNanos = 0;
                if (files.error() == null) {
                  dictionaryEdits +=
                      dictionaries.isEmpty() || dictionaries.equals(files.rows()) ? 0 : 1;
                  dictionaries = files.rows();
                }
                askPositions(open);
              });
        });
  }

  private void askPositions(ServerConnection open) {
    rows.clear();
    open.send(POSITIONS);
    open.sendNow(TIMELINE);
  }

  private void maybeDial() {
    if (connection == null && scheduler.nowNanos() >= nextDialNanos) {
      nextDialNanos = Long.MAX_VALUE;
      dialler.dial(login, Reply.of(this::onDialled, failure -> lose(failure.getMessage())));
    }
  }

  private void onDialled(ServerConnection opened) {
    connection = opened;
    connections++;
    opened.handOver(this);
    opened.query(
        PREPARE,
        outcome -> {
          SqlException error = outcome.error();
          if (error != null) {
            lose(error.getMessage());
          } else {
            maxConnections = (int) number(outcome.rows().getFirst().getFirst());
          }
        });
  }

  @Override
  public void onMessage(FramedMessage message) {
    silentNanos = 0;
    if (message.type() == 'E') {
      lose(message.field('M'));
    } else if (message.type() == 'D') {
      rows.add(message.values());
    } else if (message.type() == 'Z' && rows.size() == 2 && asker != null) {
      Reply<Look> reply = asker;
      asker = null;
      reply.succeed(lookIn(rows.getFirst(), number(rows.getLast().get(1))));
    }
  }

  private Look lookIn(List<@Nullable String> row, long timeline) {
    String replayed = row.get(2);
    return new Look(
        new Look.Server(
            connections,
            Objects.requireNonNull(row.get(5)),
            row.get(6) + " " + dictionaryEdits,
            timeline,
            "t".equals(row.get(7))),
        replayed == null ? 0 : SessionSql.position(replayed),
        row.get(0) != null && Objects.equals(replayed, row.get(3)),
        number(row.get(1)),
        number(row.get(4)));
  }

  private static long number(@Nullable String text) {
    return text == null ? 0 : Long.parseLong(text);
  }

  @Override
  public void onClosed() {
    lose("it closed the connection");
  }

  private void checkSilence() {
    boolean isOwed = asker != null || (connection != null && maxConnections == 0);
    silentNanos = isOwed ? silentNanos + CHECK_NANOS : 0;
    if (silentNanos > SILENCE_NANOS) {
      lose("it has fallen silent");
    }
  }

  private void lose(String cause) {
    whyNone = because("it cannot be watched: " + cause);
    nextDialNanos = scheduler.nowNanos() + REDIAL_NANOS;
    maxConnections = 0;
    if (connection != null) {
      connection.close(() -> {});
      connection = null;
    }
    Reply<Look> reply = asker;
    asker = null;
    if (reply != null) {
      reply.fail(whyNone);
    }
  }
}
