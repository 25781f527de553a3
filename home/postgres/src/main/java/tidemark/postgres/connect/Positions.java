package tidemark.postgres.connect;

import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import tidemark.core.Reply;
import tidemark.core.SqlException;

/**
 * Reads the position of PostgreSQL's log on a connection of its own, for sessions whose connection
 * is busy, or is in a transaction whose snapshot a query would fix. Each answer is read after its
 * question. They come in order, on its own thread, and questions that wait together share a query.
 */
public final class Positions {
  private record Question(InetSocketAddress server, Reply<Long> reply) {}

  /** It writes 16 MB at most. */
  private static final String PAD =
      """
      SELECT pg_logical_emit_message(false, 'tidemark padding', repeat(' ', least(gap, 1 << 24)::int)::bytea)
      FROM (SELECT ?::int8 - (pg_current_wal_insert_lsn() - '0/0')::int8 AS gap OFFSET 0) log
      WHERE gap > 0 AND extract(epoch FROM pg_postmaster_start_time())::text = ?
      """;

  private final PostgresUrl url;
  private final Executor reader;

  /** Guarded by this. */
  private final ArrayDeque<Question> waiting = new ArrayDeque<>();

  // On the reader's thread.
  private @Nullable Link link;
  private @Nullable InetSocketAddress linked;

  public Positions(PostgresUrl url) {
    this.url = url;
    reader = url.machine().newThreads("positions", 1);
  }

  /** Asks the server that a session is on, since a former primary may still be answering. */
  public synchronized void ask(InetSocketAddress server, Reply<Long> reply) {
    waiting.add(new Question(server, reply));
    reader.execute(this::answer);
  }

  /** Has the log of the server that started at this time grow towards a position. */
  public void padTo(String serverStart, long position) {
    reader.execute(
        () -> {
          try (Link padder = Link.open(url)) {
            padder.list(PAD, _ -> true, position, serverStart);
          } catch (SQLException _) {
            // It is asked again for as long as the log is short.
          }
        });
  }

  private synchronized List<Question> takeThoseOfOneServer() {
    List<Question> taken = new ArrayList<>();
    while (!waiting.isEmpty()
        && (taken.isEmpty() || waiting.getFirst().server.equals(taken.getFirst().server))) {
      taken.add(waiting.remove());
    }
    return taken;
  }

  private void answer() {
    List<Question> questions = takeThoseOfOneServer();
    if (questions.isEmpty()) {
      return;
    }
    try {
      long position = read(questions.getFirst().server);
      questions.forEach(question -> question.reply.succeed(position));
    } catch (SQLException failure) {
      SqlException error = new SqlException("08006", Link.describe(failure));
      questions.forEach(question -> question.reply.fail(error));
    }
  }

  private long read(InetSocketAddress server) throws SQLException {
    if (link != null && server.equals(linked)) {
      try {
        return positionAt(link);
      } catch (SQLException _) {
        // PostgreSQL may have restarted since the last question.
      }
    }
    if (link != null) {
      link.close();
      link = null;
    }
    List<PostgresUrl.Host> hosts =
        url.hosts().stream()
            .filter(host -> host.port() == server.getPort())
            .filter(host -> host.name().equalsIgnoreCase(server.getHostString()))
            .toList();
    link = Link.open(hosts.isEmpty() ? url : url.at(hosts));
    linked = server;
    return positionAt(link);
  }

  private static long positionAt(Link link) throws SQLException {
    return link.one(
        "SELECT pg_current_wal_insert_lsn()",
        row -> LogSequenceNumber.valueOf(row.getString(1)).asLong());
  }
}
