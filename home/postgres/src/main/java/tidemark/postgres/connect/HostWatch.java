package tidemark.postgres.connect;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.postgres.connect.PostgresUrl.Host;

/** Keeps a URL's {@link Succession} current, over a connection to each of its several hosts. */
public final class HostWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HostWatch.class);

  /** For this long after a promotion, a statement could still be passed to the old primary. */
  private static final Duration STANDBY_PERIOD = Duration.ofMillis(20);

  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final Duration FIRST_LOOK = Duration.ofSeconds(3);

  /** The control file's timeline would trail a promotion by a checkpoint. */
  private static final String TIMELINE =
      """
      SELECT CASE WHEN pg_is_in_recovery() THEN 0
        ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8 END
      """;

  private static final Duration CHORE_PERIOD = Duration.ofSeconds(1);

  /** Brief work on one standby, between two looks. */
  public interface Chore {
    void run(Link standby) throws SQLException;
  }

  private final PostgresUrl url;
  private final ScheduledExecutorService threads;
  private final AtomicInteger unseen;
  private final CompletableFuture<Boolean> allSeen = new CompletableFuture<>();

  public HostWatch(PostgresUrl url) {
    this(url, () -> _ -> {});
  }

  /** Returns once it has asked every host, so that an old primary is not used even at first. */
  public HostWatch(PostgresUrl url, Supplier<Chore> chores) {
    this.url = url;
    List<Host> hosts = url.hosts().size() > 1 ? url.hosts() : List.of();
    unseen = new AtomicInteger(hosts.size());
    // One is left for timeouts.
    threads = url.machine().newThreads("postgres-watch", hosts.size() + 1);
    hosts.forEach(host -> threads.execute(() -> watch(host, chores.get())));
    try {
      url.machine().await(allSeen, hosts.isEmpty() ? Duration.ZERO : FIRST_LOOK);
    } catch (InterruptedException e) {
      close();
      throw new IllegalStateException(e);
    }
  }

  private void watch(Host host, Chore chore) {
    long choreNanos = url.machine().nowNanos();
    boolean isFirst = true;
    Standby standby = new Standby(url.machine(), threads);
    url.succession().watchWith(standby);
    try {
      while (true) {
        try (Link link = Link.openUnguarded(url, host)) {
          long system = system(link);
          // The name of a host that has been replaced may come to stand for another server.
          for (boolean isWorthKeeping = true; isWorthKeeping; isFirst = false) {
            standby.beginLook();
            long timeline = link.one(TIMELINE, row -> row.getLong(1));
            if (timeline != 0) {
              url.succession().onPrimary(host, new Succession.Reign(system, timeline));
            }
            standby.endLook(timeline == 0);
            noteLook(isFirst);
            if (timeline == 0 && url.machine().nowNanos() - choreNanos > CHORE_PERIOD.toNanos()) {
              choreNanos = url.machine().nowNanos();
              attempt(chore, link, host);
            }
            standby.rest(timeline == 0 ? STANDBY_PERIOD : PERIOD);
            isWorthKeeping = timeline == 0 || url.succession().allows(host);
          }
        } catch (SQLException e) {
          LOG.debug("Cannot watch {}", host, e);
          standby.endLook(false);
          noteLook(isFirst);
          isFirst = false;
        }
        url.machine().sleep(PERIOD);
      }
    } catch (InterruptedException _) {
      standby.endLook(false);
    }
  }

  private static void attempt(Chore chore, Link link, Host host) {
    try {
      chore.run(link);
    } catch (SQLException e) {
      LOG.debug("Cannot tidy {}", host, e);
    }
  }

  /** Where a role may not ask, all hosts are taken to be of one system. */
  private static long system(Link link) throws SQLException {
    return link.one(
            "SELECT has_function_privilege('pg_control_system()', 'EXECUTE')",
            row -> row.getBoolean(1))
        ? link.one("SELECT system_identifier FROM pg_control_system()", row -> row.getLong(1))
        : 0;
  }

  private void noteLook(boolean isFirst) {
    if (isFirst && unseen.decrementAndGet() == 0) {
      allSeen.complete(true);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
