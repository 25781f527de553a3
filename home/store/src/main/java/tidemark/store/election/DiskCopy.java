package tidemark.store.election;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.core.Scheduler;
import tidemark.store.files.Backups;
import tidemark.store.files.DataDirectory;
import tidemark.store.raftfiles.Seeds;
import tidemark.store.replica.Replica;
import tidemark.store.rocks.OwnerOnly;
import tidemark.store.rocks.RocksCheck;
import tidemark.store.rocks.RocksStorage;
import tidemark.store.rows.Progress;
import tidemark.store.rows.Storage;
import tidemark.store.state.Meta;
import tidemark.store.state.ReplicatedLog;

/**
 * A copy of the mirror in RocksDB, with the log that brings it up to date after a crash. Entries
 * are synced in the background, since PostgreSQL keeps their commits until they have been.
 */
public final class DiskCopy implements OwnCopy {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCopy.class);

  /** The store is flushed, and the log shortened, when both of these have gathered. */
  private static final long FLUSH_BYTES = 16 << 20;

  private static final long FLUSH_NANOS = 10 * Scheduler.SECONDS;

  private static final long KEPT_FOR_ABSENT_BYTES = 1L << 30;
  private static final int MAX_FAILED_OPENINGS = 3;

  /** Makes the folder ready. It is called before each opening. */
  public interface Preparation {
    void run() throws IOException;
  }

  private static final class Open {
    final RocksStorage storage;
    final EntryFiles log;
    long flushedIndex;
    long flushedNanos = System.nanoTime();

    Open(RocksStorage storage, EntryFiles log) {
      this.storage = storage;
      this.log = log;
      flushedIndex = progressOf(storage).index();
    }
  }

  private final DataDirectory directory;
  private final long cacheBytes;
  private final Replica replica;
  private final Preparation preparation;
  private final AtomicReference<@Nullable Runnable> awaitsSync = new AtomicReference<>();
  private final AtomicLong checkpoints = new AtomicLong();

  private volatile @Nullable Open open;
  private @Nullable String damage;
  private int failedOpenings;

  public DiskCopy(
      DataDirectory directory, long cacheBytes, Replica replica, Preparation preparation) {
    this.directory = directory;
    this.cacheBytes = cacheBytes;
    this.replica = replica;
    this.preparation = preparation;
  }

  @Override
  public Point open(ReplicatedLog replicated) throws IOException {
    preparation.run();
    if (damage != null || failedOpenings >= MAX_FAILED_OPENINGS) {
      LOG.error(
          "Throwing away this node's copy of the mirror: {}",
          Objects.requireNonNullElse(damage, "it does not open"));
      discard();
    }
    failedOpenings++;
    directory.clearScratch();
    Seeds.leaveRaft(directory);
    EntryFiles log = new EntryFiles(directory.entries());
    RocksStorage storage = new RocksStorage(directory.state(), cacheBytes, RocksStorage.Use.MIRROR);
    try {
      Open opened = new Open(storage, log);
      replica.load(storage, replicated);
      Point end = replay(log, progressOf(storage));
      log.continueFrom(end);
      failedOpenings = 0;
      open = opened;
      return end;
    } catch (IOException | RuntimeException e) {
      close(storage, log);
      throw e;
    }
  }

  private Point replay(EntryFiles log, Progress stored) throws IOException {
    EntryFiles.Stretch stretch = log.from(stored.index());
    if (stretch == null || stretch.points().getFirst().closedTs() > stored.closedTs()) {
      log.clear();
      // No other log has this point, since nothing shows what led up to it.
      return stored.index() < 0
          ? Point.START
          : new Point(stored.index(), stored.closedTs(), new SecureRandom().nextLong());
    }
    Point end = stretch.points().getFirst();
    while (stretch != null
        && !stretch.entries().isEmpty()
        && stretch.points().getFirst().equals(end)) {
      long index = end.index();
      for (byte[] entry : stretch.entries()) {
        replica.apply(++index, entry, /* isCaughtUp= */ false);
      }
      end = stretch.points().getLast();
      stretch = log.from(index);
    }
    return end;
  }

  @Override
  public void store(Point point, byte[] entry, boolean isCurrent) throws IOException {
    opened().log.append(point, entry);
    replica.apply(point.index(), entry, isCurrent);
  }

  @Override
  public void close() throws IOException {
    Open current = open;
    open = null;
    if (current != null) {
      damage = current.storage.damage();
      close(current.storage, current.log);
    }
  }

  private void close(RocksStorage storage, EntryFiles log) throws IOException {
    try (storage;
        log) {
      replica.unload();
    }
  }

  @Override
  public void discard() throws IOException {
    close();
    synchronized (this) {
      directory.discardMirror();
    }
    damage = null;
    failedOpenings = 0;
  }

  @Override
  public void receive(String file, byte[] piece) throws IOException {
    Files.write(
        OwnerOnly.folder(directory.incoming()).resolve(file),
        piece,
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  @Override
  public void install(Point point) throws IOException {
    for (Path file : DataDirectory.list(directory.incoming())) {
      DurableFiles.sync(file);
    }
    DurableFiles.sync(directory.incoming());
    RocksCheck.verify(directory.incoming());
    try (EntryFiles log = new EntryFiles(directory.entries())) {
      log.continueFrom(point);
      log.sync();
    }
    DurableFiles.move(directory.incoming(), directory.state());
  }

  @Override
  public @Nullable List<byte[]> entriesAfter(Point point) throws IOException {
    EntryFiles.Stretch stretch = opened().log.from(point.index());
    return stretch != null && stretch.points().getFirst().equals(point) ? stretch.entries() : null;
  }

  @Override
  public OwnCopy.Checkpoint checkpoint() throws IOException {
    Open current = opened();
    // The taker would drop its own copy for a damaged one, refuse that, and ask again for ever.
    current.storage.verify();
    Path folder = directory.scratch("checkpoint-" + checkpoints.incrementAndGet());
    try {
      current.storage.checkpoint(folder);
      EntryFiles.Stretch stretch;
      try (RocksStorage made =
          new RocksStorage(folder, Backups.CACHE_BYTES, RocksStorage.Use.MIRROR)) {
        stretch = current.log.from(progressOf(made).index());
      }
      if (stretch == null) {
        throw new IOException("the log no longer reaches back to the checkpoint");
      }
      List<OwnCopy.Part> files = new ArrayList<>();
      for (Path file : DataDirectory.list(folder)) {
        if (Files.size(file) > 0) {
          files.add(new OwnCopy.Part(file.getFileName().toString(), Files.size(file)));
        }
      }
      return new CheckpointFolder(folder, new OwnCopy.Manifest(stretch.points().getFirst(), files));
    } catch (IOException | RuntimeException e) {
      DataDirectory.delete(folder);
      throw e;
    }
  }

  private record CheckpointFolder(Path folder, OwnCopy.Manifest manifest)
      implements OwnCopy.Checkpoint {
    @Override
    public byte[] read(String file, long offset, int length) throws IOException {
      try (InputStream in = Files.newInputStream(folder.resolve(file))) {
        in.skipNBytes(offset);
        return in.readNBytes(length);
      }
    }

    @Override
    public void delete() throws IOException {
      DataDirectory.delete(folder);
    }
  }

  @Override
  public void onceDurable(Runnable task) {
    awaitsSync.set(task);
  }

  /** Syncs the log. One other thread calls it, many times a second. */
  public void sync() throws IOException {
    Runnable task = awaitsSync.getAndSet(null);
    Open current = open;
    if (current != null) {
      current.log.sync();
      if (task != null) {
        task.run();
      }
    }
  }

  /** Shortens the log, and throws if the store is damaged. One other thread calls it. */
  public synchronized void tend(Election.Need need, long freeBytes) throws IOException {
    Open current = open;
    if (current == null) {
      return;
    }
    if (current.storage.damage() != null) {
      throw new IOException("its files are damaged: " + current.storage.damage());
    }
    long unflushedBytes = current.log.bytesAfter(current.flushedIndex);
    if (unflushedBytes > FLUSH_BYTES
        && (System.nanoTime() - current.flushedNanos > FLUSH_NANOS
            || unflushedBytes > freeBytes / 8)) {
      long index = progressOf(current.storage).index();
      current.storage.flush();
      current.flushedIndex = index;
      current.flushedNanos = System.nanoTime();
    }
    long wantedBytes =
        switch (need) {
          case NONE -> FLUSH_BYTES;
          case SOME -> KEPT_FOR_ABSENT_BYTES;
          case ALL -> Long.MAX_VALUE;
        };
    current.log.trim(current.flushedIndex, Math.min(wantedBytes, freeBytes / 4));
  }

  private Open opened() throws IOException {
    Open current = open;
    if (current == null) {
      throw new IOException("the mirror is not open");
    }
    return current;
  }

  private static Progress progressOf(Storage storage) {
    Storage.Snapshot stored = storage.snapshot();
    try {
      return Meta.progress(stored);
    } finally {
      stored.release();
    }
  }
}
