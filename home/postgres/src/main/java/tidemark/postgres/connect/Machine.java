package tidemark.postgres.connect;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.random.RandomGenerator;

/**
 * The clocks, threads and connections of code that blocks on PostgreSQL. The simulator has its own,
 * whose threads take turns. So such code waits only here, and never while it holds a lock.
 */
public interface Machine {
  long nowNanos();

  Instant now();

  int cores();

  /** Any thread may use it. */
  RandomGenerator random();

  Connection connect(String jdbcUrl, Properties properties) throws SQLException;

  /** The same, but it may fail early with the error that {@code givenUp} brings. */
  default Connection connect(
      String jdbcUrl, Properties properties, CompletableFuture<SQLException> givenUp)
      throws SQLException {
    return connect(jdbcUrl, properties);
  }

  /** Runs a short task on a thread of its own. */
  void start(String name, Runnable task);

  /** They drop what they are given once they have been shut down. */
  ScheduledExecutorService newThreads(String name, int count);

  /** Returns when the event has come, or the time is up. */
  void await(CompletableFuture<?> event, Duration patience) throws InterruptedException;

  default void sleep(Duration duration) throws InterruptedException {
    await(new CompletableFuture<>(), duration);
  }
}
