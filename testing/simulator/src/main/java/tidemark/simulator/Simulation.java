package tidemark.simulator;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import tidemark.net.Peer;
import tidemark.simulator.model.Application;
import tidemark.simulator.model.ModelStatement;
import tidemark.simulator.wire.Request.Answer;
import tidemark.testkit.World;

/**
 * One run: a cluster starts, is loaded, serves clients through faults, and must then serve again.
 * It throws {@link Promise.Broken} at the first promise that is not kept.
 */
public final class Simulation {
  /** An election, then the three seconds in which a site must serve again. */
  private static final long RECOVERY_NANOS = 4 * SECONDS;

  /** With tiny chunks a bulk statement takes a second, and clients may have sent dozens. */
  private static final long BACKLOG_NANOS = 120 * SECONDS;

  /** Room for slow syncs, and less than the second in which a stopped relay's lease ends. */
  private static final long COMMIT_NANOS = 700 * MILLIS;

  private static final long CALL_NANOS = 6 * SECONDS;
  private static final int READS_TO_WARM = 4;

  /** A smaller cache may have no room for a single wide row's result. */
  private static final long ROOM_FOR_A_ROW = 256 << 10;

  private final World world;
  private final Scenario scenario;
  private final Diary diary;
  private final Ledger ledger;
  private final Cluster cluster;
  private final Deadlines deadlines;
  private final Driver.Context context;
  private final Application application;
  private int outstanding;

  private Simulation(long seed, Function<RandomGenerator, Scenario> shape) {
    world = new World(seed);
    scenario = shape.apply(world.newRandom());
    diary = new Diary(world);
    diary.note("runs", scenario::toString);
    ledger = new Ledger(world, diary);
    deadlines = new Deadlines(world);
    RandomGenerator random = world.newRandom();
    context = new Driver.Context(world, ledger, deadlines, diary, random, random.nextLong());
    cluster = new Cluster(world, scenario, ledger, diary, deadlines::onRunningAtHome);
    application = new Application(world.newRandom());
  }

  /** Runs a cluster of a few nodes, and returns counts of what happened. */
  public static Map<String, Long> run(long seed) {
    return new Simulation(seed, Scenario::small).run();
  }

  /** The same for five far sites of this size. */
  public static Map<String, Long> run(long seed, int nodesPerSite) {
    return new Simulation(seed, random -> Scenario.large(random, nodesPerSite)).run();
  }

  /** Runs a small cluster through a {@link Resumption}, with no other fault. */
  public static Map<String, Long> runResumed(long seed) {
    return new Simulation(seed, random -> Scenario.small(random).withReplicas(1)).runResumed();
  }

  /** Cuts the far sites of a small cluster off from one of its three replicas, and nothing else. */
  static void runWithReplicaOutOfReach(long seed, boolean leads) {
    new Simulation(seed, random -> Scenario.small(random).withReplicas(3)).loseWayToReplica(leads);
  }

  private void loseWayToReplica(boolean leads) {
    application.setUp().forEach(this::define);
    Peer lost =
        cluster.replicas().stream()
            .filter(each -> each.equals(cluster.leader()) == leads)
            .findFirst()
            .orElseThrow();
    var _ =
        world
            .links()
            .cut(
                (from, to) ->
                    !from.site().equals(to.site()) && (from.equals(lost) || to.equals(lost)));
    world.runFor(30 * SECONDS);
    checkReady();
    checkService();
  }

  private void checkReady() {
    for (Peer cache : cluster.caches()) {
      Promise.SERVICE_RETURNS.require(
          cluster.endpoint(cache).backend().isReady(), () -> cache.name() + " is not ready");
    }
  }

  private Map<String, Long> runResumed() {
    application.setUp().forEach(this::define);
    serveClients(SECONDS);
    new Resumption(world, cluster, diary).strike(() -> serveClients(3 * SECONDS));
    serveClients(2 * SECONDS);
    world.runFor(RECOVERY_NANOS);
    checkService();
    for (Peer cache : cluster.caches()) {
      for (ModelStatement query : application.readEverything()) {
        read(cluster.endpoint(cache), query, ledger.closedTs(), _ -> {});
      }
      await();
    }
    cluster.metrics().counters().forEach(diary::count);
    return diary.counts();
  }

  private void serveClients(long nanos) {
    Clients clients = new Clients(context, scenario, cluster, application);
    clients.start();
    world.runFor(nanos);
    clients.stop();
    // A client that has been answered may still read its write back.
    do {
      awaitClients();
      world.runFor(2 * SECONDS);
    } while (!deadlines.allAnswered());
  }

  private void awaitClients() {
    Promise.ANSWER_IN_TIME.require(
        world.runUntil(deadlines::allAnswered, BACKLOG_NANOS), () -> "home never finishes a write");
  }

  private Map<String, Long> run() {
    Faults faults = new Faults(world, scenario, cluster, diary);
    Clients clients = new Clients(context, scenario, cluster, application);
    application.setUp().forEach(this::define);
    clients.start();
    world.runFor(SECONDS);
    faults.start();
    world.runFor(scenario.durationNanos());
    faults.end();
    world.runFor(SECONDS);
    clients.stop();
    world.runFor(RECOVERY_NANOS - SECONDS);
    checkReady();
    awaitClients();
    checkService();
    checkWritesWithoutCaches();
    diary.count("events", world.eventCount());
    diary.count("simulated seconds", world.nowNanos() / SECONDS);
    cluster.metrics().counters().forEach(diary::count);
    return diary.counts();
  }

  private void define(ModelStatement statement) {
    Transaction transaction = Objects.requireNonNull(ledger.beginBare());
    Driver driver = connect(cluster.endpoint(cluster.leader()), 0);
    succeed(driver.add(List.of(statement), transaction, true), _ -> {});
    await();
  }

  private void checkService() {
    Endpoint leader = cluster.endpoint(cluster.leader());
    for (ModelStatement create : application.createMissing(ledger.newest())) {
      write(leader, create);
      await();
    }
    for (ModelStatement query : application.readEverything()) {
      read(leader, query, ledger.closedTs(), _ -> {});
    }
    for (Peer cache : cluster.caches()) {
      write(cluster.endpoint(cache), application.touch());
    }
    await();
    ModelStatement query = application.pointQuery();
    long token = ledger.closedTs();
    cluster.caches().forEach(cache -> readUntilLocal(cluster.endpoint(cache), query, token, 1));
    await();
  }

  private void checkWritesWithoutCaches() {
    cluster.caches().forEach(cache -> cluster.endpoint(cache).node().pause());
    write(cluster.endpoint(cluster.leader()), application.touch());
    Promise.WRITES_WAIT_ONLY_FOR_HOME.require(
        world.runUntil(() -> outstanding == 0, COMMIT_NANOS), () -> "a write at home is held up");
  }

  private void readUntilLocal(Endpoint endpoint, ModelStatement query, long token, int attempt) {
    read(
        endpoint,
        query,
        token,
        result -> {
          if (result.source().equals("home") && scenario.cache().memoryBytes() >= ROOM_FOR_A_ROW) {
            Promise.SERVICE_RETURNS.require(
                attempt < READS_TO_WARM, () -> endpoint.name() + " still forwards " + query);
            outstanding++;
            world.after(
                100 * MILLIS,
                () -> {
                  outstanding--;
                  readUntilLocal(endpoint, query, token, attempt + 1);
                });
          }
        });
  }

  private void write(Endpoint endpoint, ModelStatement statement) {
    Transaction transaction = ledger.begin();
    List<ModelStatement> steps = List.of(statement, Application.receipt(transaction.id));
    succeed(connect(endpoint, 0).add(steps, transaction, true), _ -> {});
  }

  private void read(Endpoint endpoint, ModelStatement query, long token, Consumer<Answer> then) {
    succeed(connect(endpoint, token).read(List.of(query)), then);
  }

  private Driver connect(Endpoint endpoint, long token) {
    return new Driver(context, endpoint, false).begin(token, Clients.MAX_STALENESS_MILLIS);
  }

  /** Sends a request that must succeed, as there are no faults. */
  private void succeed(Driver driver, Consumer<Answer> then) {
    outstanding++;
    driver.send(
        outcome -> {
          Promise.SERVICE_RETURNS.require(
              outcome.error() == null,
              () -> driver.endpoint.name() + " fails with " + outcome.error());
          outstanding--;
          then.accept(Objects.requireNonNull(outcome.answer()));
        });
  }

  private void await() {
    Promise.SERVICE_RETURNS.require(
        world.runUntil(() -> outstanding == 0, CALL_NANOS), () -> "a request hangs");
  }
}
