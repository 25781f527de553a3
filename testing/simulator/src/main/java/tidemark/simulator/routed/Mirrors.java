package tidemark.simulator.routed;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.postgres.mirror.SlotHold;
import tidemark.simulator.Diary;
import tidemark.simulator.postgres.Postgres;
import tidemark.store.election.Election;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RemoteUpstream;
import tidemark.store.intake.SlotSight;
import tidemark.store.intake.Upstream;
import tidemark.store.replica.Replica;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** The home nodes' copies of the mirror, under the shipped election, and their disks. */
final class Mirrors {
  /** The store's intake blocks at 16, on a monitor that the simulator cannot hand on. */
  private static final int MAX_IN_FLIGHT = 6;

  private final World world;
  private final Diary diary;
  private final List<Peer> members;
  private final Map<Peer, SimulatedCopy.Disk> disks = new HashMap<>();
  private final Map<Peer, SimulatedCopy.Disk> oldDisks = new HashMap<>();
  private final Map<SimNode, Replica> replicas = new LinkedHashMap<>();
  private final Map<SimNode, Intake> intakes = new HashMap<>();
  private final Map<Peer, Long> stalledUntilNanos = new HashMap<>();

  Mirrors(World world, Diary diary, List<Peer> members) {
    this.world = world;
    this.diary = diary;
    this.members = members;
  }

  /** Whether the threads of the node's mirror may run. */
  boolean hasRoom(SimNode node) {
    Intake intake = intakes.get(node);
    return intake == null || intake.batchesInFlight() < MAX_IN_FLIGHT;
  }

  Replica start(
      SimNode node, SlotHold slot, Upstream mirror, Function<Upstream, Replica> newReplica) {
    RemoteUpstream upstream =
        new Located(
            slot,
            intake -> {
              intakes.put(node, intake);
              return mirror.follow(intake);
            });
    Replica replica = newReplica.apply(upstream);
    replicas.put(node, replica);
    RandomGenerator random = world.newRandom();
    SimulatedCopy.Disk disk = disk(node.self());
    node.schedule(
        random.nextLong(3 * Scheduler.SECONDS), () -> oldDisks.put(node.self(), disk.copy()));
    Executor applier = new Applying(node, random);
    new Election(
            new Election.Means(node, applier, node, random.nextBoolean() ? 4 << 10 : 1 << 20),
            node,
            () -> members,
            replica,
            new SimulatedCopy(node, disk, replica, diary, random),
            upstream,
            random)
        .start();
    return replica;
  }

  /** Of those that believe that they lead, the one with the latest seal; or else the first. */
  Peer leader() {
    return replicas.entrySet().stream()
        .filter(each -> each.getKey().isAlive())
        .filter(each -> each.getKey().self().name().equals(each.getValue().leader()))
        .max(Comparator.comparingLong(each -> each.getValue().closedTs()))
        .map(each -> each.getKey().self())
        .orElse(members.getFirst());
  }

  long closedTs(Peer peer) {
    return replicas.entrySet().stream()
        .filter(each -> each.getKey().self().equals(peer))
        .mapToLong(each -> each.getValue().closedTs())
        .reduce(0, (_, later) -> later);
  }

  /** The nodes that run, and do not answer from their rows or have not reached a timestamp. */
  List<String> hindered(long ts) {
    return replicas.entrySet().stream()
        .filter(each -> each.getKey().isAlive())
        .filter(
            each ->
                each.getValue().obstacle() != null
                    || each.getValue().history() == null
                    || each.getValue().closedTs() < ts)
        .map(each -> each.getKey().self().name() + ": " + each.getValue().obstacle())
        .toList();
  }

  void losePower(Peer peer) {
    disk(peer).losePower();
  }

  void wipe(Peer peer) {
    disks.remove(peer);
  }

  void setBack(Peer peer) {
    disks.put(peer, oldDisks.getOrDefault(peer, disk(peer)).copy());
  }

  void stallDisk(Peer peer, long nanos) {
    stalledUntilNanos.put(peer, world.nowNanos() + nanos);
  }

  private SimulatedCopy.Disk disk(Peer peer) {
    return disks.computeIfAbsent(peer, _ -> new SimulatedCopy.Disk());
  }

  /** The thread that waits for the disk. */
  private final class Applying implements Executor {
    private final SimNode node;
    private final RandomGenerator random;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    Applying(SimNode node, RandomGenerator random) {
      this.node = node;
      this.random = random;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      node.schedule(
          random.nextLong(random.nextInt(50) == 0 ? 100 * Scheduler.MILLIS : Scheduler.MILLIS),
          this::runNext);
    }

    private void runNext() {
      if (world.nowNanos() < stalledUntilNanos.getOrDefault(node.self(), 0L)) {
        node.schedule(50 * Scheduler.MILLIS, this::runNext);
      } else {
        tasks.remove().run();
      }
    }
  }

  private record Located(SlotHold slot, Upstream mirror) implements RemoteUpstream {
    @Override
    public Upstream.Follower follow(Intake intake) {
      return mirror.follow(intake);
    }

    @Override
    public void lookAtSlot(Consumer<SlotSight> then) {
      slot.look(then);
    }

    @Override
    public String database() {
      return Postgres.DATABASE;
    }

    @Override
    public List<String> hosts() {
      return List.of("model");
    }

    @Override
    public String server() {
      return "";
    }
  }
}
