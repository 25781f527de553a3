package tidemark.node;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.DiskDatabase;
import tidemark.builtin.database.raft.Backup;
import tidemark.builtin.database.raft.StoreSettings;
import tidemark.core.Reply;
import tidemark.core.Rows;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.feed.FeedServer;
import tidemark.forward.AppServer;
import tidemark.forward.home.AppAddress;
import tidemark.gateway.GatewayServer;
import tidemark.gateway.lending.PoolSettings;
import tidemark.home.HomeLimits;
import tidemark.home.HomeServer;
import tidemark.net.HomeNodes;
import tidemark.net.Members;
import tidemark.net.Peer;
import tidemark.node.admin.OrderExchange;
import tidemark.node.admin.OrdersFile;
import tidemark.node.status.Roster;
import tidemark.node.status.RosterFile;
import tidemark.origin.Backend;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.postgres.accord.Accord;
import tidemark.postgres.accord.OffsetFile;
import tidemark.postgres.admin.PlannedStop;
import tidemark.postgres.admin.StandbyChecks;
import tidemark.postgres.admin.StandbyRisk;
import tidemark.postgres.admin.StandbySlot;
import tidemark.postgres.catalog.Survey;
import tidemark.postgres.connect.HostWatch;
import tidemark.postgres.connect.PrimaryChoice;
import tidemark.postgres.connect.PrimaryRecord;
import tidemark.postgres.connect.TimelineFile;
import tidemark.postgres.mirror.Mirror;
import tidemark.postgres.mirror.MirrorSettings;
import tidemark.postgres.mirror.MirrorStatus;
import tidemark.postgres.mirror.Verification;
import tidemark.session.uplink.Uplink;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.standby.TraitsServer;
import tidemark.store.DiskMirror;
import tidemark.store.HomeStore;
import tidemark.store.election.Election;
import tidemark.store.files.DataDirectory;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.tls.Credentials;
import tidemark.transport.wire.Listing;

/** A database replica: the store, and the servers through which caches reach it. */
public final class ReplicaRole {
  private static final int MAX_SQL_LOOPS = 4;

  /** A far cache takes up to 1.5 s to dial again, and then two round trips to probe. */
  private static final long LISTENING_FOR_CACHES_NANOS = 2_250 * Scheduler.MILLIS;

  /** Another replica dials again within 0.55 s. */
  private static final long LISTENING_FOR_REPLICAS_NANOS = 750 * Scheduler.MILLIS;

  private final Path dataDir;
  private final HomeLimits limits;
  private volatile @Nullable Serving serving;
  private final @Nullable MirrorSettings postgres;
  private final PoolSettings poolSettings;
  private final @Nullable AppAddress app;
  private @Nullable Mirror mirror;
  private @Nullable HostWatch hostWatch;
  private @Nullable Accord accord;
  private OrderExchange.Store orderStore = OrderExchange.Store.NONE;
  private boolean isFolderNew;

  /** Given PostgreSQL's settings, its store is a mirror of that. */
  public ReplicaRole(
      Path dataDir,
      HomeLimits limits,
      @Nullable MirrorSettings postgres,
      PoolSettings poolSettings,
      @Nullable AppAddress app) {
    this.app = app;
    this.poolSettings = poolSettings;
    this.postgres = postgres;
    this.dataDir = dataDir;
    this.limits = limits;
  }

  Role open(Wiring wiring) throws IOException {
    HomeStore opened = postgres == null ? openDatabase(wiring) : openMirror(wiring, postgres);
    Listing listing = wiring.network().listing();
    // A restore or a rebuild may leave fewer replicas than the caches still list.
    if (wiring.isAlone() && !(opened instanceof DiskDatabase database && database.isFromSeed())) {
      listing.guard(
          why ->
              opened.standAside(
                  why
                      + ", and so has founded a second database. Stop it, move its data folder aside, and start it with the same --db list"));
    }
    wiring.scheduler().execute(() -> opened.database().follow(_ -> listing.noteRunning()));
    RosterFile roster = new RosterFile(dataDir, wiring.scheduler().newWorkers("roster", 1));
    Serving role = wiring.scheduler().call(() -> new Serving(wiring, opened, roster));
    serving = role;
    return role;
  }

  private DiskDatabase openDatabase(Wiring wiring) throws IOException {
    wiring.network().listing().demandSameZones();
    isFolderNew = !Files.exists(new DataDirectory(dataDir).raft());
    DiskDatabase opened =
        DiskDatabase.open(storeSettings(wiring), wiring.scheduler(), wiring.metrics());
    opened.listening().begin();
    Election.turnAway(wiring.network().on(wiring.scheduler()));
    return opened;
  }

  private DiskMirror openMirror(Wiring wiring, MirrorSettings settings) throws IOException {
    new DataDirectory(dataDir).claimForCluster(settings.url().cluster().text());
    TimelineFile timelines = new TimelineFile(dataDir, settings.url());
    if (!wiring.isAlone()) {
      settings.url().primaryChoice().witness.require();
    }
    hostWatch = new HostWatch(settings.url(), () -> new StandbySlot(System::nanoTime));
    OrdersFile orders = new OrdersFile(dataDir, wiring.scheduler().newWorkers("orders", 1));
    orderStore = orders;
    OffsetFile offsetFile = new OffsetFile(dataDir);
    String self = wiring.settings().self().name();
    Supplier<List<Peer>> others =
        () -> wiring.homeNodes().stream().filter(peer -> !peer.name().equals(self)).toList();
    Duration age = Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime());
    accord = new Accord(settings.url(), others, offsetFile.saved(), age);
    mirror = new Mirror(settings.with(orders), accord.offsets, wiring.metrics());
    Survey.readZonesAhead(settings.url());
    EventLoopScheduler thread = new EventLoopScheduler("election");
    DiskMirror opened =
        DiskMirror.open(
            new DiskMirror.Settings(
                dataDir,
                wiring.settings().memoryBytes(),
                new LocatedMirror(mirror, settings.url())),
            new DiskMirror.Links(
                thread,
                wiring.network().on(thread),
                new Listed(wiring.homeNodes(), wiring.isAlone())),
            wiring.scheduler(),
            wiring.metrics());
    wiring.links().standFor(wiring, settings.url().primaryChoice());
    timelines.keep();
    offsetFile.keep(accord.offsets, wiring.scheduler().newWorkers("offset", 1));
    return opened;
  }

  /** A record ends the wait only after it has been compared, so the wait is read first. */
  private static boolean standsAside(PrimaryChoice choice) {
    return choice.witness.isAwaited() || choice.estrangement() != null;
  }

  private record Listed(HomeNodes all, boolean isAlone) implements Members {
    @Override
    public boolean isShutOut() {
      return all.isShutOut();
    }

    @Override
    public boolean admit(Peer newcomer) {
      return all.admit(newcomer);
    }
  }

  /** Sets aside a copy that holds every commit confirmed before this call, or fails. */
  public Backup backUp() throws IOException {
    Serving role = Objects.requireNonNull(serving);
    if (role.store instanceof DiskDatabase database) {
      return database.backup(role.provedTs());
    }
    throw new IOException("this is a mirror, which holds nothing of its own: back up PostgreSQL");
  }

  /** Changes what each site may ask for in a second. Any thread may call it. */
  public void setLimits(HomeLimits changed) {
    Serving role = Objects.requireNonNull(serving);
    role.scheduler.execute(() -> role.server.setLimits(changed));
  }

  /** See {@link PoolSettings#size}. Any thread may call it. */
  public void setPoolSize(int connections) {
    GatewayServer gateway = Objects.requireNonNull(serving).pool;
    if (gateway != null) {
      gateway.setPoolSize(connections);
    }
  }

  /** Starts to compare the mirror with PostgreSQL. */
  public Verification verify() throws IOException {
    if (mirror == null) {
      throw new IOException("this node does not run in front of PostgreSQL");
    }
    try {
      Verification verification = mirror.verify();
      if (verification == null) {
        throw new IOException(
            "this node is not following PostgreSQL: `tidemark status` shows which one leads");
      }
      return verification;
    } catch (SqlException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private StoreSettings storeSettings(Wiring wiring) {
    NodeSettings node = wiring.settings();
    Credentials credentials = wiring.network().credentials();
    return new StoreSettings(
        dataDir,
        node.self().name(),
        node.replicas().stream().map(ReplicaRole::member).toList(),
        node.bind(),
        credentials.isSecure()
            ? new StoreSettings.Tls(credentials.keyManager(), credentials::replicaOf)
            : null,
        node.memoryBytes());
  }

  /** Raft takes the port after the node port. */
  private static StoreSettings.Member member(Peer replica) {
    int port = replica.address().lastIndexOf(':') + 1;
    String host = replica.address().substring(0, port);
    return new StoreSettings.Member(
        replica.name(), host + (Integer.parseInt(replica.address().substring(port)) + 1));
  }

  private final class Serving implements Role {
    private final NodeSettings settings;
    private final EventLoopScheduler scheduler;
    private final HomeStore store;
    private final FeedServer feed;
    private final HomeServer server;
    private final Backend backend;
    private final @Nullable GatewayServer pool;
    private final @Nullable AppServer appServer;
    private final RosterFile roster;
    private final @Nullable StandbyChecks standbyChecks =
        postgres == null ? null : new StandbyChecks(postgres.url());
    private final Listing listing;
    private final HomeNodes homeNodes;

    Serving(Wiring wiring, HomeStore store, RosterFile roster) {
      this.roster = roster;
      this.store = store;
      homeNodes = wiring.homeNodes();
      settings = wiring.settings();
      scheduler = wiring.scheduler();
      feed =
          new FeedServer(wiring.scheduler(), wiring.network(), store.database(), wiring.metrics());
      if (store instanceof DiskDatabase database) {
        feed.watchForSetBack(database::standAsideAsSetBack);
      }
      if (mirror != null) {
        mirror.sendEarlyTo(feed.earlyOutlet());
      }
      listing = wiring.network().listing();
      server =
          new HomeServer(
              wiring.scheduler(),
              wiring.network(),
              store.database(),
              wiring.metrics(),
              limits,
              feed::hurry);
      backend = server.backend(settings.replicas(), wiring.random());
      if (postgres != null) {
        var _ = new TraitsServer(scheduler, wiring.network(), postgres.url());
      }
      BooleanSupplier isTurnedAway =
          () ->
              (store instanceof DiskMirror copy && copy.isTurnedAway())
                  || (postgres != null && standsAside(postgres.url().primaryChoice()));
      pool =
          postgres == null
              ? null
              : new GatewayServer(
                  wiring.network()::on,
                  postgres.url(),
                  new LeadersTimeline(
                      scheduler,
                      wiring.network(),
                      new MirrorTimeline(
                          Objects.requireNonNull(accord).offsets,
                          scheduler,
                          store.database(),
                          Objects.requireNonNull(mirror),
                          settings.self().name(),
                          feed::hurry),
                      this::leader),
                  accord,
                  isTurnedAway,
                  poolSettings,
                  wiring.network().credentials(),
                  wiring.metrics());
      if (pool != null) {
        store.database().follow(new ZoneUpdates(store.database()::catalog, pool::renewConnections));
      }
      appServer =
          app == null || pool == null
              ? null
              : new AppServer(wiring.network()::on, app, pool::coverDirectWrites, wiring.metrics());
      if (appServer != null) {
        appServer.standAsideWhile(isTurnedAway);
      }
    }

    @Override
    public void onReachable() {
      if (store instanceof DiskDatabase database) {
        scheduler.schedule(
            isFolderNew ? LISTENING_FOR_REPLICAS_NANOS : LISTENING_FOR_CACHES_NANOS,
            database.listening()::onDialled);
      }
    }

    @Override
    public @Nullable String refusal() {
      return listing.recentObjection();
    }

    @Override
    public Uplink.Mode mode() {
      return postgres == null ? Uplink.Mode.BUILT_IN : Uplink.Mode.POSTGRES;
    }

    /** A read that allows no staleness is labelled with a timestamp that the leader has proved. */
    long provedTs() throws IOException {
      Call nothing =
          new Call(new Shape("SELECT 1", List.of()), Rows.encode(new Object[0]), "UTC", 0);
      CompletableFuture<ReadResult> answer = new CompletableFuture<>();
      scheduler.execute(
          () ->
              backend.read(
                  new Read(nothing, 0, 0, 0),
                  0,
                  Reply.of(answer::complete, answer::completeExceptionally)));
      try {
        return answer.join().label();
      } catch (CompletionException e) {
        throw new IOException(
            "this replica reaches no leader, so its data may be old: back up another one", e);
      }
    }

    @Override
    public Backend backend() {
      return backend;
    }

    /**
     * Most of what a commit costs here is its client's socket, which one thread cannot keep up
     * with.
     */
    @Override
    public int sqlLoops() {
      return Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_SQL_LOOPS);
    }

    @Override
    public boolean isReplica() {
      return true;
    }

    @Override
    public List<Peer> replicas() {
      return settings.replicas();
    }

    @Override
    public boolean hasFixedReplicas() {
      return postgres == null;
    }

    @Override
    public void forgetHomeNode(String name) {
      homeNodes.forget(name);
    }

    @Override
    public OrderExchange.Store orderStore() {
      return orderStore;
    }

    @Override
    public void findProcesses(String site, Consumer<Map<UUID, Integer>> then) {
      if (pool == null) {
        then.accept(Map.of());
      } else {
        pool.findProcesses(site, then);
      }
    }

    @Override
    public Roster.Store rosterStore() {
      return roster;
    }

    @Override
    public @Nullable PlannedStop plannedStop() {
      if (postgres == null) {
        return null;
      }
      // The mirror notices sooner, but another node may lead by now.
      postgres.plannedStop().onServer(postgres.url().primaryChoice().connections.reachedServer());
      return postgres.plannedStop();
    }

    @Override
    public @Nullable Primary primary() {
      if (postgres == null) {
        return null;
      }
      PrimaryChoice choice = postgres.url().primaryChoice();
      PrimaryRecord seat = choice.seat();
      return seat != null && seat.server().equals(choice.connections.reachedServer())
          ? new Primary(seat.host(), seat.reign())
          : null;
    }

    @Override
    public List<String> unusedPrimaries() {
      return postgres == null
          ? List.of()
          : postgres.url().primaryChoice().unusedPrimaries().stream()
              .map(Object::toString)
              .toList();
    }

    @Override
    public List<StandbyRisk> standbyRisks() {
      return standbyChecks == null ? List.of() : standbyChecks.latest();
    }

    @Override
    public @Nullable MirrorStatus mirrorStatus() {
      return mirror == null ? null : mirror.status();
    }

    @Override
    public boolean hasDuty() {
      return settings.self().name().equals(store.database().leader());
    }

    @Override
    public Peer leader() {
      String leader = store.database().leader();
      return settings.replicas().stream()
          .filter(peer -> peer.name().equals(leader))
          .findFirst()
          .orElse(settings.self());
    }

    @Override
    public void suffer(NodeFaults faults) {
      feed.heal();
      faults.feedBySite().forEach(feed::setFault);
      if (!(store instanceof DiskDatabase database)) {
        return;
      }
      boolean isCut = faults.cutNodes().contains(settings.self().name());
      database.setUnreachable(
          settings.replicas().stream()
              .map(Peer::name)
              .filter(name -> !name.equals(settings.self().name()))
              .filter(name -> isCut || faults.cutNodes().contains(name))
              .collect(Collectors.toSet()));
    }

    @Override
    public void close() {
      if (appServer != null) {
        // Its responses need the pool's tokens.
        appServer.close();
      }
      if (pool != null) {
        pool.close();
      }
      if (standbyChecks != null) {
        standbyChecks.close();
      }
      store.close();
      if (hostWatch != null && accord != null) {
        hostWatch.close();
        accord.close();
      }
    }
  }
}
