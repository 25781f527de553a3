package tidemark.simulator.routed;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.simulator.Diary;
import tidemark.store.election.OwnCopy;
import tidemark.store.election.Point;
import tidemark.store.replica.Replica;
import tidemark.store.rows.MemoryStorage;
import tidemark.store.rows.Storage;
import tidemark.store.rows.StorageKeys;
import tidemark.store.state.ReplicatedLog;
import tidemark.testkit.SimNode;

/** One process's use of a home node's simulated disk. */
final class SimulatedCopy implements OwnCopy {
  private static final int ENTRIES_PER_READ = 20;
  private static final int CHECKPOINT_FILES = 3;

  /** What outlasts the process. */
  static final class Disk {
    /** The store as it was last flushed. */
    private MemoryStorage store = new MemoryStorage();

    /** The log's start, and the point after each of its entries. */
    private final List<Point> points = new ArrayList<>(List.of(Point.START));

    private final List<byte[]> entries = new ArrayList<>();
    private int unsynced;

    Disk copy() {
      Disk copy = new Disk();
      copy.reset(store.copy(), points);
      copy.entries.addAll(entries);
      return copy;
    }

    void losePower() {
      for (; unsynced > 0; unsynced--) {
        points.removeLast();
        entries.removeLast();
      }
    }

    private void reset(MemoryStorage newStore, List<Point> newPoints) {
      store = newStore;
      points.clear();
      points.addAll(newPoints);
      entries.clear();
      unsynced = 0;
    }

    private int placeOf(long index) {
      return (int) (index - points.getFirst().index());
    }
  }

  private final Disk disk;
  private final Replica replica;
  private final Diary diary;
  private final ByteWriter received = new ByteWriter();
  private @Nullable MemoryStorage storage;
  private Runnable awaitsSync = () -> {};

  SimulatedCopy(SimNode node, Disk disk, Replica replica, Diary diary, RandomGenerator random) {
    this.disk = disk;
    this.replica = replica;
    this.diary = diary;
    node.repeat(20 * Scheduler.MILLIS, this::sync);
    node.repeat(Scheduler.SECONDS, () -> flush(random.nextInt(4) == 0 ? 0 : 1_000));
  }

  private void sync() {
    disk.unsynced = 0;
    awaitsSync.run();
    awaitsSync = () -> {};
  }

  private void flush(int keptEntries) {
    if (storage != null) {
      sync();
      disk.store = storage.copy();
      int trimmed = Math.max(0, disk.placeOf(storedIndex()) - keptEntries);
      disk.points.subList(0, trimmed).clear();
      disk.entries.subList(0, trimmed).clear();
    }
  }

  private long storedIndex() {
    return replica.reached().last().index();
  }

  @Override
  public Point open(ReplicatedLog log) {
    storage = disk.store.copy();
    for (int at = disk.placeOf(replica.load(storage, new NeverBacklogged(log)));
        at < disk.entries.size();
        at++) {
      replica.apply(disk.points.get(at + 1).index(), disk.entries.get(at), /* isCaughtUp= */ false);
    }
    return disk.points.getLast();
  }

  @Override
  public void store(Point point, byte[] entry, boolean isCurrent) {
    disk.points.add(point);
    disk.entries.add(entry);
    disk.unsynced++;
    replica.apply(point.index(), entry, isCurrent);
  }

  @Override
  public void close() {
    if (storage != null) {
      storage = null;
      replica.unload();
    }
  }

  @Override
  public void discard() {
    close();
    received.clear();
    disk.reset(new MemoryStorage(), List.of(Point.START));
  }

  @Override
  public void receive(String file, byte[] piece) {
    received.raw(piece);
  }

  @Override
  public void install(Point point) {
    diary.note("checkpoints installed", point::toString);
    disk.reset(new MemoryStorage(), List.of(point));
    try (Storage.Edits edits = disk.store.edit()) {
      for (ByteReader in = new ByteReader(received.toBytes()); in.remaining() > 0; ) {
        edits.put(in.oneOf(Storage.Space.values()), in.bytes(), in.bytes());
      }
      edits.commit();
    }
  }

  @Override
  public @Nullable List<byte[]> entriesAfter(Point point) {
    int at = disk.points.indexOf(point);
    boolean isTrimmed = disk.placeOf(point.index()) < 0;
    diary.note(
        at >= 0 ? "logs read" : isTrimmed ? "logs that were too short" : "logs that forked",
        point::toString);
    return at < 0 ? null : disk.entries.stream().skip(at).limit(ENTRIES_PER_READ).toList();
  }

  @Override
  @SuppressWarnings("EnumOrdinal") // The same process reads it.
  public OwnCopy.Checkpoint checkpoint() throws IOException {
    if (storage == null || storedIndex() < 0) {
      throw new IOException("the mirror is not open");
    }
    ByteWriter out = new ByteWriter();
    Storage.Snapshot stored = storage.copy().snapshot();
    for (Storage.Space space : Storage.Space.values()) {
      try (tidemark.store.rows.Cursor rows =
          stored.scan(space, new byte[0], StorageKeys.LAST, false)) {
        while (rows.next()) {
          out.int8(space.ordinal()).bytes(rows.key()).bytes(rows.value());
        }
      }
    }
    byte[] all = out.toBytes();
    List<OwnCopy.Part> files = new ArrayList<>();
    for (int start = 0, size = all.length / CHECKPOINT_FILES + 1;
        start < all.length;
        start += size) {
      files.add(new OwnCopy.Part(Integer.toString(start), Math.min(size, all.length - start)));
    }
    return new Packed(
        new OwnCopy.Manifest(disk.points.get(disk.placeOf(storedIndex())), files), all);
  }

  @Override
  public void onceDurable(Runnable task) {
    awaitsSync = task;
  }

  /** The store's intake would sleep until a backlog had gone, which the simulator cannot follow. */
  private record NeverBacklogged(ReplicatedLog log) implements ReplicatedLog {
    @Override
    public void append(byte[] entry, Runnable onDoubt) {
      log.append(entry, onDoubt);
    }

    @Override
    public ReplicatedLog.Claim claim() {
      return log.claim();
    }

    @Override
    public void onceDurable(Runnable task) {
      log.onceDurable(task);
    }
  }

  /** Each file is named for where it starts. */
  private record Packed(OwnCopy.Manifest manifest, byte[] all) implements OwnCopy.Checkpoint {
    @Override
    public byte[] read(String file, long offset, int length) {
      int start = Integer.parseInt(file) + (int) offset;
      return Arrays.copyOfRange(all, start, start + length);
    }

    @Override
    public void delete() {}
  }
}
