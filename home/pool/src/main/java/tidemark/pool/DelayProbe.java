package tidemark.pool;

import java.sql.SQLException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;

/**
 * Measures how long a statement waits for one of PostgreSQL's processors, by how late it wakes from
 * the shortest sleep. The server's clock tells that, so neither the network nor a busy home counts.
 */
final class DelayProbe implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DelayProbe.class);

  private static final String NAP_NANOS =
      "SELECT (extract(epoch FROM clock_timestamp() - now()) * 1e9)::int8 FROM pg_sleep(0.0005)";

  /** The server sleeps in whole milliseconds. Less means that its clock was set back. */
  static final long LEAST_NAP_NANOS = Scheduler.MILLIS;

  /** The best time is forgotten slowly, in case the server has moved to a slower machine. */
  private static final double DRIFT = 1.001;

  private final Scheduler scheduler;
  private final PostgresUrl url;
  private final ScheduledExecutorService thread;
  private @Nullable Link link;
  private double bestNanos;
  private boolean wasUsed;

  DelayProbe(Scheduler scheduler, PostgresUrl url) {
    this.scheduler = scheduler;
    this.url = url;
    thread = url.machine().newThreads("probe", 1);
    var _ = thread.scheduleWithFixedDelay(this::disconnectIfUnused, 1, 1, TimeUnit.MINUTES);
  }

  /** Tells the delay on the scheduler's thread. A failure counts as a second's. */
  void measure(LongConsumer then) {
    thread.execute(
        () -> {
          try {
            long delayNanos = time();
            scheduler.execute(() -> then.accept(delayNanos));
          } catch (SQLException failure) {
            LOG.debug("Cannot time PostgreSQL: {}", Link.describe(failure));
            disconnect();
            scheduler.schedule(Scheduler.SECONDS, () -> then.accept(Scheduler.SECONDS));
          }
        });
  }

  private long time() throws SQLException {
    wasUsed = true;
    if (link == null) {
      link = Link.open(url);
      bestNanos = Scheduler.SECONDS;
    }
    long tookNanos = Math.max(LEAST_NAP_NANOS, link.one(NAP_NANOS, row -> row.getLong(1)));
    bestNanos = Math.min(bestNanos * DRIFT, (double) tookNanos);
    return tookNanos - (long) bestNanos;
  }

  private void disconnectIfUnused() {
    if (!wasUsed) {
      disconnect();
    }
    wasUsed = false;
  }

  private void disconnect() {
    if (link != null) {
      link.close();
      link = null;
    }
  }

  @Override
  public void close() {
    thread.execute(this::disconnect);
    thread.shutdown();
  }
}
