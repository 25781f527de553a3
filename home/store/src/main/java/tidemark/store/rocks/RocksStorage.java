package tidemark.store.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.FlushOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;
import tidemark.core.Crew;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.store.rows.Cursor;
import tidemark.store.rows.Storage;
import tidemark.store.rows.StorageKeys;
import tidemark.store.rows.StoreErrors;

/**
 * Storage in RocksDB, a column family to each space. It has no write-ahead log: the families are
 * flushed together, so a crash leaves a prefix of the edits.
 *
 * <p>A native call on a closed database would crash the process, so each one is counted in and out,
 * and closing turns the rest away with 57P03.
 */
public final class RocksStorage implements Storage, AutoCloseable {
  private static final long ROWS_MEMTABLE_BYTES = 64 << 20;
  private static final long ALL_MEMTABLE_BYTES = 768 << 20;

  /** After this many deleted rows, the start of the last one's index is surveyed. */
  private static final int DELETES_PER_SURVEY = 2_048;

  /** A disk that has failed a read may have done so only for a moment. */
  private static final long UNREADABLE_NANOS = 30 * Scheduler.SECONDS;

  private record FailedRead(String error, long nanos) {}

  private final ArrayDeque<AbstractNativeReference> natives = new ArrayDeque<>();
  private final Map<Space, ColumnFamilyHandle> families = new EnumMap<>(Space.class);
  private final Set<RocksSnapshot> snapshots = ConcurrentHashMap.newKeySet();
  private final AtomicInteger users = new AtomicInteger();
  private final Set<RocksEdits> openEdits = ConcurrentHashMap.newKeySet();
  private final AtomicLong deletes = new AtomicLong();
  private final Gaps gaps = new Gaps();
  private final Surveyor surveyor = new Surveyor(this, gaps);
  private final ThreadCrew crew = new ThreadCrew();
  private final Path directory;
  private final RocksDB db;
  private final WriteOptions unlogged;

  /** Each insert starts from the last. That corrupts the memtable if the batch deletes a range. */
  private final WriteOptions hinted;

  private volatile boolean isClosing;
  private volatile @Nullable String damage;
  private volatile @Nullable FailedRead failedRead;

  /** What it is tuned for. Either reads the other's files. */
  public enum Use {
    DATABASE,
    /**
     * More writes and fewer scans. Threads commit their edits side by side, so a snapshot may show
     * a part of those that were being committed as it was taken, and later more of them.
     */
    MIRROR
  }

  public RocksStorage(Path directory, long cacheBytes) throws IOException {
    this(directory, cacheBytes, Use.DATABASE);
  }

  public RocksStorage(Path directory, long cacheBytes, Use use) throws IOException {
    this.directory = directory;
    OwnerOnly.folder(directory);
    RocksDB.loadLibrary();
    Cache cache = own(new HyperClockCache(cacheBytes, 0, -1, false));
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    for (Space space : Space.values()) {
      byte[] name =
          space == Space.ROWS
              ? RocksDB.DEFAULT_COLUMN_FAMILY
              : space.name().getBytes(StandardCharsets.UTF_8);
      descriptors.add(new ColumnFamilyDescriptor(name, options(space, cache, use)));
    }
    DBOptions options =
        own(new DBOptions())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setAtomicFlush(true)
            .setUnorderedWrite(use == Use.MIRROR)
            .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8))
            // Writing files out steadily keeps them from holding up the Raft log's fsync.
            .setBytesPerSync(1 << 20)
            .setAllowFAllocate(false)
            .setMaxLogFileSize(4 << 20)
            .setKeepLogFileNum(3);
    if (cacheBytes >= ALL_MEMTABLE_BYTES) {
      // The budget then covers the memtables too. A smaller cache would have no room left.
      options.setWriteBufferManager(own(new WriteBufferManager(ALL_MEMTABLE_BYTES, cache)));
    }
    unlogged = own(new WriteOptions()).setDisableWAL(true);
    hinted = own(new WriteOptions(unlogged)).setMemtableInsertHintPerBatch(use == Use.MIRROR);
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try {
      db = own(RocksDB.open(options, directory.toString(), descriptors, handles));
    } catch (RocksDBException e) {
      natives.forEach(AbstractNativeReference::close);
      throw new IOException("cannot open " + directory + ": " + e.getMessage(), e);
    }
    Iterator<ColumnFamilyHandle> handle = handles.iterator();
    for (Space space : Space.values()) {
      families.put(space, own(handle.next()));
    }
  }

  private ColumnFamilyOptions options(Space space, Cache cache, Use use) {
    BlockBasedTableConfig table = new BlockBasedTableConfig().setBlockCache(cache);
    ColumnFamilyOptions options =
        own(new ColumnFamilyOptions())
            .setWriteBufferSize(ROWS_MEMTABLE_BYTES)
            .setMaxWriteBufferNumber(4)
            .setCompressionType(CompressionType.LZ4_COMPRESSION);
    switch (space) {
      case ROWS -> {
        table.setFilterPolicy(own(new BloomFilter(10)));
        table.setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
        // Each scan seeks in every file of level 0, so they are kept few. But each compaction of
        // them rewrites all of the next level.
        options.setLevel0FileNumCompactionTrigger(use == Use.DATABASE ? 2 : 4);
        options.setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(0.05);
      }
      // These are written in key order, so their files move down a level without being rewritten.
      case FRAMES, OUTCOMES -> options.setLevel0FileNumCompactionTrigger(1);
      case STAGED ->
          options
              .setLevel0FileNumCompactionTrigger(2)
              .setCompressionType(CompressionType.NO_COMPRESSION);
      case SAMPLES, META -> {}
    }
    return options.setTableFormatConfig(table);
  }

  private <T extends AbstractNativeReference> T own(T reference) {
    natives.push(reference);
    return reference;
  }

  @Override
  public Edits edit() {
    enter();
    RocksEdits edits = new RocksEdits();
    openEdits.add(edits);
    return edits;
  }

  /** A snapshot that holds all the edits that have been begun. */
  RocksSnapshot snapshotAfterOpenEdits() {
    for (RocksEdits edits : List.copyOf(openEdits)) {
      while (openEdits.contains(edits)) {
        LockSupport.parkNanos(Scheduler.MILLIS / 10);
      }
    }
    return snapshot();
  }

  @Override
  public RocksSnapshot snapshot() {
    enter();
    try {
      RocksSnapshot snapshot = new RocksSnapshot();
      snapshots.add(snapshot);
      return snapshot;
    } finally {
      leave();
    }
  }

  @Override
  public Crew crew() {
    return crew;
  }

  @Override
  public Path scratchFolder() {
    return directory;
  }

  @Override
  public void trim(Space space, byte[] belowKey) {
    enter();
    try {
      check(() -> db.deleteFilesInRanges(family(space), List.of(new byte[1], belowKey), false));
    } finally {
      leave();
    }
  }

  @Override
  public void awaitRoom() {
    enter();
    try {
      while (RocksPressure.isHigh(db, families.values())) {
        LockSupport.parkNanos(10 * Scheduler.MILLIS);
        checkOpen();
      }
    } catch (RocksDBException e) {
      throw failure(e);
    } finally {
      leave();
    }
  }

  /** Makes a new directory that holds every edit so far, of hard links where it can. */
  public void checkpoint(Path directory) throws IOException {
    enter();
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      check(() -> checkpoint.createCheckpoint(directory.toString()));
      OwnerOnly.folder(directory);
    } finally {
      leave();
    }
  }

  /** Reads every block against its checksum, and fails like any read that meets a bad one. */
  public void verify() {
    enter();
    try {
      db.verifyChecksum();
    } catch (RocksDBException e) {
      throw readFailure(e);
    } finally {
      leave();
    }
  }

  /** Puts every edit so far on disk. */
  public void flush() {
    enter();
    try (FlushOptions options = new FlushOptions()) {
      check(() -> db.flush(options, List.copyOf(families.values())));
    } finally {
      leave();
    }
  }

  @Override
  public synchronized void close() {
    isClosing = true;
    surveyor.close();
    crew.close();
    while (users.get() > 0) {
      LockSupport.parkNanos(Scheduler.MILLIS);
    }
    snapshots.forEach(RocksSnapshot::free);
    natives.forEach(AbstractNativeReference::close);
  }

  private ColumnFamilyHandle family(Space space) {
    return Objects.requireNonNull(families.get(space));
  }

  private boolean tryEnter() {
    users.incrementAndGet();
    if (isClosing) {
      leave();
      return false;
    }
    return true;
  }

  private void enter() {
    if (!tryEnter()) {
      throw closed();
    }
  }

  void checkOpen() {
    if (isClosing) {
      throw closed();
    }
  }

  void leave() {
    users.decrementAndGet();
  }

  private static SqlException closed() {
    return StoreErrors.unavailable("this home node is restarting");
  }

  interface NativeCall {
    void run() throws RocksDBException;
  }

  static void check(NativeCall call) {
    try {
      call.run();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  static UncheckedIOException failure(RocksDBException e) {
    return new UncheckedIOException(new IOException("storage failed: " + e.getMessage(), e));
  }

  UncheckedIOException readFailure(RocksDBException e) {
    Status.Code code = e.getStatus() == null ? null : e.getStatus().getCode();
    if (code == Status.Code.Corruption) {
      damage = e.getMessage();
    } else if (code == Status.Code.IOError) {
      failedRead = new FailedRead(String.valueOf(e.getMessage()), System.nanoTime());
    }
    return failure(e);
  }

  /** What a read has found wrong with the files, or lately with the disk; null if none has. */
  public @Nullable String damage() {
    FailedRead failed = failedRead;
    if (damage == null && failed != null && System.nanoTime() - failed.nanos < UNREADABLE_NANOS) {
      return failed.error;
    }
    return damage;
  }

  private final class RocksEdits implements Edits {
    private final WriteBatch batch = new WriteBatch();
    private byte @Nullable [] deletedKeyToSurvey;

    @Override
    public void put(Space space, byte[] key, byte[] value) {
      if (space == Space.ROWS) {
        gaps.onPut(key);
      }
      check(() -> batch.put(family(space), key, value));
    }

    @Override
    public void delete(Space space, byte[] key) {
      if (space == Space.ROWS && deletes.incrementAndGet() % DELETES_PER_SURVEY == 0) {
        deletedKeyToSurvey = key;
      }
      check(() -> batch.delete(family(space), key));
    }

    @Override
    public void deleteRange(Space space, byte[] low, byte[] high) {
      check(() -> batch.deleteRange(family(space), low, high));
    }

    @Override
    public void commit() {
      check(() -> db.write(batch.hasDeleteRange() ? unlogged : hinted, batch));
    }

    @Override
    public void close() {
      batch.close();
      openEdits.remove(this);
      if (deletedKeyToSurvey != null) {
        surveyor.request(
            Arrays.copyOf(deletedKeyToSurvey, StorageKeys.PREFIX),
            RocksCursor.after(deletedKeyToSurvey),
            false);
      }
      leave();
    }
  }

  final class RocksSnapshot implements Snapshot, RocksCursor.Shortcuts {
    private final org.rocksdb.Snapshot snapshot = db.getSnapshot();
    private final ReadOptions options = new ReadOptions().setSnapshot(snapshot);

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
      enter();
      try {
        return db.get(family(space), options, key);
      } catch (RocksDBException e) {
        throw readFailure(e);
      } finally {
        leave();
      }
    }

    @Override
    public Cursor scan(Space space, byte[] low, byte[] high, boolean descending) {
      return scan(space, low, high, descending, space == Space.ROWS ? this : null);
    }

    private Cursor scan(
        Space space,
        byte[] low,
        byte[] high,
        boolean descending,
        RocksCursor.@Nullable Shortcuts shortcuts) {
      enter();
      return new RocksCursor(
          options,
          bounded -> db.newIterator(family(space), bounded),
          low,
          high,
          descending,
          RocksStorage.this,
          shortcuts);
    }

    /** A walk over rows for a survey, which must not ask for another. */
    Cursor scanForSurvey(byte[] low, byte[] high, boolean descending) {
      return scan(Space.ROWS, low, high, descending, new Unsurveyed(/* usesGaps= */ true));
    }

    @Override
    public Cursor plainScan(byte[] low, byte[] high, boolean descending) {
      return scan(Space.ROWS, low, high, descending, new Unsurveyed(/* usesGaps= */ false));
    }

    @Override
    public byte @Nullable [] gapAhead(byte[] from, boolean descending) {
      return gaps.ahead(from, descending, sequence());
    }

    private final class Unsurveyed implements RocksCursor.Shortcuts {
      private final boolean usesGaps;

      Unsurveyed(boolean usesGaps) {
        this.usesGaps = usesGaps;
      }

      @Override
      public byte[] skip(byte[] from, boolean descending) {
        return usesGaps ? RocksSnapshot.this.skip(from, descending) : from;
      }

      @Override
      public byte @Nullable [] gapAhead(byte[] from, boolean descending) {
        return usesGaps ? RocksSnapshot.this.gapAhead(from, descending) : null;
      }

      @Override
      public Cursor plainScan(byte[] low, byte[] high, boolean descending) {
        return RocksSnapshot.this.plainScan(low, high, descending);
      }

      @Override
      public void survey(byte[] low, byte[] high, boolean descending) {}
    }

    long sequence() {
      return snapshot.getSequenceNumber();
    }

    @Override
    public byte[] skip(byte[] from, boolean descending) {
      return descending ? gaps.skipDown(from, sequence()) : gaps.skipUp(from, sequence());
    }

    @Override
    public void survey(byte[] low, byte[] high, boolean descending) {
      surveyor.request(low, high, descending);
    }

    @Override
    public void release() {
      if (tryEnter()) {
        free();
        leave();
      }
    }

    void free() {
      if (snapshots.remove(this)) {
        options.close();
        db.releaseSnapshot(snapshot);
      }
    }
  }
}
