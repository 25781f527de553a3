package tidemark.pool;

import java.security.SecureRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.tunnel.HomeEnd;
import tidemark.passthrough.tunnel.Stream;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.transport.loop.EventLoopScheduler;

/** A home node's pool, on a thread of its own, so that a long {@code COPY} holds up no log. */
public final class PoolServer implements AutoCloseable {
  /** By when every site has heard that it is leaving, and what they sent before has come. */
  private static final long NEWS_NANOS = Scheduler.SECONDS;

  private static final long DRAIN_NANOS = 4 * Scheduler.SECONDS;
  private static final long STEP_NANOS = 200 * Scheduler.MILLIS;

  private final EventLoopScheduler own = new EventLoopScheduler("pool");
  private final DelayProbe probe;
  private final Pool pool;
  private final RoleWatch roles;
  private final HomeEnd tunnel;

  /**
   * @param network gives the network for a thread
   * @param size the most connections; 0 for half of PostgreSQL's {@code max_connections}
   * @param requiresPassword whether to refuse roles that PostgreSQL lets in without one
   */
  public PoolServer(
      Function<EventLoopScheduler, Network> network,
      PostgresUrl url,
      Timeline timeline,
      int size,
      boolean requiresPassword,
      Metrics metrics) {
    probe = new DelayProbe(own, url);
    ReadLimit readLimit = own.call(() -> new ReadLimit(own, probe::measure, timeline::lagNanos));
    Dialler dialler = new Dialler(own, url, requiresPassword);
    pool = own.call(() -> new Pool(own, dialler, timeline, readLimit, url, size, metrics));
    roles = own.call(() -> new RoleWatch(own, url));
    LoginChecks checks = own.call(() -> new LoginChecks(pool, roles));
    Convoys convoys = own.call(() -> new Convoys(pool, readLimit, metrics));
    BiFunction<Peer, Stream, Stream.Listener> accept =
        (peer, stream) -> new Lease(pool, convoys, checks, peer.site(), stream);
    tunnel =
        own.call(
            () -> new HomeEnd(own, network.apply(own), new SecureRandom(), pool.queue, accept));
  }

  /** Sends the sites elsewhere, and lets their transactions finish. Not on the node's thread. */
  @Override
  public void close() {
    own.execute(tunnel::leave);
    long startNanos = own.nowNanos();
    LockSupport.parkNanos(NEWS_NANOS);
    while (own.call(pool::isBusy) && own.nowNanos() - startNanos < DRAIN_NANOS) {
      LockSupport.parkNanos(STEP_NANOS);
    }
    own.execute(pool::closeAll);
    LockSupport.parkNanos(STEP_NANOS);
    own.close();
    pool.watches.close();
    roles.close();
    probe.close();
  }
}
