package tidemark.simulator;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tidemark.feed.FeedFault;
import tidemark.net.Peer;
import tidemark.testkit.SimNode;
import tidemark.testkit.Weather;
import tidemark.testkit.World;

/**
 * Strikes the cluster at random, and undoes each fault a while later. Each run draws its own few
 * kinds of fault, since a rare bug needs one kind many times over more often than it needs all.
 */
final class Faults {
  private enum Kind {
    KILL_CACHE,
    KILL_SITE,
    SWAP_DISK,
    DAMAGE_DISK,
    FILL_DISK,
    SLOW_DISK,
    PAUSE_CACHE,
    CUT_CACHE,
    CUT_SITE,
    /** Outlasts the time in which a pipeline must be answered. */
    CUT_SITE_FOR_LONG,
    KILL_REPLICA,
    WIPE_REPLICA,
    POWER_LOSS,
    PAUSE_REPLICA,
    CUT_REPLICA,
    SPLIT_REPLICAS,
    BAD_WEATHER,
    THIN_LINK,
    SLOW_PARTITIONS,
    LAG_PARTITIONS,
    STALL_LOG,
    CLOCK_JUMP,
    CACHE_CLOCK_JUMP,
    FREEZE_CACHE,
    FREEZE_REPLICA,
    RESTORE
  }

  private static final Weather FAIR_INSIDE = new Weather(0, 0, 0, MILLIS / 2);
  private static final Weather FAIR_BETWEEN = new Weather(0.001, 0, 0, 2 * MILLIS);

  private final World world;
  private final Scenario scenario;
  private final Cluster cluster;
  private final Diary diary;
  private final RandomGenerator random;
  private final List<Kind> kinds = new ArrayList<>();
  private final Map<Long, Runnable> pendingUndos = new TreeMap<>();
  private long strikes;
  private boolean ended;

  Faults(World world, Scenario scenario, Cluster cluster, Diary diary) {
    this.world = world;
    this.scenario = scenario;
    this.cluster = cluster;
    this.diary = diary;
    random = world.newRandom();
    for (int i = random.nextInt(1, 9); i > 0; i--) {
      kinds.add(pick(List.of(Kind.values())));
    }
    calm();
  }

  void start() {
    cluster.setWorkerDelay(scenario.workerDelayNanos());
    if (kinds.contains(Kind.RESTORE)) {
      cluster.backUp();
    }
    strikeLater();
  }

  /** Undoes everything. Wrong clocks stay wrong, and the caches stay as they were left. */
  void end() {
    ended = true;
    cluster.setWorkerDelay(MILLIS);
    diary.note("faults ended", () -> "");
    List.copyOf(pendingUndos.keySet()).forEach(this::undo);
  }

  private void strikeLater() {
    world.after(
        (long) (random.nextExponential() * scenario.faultGapNanos()),
        () -> {
          if (!ended) {
            strike(pick(kinds));
            strikeLater();
          }
        });
  }

  private void strike(Kind kind) {
    Peer cache = someCache();
    Peer replica = random.nextInt(3) == 0 ? pick(cluster.replicas()) : cluster.leader();
    long lastsNanos =
        kind == Kind.CUT_SITE_FOR_LONG
            ? 8 * SECONDS
            : random.nextLong(random.nextBoolean() ? SECONDS : 6 * SECONDS);
    diary.note(
        "fault " + kind,
        () -> "%s or %s, for %d ms".formatted(cache.name(), replica.name(), lastsNanos / MILLIS));
    if (random.nextBoolean()) {
      cluster.flush(pick(cluster.replicas()));
    }
    cluster.disks().copy(cache);
    long id = ++strikes;
    pendingUndos.put(id, apply(kind, cache, replica));
    world.after(lastsNanos, () -> undo(id));
  }

  private void undo(long id) {
    Runnable undo = pendingUndos.remove(id);
    if (undo != null) {
      undo.run();
    }
  }

  private Runnable apply(Kind kind, Peer cache, Peer replica) {
    String site = cache.site();
    return switch (kind) {
      case KILL_CACHE -> kill(List.of(cache));
      case KILL_SITE ->
          kill(cluster.caches().stream().filter(one -> one.site().equals(site)).toList());
      case SWAP_DISK -> swapDisk(cache);
      case DAMAGE_DISK -> cluster.disks().damage(cache);
      case FILL_DISK -> cluster.disks().fill(cache);
      case SLOW_DISK -> cluster.disks().slow(cache);
      case PAUSE_CACHE -> pause(cache, SimNode::pause);
      case FREEZE_CACHE -> pause(cache, SimNode::freeze);
      case CUT_CACHE -> cut((inside, outside) -> inside.equals(cache) && !outside.equals(cache));
      case CUT_SITE, CUT_SITE_FOR_LONG ->
          cut((inside, outside) -> inside.site().equals(site) && !outside.site().equals(site));
      case KILL_REPLICA -> kill(List.of(replica));
      case WIPE_REPLICA -> wipe(replica);
      case POWER_LOSS -> kill(cluster.replicas());
      case PAUSE_REPLICA -> pause(replica, SimNode::pause);
      case FREEZE_REPLICA -> pause(replica, SimNode::freeze);
      case CUT_REPLICA ->
          cut((inside, outside) -> inside.equals(replica) && !outside.equals(replica));
      case SPLIT_REPLICAS ->
          cut(
              (inside, outside) ->
                  inside.equals(replica)
                      && !outside.equals(replica)
                      && cluster.replicas().contains(outside));
      case BAD_WEATHER -> badWeather();
      case THIN_LINK -> {
        world.links().setCapacity(site, random.nextLong(1_000, 8_000));
        yield () -> world.links().setCapacity(site, Long.MAX_VALUE);
      }
      case SLOW_PARTITIONS -> feedFault(site, new FeedFault(somePartitions(), 0, false));
      case LAG_PARTITIONS -> feedFault(site, new FeedFault(0, somePartitions(), false));
      case STALL_LOG -> feedFault(site, new FeedFault(0, 0, true));
      case CLOCK_JUMP -> {
        cluster.shiftClock(replica, random.nextLong(-600_000_000, 600_000_000));
        yield () -> {};
      }
      case CACHE_CLOCK_JUMP -> {
        // Far enough that it cannot cancel a freeze, which no node could notice at once.
        cluster.shiftClock(cache, random.nextLong(60_000_000, 600_000_000) * pick(List.of(-1, 1)));
        yield () -> {};
      }
      case RESTORE -> restore();
    };
  }

  /** Half the time a relay, if the site has one. */
  private Peer someCache() {
    Peer cache = pick(cluster.caches());
    Peer relay = Objects.requireNonNull(cluster.endpoint(cache).feed()).relay();
    return relay != null && random.nextBoolean() ? relay : cache;
  }

  /** Tables here have few keys, so one partition would seldom hold any of them. */
  private long somePartitions() {
    return random.longs(3).reduce(-1, (some, others) -> some & others);
  }

  private Runnable kill(List<Peer> peers) {
    Consumer<SimNode> how = random.nextBoolean() ? SimNode::kill : SimNode::powerOff;
    peers.forEach(peer -> how.accept(cluster.endpoint(peer).node()));
    return () -> peers.forEach(cluster::start);
  }

  private Runnable swapDisk(Peer cache) {
    Runnable restart = kill(List.of(cache));
    cluster.disks().swap(cache);
    return restart;
  }

  private Runnable wipe(Peer replica) {
    Runnable restart = kill(List.of(replica));
    cluster.wipe(replica);
    return restart;
  }

  private Runnable pause(Peer peer, Consumer<SimNode> how) {
    SimNode node = cluster.endpoint(peer).node();
    how.accept(node);
    return node::resume;
  }

  /** Outward, inward or both. */
  private Runnable cut(BiPredicate<Peer, Peer> insideAndOutside) {
    int ways = random.nextInt(4);
    return world
        .links()
        .cut(
            (from, to) ->
                (ways != 0 && insideAndOutside.test(from, to))
                    || (ways != 1 && insideAndOutside.test(to, from)));
  }

  private Runnable badWeather() {
    world.links().setWeather(weather(20 * MILLIS), weather(1500 * MILLIS));
    return this::calm;
  }

  private Weather weather(long maxJitterNanos) {
    return new Weather(
        random.nextDouble(0.2),
        random.nextDouble(0.1),
        random.nextDouble(0.3),
        random.nextLong(random.nextBoolean() ? maxJitterNanos : maxJitterNanos / 20));
  }

  private void calm() {
    world.links().setWeather(FAIR_INSIDE, FAIR_BETWEEN);
  }

  private Runnable feedFault(String site, FeedFault fault) {
    cluster.setFeedFault(site, fault);
    return () -> cluster.setFeedFault(site, FeedFault.NONE);
  }

  private Runnable restore() {
    if (cluster.restore()) {
      diary.count("restores", 1);
    } else {
      cluster.backUp();
    }
    return () -> cluster.replicas().forEach(cluster::start);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
