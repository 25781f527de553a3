package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import tidemark.core.ByteReader;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.log.EarlyFrame;
import tidemark.net.Peer;
import tidemark.origin.Database;
import tidemark.origin.History;
import tidemark.origin.LogMark;
import tidemark.postgres.accord.Accord;
import tidemark.postgres.accord.Claim;
import tidemark.results.Fill;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.store.DiskMirror;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RemoteUpstream;
import tidemark.store.intake.SlotSight;
import tidemark.store.intake.Upstream;
import tidemark.testkit.FreePorts;
import tidemark.transport.ClusterNetwork;
import tidemark.transport.loop.Addresses;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.tls.Credentials;

/** Real replicas in this process, which mirror one database. */
final class Home implements AutoCloseable {
  interface Hook {
    void before(String method) throws Exception;
  }

  private record Running(
      DiskMirror store, Mirror mirror, EventLoopScheduler thread, EventLoopScheduler side) {}

  final Map<String, LongAdder> counters = new ConcurrentHashMap<>();

  /**
   * Hears the name of each call that the sealer is about to make of its stream, and may delay it.
   */
  volatile Hook beforeStreamCall = _ -> {};

  /** Hears the name of each counter that is about to rise, on that thread, and may delay it. */
  volatile Hook beforeCount = _ -> {};

  /** That of the latest tenure. */
  volatile Intake intake;

  private final Path root;
  private final MirrorSettings settings;
  private final List<Peer> members = new ArrayList<>();
  private final Map<String, Running> running = new ConcurrentHashMap<>();
  private final Map<String, Accord> accords = new ConcurrentHashMap<>();

  Home(Path root, int size, MirrorSettings settings) throws IOException {
    this.root = root;
    this.settings = settings;
    for (int i = 1; i <= size; i++) {
      members.add(new Peer("db-" + i, "home", "127.0.0.1:" + FreePorts.one()));
    }
    for (Peer member : members) {
      start(member.name());
    }
  }

  void start(String name) throws IOException {
    Metrics metrics =
        new Metrics() {
          @Override
          public LongAdder counter(String metric, String help, String... labels) {
            return counters.computeIfAbsent(metric, Home.this::hookedCounter);
          }

          @Override
          public void gauge(String metric, String help, DoubleSupplier value, String... labels) {}
        };
    Accord last = accords.get(name);
    Accord accord =
        new Accord(
            settings.url(),
            List::of,
            last == null ? Claim.NONE : last.offsets.used(),
            Duration.ofMinutes(1));
    accords.put(name, accord);
    Mirror mirror = new Mirror(settings, accord.offsets, metrics);
    EventLoopScheduler thread = new EventLoopScheduler(name, Throwable::printStackTrace);
    EventLoopScheduler side = new EventLoopScheduler("election", Throwable::printStackTrace);
    Peer self = members.stream().filter(peer -> peer.name().equals(name)).findAny().orElseThrow();
    ClusterNetwork network = new ClusterNetwork(side, self, Credentials.insecure(), Metrics.NONE);
    DiskMirror store =
        DiskMirror.open(
            new DiskMirror.Settings(folder(name), 256 << 20, new Hooked(mirror)),
            new DiskMirror.Links(side, network, () -> members),
            thread,
            metrics);
    network.start(Addresses.lookUp(self.address()), /* acceptFarSites= */ false);
    running.put(name, new Running(store, mirror, thread, side));
  }

  private final class Hooked implements RemoteUpstream {
    private final Mirror mirror;

    Hooked(Mirror mirror) {
      this.mirror = mirror;
    }

    @Override
    public Upstream.Follower follow(Intake given) {
      intake = given;
      return mirror.follow(given, hooked(Feed.class, mirror.feedFor(given)));
    }

    @Override
    public void lookAtSlot(Consumer<SlotSight> then) {
      mirror.slot().look(then);
    }

    @Override
    public void guardSlot() {
      mirror.slot().dropIfOvergrown();
    }

    @Override
    public String database() {
      return settings.url().database();
    }

    @Override
    public List<String> hosts() {
      return List.of("test");
    }

    @Override
    public String server() {
      return "test";
    }
  }

  private LongAdder hookedCounter(String metric) {
    return new LongAdder() {
      @Override
      public void add(long amount) {
        assertDoesNotThrow(() -> beforeCount.before(metric));
        super.add(amount);
      }
    };
  }

  private <T> T hooked(Class<T> type, T real) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (real instanceof Feed.Stream) {
            beforeStreamCall.before(method.getName());
          }
          try {
            Object result = method.invoke(real, arguments);
            return result instanceof Feed.Stream stream
                ? hooked(Feed.Stream.class, stream)
                : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Has a follower read the catalog in advance, as it does by itself beside a busy server. */
  void rehearse(String name) {
    running.get(name).mirror.rehearse();
  }

  void sendEarlyTo(EarlyFrame.Outlet outlet) {
    running.values().forEach(node -> node.mirror.sendEarlyTo(outlet));
  }

  void stop(String name) {
    Running node = running.remove(name);
    node.store.close();
    node.mirror.endRehearsals();
    node.side.close();
    node.thread.close();
    accords.get(name).close();
  }

  void standAside(String name) {
    running.get(name).store.standAside("the test says so");
    Wait.until("it to stop leading", () -> running.get(name).mirror.status() == null);
  }

  /** The node hears and tells the other nodes nothing until the event has come. */
  void stallElection(String name, CompletableFuture<?> until) {
    running.get(name).side.execute(until::join);
  }

  /** Null unless that node believes that it leads. */
  MirrorStatus statusOf(String name) {
    return running.get(name).mirror.status();
  }

  long count(String metric) {
    return counters.get("tidemark_" + metric + "_total").sum();
  }

  String leader() {
    return running.entrySet().stream()
        .filter(node -> node.getValue().mirror.status() != null)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElseThrow(() -> new SqlException(Database.UNAVAILABLE, "nobody leads"));
  }

  MirrorStatus status() {
    return running.get(leader()).mirror.status();
  }

  /** What a verification finds, as {@code table:wrong rows}. */
  List<String> verify() throws IOException, InterruptedException {
    Verification verification =
        Wait.forValue("the mirror", () -> running.get(leader()).mirror.verify());
    List<String> lines = new ArrayList<>();
    while (verification.hasMore()) {
      Verification.Finding found = verification.poll(Duration.ofMillis(20));
      if (found != null) {
        lines.add(
            found.table()
                + ":"
                + (found.obstacle() == null ? found.wrongRows() : found.obstacle()));
      }
    }
    return lines;
  }

  /** Asks the leader once. */
  <T> T ask(BiConsumer<Database, Reply<T>> request) {
    CompletableFuture<T> future = new CompletableFuture<>();
    Running node = running.get(leader());
    node.thread.execute(
        () ->
            request.accept(
                node.store.database(), Reply.of(future::complete, future::completeExceptionally)));
    try {
      return future.orTimeout(30, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof SqlException error ? error : e;
    }
  }

  /** A timestamp that covers every write so far. */
  long prove() {
    return Wait.forValue("a seal", () -> this.<Long>ask(Database::prove));
  }

  /** Does not wait, and says nothing if there is no proof. */
  void proveLater(Runnable onProved) {
    for (Running node : running.values()) {
      node.thread.execute(
          () -> node.store.database().proveAtLeisure(Reply.of(_ -> onProved.run(), _ -> {})));
    }
  }

  long closedTs() {
    return ask((database, reply) -> reply.succeed(database.closedTs()));
  }

  Path folder(String name) {
    return root.resolve(name);
  }

  History history() {
    return ask((database, reply) -> reply.succeed(database.history().reaching(LogMark.NONE)));
  }

  Catalog catalog() {
    return ask((database, reply) -> reply.succeed(database.catalog()));
  }

  /**
   * The rows as {@code 1,a;2,b}, at a timestamp or with 0 the newest; null if it is passed through.
   */
  String selectAt(long ts, String sql) {
    Call call = new Call(new Shape(sql, List.of()), new byte[0], "UTC", 0);
    try {
      Fill fill = ask((database, reply) -> database.read(call, ts, reply));
      List<String> lines = new ArrayList<>();
      for (ByteReader in = new ByteReader(fill.rows().bytes()); in.remaining() > 0; ) {
        lines.add(
            Arrays.stream(Rows.decode(in.bytes()))
                .map(String::valueOf)
                .collect(Collectors.joining(",")));
      }
      return String.join(";", lines);
    } catch (SqlException e) {
      if (e.state().equals("42P01")) {
        return null;
      }
      throw e;
    }
  }

  /** A strong read, as a site would be answered. */
  String select(String sql) {
    prove();
    return selectAt(0, sql);
  }

  /** The first strong read that is not passed through. */
  String awaitServed(String sql) {
    return Wait.forValue("the mirror to serve " + sql, () -> select(sql));
  }

  @Override
  public void close() {
    List.copyOf(running.keySet()).forEach(this::stop);
  }
}
