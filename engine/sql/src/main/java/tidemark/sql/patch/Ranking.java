package tidemark.sql.patch;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.sql.ResultRows;
import tidemark.sql.exec.ResultWriter;

/**
 * The first rows of a query, some beyond its limit included, each with its place in the order and
 * the key of its driving row. It holds every row of the query that comes before its cut-off.
 */
public final class Ranking {
  /** Rows kept beyond the limit, to take the place of those that leave. */
  private static final int MIN_SPARE_ROWS = 8;

  /** A longer result is seldom small enough to patch. */
  private static final int MAX_SPARED_END = 2_000;

  /** A patch copies the whole ranking, and a ranking doubles its result's size. */
  private static final int MAX_PATCHED_BYTES = 64 << 10;

  private static final int OVERHEAD_BYTES = 120;

  /** A row, with bytes that sort as it does. */
  record Entry(byte[] order, byte[] drivingKey, byte[] row) {
    void writeTo(ByteWriter out) {
      out.bytes(order).bytes(drivingKey).bytes(row);
    }
  }

  private final long skipped;
  private final long end;
  private final int maxPatchedRows;
  private final byte[] entries;

  /** The order of the last row that may be here, or null if no row is left out. */
  private final byte @Nullable [] cutOff;

  private final ResultRows rows;

  private Ranking(Builder built, int maxPatchedRows, ResultRows rows) {
    this.skipped = built.skipped;
    this.end = built.end;
    this.maxPatchedRows = maxPatchedRows;
    this.entries = built.entries.toBytes();
    this.cutOff = built.cutOff;
    this.rows = rows;
  }

  /** How many rows to rank, for a result that ends after so many. */
  static long capacity(long end) {
    return end == 0 || end > MAX_SPARED_END ? end : end + Math.max(MIN_SPARE_ROWS, end / 2);
  }

  public ResultRows rows() {
    return rows;
  }

  public boolean isPatchable() {
    return maxPatchedRows > 0 && entries.length <= MAX_PATCHED_BYTES;
  }

  /** With more driving rows to redo than this, a whole run is cheaper. */
  public int maxPatchedRows() {
    return maxPatchedRows;
  }

  /** About what it takes in memory, besides its {@link #rows}. */
  public int weight() {
    return OVERHEAD_BYTES + entries.length;
  }

  /**
   * The ranking in which some driving rows, whose keys are in ascending order, give these entries
   * instead. Null if that leaves too few before the cut-off.
   */
  @Nullable Ranking replacing(List<byte[]> drivingKeys, List<Entry> fresh) {
    int entering = 0;
    while (entering < fresh.size() && isWithinCutOff(fresh.get(entering).order)) {
      entering++;
    }
    if (entering == 0 && !hasAny(drivingKeys)) {
      return this;
    }
    Builder built = new Builder(skipped, end, 0, entries.length);
    built.cutOff = cutOff;
    int next = 0;
    for (Stored old = new Stored(entries); old.next(); ) {
      if (!old.isOfAny(drivingKeys)) {
        while (next < entering && old.comesAfter(fresh.get(next))) {
          built.add(fresh.get(next++));
        }
        built.add(old);
      }
    }
    fresh.subList(next, entering).forEach(built::add);
    if (built.cutOff != null && built.count < end) {
      return null;
    }
    ResultRows patched = built.result.finish();
    // The same rows keep the bytes that they were last sent as.
    return new Ranking(
        built, maxPatchedRows, Arrays.equals(patched.bytes(), rows.bytes()) ? rows : patched);
  }

  private boolean isWithinCutOff(byte[] order) {
    return cutOff == null || Arrays.compareUnsigned(order, cutOff) <= 0;
  }

  private boolean hasAny(List<byte[]> drivingKeys) {
    for (Stored old = new Stored(entries); old.next(); ) {
      if (old.isOfAny(drivingKeys)) {
        return true;
      }
    }
    return false;
  }

  /** Walks encoded entries in place. */
  private static final class Stored {
    private final byte[] bytes;
    private final ByteReader in;
    private int start;
    private int orderStart;
    private int orderEnd;
    private int keyStart;
    private int keyEnd;
    private int rowStart;

    Stored(byte[] bytes) {
      this.bytes = bytes;
      this.in = new ByteReader(bytes);
    }

    boolean next() {
      if (in.remaining() == 0) {
        return false;
      }
      start = in.position();
      orderStart = in.skip(in.varInt());
      orderEnd = in.position();
      keyStart = in.skip(in.varInt());
      keyEnd = in.position();
      rowStart = in.skip(in.varInt());
      return true;
    }

    boolean comesAfter(Entry other) {
      return Arrays.compareUnsigned(bytes, orderStart, orderEnd, other.order, 0, other.order.length)
          > 0;
    }

    boolean isOfAny(List<byte[]> sortedKeys) {
      int low = 0;
      int high = sortedKeys.size();
      while (low < high) {
        int middle = (low + high) >>> 1;
        byte[] key = sortedKeys.get(middle);
        int order = Arrays.compareUnsigned(bytes, keyStart, keyEnd, key, 0, key.length);
        if (order == 0) {
          return true;
        }
        if (order < 0) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return false;
    }
  }

  /** Takes entries in order, and writes those within the offset and limit to the result too. */
  static final class Builder {
    private final long skipped;
    private final long end;
    private final ByteWriter entries;
    private final ResultWriter result;
    private byte @Nullable [] cutOff;
    private long count;

    /** More than a run gives, so that rows which come and go do not keep lowering the cut-off. */
    private final long maxCount;

    private int lastStart;

    Builder(long skipped, long end, int width, int expectedBytes) {
      this.skipped = skipped;
      this.end = end;
      this.maxCount = capacity(capacity(end));
      this.entries = new ByteWriter(expectedBytes + 256);
      this.result = new ResultWriter(width, expectedBytes / 2 + 128);
    }

    boolean isTooLarge() {
      return entries.size() > MAX_PATCHED_BYTES;
    }

    /** For the rest of a ranking that {@link #isTooLarge}, of which only the result is wanted. */
    void addUnranked(@Nullable Object[] row) {
      if (isInResult()) {
        result.accept(row);
      }
      count++;
    }

    /** Once it has a query's first rows, up to the {@link #capacity}. */
    Ranking finishRun(int maxPatchedRows) {
      if (count > 0 && count == capacity(end)) {
        cutOffAtLast();
      }
      return new Ranking(this, maxPatchedRows, result.finish());
    }

    void add(Entry entry) {
      if (admits(entry.row, 0, entry.row.length)) {
        entry.writeTo(entries);
      }
    }

    private void add(Stored entry) {
      int entryEnd = entry.in.position();
      if (admits(entry.bytes, entry.rowStart, entryEnd - entry.rowStart)) {
        entries.raw(entry.bytes, entry.start, entryEnd - entry.start);
      }
    }

    private boolean admits(byte[] row, int offset, int length) {
      if (count == maxCount) {
        cutOffAtLast();
        return false;
      }
      if (isInResult()) {
        result.addEncoded(row, offset, length);
      }
      count++;
      lastStart = entries.size();
      return true;
    }

    private boolean isInResult() {
      return count >= skipped && count < end;
    }

    private void cutOffAtLast() {
      cutOff = new ByteReader(entries.array(), lastStart, entries.size() - lastStart).bytes();
    }
  }
}
