package tidemark.rows;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Prefetch;
import tidemark.log.KeyChange;
import tidemark.sql.Errors;
import tidemark.sql.RowRewrite;

/**
 * Every row whose key lies from {@code low} up to {@code high}, in one array. A search reads on
 * from the nearest of a few marks, so it needs no table of offsets.
 *
 * <p>A page's keys and lengths never change, so any thread can search it: a write that would move
 * them makes a new page. The commonest write, a short row replaced by one as long, is made in
 * place, so that it leaves the collector nothing to move. The writer raises {@link #changedTs}
 * first. A reader therefore copies such a row out, and then asks {@link #hasChangedAfter}.
 */
final class Page {
  static final int TARGET_BYTES = 1536;

  /** A longer row is never changed in place, and so can be read where it lies. */
  static final int MAX_OVERWRITTEN_BYTES = 256;

  /** Lets a search read eight bytes at any key. */
  private static final int SLACK_BYTES = Long.BYTES;

  /** This object, its low key, the headers of its arrays, and its place in the directory. */
  private static final int OVERHEAD_BYTES = 192;

  private static final int MARKS = 4;
  private static final int MAX_MARK = 0xFFFF;
  private static final int CACHE_LINE_BYTES = 64;
  private static final AtomicLongFieldUpdater<Page> BULK_TS =
      AtomicLongFieldUpdater.newUpdater(Page.class, "bulkTs");

  final byte[] low;
  final byte[] high;
  final byte[] data;
  final int size;

  /** No row here has changed after this, bulk changes that are yet to be applied aside. */
  private volatile long changedTs;

  /** The bulk changes up to this have been applied. */
  private volatile long bulkTs;

  /** The last round of fetching ahead that wanted this page. */
  int plannedRound;

  /**
   * Turns of the eviction clock that reads have earned it. Threads may lose each other's counts.
   */
  byte turns;

  boolean mayHaveHoles;

  volatile @Nullable Page previous;
  volatile @Nullable Page next;

  /** Its number in {@link PageHints}. */
  int number;

  /** Spares most searches a look at {@link #low}. */
  private final long lowPrefix;

  /** Spares most searches a look at {@link #high}. */
  private final long highPrefix;

  /** How many leading bytes all its keys share. */
  private final int shared;

  /**
   * Where some evenly spread entries start, in 16 bits each from the lowest. Zero ends the list.
   */
  private final long marks;

  Page(byte[] low, byte[] high, byte[] source, int from, int to, long snapshotTs) {
    this(low, high, padded(source, from, to - from), snapshotTs, snapshotTs);
  }

  private Page(byte[] low, byte[] high, byte[] padded, long changedTs, long bulkTs) {
    this.low = low;
    this.high = high;
    this.lowPrefix = SortedRun.prefix(low, 0);
    this.highPrefix = SortedRun.prefix(high, 0);
    this.shared = Math.max(0, Arrays.mismatch(low, high));
    this.changedTs = changedTs;
    this.bulkTs = bulkTs;
    this.data = padded;
    this.size = padded.length - SLACK_BYTES;
    this.marks = placeMarks(padded, size);
  }

  /** A page that carries on from this one with other bounds or rows. */
  private Page successor(byte[] newLow, byte[] newHigh, byte[] padded, long ts) {
    Page page = new Page(newLow, newHigh, padded, Math.max(changedTs, ts), bulkTs);
    page.plannedRound = plannedRound;
    page.turns = turns;
    page.mayHaveHoles = mayHaveHoles;
    return page;
  }

  int weight() {
    return OVERHEAD_BYTES + low.length + data.length;
  }

  long changedTs() {
    return changedTs;
  }

  /** False means that whatever this thread has read here so far was as at that timestamp. */
  boolean hasChangedAfter(long ts) {
    VarHandle.loadLoadFence();
    return changedTs > ts;
  }

  long bulkTs() {
    return bulkTs;
  }

  /** Notes, from any thread, that the bulk changes up to a timestamp leave nothing to do here. */
  void passBulks(long ts) {
    if (bulkTs < ts) {
      BULK_TS.accumulateAndGet(this, ts, Math::max);
    }
  }

  /** This page, or its neighbour if the key lies to that side. */
  @Nullable Page towards(byte[] key) {
    return startsAfter(key) ? previous : endsAfter(key) ? this : next;
  }

  boolean holds(byte[] key) {
    return endsAfter(key) && !startsAfter(key);
  }

  boolean startsAfter(byte[] key) {
    long prefix = SortedRun.prefix(key, 0);
    return prefix < lowPrefix || (prefix == lowPrefix && Arrays.compareUnsigned(key, low) < 0);
  }

  /**
   * Reads a field of each size, and so all this object's cache lines, for the {@link Prefetcher}.
   */
  int touch() {
    return (int) marks + size + (data.length == 0 ? 0 : 1);
  }

  boolean endsAfter(byte[] key) {
    long prefix = SortedRun.prefix(key, 0);
    return prefix < highPrefix || (prefix == highPrefix && Arrays.compareUnsigned(key, high) < 0);
  }

  /** Leaves {@code entries} just before the first one at or above a key within the page's range. */
  void seek(byte[] key, Entries entries) {
    long wanted = SortedRun.prefix(key, shared);
    // Waits for memory overlap only if no comparison lies between them.
    Prefetch.keep(touchMarks());
    int mark = markBelow(key, wanted, entries);
    Prefetch.keep(touchFrom(mark));
    entries.reset(data, mark, size);
    boolean more = entries.next();
    while (more && entries.isKeyBelow(key, wanted, shared)) {
      more = entries.next();
    }
    entries.reset(data, entries.start, size);
  }

  /** Where a search for a key reads on from. It moves the entries that it is lent. */
  int markBelow(byte[] key, Entries lent) {
    return markBelow(key, SortedRun.prefix(key, shared), lent);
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

  private static long placeMarks(byte[] data, int size) {
    long marks = 0;
    int placed = 0;
    Entries entry = Entries.of(data, 0, size);
    while (placed < MARKS && entry.next() && entry.start <= MAX_MARK) {
      if (entry.start > size / (MARKS + 1) * (placed + 1)) {
        marks |= (long) entry.start << (placed++ * Short.SIZE);
      }
    }
    return marks;
  }

  /**
   * Sets a key's row, which may be {@link KeyChange#ABSENT} or {@link KeyChange#UNKNOWN}. Gives a
   * new page to take this one's place, or null if it changed this one.
   */
  @Nullable Page put(byte[] key, byte[] row, long ts) {
    Entries entries = new Entries();
    seek(key, entries);
    boolean exists = entries.next() && entries.compareKeyTo(key) == 0;
    if (exists
        && row.length > 0
        && row.length == entries.rowLength
        && row.length <= MAX_OVERWRITTEN_BYTES) {
      changedTs = Math.max(changedTs, ts);
      VarHandle.storeStoreFence();
      System.arraycopy(row, 0, data, entries.rowOffset, row.length);
      return null;
    }
    ByteWriter entry = new ByteWriter(key.length + row.length + 20);
    if (!KeyChange.isAbsent(row)) {
      entry.bytes(key).bytes(row);
    }
    int start = entries.start;
    int oldEnd = exists ? entries.position() : start;
    byte[] changed = new byte[data.length + entry.size() - (oldEnd - start)];
    System.arraycopy(data, 0, changed, 0, start);
    System.arraycopy(entry.array(), 0, changed, start, entry.size());
    System.arraycopy(data, oldEnd, changed, start + entry.size(), size - oldEnd);
    Page page = successor(low, high, changed, ts);
    page.mayHaveHoles |= KeyChange.isUnknown(row);
    return page;
  }

  /**
   * A copy of its part of a range, as a page that no index has. The copy's timestamps are read
   * afterwards, so they cover any write that it caught half made.
   */
  Page excerpt(KeyRange range) {
    byte[] from = startsAfter(range.low()) ? low : range.low();
    boolean endsInside = endsAfter(range.high());
    Entries entry = new Entries();
    seek(from, entry);
    int start = entry.start;
    boolean more = endsInside;
    while (more) {
      more = entry.next() && entry.compareKeyTo(range.high()) < 0;
    }
    byte[] copy = padded(data, start, (endsInside ? entry.start : size) - start);
    VarHandle.loadLoadFence();
    return successor(from, endsInside ? range.high() : high, copy, 0);
  }

  /**
   * These rows after a bulk statement, or null if it selects none. Holes stay holes. Throws {@code
   * SqlException} if they are better fetched again.
   */
  @Nullable Page rewritten(int indexId, RowRewrite statement, long commitTs) {
    ByteWriter out = null;
    for (Entries entry = Entries.of(data, 0, size); entry.next(); ) {
      if (!entry.isHole()
          && statement.selects(
              indexId, data, entry.keyOffset, entry.keyLength, entry.rowOffset, entry.rowLength)) {
        if (out == null) {
          out = new ByteWriter(data.length).raw(data, 0, entry.start);
        }
        byte[] row = statement.rewrite(data, entry.rowOffset, entry.rowLength);
        if (row != null) {
          out.varLong(entry.keyLength).raw(data, entry.keyOffset, entry.keyLength).bytes(row);
        }
        // Pages are rewritten faster than they are evicted, so much growth could fill the heap.
        if (out.size() > size + Math.max(size, TARGET_BYTES) / 2) {
          throw Errors.limit("the rows have grown too much to be rewritten");
        }
      } else if (out != null) {
        out.raw(data, entry.start, entry.position() - entry.start);
      }
    }
    return out == null ? null : successor(low, high, padded(out.array(), 0, out.size()), commitTs);
  }

  /** Its two halves if it has grown too large and has more than one row, and otherwise itself. */
  List<Page> parts() {
    Entries entry = Entries.of(data, 0, size);
    while (size > 2 * TARGET_BYTES && entry.next()) {
      if (entry.start > 0 && entry.position() > size / 2) {
        byte[] middle = entry.key();
        return List.of(
            successor(low, middle, padded(data, 0, entry.start), 0),
            successor(middle, high, padded(data, entry.start, size - entry.start), 0));
      }
    }
    return List.of(this);
  }

  /** A copy of a key's row, {@link KeyChange#ABSENT}, or {@link KeyChange#UNKNOWN} for a hole. */
  byte[] rowAt(byte[] key) {
    Entries entry = new Entries();
    seek(key, entry);
    if (!entry.next() || entry.compareKeyTo(key) != 0) {
      return KeyChange.ABSENT;
    }
    return entry.isHole() ? KeyChange.UNKNOWN : entry.row();
  }

  private static byte[] padded(byte[] source, int from, int length) {
    byte[] copy = new byte[length + SLACK_BYTES];
    System.arraycopy(source, from, copy, 0, length);
    return copy;
  }
}
