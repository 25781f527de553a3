package tidemark.node.status;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.postgres.mirror.MirrorStatus;
import tidemark.session.queries.QueryStatistics;
import tidemark.session.queries.Tallies;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** A simulated node with a real exchange, which reports whatever a test tells it to. */
final class TestNode implements Observed, StatusExchange.Meters {
  /** A roster's file. */
  static final class Disk implements Roster.Store {
    private List<Roster.Entry> entries = List.of();

    @Override
    public List<Roster.Entry> found() {
      return entries;
    }

    @Override
    public void save(List<Roster.Entry> saved) {
      entries = saved;
    }
  }

  final SimNode sim;
  final Tallies tallies;
  final Disk disk;
  List<Long> lags = List.of();
  List<Peer> neighbours = List.of();
  List<Invalidations> invalidations = List.of();
  @Nullable MirrorStatus mirror;
  @Nullable Primary primary;
  List<String> unusedPrimaries = List.of();
  boolean isReady = true;

  /** Whom it takes for the leader, if that is wrong. A replica that knows of none names itself. */
  @Nullable Peer supposedLeader;

  private final World world;
  private final List<Peer> replicas;
  private final Supplier<Peer> leader;
  private final Map<List<String>, DoubleSupplier> meters = new HashMap<>();
  private final StatusExchange exchange;

  TestNode(World world, Peer self, List<Peer> replicas, Supplier<Peer> leader, Disk disk) {
    this.world = world;
    this.replicas = replicas;
    this.leader = leader;
    this.disk = disk;
    sim = world.start(self);
    QueryStatistics queries = new QueryStatistics(Metrics.NONE, sim::nowNanos);
    tallies = new Tallies(queries, sim);
    sim.repeat(Tallies.HAND_OVER_MILLIS * Scheduler.MILLIS, tallies::handOver);
    exchange = new StatusExchange(sim, sim, this, this, queries);
  }

  static Peer peer(String name) {
    String site = name.startsWith("db-") ? "home" : name.substring(0, name.indexOf('-'));
    return new Peer(name, site, name + ":1");
  }

  /** As the page gets it. */
  Overview overview() {
    return Overview.fromJson(Overview.of(answerTo(exchange::gather)).toJson());
  }

  Gathered own() {
    return exchange.own();
  }

  List<String> problems() {
    return overview().problems().stream().map(Problem::text).toList();
  }

  Forgetting forget(String name) {
    return answerTo(then -> exchange.forget(name, then));
  }

  private <T> T answerTo(Consumer<Consumer<T>> question) {
    List<T> answers = new ArrayList<>();
    question.accept(answers::add);
    world.runUntil(() -> !answers.isEmpty(), 5 * Scheduler.SECONDS);
    assertEquals(1, answers.size());
    return answers.getFirst();
  }

  void set(String series, double value) {
    gauge(series, "", () -> value);
  }

  @Override
  public boolean isReplica() {
    return replicas.contains(sim.self());
  }

  @Override
  public boolean hasDuty() {
    return supposedLeader == null && leader.get().equals(sim.self());
  }

  @Override
  public boolean isReady() {
    return isReady;
  }

  @Override
  public Peer leader() {
    return supposedLeader != null ? supposedLeader : leader.get();
  }

  @Override
  public List<Peer> replicas() {
    return replicas;
  }

  @Override
  public List<Peer> neighbours() {
    return neighbours;
  }

  @Override
  public @Nullable Primary primary() {
    return primary;
  }

  @Override
  public List<String> unusedPrimaries() {
    return unusedPrimaries;
  }

  @Override
  public Roster.Store rosterStore() {
    return disk;
  }

  @Override
  public List<Long> partitionLagMillis() {
    return lags;
  }

  @Override
  public @Nullable MirrorStatus mirrorStatus() {
    return mirror;
  }

  @Override
  public List<Invalidations> takeInvalidations() {
    return invalidations;
  }

  @Override
  public LongAdder counter(String name, String help, String... labels) {
    return new LongAdder();
  }

  @Override
  public void gauge(String name, String help, DoubleSupplier value, String... labels) {
    meters.put(List.of(name, String.join(",", labels)), value);
  }

  @Override
  public double value(String name, String... labels) {
    return meters
        .getOrDefault(List.of(name, String.join(",", labels)), () -> Double.NaN)
        .getAsDouble();
  }
}
