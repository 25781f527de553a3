package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.builtin.database.commit.BuiltInReplica;
import tidemark.cache.Scene.Pending;
import tidemark.cache.fetch.CacheSettings;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.feed.FeedServer;
import tidemark.feed.SiteFeed;
import tidemark.home.HomeLimits;
import tidemark.home.HomeServer;
import tidemark.net.Peer;
import tidemark.origin.Database;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.sql.Call;
import tidemark.store.replica.Replica;
import tidemark.store.rows.Environment;
import tidemark.store.rows.MemoryStorage;
import tidemark.store.rows.StoreLimits;
import tidemark.testkit.RecordedMetrics;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** A far cache that holds no rows, a leader, and one follower. */
class FollowerReadsTest {
  private final World world = new World(1);
  private final List<SimNode> processes =
      List.of(world.start("db-1", "home"), world.start("db-2", "home"));
  private final List<RecordedMetrics> metrics =
      List.of(new RecordedMetrics(), new RecordedMetrics());
  private CacheNode cache;
  private boolean followerIsStuck;
  private long queryNanos;
  private long logStallsUntilNanos;
  private long writes;

  @BeforeEach
  void start() {
    world.links().setRoundTrip(Scene.SITE, Scene.ROUND_TRIP);
    List<Replica> replicas = IntStream.range(0, 2).mapToObj(this::replica).toList();
    AtomicLong next = new AtomicLong();
    replicas
        .get(0)
        .load(
            new MemoryStorage(),
            (entry, _) -> {
              long index = next.getAndIncrement();
              long stallNanos = Math.max(0, logStallsUntilNanos - world.nowNanos());
              processes
                  .get(0)
                  .schedule(stallNanos, () -> replicas.get(0).apply(index, entry, true));
              if (!followerIsStuck) {
                processes
                    .get(1)
                    .schedule(stallNanos, () -> replicas.get(1).apply(index, entry, true));
              }
            });
    replicas.get(1).load(new MemoryStorage(), (_, onDoubt) -> onDoubt.run());
    replicas.forEach(replica -> replica.onLeader("db-1"));
    SimNode far = world.start("ap-1", Scene.SITE);
    List<Peer> peers = processes.stream().map(SimNode::self).toList();
    SiteFeed feed = new SiteFeed(far, far, peers, world.newRandom(), Metrics.NONE);
    CacheSettings settings = new CacheSettings(1 << 24, Set.of(), Set.of(), false);
    cache = new CacheNode(far, far, far, feed, world.newRandom(), Metrics.NONE, settings, null);
    world.runFor(3 * Scheduler.SECONDS);
    write("CREATE TABLE t (id int PRIMARY KEY)");
    write("INSERT INTO t VALUES (1)");
    world.runFor(3 * Scheduler.SECONDS);
  }

  @Test
  void aMissGoesToTheFollower() {
    assertEquals("[[2]]", read(2, write("INSERT INTO t VALUES (2)")));
    assertEquals(List.of(0.0, 1.0), databaseReads());
  }

  @Test
  void aFollowerThatIsBehindTheTokenIsPassedOver() {
    followerIsStuck = true;
    long token = write("INSERT INTO t VALUES (2)");
    assertEquals("[[2]]", read(2, token));
    assertEquals("[[1]]", read(1, 0));
    assertEquals(List.of(2.0, 0.0), databaseReads());
  }

  @Test
  void aSilentFollowerIsPassedOver() {
    processes.get(1).powerOff();
    assertEquals("[[1]]", read(1, 0));
    long askedNanos = world.nowNanos();
    assertEquals("[]", read(2, 0));
    assertTrue(world.nowNanos() - askedNanos < 2 * Scene.ROUND_TRIP);
  }

  @Test
  void aFollowerThatStillAnswersKeepsItsSlowReads() {
    Runnable heal = world.links().cut((from, _) -> from.name().equals("db-2"));
    cache.read(
        new Read(Scene.call("SELECT id FROM t"), 0, Read.MAX_STALENESS_NANOS, 0),
        0,
        new Pending<>());
    world.runFor(Scene.ROUND_TRIP);
    heal.run();
    for (int id = 10; id < 20; id++) {
      assertEquals("[]", read(id, 0));
    }
    assertEquals(0.0, databaseReads().getFirst());
  }

  /** As when a disk takes that long to sync. */
  @Test
  void aLongReadOutlastsAShortStallOfTheLog() {
    queryNanos = 7 * Scheduler.SECONDS;
    Pending<ReadResult> result = new Pending<>();
    cache.read(new Read(Scene.call("SELECT id FROM t"), 0, Read.MAX_STALENESS_NANOS, 0), 0, result);
    world.runFor(3_200 * Scheduler.MILLIS);
    logStallsUntilNanos = world.nowNanos() + 1_800 * Scheduler.MILLIS;
    assertEquals("[[1]]", Scene.text(await(result)));
  }

  private Database slowed(Database database, SimNode node) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (queryNanos == 0 || !method.getName().equals("read")) {
            return method.invoke(database, arguments);
          }
          node.schedule(
              queryNanos, () -> assertDoesNotThrow(() -> method.invoke(database, arguments)));
          return null;
        };
    return (Database)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Database.class}, handler);
  }

  private Replica replica(int number) {
    SimNode node = processes.get(number);
    Environment environment =
        Environment.on(
            node, () -> 1_800_000_000_000_000L + world.nowNanos() / 1_000, world.newRandom());
    Replica replica =
        BuiltInReplica.of(
            node.self().name(), environment, StoreLimits.DEFAULT, metrics.get(number));
    var _ = new FeedServer(node, node, replica, Metrics.NONE);
    var _ =
        new HomeServer(
            node, node, slowed(replica, node), Metrics.NONE, HomeLimits.DEFAULT, _ -> {});
    return replica;
  }

  private List<Double> databaseReads() {
    return metrics.stream().map(one -> one.value("tidemark_db_reads_total")).toList();
  }

  private long write(String sql) {
    Pending<WriteOutcome> outcome = new Pending<>();
    List<Write.Step> steps = List.of(new Write.Step(Scene.call(sql), List.of()));
    cache.write(
        new Write(new UUID(0, ++writes), 0, 0, List.of(), steps, Write.Ending.COMMIT), 0, outcome);
    return await(outcome).label();
  }

  private String read(int id, long token) {
    Pending<ReadResult> result = new Pending<>();
    Call call = Scene.call("SELECT id FROM t WHERE id = " + id);
    cache.read(new Read(call, token, Read.MAX_STALENESS_NANOS, 0), 0, result);
    return Scene.text(await(result));
  }

  private <T> T await(Pending<T> pending) {
    assertTrue(world.runUntil(() -> pending.value != null, 5 * Scheduler.SECONDS));
    return pending.value;
  }
}
