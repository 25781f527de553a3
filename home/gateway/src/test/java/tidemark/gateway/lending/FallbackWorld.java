package tidemark.gateway.lending;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import tidemark.net.Peer;
import tidemark.passthrough.tunnel.HomeEnd;
import tidemark.passthrough.tunnel.SiteEnd;
import tidemark.passthrough.wire.Note.Need;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/**
 * The real queue, limit and rations between two sites and a model of PostgreSQL. Its cores are
 * shared equally among the reads, the application's writes and the WAL sender. Clients do not slow
 * down, and all their reads fall back while the mirror is over 2 s behind.
 */
final class FallbackWorld {
  static final double WRITING_CORES = 0.7;

  /** What the WAL sender needs of a core to keep up. */
  private static final double SENDER_CORES = 0.25;

  private static final long STEP_NANOS = MILLIS / 4;
  private static final int READS_A_MILLISECOND = 4;
  private static final int POOL_SIZE = 500;
  private static final long[] ROUND_TRIP_NANOS = {80 * MILLIS, 250 * MILLIS};

  static final class Counts {
    final int[] servedBySite = new int[2];
    int refusedAtSite;
    int shedAtHome;

    int served() {
      return servedBySite[0] + servedBySite[1];
    }
  }

  private static final class Read implements WaitQueue.Waiter {
    final int siteNumber;
    double leftNanos;

    Read(int siteNumber, double costNanos) {
      this.siteNumber = siteNumber;
      leftNanos = costNanos;
    }

    @Override
    public String site() {
      return "site" + siteNumber;
    }

    @Override
    public Need need() {
      return Need.FALLBACK;
    }

    @Override
    public int topic() {
      return 0;
    }

    @Override
    public boolean isHeldBack() {
      return false;
    }
  }

  final ReadLimit limit;

  private final World world;
  private final RandomGenerator random;
  private final SimNode home;
  private final WaitQueue<Read> queue;
  private final List<Read> running = new ArrayList<>();
  private final int cores;
  private final long readNanos;
  private Counts counts = new Counts();
  private double lagNanos;
  private boolean isStalled;

  /**
   * @param feelsDelay false to have the limit see no delay, as if there were no limit
   */
  FallbackWorld(long seed, int cores, long readNanos, boolean feelsDelay) {
    this.cores = cores;
    this.readNanos = readNanos;
    world = new World(seed);
    random = world.newRandom();
    home = world.start("db-1", "home");
    limit =
        new ReadLimit(
            home, feelsDelay ? this::probe : then -> then.accept(0), () -> (long) lagNanos);
    queue = new WaitQueue<>(home, limit, () -> POOL_SIZE, () -> 0, _ -> 0);
    var _ =
        new HomeEnd(
            home,
            home,
            random,
            queue::grant,
            (_, _) -> {
              throw new AssertionError("only pings cross");
            });
    home.repeat(STEP_NANOS, this::work);
    home.repeat(50 * MILLIS, () -> queue.review().forEach(this::shed));
    for (int site = 0; site < ROUND_TRIP_NANOS.length; site++) {
      startSite(site);
    }
    world.runFor(SECONDS);
  }

  private void startSite(int site) {
    world.links().setRoundTrip("site" + site, ROUND_TRIP_NANOS[site]);
    SimNode node = world.start("cache" + site, "site" + site);
    Peer replica = home.self();
    SiteEnd tunnel = new SiteEnd(node, node, List.of(replica), () -> replica, random, () -> {});
    tunnel.setWanted(true);
    node.repeat(
        MILLIS / READS_A_MILLISECOND,
        () -> {
          if (sitesAreLocal()) {
            return;
          }
          if (tunnel.admit(Need.FALLBACK)) {
            Read read = new Read(site, (double) readNanos * random.nextExponential());
            home.schedule(ROUND_TRIP_NANOS[site] / 2, () -> queue.add(read, home.nowNanos()));
          } else {
            counts.refusedAtSite++;
          }
        });
  }

  /** A process that wakes waits for a slice of those that outnumber the cores. */
  private void probe(LongConsumer then) {
    double excess = Math.max(0, runnable() + 1 - cores) / cores;
    long delayNanos = (long) (3 * MILLIS * excess * random.nextExponential());
    home.schedule(delayNanos, () -> then.accept(delayNanos));
  }

  private double runnable() {
    return running.size() + WRITING_CORES + (isStalled ? 0 : lagNanos > 0 ? 1 : SENDER_CORES);
  }

  private void work() {
    double share = Math.min(1, cores / runnable());
    double sent = isStalled ? 0 : share / SENDER_CORES;
    lagNanos = Math.max(0, lagNanos + STEP_NANOS * (1 - sent));
    for (Read read : List.copyOf(running)) {
      read.leftNanos -= STEP_NANOS * share;
      if (read.leftNanos <= 0) {
        running.remove(read);
        queue.onEnd(WaitQueue.Line.of(read));
        counts.servedBySite[read.siteNumber]++;
      }
    }
    for (Read next; (next = queue.next()) != null; ) {
      queue.remove(next);
      queue.onStart(WaitQueue.Line.of(next));
      queue.onServed(next.need());
      running.add(next);
    }
  }

  private void shed(Read read) {
    queue.remove(read);
    counts.shedAtHome++;
  }

  boolean sitesAreLocal() {
    return lagNanos < 2 * SECONDS;
  }

  Counts stall(long nanos) {
    isStalled = true;
    Counts during = count(nanos);
    isStalled = false;
    return during;
  }

  void runFor(long nanos) {
    world.runFor(nanos);
  }

  Counts count(long nanos) {
    counts = new Counts();
    world.runFor(nanos);
    return counts;
  }
}
