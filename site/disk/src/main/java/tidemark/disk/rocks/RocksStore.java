package tidemark.disk.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import tidemark.disk.Store;

/**
 * A store in RocksDB, with no write-ahead log: home's log serves as that. A flush takes whole
 * writes, in order, and its file is synced before anything names it.
 */
public final class RocksStore implements Store {
  private static final long MIB = 1 << 20;

  private final List<AbstractNativeReference> owned = new ArrayList<>();
  private final RocksDB db;
  private final WriteOptions unlogged;
  private final FlushOptions inBackground;

  /** Each open snapshot has a permit. Closing the database under one would end the process. */
  private final Semaphore snapshots = new Semaphore(Integer.MAX_VALUE);

  public RocksStore(Path folder, long memoryBytes) {
    RocksDB.loadLibrary();
    long bufferBytes = Math.clamp(memoryBytes / 4, 8 * MIB, 64 * MIB);
    // Mostly for the files' indexes. Hot rows are in the heap, and the page cache has the rest.
    long cacheBytes = Math.clamp(memoryBytes / 2, 8 * MIB, 256 * MIB);
    BlockBasedTableConfig tables =
        new BlockBasedTableConfig()
            .setBlockCache(own(new HyperClockCache(cacheBytes, 0, -1, false)))
            // Neither memory nor the time to open then grows with the data.
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setCacheIndexAndFilterBlocks(true);
    Options options =
        own(new Options())
            .setCreateIfMissing(true)
            .setTableFormatConfig(tables)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setWriteBufferSize(bufferBytes)
            .setMaxBytesForLevelBase(4 * bufferBytes)
            .setMaxBackgroundJobs(2)
            // Writing files out steadily keeps them from holding up reads.
            .setBytesPerSync(MIB)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(MIB)
            .setKeepLogFileNum(2);
    unlogged = own(new WriteOptions()).setDisableWAL(true);
    inBackground = own(new FlushOptions()).setWaitForFlush(false).setAllowWriteStall(true);
    try {
      db = own(RocksDB.open(options, folder.toString()));
    } catch (RocksDBException e) {
      closeOwned();
      throw failure(e);
    }
  }

  @Override
  public void write(List<Edit> edits) {
    try (WriteBatch batch = new WriteBatch()) {
      for (Edit edit : edits) {
        if (edit.value() == null) {
          batch.delete(edit.key());
        } else {
          batch.put(edit.key(), edit.value());
        }
      }
      db.write(unlogged, batch);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void remove(byte[] low, byte[] high) {
    try {
      db.deleteRange(unlogged, low, high);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public Snapshot snapshot() {
    snapshots.acquireUninterruptibly();
    org.rocksdb.Snapshot moment = db.getSnapshot();
    ReadOptions reading = new ReadOptions().setSnapshot(moment);
    return new Snapshot() {
      @Override
      public Cursor cursor() {
        return new RocksCursor(db.newIterator(reading));
      }

      @Override
      public void close() {
        reading.close();
        db.releaseSnapshot(moment);
        snapshots.release();
      }
    };
  }

  @Override
  public void flush() {
    try {
      db.flush(inBackground);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public long bytes() {
    try {
      return db.getLongProperty("rocksdb.live-sst-files-size");
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    snapshots.acquireUninterruptibly(Integer.MAX_VALUE);
    closeOwned();
  }

  private void closeOwned() {
    owned.reversed().forEach(AbstractNativeReference::close);
  }

  private <T extends AbstractNativeReference> T own(T resource) {
    owned.add(resource);
    return resource;
  }

  private static UncheckedIOException failure(RocksDBException cause) {
    return new UncheckedIOException(cause.getMessage(), new IOException(cause));
  }

  /** Short keys and values come through a buffer: an array that JNI makes costs far more. */
  private static final class RocksCursor implements Cursor {
    private final RocksIterator iterator;
    private final byte[] buffer = new byte[128];

    RocksCursor(RocksIterator iterator) {
      this.iterator = iterator;
    }

    @Override
    public boolean seek(byte[] key) {
      iterator.seek(key);
      return isAtKey();
    }

    @Override
    public boolean next() {
      iterator.next();
      return isAtKey();
    }

    @Override
    public boolean seekBelow(byte[] key) {
      iterator.seekForPrev(key);
      return isAtKey() && (!Arrays.equals(iterator.key(), key) || previous());
    }

    @Override
    public boolean previous() {
      iterator.prev();
      return isAtKey();
    }

    /** A damaged block ends the iterator too, and must not pass for the end of the keys. */
    private boolean isAtKey() {
      if (iterator.isValid()) {
        return true;
      }
      try {
        iterator.status();
        return false;
      } catch (RocksDBException e) {
        throw failure(e);
      }
    }

    @Override
    public byte[] key() {
      int length = iterator.key(buffer);
      return length <= buffer.length ? Arrays.copyOf(buffer, length) : iterator.key();
    }

    @Override
    public byte[] value() {
      int length = iterator.value(buffer);
      return length <= buffer.length ? Arrays.copyOf(buffer, length) : iterator.value();
    }

    @Override
    public void close() {
      iterator.close();
    }
  }
}
