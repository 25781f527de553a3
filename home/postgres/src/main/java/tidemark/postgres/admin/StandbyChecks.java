package tidemark.postgres.admin;

import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import tidemark.postgres.connect.PostgresUrl;

/** Looks for {@link StandbyRisk}s from a home node, since each has an address of its own. */
public final class StandbyChecks implements AutoCloseable {
  private static final long PERIOD_SECONDS = 5;

  private final ScheduledExecutorService thread;
  private volatile List<StandbyRisk> latest = List.of();

  public StandbyChecks(PostgresUrl url) {
    thread = url.machine().newThreads("postgres-standbys", 1);
    var _ =
        thread.scheduleWithFixedDelay(
            () -> latest = StandbyRisk.find(url), 0, PERIOD_SECONDS, TimeUnit.SECONDS);
  }

  /** Any thread may ask. */
  public List<StandbyRisk> latest() {
    return latest;
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
