package tidemark.bench.load;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.PGConnection;
import tidemark.bench.cluster.Node;
import tidemark.bench.model.Ledger;
import tidemark.bench.pg.Login;

/**
 * Finds timestamps for the writes that went straight to PostgreSQL, which tells them none. A read
 * that is passed through gets a token that covers every commit before it, so they share one such.
 */
final class DirectCommits {
  private static final int MAX_WAITING = 2_000_000;
  private static final Duration PAUSE = Duration.ofMillis(2);
  private static final int PATIENCE_MILLIS = 3000;

  private final List<Node> homeNodes;
  private final Login login;
  private final Ledger ledger;
  private final BlockingQueue<Ledger.Entry> waiting = new LinkedBlockingQueue<>(MAX_WAITING);
  private final AtomicInteger unplaced = new AtomicInteger();
  private volatile boolean isClosed;

  DirectCommits(List<Node> homeNodes, Login login, Ledger ledger) {
    this.homeNodes = homeNodes;
    this.login = login.withTokens();
    this.ledger = ledger;
  }

  void start() {
    Thread.ofPlatform().name("direct-commits").daemon().start(this::run);
  }

  void add(Ledger.Entry committed) {
    unplaced.incrementAndGet();
    if (!waiting.offer(committed)) {
      ledger.outcomeUnknown(committed);
      unplaced.decrementAndGet();
    }
  }

  boolean areAllPlaced() {
    return unplaced.get() == 0;
  }

  void close() {
    isClosed = true;
  }

  private void run() {
    List<Ledger.Entry> batch = new ArrayList<>();
    for (int turn = 0; !isClosed; turn++) {
      try (Connection connection =
          login.connect(homeNodes.get(turn % homeNodes.size()).sqlAddress())) {
        connection.setNetworkTimeout(Runnable::run, PATIENCE_MILLIS);
        while (!isClosed) {
          waiting.drainTo(batch, MAX_WAITING - batch.size());
          if (!batch.isEmpty()) {
            place(batch, freshToken(connection));
          }
          LockSupport.parkNanos(PAUSE.toNanos());
        }
      } catch (SQLException nodeFailed) {
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  private void place(List<Ledger.Entry> batch, long token) {
    batch.forEach(entry -> ledger.committed(entry, token));
    unplaced.addAndGet(-batch.size());
    batch.clear();
  }

  private static long freshToken(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SELECT pg_catalog.pg_current_wal_insert_lsn()");
    }
    return Long.parseLong(
        connection.unwrap(PGConnection.class).getParameterStatus("tidemark.token"));
  }
}
