package tidemark.postgres.connect;

import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.postgresql.Driver;

/** The machine that this process runs on. */
final class RealMachine implements Machine {
  private final RandomGenerator random = new SecureRandom();

  @Override
  public long nowNanos() {
    return System.nanoTime();
  }

  @Override
  public Instant now() {
    return Instant.now();
  }

  @Override
  public int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Connection connect(String jdbcUrl, Properties properties) throws SQLException {
    try {
      return Objects.requireNonNull(new Driver().connect(jdbcUrl, PemSockets.in(properties)));
    } catch (SQLException e) {
      throw PemSockets.explained(e);
    }
  }

  /** The driver cannot be stopped, so it goes on until its own time is up. */
  @Override
  public Connection connect(
      String jdbcUrl, Properties properties, CompletableFuture<SQLException> givenUp)
      throws SQLException {
    Properties own = (Properties) properties.clone();
    CompletableFuture<Connection> outcome = new CompletableFuture<>();
    var _ = givenUp.thenAccept(outcome::completeExceptionally);
    start(
        "postgres-dial",
        () -> {
          try {
            Connection connection = connect(jdbcUrl, own);
            if (!outcome.complete(connection)) {
              connection.close();
            }
          } catch (SQLException | RuntimeException | Error e) {
            outcome.completeExceptionally(e);
          }
        });
    try {
      return outcome.join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case SQLException failure -> throw failure;
        case Error error -> throw error;
        case null, default -> throw e;
      }
    }
  }

  @Override
  public void start(String name, Runnable task) {
    Thread.ofVirtual().name(name).start(task);
  }

  @Override
  public ScheduledExecutorService newThreads(String name, int count) {
    return new ScheduledThreadPoolExecutor(
        count,
        Thread.ofPlatform().name(name + "-", 1).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy()) {
      // An exception must reach the thread's handler, and not lie unseen in a future.
      @Override
      public void execute(Runnable task) {
        super.execute(() -> runReporting(task));
      }
    };
  }

  private static void runReporting(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }

  @Override
  public void await(CompletableFuture<?> event, Duration patience) throws InterruptedException {
    try {
      event.get(TimeUnit.NANOSECONDS.convert(patience), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // The caller looks at the event.
    }
  }
}
