package tidemark.standby;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.origin.Backend;
import tidemark.origin.LogSight;
import tidemark.origin.Read;
import tidemark.passthrough.standby.Finding;
import tidemark.passthrough.standby.Inquiry;
import tidemark.passthrough.standby.Standby;
import tidemark.pgclient.connection.Dialler;
import tidemark.pgclient.connection.GatewayThread;
import tidemark.postgres.connect.PostgresUrl;

/** A cache's use of the hot standby in its site. */
public final class SiteStandby implements Standby {
  private static final Logger LOG = LoggerFactory.getLogger(SiteStandby.class);
  private static final long REPORT_NANOS = 500 * Scheduler.MILLIS;
  private static final long MAX_REPLY_BYTES = 128 << 20;

  private final GatewayThread thread;
  private final Backend backend;
  private final PostgresUrl url;
  private final StandbyQueries visits;
  private final LongAdder answered;
  private final LongAdder declined;

  private volatile @Nullable String obstacle = "it has not been reached yet";
  private volatile double lagSeconds;
  private volatile int connections;
  private volatile long suggestedDelayMillis;

  /**
   * Make it on that thread, which should have nothing else to do.
   *
   * @param caches how many there are in the site. Together they take half of its connections.
   */
  public SiteStandby(
      GatewayThread thread,
      Network network,
      Executor networkThread,
      List<Peer> homeNodes,
      Backend backend,
      PostgresUrl url,
      IntSupplier caches,
      Metrics metrics) {
    this.thread = thread;
    this.backend = backend;
    this.url = url;
    Dialler dialler = Dialler.ofStandby(thread, url);
    Watch watch = new Watch(thread, dialler, url);
    Surveyor surveyor = new Surveyor(thread, network, networkThread, homeNodes, url);
    IntSupplier share = () -> Math.max(2, watch.maxConnections() / 2 / caches.getAsInt());
    visits =
        new StandbyQueries(
            thread,
            new Gate<>(thread, () -> LogMoment.of(backend), watch::look, surveyor),
            new StandbyPool(thread, dialler, share),
            Math.min(MAX_REPLY_BYTES, Runtime.getRuntime().maxMemory() / 16));
    thread.repeat(REPORT_NANOS, this::report);

    answered = metrics.counter("tidemark_standby_reads_total", "Reads that the standby answered");
    declined =
        metrics.counter(
            "tidemark_standby_declined_total",
            "Reads that the standby could not or may not answer");
    metrics.gauge(
        "tidemark_standby_usable",
        "1 while the standby can take reads",
        () -> obstacle == null ? 1 : 0);
    metrics.gauge(
        "tidemark_standby_lag_seconds",
        "How far the standby trails the site's log, up to 3 s",
        () -> lagSeconds);
    metrics.gauge(
        "tidemark_standby_connections", "Connections to the standby for reads", () -> connections);
  }

  /** Why it takes no reads, or null if it does. Any thread may ask. */
  public @Nullable String obstacle() {
    return obstacle;
  }

  /** The {@code recovery_min_apply_delay} that it should have, or 0. Any thread may ask. */
  public long suggestedDelayMillis() {
    return suggestedDelayMillis;
  }

  @Override
  public void ask(Inquiry inquiry, Reply<Finding> reply) {
    begin(inquiry, null, reply);
  }

  @Override
  public Transaction newTransaction() {
    Stay stay = new Stay(visits.pool);
    return new Transaction() {
      @Override
      public void ask(Inquiry inquiry, Reply<Finding> reply) {
        begin(inquiry, stay, reply);
      }

      @Override
      public void end() {
        thread.execute(() -> visits.end(stay));
      }
    };
  }

  private void begin(Inquiry inquiry, @Nullable Stay stay, Reply<Finding> reply) {
    int reads = inquiry.form() instanceof Inquiry.Described ? 0 : 1;
    Reply<Finding> counted =
        Reply.of(
            finding -> {
              answered.add(reads);
              reply.succeed(finding);
            },
            reason -> {
              declined.add(reads);
              reply.fail(reason);
            },
            reply::isWanted);
    thread.execute(() -> visits.begin(inquiry, stay, counted));
  }

  private void report() {
    LogSight sight = backend.sight(0, Read.MAX_STALENESS_NANOS);
    String now = visits.gate.obstacle(sight == null ? 0 : sight.floorTs());
    if (now == null && obstacle != null) {
      LOG.info("The standby at {} takes reads", url);
    } else if (!Objects.equals(now, obstacle)) {
      LOG.warn("The standby at {} takes no reads, as {}", url, now);
    }
    obstacle = now;
    suggestedDelayMillis = visits.gate.waits.suggestedDelayMillis(thread.nowNanos());
    lagSeconds = visits.gate.lagNanos() / (double) Scheduler.SECONDS;
    connections = visits.pool.count();
  }
}
