package tidemark.simulator.capacity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import tidemark.builtin.database.MemoryDatabase;
import tidemark.cache.CacheNode;
import tidemark.cache.fetch.CacheSettings;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Rows;
import tidemark.core.Scheduler;
import tidemark.feed.FeedServer;
import tidemark.feed.SiteFeed;
import tidemark.home.HomeLimits;
import tidemark.home.HomeServer;
import tidemark.net.Peer;
import tidemark.origin.Database;
import tidemark.origin.Read;
import tidemark.origin.Write;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.store.rows.Environment;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.Workers;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/**
 * One run. Two sites send reads that must go home, at 70% of what it can do. One of them then sends
 * more, up to three times its capacity, for a while. The clients do not slow down, and give up
 * after a time.
 */
public final class Spike {
  private static final int WARM_SECONDS = 3;
  private static final int SPIKE_SECONDS = 15;
  private static final int SETTLING_SECONDS = 5;
  private static final int AFTER_SECONDS = 3;
  private static final int ALL_SECONDS =
      WARM_SECONDS + SPIKE_SECONDS + SETTLING_SECONDS + AFTER_SECONDS;
  private static final int WORKERS = 4;

  /** What home runs short of. */
  public enum Bottleneck {
    WORKERS,
    THREAD
  }

  /**
   * How it went, in shares. Each leaves out the first 5 s after the load has changed.
   *
   * @param before of the reads before the spike, those answered
   * @param useful of home's capacity during the spike, what went into answers that were in time
   * @param quietSite of the other site's reads during the spike, those answered
   * @param after of the reads after the spike, those answered
   */
  public record Outcome(double before, double useful, double quietSite, double after) {}

  private final class Site {
    final List<CacheNode> caches = new ArrayList<>();
    final int[] offered = new int[ALL_SECONDS];
    final int[] answered = new int[ALL_SECONDS];
    double due;

    Site(String name, long roundTripNanos, Peer home) {
      world.links().setRoundTrip(name, roundTripNanos);
      for (int i = random.nextInt(1, 4); i > 0; i--) {
        SimNode node = world.start(name + "-" + i, name);
        SiteFeed feed = new SiteFeed(node, node, List.of(home), world.newRandom(), Metrics.NONE);
        CacheSettings settings = new CacheSettings(1 << 20, Set.of(), Set.of(), false);
        caches.add(
            new CacheNode(node, node, node, feed, world.newRandom(), Metrics.NONE, settings, null));
      }
    }

    void sendForAMillisecond(int second, double perSecond) {
      for (due += perSecond / 1_000; due >= 1; due--) {
        long untilNanos = world.nowNanos() + patienceNanos;
        BooleanSupplier isWanted = () -> world.nowNanos() < untilNanos;
        offered[second]++;
        Call call = call("SELECT id FROM t WHERE id = $1", random.nextLong(1 << 30));
        caches
            .get(random.nextInt(caches.size()))
            .read(
                new Read(call, 0, Read.MAX_STALENESS_NANOS, 0),
                0,
                Reply.of(
                    _ -> answered[second] += isWanted.getAsBoolean() ? 1 : 0, _ -> {}, isWanted));
      }
    }
  }

  private final World world;
  private final RandomGenerator random;
  private final int capacity;
  private final long patienceNanos;
  private final Site loud;
  private final Site quiet;

  private Spike(long seed, Bottleneck bottleneck) {
    world = new World(seed);
    random = world.newRandom();
    boolean byThread = bottleneck == Bottleneck.THREAD;
    capacity = byThread ? random.nextInt(2_000, 3_000) : random.nextInt(100, 1_000);
    patienceNanos = random.nextLong(1_000, 5_000) * Scheduler.MILLIS;

    SimNode process = world.start("db-1", "home");
    BusyNode home = new BusyNode(process, byThread ? Scheduler.SECONDS / capacity : 0);
    Workers readers =
        new BusyWorkers(process, WORKERS, byThread ? 1 : WORKERS * Scheduler.SECONDS / capacity);
    Workers others = process::execute;
    Environment environment =
        new Environment(
            home,
            process,
            process,
            others,
            readers,
            others,
            process,
            process::wallMicros,
            process::nowNanos,
            world.newRandom());
    Database database =
        MemoryDatabase.start("db-1", environment, StoreLimits.DEFAULT, Metrics.NONE);
    FeedServer feed = new FeedServer(home, home, database, Metrics.NONE);
    var _ = new HomeServer(home, home, database, Metrics.NONE, HomeLimits.DEFAULT, feed::hurry);
    world.runFor(Scheduler.SECONDS);
    List<Write.Step> create =
        List.of(new Write.Step(call("CREATE TABLE t (id int PRIMARY KEY)"), List.of()));
    database.write(
        new Write(new UUID(0, 1), 0, 0, List.of(), create, Write.Ending.COMMIT),
        database.closedTs(),
        Reply.of(_ -> {}, _ -> {}));

    loud = new Site("loud", random.nextLong(80, 251) * Scheduler.MILLIS, home.self());
    quiet = new Site("quiet", random.nextLong(80, 251) * Scheduler.MILLIS, home.self());
    world.runFor(4 * Scheduler.SECONDS);
  }

  public static Outcome run(long seed, Bottleneck bottleneck) {
    return new Spike(seed, bottleneck).run();
  }

  private Outcome run() {
    int spikeEnd = WARM_SECONDS + SPIKE_SECONDS;
    for (int millis = 0; millis < 1_000 * ALL_SECONDS; millis++) {
      int second = millis / 1_000;
      loud.sendForAMillisecond(
          second, capacity * (second >= WARM_SECONDS && second < spikeEnd ? 2.8 : 0.5));
      quiet.sendForAMillisecond(second, capacity * 0.2);
      world.runFor(Scheduler.MILLIS);
    }
    world.runFor(patienceNanos);

    int settled = WARM_SECONDS + SETTLING_SECONDS;
    double useful = sum(loud.answered, settled, spikeEnd) + sum(quiet.answered, settled, spikeEnd);
    return new Outcome(
        answeredShare(0, WARM_SECONDS - 1),
        useful / capacity / (spikeEnd - settled),
        sum(quiet.answered, settled, spikeEnd) / sum(quiet.offered, settled, spikeEnd),
        answeredShare(spikeEnd + SETTLING_SECONDS, ALL_SECONDS));
  }

  private double answeredShare(int from, int to) {
    return (sum(loud.answered, from, to) + sum(quiet.answered, from, to))
        / (sum(loud.offered, from, to) + sum(quiet.offered, from, to));
  }

  private static double sum(int[] counts, int from, int to) {
    return Arrays.stream(counts, from, to).sum();
  }

  private static Call call(String sql, Object... arguments) {
    return new Call(new Shape(sql, List.of()), Rows.encode(arguments), "UTC", 0);
  }
}
