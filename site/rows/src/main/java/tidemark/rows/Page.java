package tidemark.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.log.KeyChange;
import tidemark.sql.RowRewrite;

/**
 * Every row whose key lies from {@code low} up to {@code high}, in one array. A search reads on
 * from the nearest of a few marks, so it needs no table of offsets, and changes are made in place,
 * so that a write leaves the collector nothing to move.
 */
final class Page {
  static final int TARGET_BYTES = 1536;

  /** Lets a search read eight bytes at any key, and a row grow a little. */
  private static final int SLACK_BYTES = 24;

  /** This object, its low key, the headers of its arrays, and its place in the directory. */
  private static final int OVERHEAD_BYTES = 192;

  private static final int MARKS = 4;
  private static final int MAX_MARK = 0xFFFF;
  private static final int CACHE_LINE_BYTES = 64;

  final byte[] low;
  byte[] high;
  byte[] data;
  int size;

  /** No row here has changed after this, bulk changes that are yet to be applied aside. */
  long changedTs;

  /** The bulk changes up to this have been applied. */
  long bulkTs;

  /** The last round of fetching ahead that wanted this page. */
  int plannedRound;

  /** Turns of the eviction clock that reads have earned it. */
  byte turns;

  boolean mayHaveHoles;
  @Nullable Page previous;
  @Nullable Page next;

  /** Its number in {@link PageHints}. */
  int number;

  /** Spares most searches a look at {@link #low}. */
  private final long lowPrefix;

  /** Spares most searches a look at {@link #high}. */
  private long highPrefix;

  /** How many leading bytes all its keys share. */
  private final int shared;

  /**
   * Where some evenly spread entries start, in 16 bits each from the lowest. Zero ends the list.
   */
  private long marks;

  Page(byte[] low, byte[] high, byte[] source, int from, int to, long snapshotTs) {
    this.low = low;
    this.high = high;
    this.lowPrefix = SortedRun.prefix(low, 0);
    this.highPrefix = SortedRun.prefix(high, 0);
    this.shared = Math.max(0, Arrays.mismatch(low, high));
    this.changedTs = snapshotTs;
    this.bulkTs = snapshotTs;
    this.size = to - from;
    this.data = padded(source, from, size);
    placeMarks();
  }

  int weight() {
    return OVERHEAD_BYTES + low.length + data.length;
  }

  /** This page, or its neighbour if the key lies to that side. */
  @Nullable Page towards(byte[] key) {
    return startsAfter(key) ? previous : endsAfter(key) ? this : next;
  }

  boolean holds(byte[] key) {
    return endsAfter(key) && !startsAfter(key);
  }

  private boolean startsAfter(byte[] key) {
    long prefix = SortedRun.prefix(key, 0);
    return prefix < lowPrefix || (prefix == lowPrefix && Arrays.compareUnsigned(key, low) < 0);
  }

  /**
   * Reads a field of each size, and so all this object's cache lines, for the {@link Prefetcher}.
   */
  int touch() {
    return (int) changedTs + size + (next == null ? 0 : 1);
  }

  boolean endsAfter(byte[] key) {
    long prefix = SortedRun.prefix(key, 0);
    return prefix < highPrefix || (prefix == highPrefix && Arrays.compareUnsigned(key, high) < 0);
  }

  /** Leaves {@code entries} just before the first one at or above a key within the page's range. */
  void seek(byte[] key, Entries entries) {
    long wanted = SortedRun.prefix(key, shared);
    entries.reset(data, markBelow(key, wanted, entries), size);
    boolean more = entries.next();
    while (more && entries.isKeyBelow(key, wanted, shared)) {
      more = entries.next();
    }
    entries.reset(data, entries.start, size);
  }

  /** Where a search for a key reads on from. */
  int markBelow(byte[] key) {
    return markBelow(key, SortedRun.prefix(key, shared), new Entries());
  }

  private int markBelow(byte[] key, long wanted, Entries entry) {
    int start = 0;
    for (long rest = marks; rest != 0; rest >>>= Short.SIZE) {
      entry.reset(data, (int) rest & MAX_MARK, size);
      if (!entry.next() || !entry.isKeyBelow(key, wanted, shared)) {
        break;
      }
      start = entry.start;
    }
    return start;
  }

  /** Reads a byte at each mark, for the {@link Prefetcher}. */
  int touchMarks() {
    int sum = 0;
    for (int i = 0; i < MARKS; i++) {
      sum += data[(int) (marks >>> (i * Short.SIZE)) & MAX_MARK];
    }
    return sum;
  }

  /** Likewise for the bytes from a mark to about the next. */
  int touchFrom(int mark) {
    int sum = 0;
    for (int i = 1; i <= TARGET_BYTES / MARKS / CACHE_LINE_BYTES; i++) {
      sum += data[Math.min(mark + i * CACHE_LINE_BYTES, size)];
    }
    return sum;
  }

  private void placeMarks() {
    marks = 0;
    int placed = 0;
    Entries entry = Entries.of(data, 0, size);
    while (placed < MARKS && entry.next() && entry.start <= MAX_MARK) {
      if (entry.start > size / (MARKS + 1) * (placed + 1)) {
        marks |= (long) entry.start << (placed++ * Short.SIZE);
      }
    }
  }

  /** Sets a key's row, which may be {@link KeyChange#ABSENT} or {@link KeyChange#UNKNOWN}. */
  void put(byte[] key, byte[] row) {
    Entries entries = new Entries();
    seek(key, entries);
    boolean exists = entries.next() && entries.compareKeyTo(key) == 0;
    if (exists && row.length > 0 && row.length == entries.rowLength) {
      System.arraycopy(row, 0, data, entries.rowOffset, row.length);
      return;
    }
    ByteWriter entry = new ByteWriter(key.length + row.length + 20);
    if (!KeyChange.isAbsent(row)) {
      entry.bytes(key).bytes(row);
    }
    mayHaveHoles |= KeyChange.isUnknown(row);
    int start = entries.start;
    int oldEnd = exists ? entries.position() : start;
    int newSize = size + entry.size() - (oldEnd - start);
    if (newSize + Long.BYTES > data.length) {
      data = Arrays.copyOf(data, newSize + newSize / 8 + SLACK_BYTES);
    }
    System.arraycopy(data, oldEnd, data, start + entry.size(), size - oldEnd);
    System.arraycopy(entry.array(), 0, data, start, entry.size());
    size = newSize;
    placeMarks();
  }

  /**
   * A copy of a range that starts in this page, as a page of its own that no index has. Null if the
   * range goes beyond this one, or has more than a quarter of it.
   */
  @Nullable Page excerpt(KeyRange range) {
    if (!endsAfter(range.high())) {
      return null;
    }
    Entries entry = new Entries();
    seek(range.low(), entry);
    int from = entry.start;
    while (entry.next() && entry.compareKeyTo(range.high()) < 0) {
      if (entry.position() - from > size / 4) {
        return null;
      }
    }
    return new Page(range.low(), range.high(), data, from, entry.start, changedTs);
  }

  /** Repeats a bulk statement on these rows. Holes stay holes. */
  void rewrite(RowRewrite statement, long commitTs) {
    ByteWriter out = null;
    for (Entries entry = Entries.of(data, 0, size); entry.next(); ) {
      if (!entry.isHole() && statement.selects(data, entry.rowOffset, entry.rowLength)) {
        if (out == null) {
          out = new ByteWriter(data.length).raw(data, 0, entry.start);
        }
        byte[] row = statement.rewrite(data, entry.rowOffset, entry.rowLength);
        if (row != null) {
          out.varLong(entry.keyLength).raw(data, entry.keyOffset, entry.keyLength).bytes(row);
        }
      } else if (out != null) {
        out.raw(data, entry.start, entry.position() - entry.start);
      }
    }
    if (out != null) {
      size = out.size();
      if (size + Long.BYTES > data.length) {
        data = padded(out.array(), 0, size);
      } else {
        System.arraycopy(out.array(), 0, data, 0, size);
      }
      placeMarks();
      changedTs = Math.max(changedTs, commitTs);
    }
  }

  /** Gives up the upper half of its rows, if it has grown too large and has more than one. */
  @Nullable Page maybeSplit() {
    if (size <= 2 * TARGET_BYTES) {
      return null;
    }
    Entries entry = Entries.of(data, 0, size);
    while (entry.next()) {
      if (entry.start > 0 && entry.position() > size / 2) {
        Page upper = new Page(entry.key(), high, data, entry.start, size, changedTs);
        upper.bulkTs = bulkTs;
        upper.plannedRound = plannedRound;
        upper.turns = turns;
        upper.mayHaveHoles = mayHaveHoles;
        high = upper.low;
        highPrefix = SortedRun.prefix(high, 0);
        size = entry.start;
        data = padded(data, 0, size);
        placeMarks();
        return upper;
      }
    }
    return null;
  }

  private static byte[] padded(byte[] source, int from, int length) {
    byte[] copy = new byte[length + SLACK_BYTES];
    System.arraycopy(source, from, copy, 0, length);
    return copy;
  }
}
