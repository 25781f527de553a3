package tidemark.frontend;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.session.Parsers;
import tidemark.builtin.session.Sessions;
import tidemark.core.Metrics;
import tidemark.core.OpenFiles;
import tidemark.core.Scheduler;
import tidemark.frontend.clients.Bypass;
import tidemark.frontend.clients.Clients;
import tidemark.frontend.clients.ReceiveBuffers;
import tidemark.frontend.clients.Sockets;
import tidemark.frontend.http.HttpPort;
import tidemark.frontend.http.HttpRoute;
import tidemark.frontend.http.Probes;
import tidemark.frontend.postgres.OpenSessions;
import tidemark.frontend.postgres.SqlPort;
import tidemark.frontend.security.Security;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.origin.Backend;
import tidemark.session.base.Audits;
import tidemark.session.base.ExportedSnapshots;
import tidemark.session.base.Routing;
import tidemark.session.base.StandbyUse;
import tidemark.session.kept.KeptAnswers;
import tidemark.session.queries.QueryStatistics;
import tidemark.session.queries.Tallies;
import tidemark.session.saves.SharedReads;
import tidemark.session.uplink.RehearsalUplink;
import tidemark.session.uplink.SharedTokens;
import tidemark.session.uplink.Uplink;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Origin;

/**
 * A node's two client ports. They run on the event loop that is the backend's thread, unless the
 * SQL port is given loops of its own. Its methods are called from any other.
 */
public final class Frontend {
  private static final int MAX_CONNECTIONS = 20_000;

  private static final long DRAIN_SECONDS = 5;
  private static final int ACCEPT_BACKLOG = 4096;
  private static final long DOOR_LOOK_MILLIS = 20;

  /**
   * Event loops for SQL connections alone, and how sessions on each of them reach the backend.
   *
   * @param directReads has a channel's loop ask a reader first, whenever its socket has bytes
   */
  public record SqlLoops(
      EventLoopGroup group,
      Function<EventLoop, Backend> backend,
      BiConsumer<Channel, BooleanSupplier> directReads) {}

  private final EventLoopGroup loop;
  private final EventLoopGroup sqlLoops;
  private final Map<EventExecutor, SqlPort> sqlPorts = new HashMap<>();
  private final Map<EventExecutor, Clients> allClients = new HashMap<>();
  private final Map<EventExecutor, Backend> backends = new HashMap<>();
  private final Map<EventExecutor, Routing> routings = new HashMap<>();
  private final Map<EventExecutor, Tallies> tallies = new HashMap<>();
  private final BiConsumer<Channel, BooleanSupplier> directReads;
  private final QueryStatistics queries;
  private final Class<? extends ServerChannel> serverChannel;
  private final Backend backend;
  private final @Nullable Security security;
  private final Sessions sessions;
  private final Clients clients;
  private final Parsers parsers =
      new ParserThreads(Math.max(2, Runtime.getRuntime().availableProcessors() / 4));
  private final Probes probes = new Probes();
  private final OpenSessions openSessions = new OpenSessions();
  private final Bypass bypass = new Bypass();
  private final ScheduledExecutorService door =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("door").daemon().factory());
  private Supplier<ChannelHandler> acceptLimits = ChannelInboundHandlerAdapter::new;
  private BooleanSupplier passesThrough = () -> false;
  private final List<Channel> sqlListeners = new CopyOnWriteArrayList<>();
  private final List<Channel> httpListeners = new CopyOnWriteArrayList<>();

  /**
   * Opens no port yet.
   *
   * @param loop a single event loop
   * @param own null to serve SQL on that loop too
   * @param security null for neither TLS nor passwords
   */
  public Frontend(
      EventLoopGroup loop,
      Class<? extends ServerChannel> serverChannel,
      Backend backend,
      @Nullable SqlLoops own,
      Metrics metrics,
      @Nullable Security security) {
    queries = new QueryStatistics(metrics, System::nanoTime);
    this.loop = loop;
    this.serverChannel = serverChannel;
    this.backend = backend;
    this.security = security;
    LongSupplier wallMicros = () -> TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    sessions =
        counted(
            new Sessions(backend, System::nanoTime, wallMicros, new SecureRandom()), loop.next());
    sqlLoops = own == null ? loop : own.group;
    clients =
        new Clients(
            loop,
            Math.min(OpenFiles.FOR_CLIENTS, MAX_CONNECTIONS),
            Runtime.getRuntime().maxMemory() / 5,
            metrics);
    SqlPort first = new SqlPort(sessions, clients, security);
    allClients.put(loop.next(), clients);
    sqlPorts.put(loop.next(), first);
    backends.put(loop.next(), backend);
    if (own != null) {
      for (EventExecutor each : own.group) {
        Clients share = clients.beside(each);
        Backend reached = own.backend.apply((EventLoop) each);
        allClients.put(each, share);
        backends.put(each, reached);
        sqlPorts.put(each, first.beside(counted(sessions.beside(reached), each), share));
      }
    }
    directReads = own == null ? (_, _) -> {} : own.directReads;
    sqlPorts.values().forEach(port -> port.parseOn(parsers));
    sqlPorts.values().forEach(port -> port.giveWayDuring(bypass));
    sqlPorts.values().forEach(port -> port.listSessionsIn(openSessions));
    sqlPorts.values().forEach(port -> port.readDirectlyThrough(directReads));
  }

  private Sessions counted(Sessions uncounted, EventExecutor on) {
    Tallies own = new Tallies(queries, on);
    tallies.put(on, own);
    uncounted.countIn(own);
    long millis = Tallies.HAND_OVER_MILLIS;
    var _ = on.scheduleWithFixedDelay(own::handOver, millis, millis, TimeUnit.MILLISECONDS);
    return uncounted;
  }

  public OpenSessions openSessions() {
    return openSessions;
  }

  /** The figures of the statements that have entered here. */
  public QueryStatistics queries() {
    return queries;
  }

  /** Lets its ports serve in front of PostgreSQL. Call it before they listen. */
  public void routeThrough(Uplink uplink, Metrics metrics, Audits audits, KeptAnswers kept) {
    ExportedSnapshots exported = new ExportedSnapshots();
    SharedReads sharedReads = new SharedReads();
    backends.forEach(
        (each, reached) ->
            routings.put(
                each,
                new Routing(
                    each,
                    reached,
                    uplink,
                    Objects.requireNonNull(tallies.get(each)),
                    metrics,
                    audits,
                    kept,
                    exported,
                    sharedReads,
                    new SplittableRandom(new SecureRandom().nextLong()))));
    Drill.maybeStart();
    sqlPorts.forEach((each, port) -> port.routeWith(Objects.requireNonNull(routings.get(each))));
  }

  /** Has a standby answer what the site cannot. Call it after that, and before it listens. */
  public void consult(StandbyUse standby) {
    routings.values().forEach(routing -> routing.standby = standby);
  }

  /**
   * Has a cancel request act at any node of the site. Call it on that thread, before it listens.
   */
  public void shareCancels(Scheduler scheduler, Network network, Supplier<List<Peer>> neighbours) {
    Objects.requireNonNull(sqlPorts.get(loop.next())).shareCancels(scheduler, network, neighbours);
  }

  /** Gives each listener a handler that sees what it accepts. Call it before it listens. */
  public void limitAcceptsBy(Supplier<ChannelHandler> limits) {
    acceptLimits = limits;
  }

  /** Gives the port that it has bound. */
  public int listenSql(InetSocketAddress address) throws IOException {
    ChannelHandler port =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            channel.pipeline().addLast(sqlPorts.get(channel.eventLoop()));
          }
        };
    return listenSql(address, port, sqlListeners);
  }

  /** For a cache whose SQL port listens at that address. See {@link Bypass}. */
  public void giveWayWithoutHome(Uplink uplink, InetSocketAddress address) {
    BypassSwitch keeper = new BypassSwitch(this, address, bypass, uplink);
    var _ = door.scheduleWithFixedDelay(keeper::look, 0, DOOR_LOOK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Has statements that need PostgreSQL wait, or go on. */
  public void setPaused(boolean isPaused) {
    routings.forEach((each, routing) -> each.execute(() -> routing.pause.set(isPaused)));
  }

  boolean isListeningSql() {
    return !sqlListeners.isEmpty();
  }

  void shutSql() {
    sqlListeners.forEach(listener -> listener.close().awaitUninterruptibly());
    sqlListeners.clear();
    allClients.forEach((each, share) -> each.execute(share::closeIdle));
  }

  int listenSql(InetSocketAddress address, ChannelHandler port, List<Channel> listeners)
      throws IOException {
    return listen(address, sqlLoops, port, listeners);
  }

  /**
   * Call it once the node has a catalog. It shares the loops and the rows, and no statistics.
   *
   * @param rehearsalUplink a thread that lasts as long as the rehearsal
   * @param patience for each reply, since what the site would pass through is never answered
   */
  public DressRehearsal newRehearsal(
      Scheduler rehearsalUplink, SharedTokens siteWrites, Duration patience) throws IOException {
    Catalog catalog = Objects.requireNonNull(backend.catalogAt(0));
    Origin origin = catalog.origin();
    Uplink uplink =
        origin == null
            ? null
            : RehearsalUplink.uplink(rehearsalUplink, readerOfAll(origin), siteWrites);
    // The built-in database would also ask for a password.
    Security tls = origin == null ? null : security;
    Map<EventExecutor, SqlPort> ports = new HashMap<>();
    backends.forEach(
        (each, reached) -> {
          SqlPort port =
              new SqlPort(
                  sessions.beside(reached), Objects.requireNonNull(allClients.get(each)), tls);
          port.readDirectlyThrough(directReads);
          if (uplink != null) {
            port.routeWith(Routing.rehearsalUplink(each, reached, uplink));
          }
          ports.put(each, port);
        });
    return new DressRehearsal(this, ports, catalog, tls != null, patience);
  }

  private static String readerOfAll(Origin origin) {
    return origin.definitions().roles().entrySet().stream()
        .filter(role -> role.getValue().readsAll() && role.getValue().bypassesPolicies())
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(RehearsalUplink.LOGIN.user());
  }

  /**
   * Serves {@code /healthz}, {@code /readyz}, {@code /v1/query} and the routes. Gives the port.
   *
   * @param names what the node may be called without TLS, besides localhost and any address
   */
  public int listenHttp(InetSocketAddress address, List<String> names, List<HttpRoute> routes)
      throws IOException {
    HttpPort port = new HttpPort(sessions, clients, security, names, backend, routes);
    port.parseOn(parsers);
    port.countIn(probes);
    port.stayReadyWhile(passesThrough);
    Optional.ofNullable(routings.get(loop.next())).ifPresent(port::routeWith);
    return listen(address, loop, port, httpListeners);
  }

  private int listen(
      InetSocketAddress address,
      EventLoopGroup workers,
      ChannelHandler port,
      List<Channel> listeners)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop, workers)
            .channel(serverChannel)
            .handler(acceptLimits.get())
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, new ReceiveBuffers())
            .childHandler(port)
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    listeners.add(bound.channel());
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  /** Call it before it listens. Any thread may ask the supplier. */
  public void stayReadyWhile(BooleanSupplier given) {
    passesThrough = given;
  }

  /** Fails {@code /readyz}, and serves on until a load balancer that probes it has noticed. */
  public CompletableFuture<Void> withdraw() {
    long nanos = probes.leave(System.nanoTime());
    return CompletableFuture.runAsync(
        () -> {}, CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS));
  }

  /**
   * Takes no more SQL connections, fails {@code /readyz}, and closes each connection when it is
   * between transactions. Those that are still busy after five seconds are closed anyway.
   */
  public CompletableFuture<Void> drain() {
    door.close();
    sqlListeners.forEach(Sockets::close);
    return CompletableFuture.allOf(
            allClients.entrySet().stream()
                .map(each -> drain(each.getKey(), each.getValue()))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> httpListeners.forEach(Sockets::close));
  }

  private static CompletableFuture<Void> drain(EventExecutor loop, Clients clients) {
    CompletableFuture<Void> drained = new CompletableFuture<>();
    loop.execute(
        () -> {
          Future<?> deadline = loop.schedule(clients::evictAll, DRAIN_SECONDS, TimeUnit.SECONDS);
          clients.drain(
              () -> {
                deadline.cancel(false);
                drained.complete(null);
              });
        });
    return drained;
  }
}
