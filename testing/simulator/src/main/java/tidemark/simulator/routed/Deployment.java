package tidemark.simulator.routed;

import static tidemark.core.Scheduler.MILLIS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tidemark.builtin.session.Sessions;
import tidemark.cache.CacheNode;
import tidemark.cache.fetch.CacheSettings;
import tidemark.core.Metrics;
import tidemark.feed.FeedLimits;
import tidemark.feed.FeedServer;
import tidemark.feed.SiteFeed;
import tidemark.frontend.clients.Clients;
import tidemark.frontend.postgres.SqlPort;
import tidemark.gateway.GatewayService;
import tidemark.gateway.lending.PoolSettings;
import tidemark.home.HomeLimits;
import tidemark.home.HomeServer;
import tidemark.net.HomeChoice;
import tidemark.net.HomeNodes;
import tidemark.net.HomeStanding;
import tidemark.net.KnownServers;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.node.MirrorTimeline;
import tidemark.origin.HandedOverBackend;
import tidemark.postgres.accord.Accord;
import tidemark.postgres.accord.Claim;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.HostWatch;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.connect.PrimaryChoice;
import tidemark.postgres.mirror.Mirror;
import tidemark.postgres.mirror.MirrorSettings;
import tidemark.postgres.mirror.SlotHold;
import tidemark.session.base.Audits;
import tidemark.session.base.ExportedSnapshots;
import tidemark.session.base.Routing;
import tidemark.session.kept.KeptAnswers;
import tidemark.session.queries.Tallies;
import tidemark.session.saves.SharedReads;
import tidemark.session.uplink.SharedTokens;
import tidemark.session.uplink.Uplink;
import tidemark.simulator.Diary;
import tidemark.simulator.machine.Baton;
import tidemark.simulator.machine.NodeChannel;
import tidemark.simulator.machine.Strands;
import tidemark.simulator.postgres.Jdbc;
import tidemark.simulator.postgres.ModelFeed;
import tidemark.simulator.postgres.Postgres;
import tidemark.store.intake.Upstream;
import tidemark.store.replica.Replica;
import tidemark.store.rows.Environment;
import tidemark.store.rows.StoreLimits;
import tidemark.testkit.Links;
import tidemark.testkit.RecordedMetrics;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;
import tidemark.transport.tls.Credentials;

/** The home nodes and the caches of one far site, wired as a real node wires them. */
final class Deployment {
  static final String FAR = "far";

  private static final StoreLimits STORE =
      new StoreLimits(600, 2_000, 256 << 10, 64 << 20, 300_000_000, 512 << 20);

  // A site that is away for some seconds then finds the log gone, and has to join it again.
  private static final StoreLimits SHORT_STORE =
      new StoreLimits(600, 2_000, 256 << 10, 64 << 20, 1_000_000, 512 << 20);
  private static final FeedLimits SHORT_FEED = new FeedLimits(2 << 10, 16 << 20, 48 << 20, 2 << 20);

  /** One life of a node that takes clients. */
  static final class Door {
    final SimNode node;
    final SqlPort port;
    final BooleanSupplier hasCatalog;

    /** The writes that this process has confirmed to sessions that share a token, in that order. */
    final List<Integer> confirmed = new ArrayList<>();

    /**
     * The reads that seek rows by their keys, as joins do too, and that this process has answered,
     * on any session.
     */
    final List<Loaded.Load> readsByKey = new ArrayList<>();

    Door(SimNode node, SqlPort port, BooleanSupplier hasCatalog) {
      this.node = node;
      this.port = port;
      this.hasCatalog = hasCatalog;
    }
  }

  final List<Peer> replicas = new ArrayList<>();
  final List<Peer> secondHome = new ArrayList<>();
  final List<Peer> caches = new ArrayList<>();
  final RecordedMetrics metrics;

  final Mirrors mirrors;

  /** The home nodes that never start again. */
  final Set<Peer> lost = new HashSet<>();

  /** What each cache has on its disk about the two homes. */
  final Map<Peer, HomeChoice.Memory> memories = new HashMap<>();

  private final World world;
  private final Setup setup;
  private final Postgres postgres;
  private final Baton baton;
  private final ClusterName cluster;
  private final Mirrors secondMirrors;

  private final Map<Peer, SimNode> nodes = new HashMap<>();
  private final Map<Peer, Door> doors = new HashMap<>();
  private final Map<Peer, Accord> accords = new HashMap<>();

  Deployment(
      World world,
      Setup setup,
      Postgres postgres,
      Baton baton,
      Diary diary,
      ClusterName cluster,
      RecordedMetrics metrics) {
    this.metrics = metrics;
    this.cluster = cluster;
    postgres.publications.add(cluster.publication());
    this.world = world;
    this.setup = setup;
    this.postgres = postgres;
    this.baton = baton;
    mirrors = new Mirrors(world, diary, replicas);
    secondMirrors = new Mirrors(world, diary, secondHome);
    for (int i = 1; i <= setup.secondHomeNodes(); i++) {
      secondHome.add(new Peer("dr-" + i, Links.HOME, "dr-" + i));
    }
    world.links().setRoundTrip(FAR, setup.roundTripNanos());
    for (int i = 1; i <= setup.replicas(); i++) {
      String name = cluster.text() + "db-" + i;
      replicas.add(new Peer(name, Links.HOME, name));
    }
    for (int i = 1; i <= setup.caches(); i++) {
      String name = cluster.text() + "far-" + i;
      caches.add(new Peer(name, FAR, name + ":1"));
    }
    replicas.forEach(this::start);
    secondHome.forEach(this::start);
    caches.forEach(this::start);
  }

  /** The machine's latest process, which may be dead. */
  SimNode node(Peer peer) {
    return Objects.requireNonNull(nodes.get(peer));
  }

  Door door(Peer cache) {
    return Objects.requireNonNull(doors.get(cache));
  }

  Peer leader() {
    return mirrors.leader();
  }

  /** Does nothing if the machine has a process. */
  void start(Peer peer) {
    if (!lost.contains(peer) && (!nodes.containsKey(peer) || !node(peer).isAlive())) {
      SimNode node = world.start(peer);
      nodes.put(peer, node);
      if (replicas.contains(peer)) {
        startReplica(node, mirrors);
      } else if (secondHome.contains(peer)) {
        startReplica(node, secondMirrors);
      } else {
        doors.put(peer, startCache(node));
      }
    }
  }

  private void startReplica(SimNode node, Mirrors mirrors) {
    PrimaryChoice choice = new PrimaryChoice();
    var _ = new HomeStanding(node, node, choice::standing, choice::onKeptRecord);
    BooleanSupplier hasRoom = () -> mirrors.hasRoom(node);
    PostgresUrl url = url(node, choice, () -> true);
    Consumer<Accord> serve =
        accord -> {
          Mirror mirror =
              new Mirror(
                  new MirrorSettings(
                      url(node, choice, hasRoom), TableFilter.ALL, setup.streamLimits()),
                  accord.offsets,
                  new SlotHold(url),
                  metrics);
          Upstream upstream =
              intake ->
                  mirror.follow(
                      intake,
                      new ModelFeed(
                          postgres, node, setup.streamLimits(), mirror.slot().streamName(intake)));

          Environment environment = Environment.on(node, node::wallMicros, world.newRandom());
          StoreLimits store = setup.hasTinyLimits() ? SHORT_STORE : STORE;
          Replica replica =
              mirrors.start(
                  node,
                  mirror.slot(),
                  upstream,
                  located -> new Replica(node.self().name(), environment, store, metrics, located));
          FeedServer feed =
              new FeedServer(
                  node,
                  node,
                  replica,
                  metrics,
                  setup.hasTinyLimits() ? SHORT_FEED : FeedLimits.DEFAULT);
          mirror.sendEarlyTo(feed.earlyOutlet());
          var _ = new HomeServer(node, node, replica, metrics, HomeLimits.DEFAULT, feed::hurry);
          var _ =
              new GatewayService(
                  new SimulatedPoolThread(node, url.machine(), postgres),
                  node,
                  url,
                  new MirrorTimeline(
                      accord.offsets, node, replica, mirror, node.self().name(), feed::hurry),
                  accord,
                  /* isTurnedAway= */ () -> false,
                  PoolSettings.ofSize(setup.poolSize()),
                  Credentials.insecure(),
                  metrics);
        };
    url.machine()
        .start(
            "main",
            () -> {
              var _ = secondHome.isEmpty() ? new HostWatch(url) : new HostWatch(url, () -> _ -> {});
              Accord accord = newAccord(node.self(), url);
              node.execute(() -> serve.accept(accord));
            });
  }

  void loseOffsetFile(Peer stopped) {
    accords.remove(stopped);
  }

  /** Now and then a node has lost its file. */
  private Accord newAccord(Peer self, PostgresUrl url) {
    Accord last = accords.get(self);
    Claim used =
        last == null || world.newRandom().nextInt(4) == 0 ? Claim.NONE : last.offsets.used();
    List<Peer> home = secondHome.contains(self) ? secondHome : replicas;
    List<Peer> others = home.stream().filter(peer -> !peer.equals(self)).toList();
    Accord accord = new Accord(url, () -> others, used, Duration.ZERO);
    accords.put(self, accord);
    return accord;
  }

  private PostgresUrl url(SimNode node, PrimaryChoice choice, BooleanSupplier mayRun) {
    Strands.Dialler dialler =
        (machine, address, properties) ->
            Jdbc.connect(postgres, node, machine, address, properties);
    int own = secondHome.contains(node.self()) ? 1 : 0;
    return new PostgresUrl(
            secondHome.isEmpty() ? postgres.hosts() : postgres.hosts().subList(own, own + 1),
            Postgres.DATABASE,
            Postgres.USER,
            /* password= */ "",
            Map.of("sslmode", "disable"),
            choice,
            new Strands(baton, node, world.newRandom(), dialler, mayRun))
        .forCluster(cluster);
  }

  private Door startCache(SimNode node) {
    if (secondHome.isEmpty()) {
      return startCache(node, node, replicas);
    }
    HomeChoice choice =
        new HomeChoice(
            new HomeNodes(node.self(), replicas, HomeNodes.Admission.LISTED, 0),
            new HomeNodes(node.self(), secondHome, HomeNodes.Admission.LISTED, 0),
            KnownServers.ofCache(null));
    choice.recall(memories.get(node.self()), memory -> memories.put(node.self(), memory));
    choice.start(node, node);
    return startCache(node, new ChosenNetwork(node, choice), choice);
  }

  private Door startCache(SimNode node, Network network, List<Peer> home) {
    RandomGenerator random = world.newRandom();
    SiteFeed feed = new SiteFeed(node, network, home, random, metrics);
    Executor workers = task -> node.schedule(random.nextLong(MILLIS), task);
    CacheSettings settings = new CacheSettings(16 << 20, Set.of(), Set.of(), true);
    CacheNode cache = new CacheNode(node, workers, network, feed, random, metrics, settings, null);
    HandedOverBackend backend = new HandedOverBackend(cache, node, node);
    SharedTokens sharedTokens = new SharedTokens(node, node, feed, cache::commitTsOf);
    Uplink uplink =
        new Uplink(
            node,
            network,
            home,
            feed::leader,
            () -> cache.catalogAt(0) == null ? Uplink.Mode.UNKNOWN : Uplink.Mode.POSTGRES,
            sharedTokens,
            random);
    SqlPort port =
        new SqlPort(
            new Sessions(backend, node::nowNanos, node::wallMicros, random),
            new Clients(Integer.MAX_VALUE, Long.MAX_VALUE, Metrics.NONE),
            null);
    port.routeWith(
        new Routing(
            new NodeChannel(node).eventLoop(),
            backend,
            uplink,
            Tallies.alone(),
            metrics,
            new Audits(0, metrics),
            new KeptAnswers(1 << 20, metrics),
            new ExportedSnapshots(),
            new SharedReads(),
            random));
    return new Door(node, port, () -> cache.catalogAt(0) != null);
  }
}
