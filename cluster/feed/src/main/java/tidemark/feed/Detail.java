package tidemark.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.log.BulkChange;
import tidemark.log.LogRecord;
import tidemark.log.Passing;
import tidemark.log.RowChange;
import tidemark.log.RowChange.IndexKeys;

/** How much the log tells a site of one table's changes. Each is enough to keep answers right. */
enum Detail {
  /** The changes as they are. */
  ROWS,
  /** Each change's keys and columns. A cache fetches the rows that it holds again. */
  KEYS,
  /** One record for each commit, with a range of keys for each index. A cache drops those. */
  RANGES;

  /** Null if there is none. */
  @Nullable Detail less() {
    return switch (this) {
      case ROWS -> KEYS;
      case KEYS -> RANGES;
      case RANGES -> null;
    };
  }

  /**
   * Cuts records down, given the detail of each table that does not get {@link #ROWS}. A link that
   * is too small for those has no room for the edits of bulk changes either.
   */
  static List<LogRecord> reduce(List<LogRecord> records, Map<Integer, Detail> tables) {
    Map<Integer, Extent> extents = new HashMap<>();
    for (LogRecord record : records) {
      if (record instanceof RowChange change && tables.get(change.table()) == RANGES) {
        extents.computeIfAbsent(change.table(), _ -> new Extent()).add(change);
      }
    }
    List<LogRecord> reduced = new ArrayList<>();
    for (LogRecord record : records) {
      if (record instanceof Passing passing && tables.get(passing.table()) == RANGES) {
        reduced.add(passing.anywhere());
        continue;
      }
      if (!(record instanceof RowChange change) || !tables.containsKey(change.table())) {
        reduced.add(record instanceof BulkChange bulk ? bulk.withoutEdits() : record);
        continue;
      }
      Extent extent = extents.get(change.table());
      if (extent == null) {
        reduced.add(change.summary());
      } else if (extent.lastCommitTs != change.commitTs()) {
        extent.lastCommitTs = change.commitTs();
        reduced.add(extent.at(change.commitTs()));
      }
    }
    return reduced;
  }

  /**
   * All that some commits did to a table. Each is told as that, so that they compress to little.
   */
  private static final class Extent {
    static final int MAX_BOUND_BYTES = 12;

    final Map<Integer, KeyRange> ranges = new TreeMap<>();
    final Set<Integer> reordered = new TreeSet<>();
    long columns;
    long lastCommitTs;

    void add(RowChange change) {
      columns |= change.changedColumns();
      for (IndexKeys keys : change.keys()) {
        cover(keys.indexId(), keys.oldKey());
        if (!Arrays.equals(keys.oldKey(), keys.newKey())) {
          cover(keys.indexId(), keys.newKey());
          reordered.add(keys.indexId());
        }
      }
    }

    private void cover(int indexId, byte @Nullable [] key) {
      if (key != null) {
        ranges.merge(indexId, around(indexId, key), Extent::span);
      }
    }

    /** A range with short bounds that holds a key. */
    private static KeyRange around(int indexId, byte[] key) {
      if (key.length <= MAX_BOUND_BYTES) {
        return KeyRange.prefix(indexId, key);
      }
      // No key starts with 0xFF, so some byte can be raised.
      int length = MAX_BOUND_BYTES;
      while (key[length - 1] == (byte) 0xFF) {
        length--;
      }
      byte[] high = Arrays.copyOf(key, length);
      high[length - 1]++;
      return new KeyRange(indexId, Arrays.copyOf(key, length), high);
    }

    private static KeyRange span(KeyRange one, KeyRange other) {
      return new KeyRange(
          one.indexId(),
          Arrays.compareUnsigned(one.low(), other.low()) <= 0 ? one.low() : other.low(),
          Arrays.compareUnsigned(one.high(), other.high()) >= 0 ? one.high() : other.high());
    }

    BulkChange at(long commitTs) {
      return new BulkChange(
          commitTs, columns, List.copyOf(ranges.values()), List.copyOf(reordered), null);
    }
  }
}
