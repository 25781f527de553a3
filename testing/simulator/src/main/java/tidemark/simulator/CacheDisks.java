package tidemark.simulator;

import static tidemark.core.Scheduler.MILLIS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.disk.DiskSettings;
import tidemark.disk.memory.MemoryDisk;
import tidemark.net.Peer;
import tidemark.testkit.SimNode;

/** The caches' disks, which outlast their processes, and what can go wrong with them. */
final class CacheDisks {
  private final Scenario scenario;
  private final RandomGenerator random;
  private final Map<Peer, MemoryDisk> disks = new HashMap<>();
  private final Map<Peer, Long> delaysNanos = new HashMap<>();

  /** What any disk has held at some time, perhaps in another history. */
  private final List<MemoryDisk> copies = new ArrayList<>();

  CacheDisks(Scenario scenario, RandomGenerator random) {
    this.scenario = scenario;
    this.random = random;
  }

  /** For a new process, which finds some of the last one's writes lost. */
  @Nullable DiskSettings mount(SimNode node) {
    if (scenario.diskBytes() == 0) {
      return null;
    }
    MemoryDisk disk = of(node.self());
    disk.crash(random);
    LongSupplier delay = () -> random.nextLong(delaysNanos.getOrDefault(node.self(), MILLIS));
    return new DiskSettings(
        disk,
        new SerialThread(node, delay),
        task -> node.schedule(delay.getAsLong(), task),
        task -> node.schedule(delay.getAsLong(), task),
        random.nextInt(4) == 0 ? 4_000 : 1 << 20);
  }

  void copy(Peer cache) {
    copies.add(of(cache).copy());
  }

  /** Gives a dead cache an old copy of some disk. */
  void swap(Peer cache) {
    copy(cache);
    disks.put(cache, copies.get(random.nextInt(copies.size())).copy());
  }

  Runnable damage(Peer cache) {
    of(cache).damage(random, 4);
    return () -> {};
  }

  Runnable fill(Peer cache) {
    MemoryDisk disk = of(cache);
    disk.setFull(true);
    return () -> disk.setFull(false);
  }

  Runnable slow(Peer cache) {
    delaysNanos.put(cache, random.nextLong(20, random.nextBoolean() ? 200 : 6_000) * MILLIS);
    return () -> delaysNanos.remove(cache);
  }

  private MemoryDisk of(Peer cache) {
    return disks.computeIfAbsent(cache, _ -> new MemoryDisk(scenario.diskBytes()));
  }
}
