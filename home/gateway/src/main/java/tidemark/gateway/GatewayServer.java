package tidemark.gateway;

import io.netty.channel.EventLoopGroup;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.gateway.lending.PoolSettings;
import tidemark.gateway.protocol.PooledSession;
import tidemark.gateway.tokens.Timeline;
import tidemark.net.Network;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.pgclient.connection.GatewayLoop;
import tidemark.postgres.accord.Accord;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.loop.SocketTypes;
import tidemark.transport.tls.Credentials;

/** A home node's pool, on a thread of its own, so that a long {@code COPY} holds up no log. */
public final class GatewayServer implements AutoCloseable {
  /** By when every site has heard that it is leaving, and what they sent before has come. */
  private static final long NEWS_NANOS = Scheduler.SECONDS;

  private static final long DRAIN_NANOS = 4 * Scheduler.SECONDS;
  private static final long STEP_NANOS = 200 * Scheduler.MILLIS;

  /** Two keep up with all that the pool's thread can give them. */
  private static final int SOCKET_LOOPS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 2);

  private final EventLoopScheduler own = new EventLoopScheduler("pool");
  private final EventLoopGroup sockets = own.newLoops("pool-sockets", SOCKET_LOOPS);
  private final GatewayService service;

  /**
   * @param network gives the network for a thread
   * @param isTurnedAway whether the other home nodes were given another PostgreSQL
   * @param credentials with certificates, roles that PostgreSQL lets in without a password are
   *     refused
   */
  public GatewayServer(
      Function<EventLoopScheduler, Network> network,
      PostgresUrl url,
      Timeline timeline,
      Accord accord,
      BooleanSupplier isTurnedAway,
      PoolSettings settings,
      Credentials credentials,
      Metrics metrics) {
    service =
        own.call(
            () ->
                new GatewayService(
                    new GatewayLoop(own, sockets),
                    network.apply(own),
                    url,
                    timeline,
                    accord,
                    isTurnedAway,
                    settings,
                    credentials,
                    metrics));
  }

  /** See {@link PoolSettings#size}. Any thread may call it. */
  public void setPoolSize(int connections) {
    own.execute(() -> service.pool.quota.setTotal(connections));
  }

  /** Has new sessions get new connections from now on. Any thread may call it. */
  public void renewConnections() {
    own.execute(
        () ->
            service.pool.retirement.onRolesAltered(
                service
                    .pool
                    .stock
                    .connectedLogins()
                    .map(PostgresLogin::user)
                    .collect(Collectors.toSet())));
  }

  /** See {@link DirectWrites#cover}. Any thread may call it. */
  public void coverDirectWrites(String site, LongConsumer then) {
    service.directWrites.cover(site, then);
  }

  /** Gives the server process that each of a site's streams holds, or 0. Any thread may call it. */
  public void findProcesses(String site, Consumer<Map<UUID, Integer>> then) {
    own.execute(
        () -> {
          Map<UUID, Integer> pids = new HashMap<>();
          service
              .tunnel
              .listenersOf(site)
              .forEach((name, pooled) -> pids.put(name, ((PooledSession) pooled).pid()));
          then.accept(pids);
        });
  }

  /** Sends the sites elsewhere, and lets their transactions finish. Not on the node's thread. */
  @Override
  public void close() {
    own.execute(service.tunnel::leave);
    long startNanos = own.nowNanos();
    LockSupport.parkNanos(NEWS_NANOS);
    while (own.call(service.pool::isBusy) && own.nowNanos() - startNanos < DRAIN_NANOS) {
      LockSupport.parkNanos(STEP_NANOS);
    }
    own.execute(service.pool.retirement::closeAll);
    LockSupport.parkNanos(STEP_NANOS);
    own.close();
    SocketTypes.stop(sockets);
    service.pool.watches.close();
    service.roles.close();
    service.probe.close();
  }
}
