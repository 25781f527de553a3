package tidemark.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Heap;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.log.LogPoint;
import tidemark.origin.Slice;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;

/**
 * Lets the executor read held rows at one timestamp, on any one thread, while the log goes on being
 * applied. A scan that runs out of held rows ends early and notes what was missing; whatever the
 * query then returns or throws must be ignored.
 */
public final class HeldSnapshot implements RowSource {
  private static final int MAX_GAPS = 1_000;
  private static final int MAX_GAP_BYTES = 256 << 10;

  /** Work is counted in rows, and a wide row counts as one more for each this many bytes. */
  private static final int BYTES_PER_WORK = 64;

  private static final int PULSES_PER_POLL = 8;

  /** A query that needs more memory than these is run at home, which has a budget for it. */
  private static final long MAX_WORKING_BYTES = 32 << 20;

  private static final long MAX_RESULT_BYTES = 8 << 20;

  /** The most that one query takes. A result is copied as it grows. */
  public static final long MAX_BYTES = MAX_WORKING_BYTES + 2 * MAX_RESULT_BYTES;

  private static final long SMALL_BYTES = 1 << 20;

  private static final int WORK_PER_POLL = 256;

  /** What the executor does between two checkpoints, at least. */
  private static final int WORK_PER_CHECKPOINT = 2_048;

  /**
   * What a scan still had to read when it came to rows that are not held.
   *
   * @param descending whether it would have read the range from its high end
   */
  public record Gap(KeyRange range, boolean descending) {}

  final LogPoint log;
  final long ts;
  private final HeldRows rows;
  private final BooleanSupplier wantsGaps;
  private final LongPredicate mayGoOn;
  private StoredRows stored = StoredRows.NONE;
  private List<Gap> gaps = List.of();
  private long gapBytes;
  private @Nullable HeldIndex lastIndex;

  /** A bit for each index that has counted this query as a use. */
  private long usedIndexes;

  private @Nullable Prefetcher prefetched;
  private @Nullable Semaphore places;
  private boolean hasPlace;
  private boolean complete = true;
  private boolean hopeless;
  private boolean isTentative;
  private boolean interrupted;
  private int pulses;
  private long changedTs;
  private int rowsRead;
  private long work;
  private long nextPollWork = WORK_PER_POLL;

  HeldSnapshot(
      HeldRows rows, LogPoint log, long ts, BooleanSupplier wantsGaps, LongPredicate mayGoOn) {
    this.rows = rows;
    this.log = log;
    this.ts = ts;
    this.wantsGaps = wantsGaps;
    this.mayGoOn = mayGoOn;
  }

  /** Lets scans go on among these rows where memory has none. */
  public HeldSnapshot backedBy(StoredRows slower) {
    stored = slower;
    return this;
  }

  /** For work that is no client's, and so says nothing of what is worth holding. */
  HeldSnapshot uncounted() {
    usedIndexes = -1;
    return this;
  }

  /** Whether every scan got all that it asked for. */
  public boolean isComplete() {
    return complete;
  }

  /** Whether it stopped for taking too long, with no rows found missing. */
  public boolean wasInterrupted() {
    return interrupted;
  }

  /** The ranges whose rows would let the query get further. Empty if fetching rows is no help. */
  public List<Gap> gaps() {
    return hopeless ? List.of() : gaps;
  }

  /** Nothing that was read changed between this and the snapshot. */
  public long changedTs() {
    return Math.min(changedTs, ts);
  }

  /** Rows read and pages visited. */
  public int cost() {
    return rowsRead;
  }

  @Override
  public RowCursor scan(KeyRange range, boolean descending) {
    HeldIndex index = lastIndex;
    if (index == null || index.id() != range.indexId()) {
      index = rows.index(range.indexId());
      lastIndex = index;
      if ((usedIndexes & 1L << index.id()) == 0) {
        usedIndexes |= 1L << index.id();
        index.countUse();
      }
    }
    return descending
        ? new PageCursor.Descending(this, index, range)
        : new PageCursor.Ascending(this, index, range);
  }

  @Override
  public boolean prefetches(int indexId) {
    return rows.isLarge(indexId) || stored.mayBlock();
  }

  @Override
  public void prefetch(List<KeyRange> ranges) {
    prefetched = rows.prefetch(ranges);
    if (stored.mayBlock()) {
      stored.expect(ranges.stream().filter(this::lacksStartOf).toList());
    }
  }

  private boolean lacksStartOf(KeyRange range) {
    return rows.index(range.indexId()).directory().holder(range.low()) == null;
  }

  /** Joins and sorts in memory count against the same allowance as rows read. */
  @Override
  public void checkpoint() {
    spend(WORK_PER_CHECKPOINT);
  }

  /** A few rows of a join may be a great deal of work, so the clock is asked. */
  @Override
  public void pulse() {
    if (++pulses % PULSES_PER_POLL == 0 && !mayGoOn.test(work)) {
      throw interrupt();
    }
  }

  @Override
  public void onWorkingBytes(long bytes) {
    if (bytes > MAX_WORKING_BYTES || !hasRoomFor(bytes)) {
      throw interrupt();
    }
  }

  @Override
  public void onResultBytes(long bytes) {
    if (bytes > MAX_RESULT_BYTES || !hasRoomFor(bytes)) {
      throw interrupt();
    }
  }

  /**
   * Has the query take one of these places if it needs much memory, and stop if there is none. The
   * caller must {@link #leavePlace} when the query has ended.
   */
  public void growOnlyIn(Semaphore largeRuns) {
    places = largeRuns;
  }

  public void leavePlace() {
    if (places != null && hasPlace) {
      hasPlace = false;
      places.release();
    }
  }

  private boolean hasRoomFor(long bytes) {
    if (bytes <= SMALL_BYTES || places == null) {
      return true;
    }
    hasPlace = hasPlace || (!Heap.isShort() && places.tryAcquire());
    return hasPlace;
  }

  @Nullable Page firstPage(HeldIndex index, KeyRange range) {
    Page page = prefetched == null ? null : prefetched.take(index, range.low());
    return page != null ? page : index.directory().holder(range.low());
  }

  /** A private page of stored rows from one end of a range, or null. */
  @Nullable Page load(KeyRange range, boolean descending, int maxBytes) {
    Slice slice = stored.read(range, descending, maxBytes);
    return slice == null ? null : SliceReplay.pageAt(slice, log, ts);
  }

  void onPage(long pageChangedTs) {
    changedTs = Math.max(changedTs, pageChangedTs);
    onRow(0);
  }

  void onRow(int bytes) {
    rowsRead++;
    spend(1 + bytes / BYTES_PER_WORK);
  }

  void onStalePage(HeldIndex index, Page page) {
    rows.onStalePage(index.id(), page.low);
  }

  SqlException onHole(HeldIndex index, byte[] key) {
    rows.onHole(index.id(), key);
    return giveUp();
  }

  private void spend(int amount) {
    work += amount;
    if (work >= nextPollWork) {
      nextPollWork = work + WORK_PER_POLL;
      if (!mayGoOn.test(work)) {
        throw interrupt();
      }
    }
  }

  private SqlException interrupt() {
    if (!isTentative) {
      interrupted = complete;
      complete = false;
    }
    return stop();
  }

  @Override
  public void setTentative(boolean value) {
    isTentative = value;
  }

  SqlException giveUp() {
    complete &= isTentative;
    hopeless |= !isTentative;
    return stop();
  }

  /** Unwinds the executor. No client sees it. */
  private static SqlException stop() {
    return new SqlException(SqlState.INTERNAL_ERROR, "rows are not held");
  }

  /** Notes a gap, and gives false, which ends the scan. */
  boolean missing(KeyRange range, boolean descending) {
    if (isTentative) {
      throw stop();
    }
    if (complete) {
      if (!wantsGaps.getAsBoolean()) {
        throw giveUp();
      }
      complete = false;
      gaps = new ArrayList<>();
    }
    gaps.add(new Gap(range, descending));
    gapBytes += range.keyBytes();
    if (gaps.size() >= MAX_GAPS || gapBytes >= MAX_GAP_BYTES) {
      throw stop();
    }
    return false;
  }
}
