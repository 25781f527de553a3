package tidemark.simulator;

import static tidemark.core.Scheduler.MILLIS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.commit.BuiltInReplica;
import tidemark.cache.CacheNode;
import tidemark.feed.FeedFault;
import tidemark.feed.FeedServer;
import tidemark.feed.SiteFeed;
import tidemark.home.HomeServer;
import tidemark.net.Peer;
import tidemark.origin.Backend;
import tidemark.origin.Database;
import tidemark.origin.HandedOverBackend;
import tidemark.simulator.wire.SimulatedPort;
import tidemark.store.files.Backups;
import tidemark.store.replica.Replica;
import tidemark.store.rows.Environment;
import tidemark.store.rows.MemoryStorage;
import tidemark.store.rows.Workers;
import tidemark.testkit.Links;
import tidemark.testkit.RecordedMetrics;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** The machines of a run, each of which runs the shipped code of a replica or a cache. */
final class Cluster {
  /** What outlasts the processes of one replica. */
  private static final class DatabaseMachine {
    MemoryStorage disk = new MemoryStorage();
    Consensus.@Nullable Member member;
    @Nullable FeedServer feed;

    /** Of the next process's random numbers, if they are to repeat an earlier one's. */
    @Nullable Long seed;
  }

  private record Backup(MemoryStorage storage, long ts) {}

  private final World world;
  private final Scenario scenario;
  private final Ledger ledger;
  private final Diary diary;
  private final Consumer<UUID> onRunning;
  private final RandomGenerator random;
  private final List<Peer> replicas = new ArrayList<>();
  private final List<Peer> caches = new ArrayList<>();
  private final Map<Peer, DatabaseMachine> machines = new LinkedHashMap<>();
  private final Map<Peer, Endpoint> endpoints = new HashMap<>();
  private final Map<Peer, Long> clockErrorsMicros = new HashMap<>();
  private final Map<String, FeedFault> feedFaults = new TreeMap<>();
  private final RecordedMetrics metrics = new RecordedMetrics();
  private final CacheDisks disks;
  private Consensus consensus;
  private long workerDelayNanos = MILLIS;
  private @Nullable Backup backup;
  private boolean hasSnapshotOfMemory;

  Cluster(World world, Scenario scenario, Ledger ledger, Diary diary, Consumer<UUID> onRunning) {
    this.onRunning = onRunning;
    this.world = world;
    this.scenario = scenario;
    this.ledger = ledger;
    this.diary = diary;
    random = world.newRandom();
    disks = new CacheDisks(scenario, world.newRandom());
    consensus =
        new Consensus(
            world,
            diary,
            scenario.replicas(),
            scenario.store(),
            new MemoryStorage(),
            ledger::onFrame);
    for (int i = 1; i <= scenario.replicas(); i++) {
      replicas.add(new Peer("db-" + i, Links.HOME, "db-" + i));
      machines.put(replicas.getLast(), new DatabaseMachine());
    }
    for (Scenario.Site site : scenario.sites()) {
      world.links().setRoundTrip(site.name(), site.roundTripNanos());
      int hosts = Math.max(2, site.nodes() / 10);
      for (int i = 1; i <= site.nodes(); i++) {
        String address = "%s-host-%d:%d".formatted(site.name(), i % hosts, i);
        caches.add(new Peer(site.name() + "-" + i, site.name(), address));
      }
    }
    replicas.forEach(this::start);
    caches.forEach(this::start);
  }

  List<Peer> replicas() {
    return replicas;
  }

  List<Peer> caches() {
    return caches;
  }

  CacheDisks disks() {
    return disks;
  }

  /** The counters of all processes, added together. */
  RecordedMetrics metrics() {
    return metrics;
  }

  /** The machine's latest process, which may be dead. */
  Endpoint endpoint(Peer peer) {
    return Objects.requireNonNull(endpoints.get(peer));
  }

  Endpoint anyEndpoint(RandomGenerator choice) {
    List<Peer> peers = choice.nextInt(10) == 0 ? replicas : caches;
    return endpoint(peers.get(choice.nextInt(peers.size())));
  }

  Peer leader() {
    return consensus.leaderAmong(replicas);
  }

  /** Does nothing if the machine has a process. */
  void start(Peer peer) {
    if (endpoints.containsKey(peer) && endpoint(peer).node().isAlive()) {
      return;
    }
    SimNode node = world.start(peer);
    node.stepWallClock(clockErrorsMicros.getOrDefault(peer, 0L));
    DatabaseMachine machine = machines.get(peer);
    endpoints.put(peer, machine == null ? startCache(node) : startReplica(node, machine));
  }

  /** What a replica has applied is lost in a crash, unless it was flushed. */
  void flush(Peer replica) {
    DatabaseMachine machine = machine(replica);
    if (machine.member != null && endpoint(replica).node().isAlive()) {
      machine.disk = machine.member.storage().copy();
    }
  }

  void wipe(Peer replica) {
    machine(replica).disk = new MemoryStorage();
  }

  /** Sets how long work off a replica's main threads may take. */
  void setWorkerDelay(long nanos) {
    workerDelayNanos = nanos;
  }

  void shiftClock(Peer peer, long micros) {
    clockErrorsMicros.merge(peer, micros, Long::sum);
    endpoint(peer).node().stepWallClock(micros);
  }

  void setFeedFault(String site, FeedFault fault) {
    feedFaults.put(site, fault);
    for (DatabaseMachine machine : machines.values()) {
      Objects.requireNonNull(machine.feed).setFault(site, fault);
    }
  }

  /** A backup is taken from a running database. */
  void backUp() {
    if (!ledger.awaitsNewHistory()) {
      backup = new Backup(consensus.backup(), ledger.closedTs());
    }
  }

  /** Kills every replica, and leaves the backup on its disk. Says whether there was one to use. */
  boolean restore() {
    if (backup == null) {
      return false;
    }
    replicas.forEach(peer -> endpoint(peer).node().kill());
    MemoryStorage restored = backup.storage;
    Backups.beginNewHistory(restored, ledger.closedTs());
    ledger.restoreTo(backup.ts);
    backup = null;
    startLogFrom(restored);
    return true;
  }

  /**
   * Restarts a lone replica, and gives the way back to that moment. Its disk, its clock and its
   * random numbers are all the memory that it has then, so it will open the same epoch again.
   */
  Runnable snapshotMemory(Peer replica) {
    endpoint(replica).node().kill();
    hasSnapshotOfMemory = true;
    MemoryStorage disk = consensus.backup();
    long ts = ledger.closedTs();
    long nanos = world.nowNanos();
    long seed = random.nextLong();
    Runnable resume =
        () -> {
          endpoint(replica).node().kill();
          shiftClock(replica, (nanos - world.nowNanos()) / 1000);
          ledger.undoAfter(ts);
          startLogFrom(disk);
          machine(replica).seed = seed;
          start(replica);
          machine(replica).seed = null;
        };
    resume.run();
    return resume;
  }

  private void startLogFrom(MemoryStorage storage) {
    machines.values().forEach(machine -> machine.disk = storage);
    consensus =
        new Consensus(
            world, diary, scenario.replicas(), scenario.store(), storage, ledger::onFrame);
  }

  private DatabaseMachine machine(Peer replica) {
    return Objects.requireNonNull(machines.get(replica));
  }

  private Endpoint startCache(SimNode node) {
    RandomGenerator own = world.newRandom();
    SiteFeed feed = new SiteFeed(node, node, replicas, own, metrics, scenario.feed());
    Executor workers = task -> node.schedule(own.nextLong(workerDelayNanos), task);
    CacheNode cache =
        new CacheNode(node, workers, node, feed, own, metrics, scenario.cache(), disks.mount(node));
    return serve(node, cache, feed);
  }

  private Endpoint serve(SimNode node, Backend own, @Nullable SiteFeed feed) {
    Backend backend =
        new WatchedBackend(world, ledger, node, feed == null ? () -> 0 : feed::recoveredWatermark)
            .around(new HandedOverBackend(own, node, node));
    return new Endpoint(node, backend, new SimulatedPort(node, backend, world.newRandom()), feed);
  }

  private Endpoint startReplica(SimNode node, DatabaseMachine machine) {
    Workers workers = task -> node.schedule(random.nextLong(workerDelayNanos), task);
    Environment environment =
        new Environment(
            node,
            new SerialThread(node, () -> random.nextLong(MILLIS / 2)),
            task -> node.schedule(random.nextLong(MILLIS), task),
            workers,
            task -> node.schedule(random.nextLong(MILLIS), task),
            workers,
            workers,
            node::wallMicros,
            node::nowNanos,
            machine.seed == null ? world.newRandom() : new SplittableRandom(machine.seed));
    Replica replica = BuiltInReplica.of(node.self().name(), environment, scenario.store(), metrics);
    machine.member = consensus.join(node, replica, machine.disk.copy());
    machine.feed = new FeedServer(node, node, replica, metrics, scenario.feed());
    if (!hasSnapshotOfMemory) {
      // A false alarm would stop a real database for good.
      machine.feed.watchForSetBack(
          cache -> {
            throw Promise.SERVICE_RETURNS.broken(cache + " makes home think that it has gone back");
          });
    }
    feedFaults.forEach(machine.feed::setFault);
    Database watched = new WatchedDatabase(replica, node, onRunning);
    HomeServer server =
        new HomeServer(node, node, watched, metrics, scenario.home(), machine.feed::hurry);
    return serve(node, server.backend(replicas, world.newRandom()), null);
  }
}
