package tidemark.store.rocks;

import java.util.Collection;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Tells when RocksDB is well on the way to the limits at which it holds up every write. */
final class RocksPressure {
  /** It slows writes at 3 of these, 20 and 64 GB. */
  private static final int UNFLUSHED_MEMTABLES = 2;

  private static final int FILES_IN_LEVEL_0 = 10;
  private static final long BYTES_TO_COMPACT = 32L << 30;

  private RocksPressure() {}

  static boolean isHigh(RocksDB db, Collection<ColumnFamilyHandle> families)
      throws RocksDBException {
    for (ColumnFamilyHandle family : families) {
      if (db.getLongProperty(family, "rocksdb.num-immutable-mem-table") >= UNFLUSHED_MEMTABLES
          || Integer.parseInt(db.getProperty(family, "rocksdb.num-files-at-level0"))
              >= FILES_IN_LEVEL_0
          || db.getLongProperty(family, "rocksdb.estimate-pending-compaction-bytes")
              >= BYTES_TO_COMPACT) {
        return true;
      }
    }
    return false;
  }
}
