package tidemark.builtin.database.txn;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.store.rows.Cursor;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.StorageKeys;

/**
 * What a large transaction has read, arranged for asking whether a commit touched any of it.
 *
 * <p>A range is filed under the hash of the whole columns that all its keys share, and a changed
 * key is looked up under each of its prefixes. Where ranges are too many to keep, the hash alone
 * stays, and stands for every key with that prefix. That is exact for the uniqueness checks of a
 * load, and elsewhere errs towards a conflict.
 */
public final class ReadIndex {
  private static final int MAX_RANGES = 50_000;
  private static final int MAX_RANGES_PER_PREFIX = 128;

  /** A range's filter keeps its statement's arguments, which may be as large as the rows. */
  private static final long MAX_FILTER_BYTES = 32 << 20;

  private record Range(Scanned scanned, ScanFilters filters) {}

  /** The stored keys between which all the ranges of an index lie. */
  private static final class Hull {
    byte[] low = StorageKeys.LAST;
    byte[] high = StorageKeys.FIRST;
  }

  private final Map<Integer, Hull> hulls = new TreeMap<>();
  private final Map<Long, List<Range>> ranges = new HashMap<>();
  private int rangeCount;
  private long filterBytes;

  /** An open-addressed set, in which 0 is an empty slot. */
  private long[] prefixes = new long[16];

  private int prefixCount;

  public void add(Reading reading) {
    boolean mayFile = reading.isFiltered() && filterBytes + reading.keptBytes() <= MAX_FILTER_BYTES;
    int rangesBefore = rangeCount;
    for (Scanned scanned : reading.scanned()) {
      KeyRange range = scanned.range();
      Hull hull = hulls.computeIfAbsent(range.indexId(), _ -> new Hull());
      if (Arrays.compareUnsigned(range.low(), hull.low) < 0) {
        hull.low = range.low();
      }
      if (Arrays.compareUnsigned(range.high(), hull.high) > 0) {
        hull.high = range.high();
      }
      long hash = hash(range.indexId(), range.low(), sharedColumnsLength(range));
      if (!mayFile || !file(hash, new Range(scanned, reading))) {
        addPrefix(hash);
      }
    }
    filterBytes += rangeCount > rangesBefore ? reading.keptBytes() : 0;
  }

  public long memoryBytes() {
    return (long) Long.BYTES * prefixes.length + 200L * rangeCount + filterBytes;
  }

  /** Whether a commit changed a row that was read. Schema changes are the caller's business. */
  public boolean conflictsWith(Commit commit) {
    for (LogRecord record : commit.records()) {
      if (record instanceof RowChange change && conflictsWith(change)) {
        return true;
      }
    }
    return conflictsWithRuns(commit);
  }

  boolean conflictsWithRuns(Commit commit) {
    for (SortedChunks run : commit.runs()) {
      for (Map.Entry<Integer, Hull> entry : hulls.entrySet()) {
        int indexId = entry.getKey();
        byte[] low = StorageKeys.of(indexId, entry.getValue().low);
        byte[] high = StorageKeys.of(indexId, entry.getValue().high);
        try (Cursor cursor = run.scan(low, high)) {
          while (cursor.next()) {
            if (matches(indexId, StorageKeys.indexKey(cursor.key()), null, -1, true)) {
              return true;
            }
          }
        }
      }
    }
    return false;
  }

  boolean conflictsWith(RowChange change) {
    long columns = change.changedColumns();
    for (RowChange.IndexKeys keys : change.keys()) {
      if (hulls.containsKey(keys.indexId())) {
        boolean moved = !Arrays.equals(keys.oldKey(), keys.newKey());
        if (matches(keys.indexId(), keys.oldKey(), change.oldRow(), columns, moved)
            || matches(keys.indexId(), keys.newKey(), change.newRow(), columns, moved)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean matches(
      int indexId, byte @Nullable [] key, byte @Nullable [] row, long columns, boolean moved) {
    if (key == null) {
      return false;
    }
    for (int length = 0; ; ) {
      long hash = hash(indexId, key, length);
      if (prefixes[slot(hash)] != 0) {
        return true;
      }
      for (Range range :
          rangeCount == 0 ? List.<Range>of() : ranges.getOrDefault(hash, List.of())) {
        int scan = range.scanned.scan();
        if (range.scanned.range().contains(key)
            && (moved || columns == -1 || (columns & range.filters.columns(scan)) != 0)
            && (row == null || range.filters.mayKeep(scan, row, 0, row.length))) {
          return true;
        }
      }
      int column = Keys.firstColumnLength(key, length, key.length - length);
      if (column == 0) {
        return false;
      }
      length += column;
    }
  }

  private boolean file(long hash, Range range) {
    if (rangeCount == MAX_RANGES) {
      return false;
    }
    List<Range> filed = ranges.computeIfAbsent(hash, _ -> new ArrayList<>(1));
    if (filed.size() == MAX_RANGES_PER_PREFIX) {
      return false;
    }
    filed.add(range);
    rangeCount++;
    return true;
  }

  private void addPrefix(long hash) {
    int slot = slot(hash);
    if (prefixes[slot] != 0) {
      return;
    }
    prefixes[slot] = hash;
    if (++prefixCount > prefixes.length / 3 * 2) {
      long[] old = prefixes;
      prefixes = new long[2 * old.length];
      for (long kept : old) {
        if (kept != 0) {
          prefixes[slot(kept)] = kept;
        }
      }
    }
  }

  /** Where the hash is, or else where it would go. */
  private int slot(long hash) {
    int mask = prefixes.length - 1;
    int slot = (int) (hash >>> 1) & mask;
    while (prefixes[slot] != 0 && prefixes[slot] != hash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private static int sharedColumnsLength(KeyRange range) {
    byte[] low = range.low();
    int mismatch = Arrays.mismatch(low, range.high());
    int shared = mismatch < 0 ? low.length : mismatch;
    int length = 0;
    while (true) {
      int column = Keys.firstColumnLength(low, length, shared - length);
      if (column == 0) {
        return length;
      }
      length += column;
    }
  }

  private static long hash(int indexId, byte[] key, int length) {
    return Keys.mix(Keys.hash(key, 0, length) + indexId) | 1;
  }
}
