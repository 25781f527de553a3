package tidemark.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.cache.fetch.CacheSettings;
import tidemark.core.Scheduler;
import tidemark.disk.Disk;
import tidemark.frontend.Frontend;
import tidemark.frontend.http.HttpRoute;
import tidemark.frontend.security.Security;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.node.status.Forgetting;
import tidemark.node.status.SiteQueries;
import tidemark.node.status.StatusExchange;
import tidemark.origin.HandedOverBackend;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.session.base.Audits;
import tidemark.session.kept.KeptAnswers;
import tidemark.session.queries.QueryStatistics;
import tidemark.session.uplink.SharedTokens;
import tidemark.session.uplink.Uplink;
import tidemark.transport.ClusterNetwork;
import tidemark.transport.loop.AcceptLimit;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.loop.Lanes;
import tidemark.transport.loop.ThreadPlacement;
import tidemark.transport.tls.Credentials;

/** One process's parts, wired together: a {@link Role} behind the ports that every node has. */
public final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** Smaller caches are mostly trials, of which many start on one machine. */
  private static final long LEAST_REHEARSING_BYTES = 1 << 30;

  private static final Duration LONGEST_REHEARSAL = Duration.ofMillis(1500);

  private final NodeSettings settings;

  private final Wiring wiring;
  private final Role role;
  private final Frontend frontend;
  private final Uplink wayHome;
  private final SharedTokens sharedTokens;
  private final @Nullable Forwarding forwarding;
  private final StatusExchange status;
  private final List<HttpRoute> adminRoutes;
  private final CompletableFuture<?> warmedUp;

  /** Makes a role. Called off the scheduler thread, so that it may wait for a disk. */
  interface RoleFactory {
    Role create(Wiring wiring) throws IOException;
  }

  Node(NodeSettings settings, RoleFactory roleFactory) throws IOException {
    this(settings, Ways.NONE, roleFactory, () -> {});
  }

  /** The warm-up runs beside the rest of the start, and ends before the clients' ports open. */
  private Node(NodeSettings given, Ways ways, RoleFactory roleFactory, Runnable warmUp)
      throws IOException {

    warmedUp = HeadStart.afterParser(warmUp);
    PrometheusMetrics metrics = new PrometheusMetrics();
    Secrets secrets = given.secrets();
    Credentials credentials = Credentials.insecure();
    Security security = null;
    if (secrets != null) {
      Set<String> replicas = given.replicas().stream().map(Peer::name).collect(Collectors.toSet());
      Certificates certificates =
          new Certificates(secrets, given.self().name(), replicas, InstantSource.system());
      certificates.publish(metrics);
      certificates.watch();
      credentials = certificates.credentials();
      security = certificates.security();
    }
    HomeLinks links = new HomeLinks(given, ways, credentials);
    settings = given.withReplicas(links.inUse());
    EventLoopScheduler scheduler = new EventLoopScheduler(settings.self().name());
    ClusterNetwork network = new ClusterNetwork(scheduler, settings.self(), credentials, metrics);
    network.listing().setCluster(settings.cluster().text());
    links.prepare(network);
    wiring =
        new Wiring(
            settings,
            links,
            given.replicas().stream()
                .allMatch(peer -> peer.address().equals(given.self().address())),
            scheduler,
            network,
            metrics,
            new SplittableRandom(new SecureRandom().nextLong()));
    role = roleFactory.create(wiring);
    EventLoopScheduler http = new EventLoopScheduler("http");
    frontend =
        new Frontend(
            http.eventLoop(),
            http.serverChannelClass(),
            new HandedOverBackend(role.backend(), scheduler, http),
            new Frontend.SqlLoops(
                Lanes.over(
                    scheduler.newLoops(ThreadPlacement.CLIENT_LOOPS, role.sqlLoops()),
                    metrics.counter(
                        "tidemark_lane_moves_total",
                        "Groups of connections moved from a busy thread to an idler one")),
                loop -> new HandedOverBackend(role.backend(), scheduler, scheduler.guarding(loop)),
                Lanes::readDirectly),
            metrics,
            security);
    frontend.limitAcceptsBy(AcceptLimit::forClients);
    // What is passed through cannot delay the log or its proofs, nor the log a write's notices.
    EventLoopScheduler uplink = new EventLoopScheduler("uplink");
    Network beside = network.on(uplink);
    Supplier<List<Peer>> neighbours = sampled(role::neighbours);
    sharedTokens =
        uplink.call(
            () -> new SharedTokens(uplink, beside, role.siteRelay(), role.backend()::commitTsOf));
    uplink.call(
        () -> {
          sharedTokens.keepGreeting();
          role.takeEarlyChangesFrom(beside);
          frontend.shareCancels(uplink, beside, neighbours);
          return true;
        });
    if (settings.memoryBytes() >= LEAST_REHEARSING_BYTES) {
      role.practiseOn(new PracticeStage(frontend, sharedTokens));
    }
    forwarding =
        role.isReplica()
            ? null
            : new Forwarding(wiring, security, role.backend(), role.siteRelay(), sharedTokens);
    wayHome = newUplink(uplink, beside);
    role.fallBackOn(wayHome);
    frontend.stayReadyWhile(role::canPassThrough);
    frontend.routeThrough(
        wayHome,
        metrics,
        new Audits(settings.auditedShare(), metrics),
        new KeptAnswers(settings.memoryBytes() / 16, metrics));
    scheduler.call(() -> new ZonesInUse(scheduler, network, role::replicas));
    scheduler.call(
        () ->
            new PauseRelay(
                scheduler, network, role::replicas, role::plannedStop, frontend::setPaused));
    adminRoutes =
        AdminWiring.routes(
            wiring,
            role,
            frontend.openSessions(),
            neighbours,
            sampled(() -> List.copyOf(role.replicas())));
    QueryStatistics queries = frontend.queries();
    queries.gatherWith(scheduler.call(() -> new SiteQueries(scheduler, network, role, queries)));
    status = scheduler.call(() -> new StatusExchange(scheduler, network, role, metrics, queries));
  }

  private Uplink newUplink(EventLoopScheduler own, Network network) {
    Supplier<Peer> leader = sampled(role::leader);
    RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    return own.call(
        () ->
            new Uplink(own, network, settings.replicas(), leader, role::mode, sharedTokens, random)
                .keepingTo(wiring.links().servers()));
  }

  /** Lets any thread see what only the node's may ask, a moment late. */
  private <T> Supplier<T> sampled(Supplier<T> source) {
    EventLoopScheduler node = wiring.scheduler();
    AtomicReference<T> latest = new AtomicReference<>(node.call(source));
    node.repeat(20 * Scheduler.MILLIS, () -> latest.set(source.get()));
    return () -> Objects.requireNonNull(latest.get());
  }

  /** A cache that serves clients on so many threads. It does not listen yet. */
  public static Node cache(
      NodeSettings settings,
      Ways ways,
      CacheSettings cache,
      int threads,
      @Nullable Disk disk,
      @Nullable Path dataDir)
      throws IOException {
    return new Node(
        settings,
        ways,
        wiring -> CacheRole.open(wiring, cache, threads, disk, dataDir),
        () -> {
          if (settings.memoryBytes() >= LEAST_REHEARSING_BYTES) {
            Rehearsal.run(LONGEST_REHEARSAL, _ -> {});
          }
        });
  }

  /** A database replica, which does not listen yet. */
  public static Node replica(NodeSettings settings, ReplicaRole replica) throws IOException {
    return new Node(settings, replica::open);
  }

  /** Has a hot standby in its site answer what it cannot. Call it before it starts. */
  public void consult(PostgresUrl standby) {
    StandbyWiring.connect(standby, wiring, role, sampled(role::neighbours), frontend);
  }

  /** Opens the node's ports. */
  public void start() throws IOException {
    wiring.links().start(wiring, role);
    wiring.scheduler().execute(role::onReachable);
    wiring
        .scheduler()
        .execute(() -> status.addNotices(() -> wiring.links().notices(wiring.network())));

    warmedUp.join();
    frontend.listenSql(address(settings.sqlPort()));
    if (!role.isReplica()) {
      frontend.giveWayWithoutHome(wayHome, address(settings.sqlPort()));
    }
    List<HttpRoute> pages = new Pages(wiring.scheduler(), wiring.metrics(), status).routes();
    frontend.listenHttp(
        address(settings.httpPort()),
        settings.httpNames(),
        Stream.concat(pages.stream(), adminRoutes.stream()).toList());
    LOG.info(
        "{} of site {} listens on {}: SQL port {}, HTTP port {}, node port {}; {}",
        settings.self().name(),
        settings.self().site(),
        settings.bind().getHostAddress(),
        settings.sqlPort(),
        settings.httpPort(),
        settings.nodePort(),
        settings.secrets() == null ? "no TLS and no passwords" : "TLS and passwords are required");
  }

  /** Has a cache that has started take requests for the application at home. */
  public void forwardFrom(int port) throws IOException {
    Objects.requireNonNull(forwarding).listen(address(port));
  }

  /** Takes up a changed list of home nodes, on any thread. False if that needs a restart. */
  public boolean relist(List<Peer> listed) {
    boolean isTakenUp = !role.hasFixedReplicas() && wiring.links().relist(listed);
    if (isTakenUp && listed.size() > 1) {
      wiring.network().listing().stopGuarding();
    }
    return isTakenUp;
  }

  private InetSocketAddress address(int port) {
    return new InetSocketAddress(settings.bind(), port);
  }

  /** Returns once the faults are in force. Only a development cluster calls this. */
  public void suffer(NodeFaults faults) {
    boolean isCut = faults.cutNodes().contains(settings.self().name());
    CompletableFuture.runAsync(
            () -> {
              wiring.network().cut(isCut ? ClusterNetwork.Cut.ALL_NODES : ClusterNetwork.Cut.NONE);
              role.suffer(faults);
            },
            wiring.scheduler())
        .join();
  }

  /** Stops for good, so that nobody misses this cache. */
  public void leave() {
    CompletableFuture<Forgetting> outcome = new CompletableFuture<>();
    wiring.scheduler().execute(() -> status.leave(outcome::complete));
    stop();
    LOG.info("Left the cluster: {}", outcome.join().about(settings.self().name()));
  }

  /** Lets clients finish what they are doing, and then closes the node's files. */
  public void stop() {
    LOG.info("Asked to stop: failing /readyz, and then closing each connection when it is idle");
    frontend.withdraw().join();
    CompletableFuture<Void> drained = frontend.drain();
    if (forwarding != null) {
      forwarding.close();
    }
    drained.join();
    role.close();
    LOG.info("Stopped");
  }
}
