package tidemark.disk;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Crew;
import tidemark.disk.Format.Contents;
import tidemark.disk.blocks.DiskFile;
import tidemark.disk.blocks.Store;
import tidemark.origin.Epochs;
import tidemark.origin.LogMark;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Table;

/** Opens, judges, writes and discards the store, on the one thread that does so. */
final class DiskWriter {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWriter.class);

  /** How the disk stands after some work. */
  record Report(long ts, Spans coverage, long bytes, long roomBytes, long memoryBytes) {}

  private record Published(UUID history, DiskView view) {}

  private final Disk disk;
  private final Set<String> excludedTables;
  private final Executor saver;
  private final Crew crew;
  private @Nullable DiskFile file;
  private @Nullable Store store;
  private @Nullable RowKeeper keeper;
  private @Nullable UUID history;
  private volatile @Nullable Published published;
  private volatile long memoryBytes;
  private boolean wantsSave;
  private boolean closed;

  /** The saver waits for the device, so that following the log need not. */
  DiskWriter(Disk disk, Set<String> excludedTables, Executor saver, Crew crew) {
    this.disk = disk;
    this.excludedTables = excludedTables;
    this.saver = saver;
    this.crew = crew;
  }

  /** The newest view if it is of this history. Any thread may ask. */
  @Nullable DiskView view(UUID history) {
    Published newest = published;
    return newest != null && newest.history.equals(history) ? newest.view : null;
  }

  /** Any thread may set the budget for blocks. */
  void setMemory(long bytes) {
    memoryBytes = bytes;
  }

  private Store open() {
    file = disk.open();
    store = new Store(file, Format.VERSION, () -> memoryBytes, crew);
    return store;
  }

  /** Reads what an earlier process left, or discards it if that cannot be done. */
  void recover() {
    try {
      Store found = open();
      byte[] label = found.foundLabel();
      keeper = label == null ? null : new RowKeeper(found.rows(), Format.decode(label));
    } catch (RuntimeException e) {
      // Whatever the damage has led to, the rows can be fetched again.
      LOG.warn("Discarding what is on the disk: {}", e.toString());
      discard();
    }
  }

  /** Those for which home must vouch before the rows are used. */
  List<LogMark> marks() {
    Contents found = keeper == null ? null : keeper.contents();
    return found == null || found.coverage().ranges().isEmpty() ? List.of() : found.marks();
  }

  /** Goes on with the rows that are there if the log can bring them to a timestamp. */
  Report attach(UUID joinedHistory, Epochs epochs, long ts, Catalog catalog) {
    if (closed) {
      throw new UnusableException("the node is stopping");
    }
    history = joinedHistory;
    Contents found = keeper == null ? null : keeper.contents();
    if (found != null && !found.coverage().ranges().isEmpty()) {
      String objection = objection(found, epochs, ts);
      if (objection == null) {
        LOG.info("The disk holds rows as at {}; catching up to {}", found.ts(), ts);
        return publish();
      }
      LOG.warn("Discarding the rows on the disk: {}", objection);
    }
    closeStore();
    disk.erase();
    keeper =
        new RowKeeper(
            open().rows(), new Contents(epochs.current(), List.of(), ts, catalog, Spans.NONE));
    return publish();
  }

  private @Nullable String objection(Contents found, Epochs epochs, long ts) {
    if (!epochs.has(found.epoch(), found.ts())
        || !found.marks().stream().allMatch(mark -> epochs.has(mark.epoch(), mark.ts()))) {
      return "they are from another cluster or history, or home has gone back";
    }
    return found.ts() > ts ? "they are ahead of home" : exclusion(found);
  }

  /** Removing rows would leave their bytes in the file for a while. */
  private @Nullable String exclusion(Contents contents) {
    for (String name : excludedTables) {
      Table table = contents.catalog().table(name);
      if (table != null
          && table.indexes().stream()
              .anyMatch(index -> contents.coverage().indexes().contains(index.id()))) {
        return "they include " + name + ", which is now excluded";
      }
    }
    return null;
  }

  /** The jobs that follow come from a log that has got as far as this epoch and these marks. */
  void reach(UUID epoch, List<LogMark> marks) {
    if (keeper != null) {
      keeper.reach(epoch, marks);
    }
  }

  Report run(List<DiskJob> jobs, boolean flushes) {
    if (keeper == null || store == null) {
      throw new UnusableException("the node is stopping");
    }
    long catalogVersion = keeper.contents().catalog().version();
    keeper.run(jobs);
    Contents contents = keeper.contents();
    String objection = contents.catalog().version() == catalogVersion ? null : exclusion(contents);
    if (objection != null) {
      throw new UnusableException(objection);
    }
    wantsSave |= flushes;
    if (store.shouldSave(wantsSave)) {
      wantsSave = false;
      store.save(Format.encode(contents), saver);
    }
    return publish();
  }

  private Report publish() {
    Store open = Objects.requireNonNull(store);
    Contents contents = Objects.requireNonNull(keeper).contents();
    published =
        new Published(Objects.requireNonNull(history), new DiskView(contents, open.snapshot()));
    long bytes = open.bytes();
    return new Report(
        contents.ts(), contents.coverage(), bytes, disk.roomBytes(bytes), open.memoryBytes());
  }

  /** Gives the space back if it can. The next {@link #attach} starts from nothing in any case. */
  void discard() {
    closeStore();
    try {
      if (!closed) {
        disk.erase();
      }
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot clear the disk: {}", e.getMessage());
    }
  }

  void close() {
    closed = true;
    try {
      if (keeper != null && store != null) {
        store.save(Format.encode(keeper.contents()), Runnable::run);
      }
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot save the newest rows on the disk: {}", e.getMessage());
    }
    closeStore();
  }

  private void closeStore() {
    published = null;
    keeper = null;
    store = null;
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
