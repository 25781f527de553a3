package tidemark.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.log.KeyChange;
import tidemark.log.RecentChanges;
import tidemark.origin.Slice;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;

/**
 * Lets the executor read held rows at one timestamp. A scan that runs out of held rows ends early
 * and notes what was missing; whatever the query then returns or throws must be ignored.
 */
public final class HeldSnapshot implements RowSource {
  /**
   * More rows than this take long enough to delay other readers, so the database runs the query.
   */
  private static final int MAX_ROWS = 50_000;

  private static final int MAX_CHECKPOINTS = 24;
  private static final int MAX_GAPS = 1_000;
  private static final int MAX_REWOUND_BYTES = 256 << 10;
  private static final byte MAX_TURNS = 3;

  /**
   * What a scan still had to read when it came to rows that are not held.
   *
   * @param descending whether it would have read the range from its high end
   */
  public record Gap(KeyRange range, boolean descending) {}

  private final HeldRows rows;
  private final RecentChanges log;
  private final long ts;
  private final long user;
  private final BooleanSupplier wantsGaps;
  private List<Gap> gaps = List.of();
  private @Nullable HeldIndex lastIndex;
  private @Nullable Prefetcher prefetched;
  private boolean complete = true;
  private boolean hopeless;
  private long changedTs;
  private int rowsRead;
  private int checkpoints;

  HeldSnapshot(HeldRows rows, RecentChanges log, long ts, long user, BooleanSupplier wantsGaps) {
    this.rows = rows;
    this.log = log;
    this.ts = ts;
    this.user = user;
    this.wantsGaps = wantsGaps;
  }

  /** Whether every scan got all that it asked for. */
  public boolean isComplete() {
    return complete;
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
      index.useBy(user);
      lastIndex = index;
    }
    if (Arrays.compareUnsigned(range.low(), range.high()) >= 0) {
      return new Listed(List.of());
    }
    if (ts < log.closedTs()) {
      return rewind(index, range, descending);
    }
    return descending ? new Descending(index, range) : new Ascending(index, range);
  }

  @Override
  public boolean prefetches(int indexId) {
    return rows.isLarge(indexId);
  }

  @Override
  public void prefetch(List<KeyRange> ranges) {
    prefetched = rows.prefetch(ranges);
  }

  /** Joins and sorts in memory count against the same allowance as rows read. */
  @Override
  public void checkpoint() {
    if (++checkpoints > MAX_CHECKPOINTS) {
      throw giveUp();
    }
  }

  /** Reads the past by undoing the changes since, which the recent log still has. */
  private RowCursor rewind(HeldIndex index, KeyRange range, boolean descending) {
    Slice now = index.copy(range, MAX_REWOUND_BYTES);
    NavigableMap<byte[], byte[]> then = log.rowsAsOf(range, ts);
    if (now == null
        || then == null
        || Arrays.compareUnsigned(now.range().high(), range.high()) < 0) {
      throw giveUp();
    }
    for (Entries entry = Entries.of(now.entries(), 0, now.entries().length); entry.next(); ) {
      count();
      if (range.contains(entry.data, entry.keyOffset, entry.keyLength)
          && then.putIfAbsent(entry.key(), entry.row()) == null
          && entry.isHole()) {
        throw giveUp();
      }
    }
    then.values().removeIf(KeyChange::isAbsent);
    changedTs = ts;
    return new Listed((descending ? then.descendingMap() : then).values());
  }

  private @Nullable Page firstPage(HeldIndex index, KeyRange range) {
    Page page = prefetched == null ? null : prefetched.take(index, range.low());
    return index.stillHolds(page, range.low()) ? page : index.pageToScan(range);
  }

  private @Nullable Page enter(@Nullable Page page) {
    if (page != null) {
      count();
      changedTs = Math.max(changedTs, page.changedTs);
      if (page.turns < MAX_TURNS) {
        page.turns++;
      }
    }
    return page;
  }

  private void count() {
    if (++rowsRead > MAX_ROWS) {
      throw giveUp();
    }
  }

  private SqlException giveUp() {
    complete = false;
    hopeless = true;
    return stop();
  }

  /** Unwinds the executor. No client sees it. */
  private static SqlException stop() {
    return new SqlException(SqlState.INTERNAL_ERROR, "rows are not held");
  }

  private boolean missing(KeyRange range, boolean descending) {
    if (complete) {
      if (!wantsGaps.getAsBoolean()) {
        throw giveUp();
      }
      complete = false;
      gaps = new ArrayList<>();
    }
    gaps.add(new Gap(range, descending));
    if (gaps.size() >= MAX_GAPS) {
      throw stop();
    }
    return false;
  }

  /** A cursor over pages. */
  private abstract class Paged implements RowCursor {
    final HeldIndex index;
    final KeyRange range;
    final Entries entry = new Entries();
    @Nullable Page page;
    boolean ended;

    Paged(HeldIndex index, KeyRange range) {
      this.index = index;
      this.range = range;
    }

    /** Moves to the next entry of the range. */
    abstract boolean advance();

    @Override
    public final boolean next() {
      ended = ended || !advance();
      if (ended) {
        return false;
      }
      count();
      if (entry.isHole()) {
        rows.onHole(index.id(), entry.key());
        throw giveUp();
      }
      return true;
    }

    @Override
    public final byte[] key() {
      return entry.key();
    }

    @Override
    public final byte[] array() {
      return entry.data;
    }

    @Override
    public final int offset() {
      return entry.rowOffset;
    }

    @Override
    public final int length() {
      return entry.rowLength;
    }
  }

  private final class Ascending extends Paged {
    private final long highPrefix;

    Ascending(HeldIndex index, KeyRange range) {
      super(index, range);
      highPrefix = SortedRun.prefix(range.high(), 0);
    }

    @Override
    boolean advance() {
      Page current = page;
      if (current == null) {
        current = enter(firstPage(index, range));
        if (current == null) {
          return missing(range, false);
        }
        current.seek(range.low(), entry);
      }
      while (!entry.next()) {
        byte[] reached = current.high;
        if (Arrays.compareUnsigned(reached, range.high()) >= 0) {
          return false;
        }
        current = enter(index.pageAfter(current));
        if (current == null) {
          return missing(new KeyRange(index.id(), reached, range.high()), false);
        }
        entry.reset(current.data, 0, current.size);
      }
      page = current;
      return entry.isKeyBelow(range.high(), highPrefix, 0);
    }

    @Override
    public @Nullable RowCursor preview() {
      return page == null
          ? null
          : new Preview(Entries.of(page.data, entry.start, page.size), range);
    }
  }

  private final class Descending extends Paged {
    /** Where the page's entries that are in the range, and not yet read, start. */
    private int[] starts = new int[64];

    private int left;

    Descending(HeldIndex index, KeyRange range) {
      super(index, range);
    }

    @Override
    boolean advance() {
      while (left == 0) {
        byte[] reached = page == null ? range.high() : page.low;
        if (Arrays.compareUnsigned(reached, range.low()) <= 0) {
          return false;
        }
        page = enter(index.pageBelow(reached));
        if (page == null) {
          return missing(new KeyRange(index.id(), range.low(), reached), true);
        }
        for (entry.reset(page.data, 0, page.size); entry.next(); ) {
          if (range.contains(entry.data, entry.keyOffset, entry.keyLength)) {
            starts = left == starts.length ? Arrays.copyOf(starts, 2 * left) : starts;
            starts[left++] = entry.start;
          }
        }
      }
      entry.reset(entry.data, starts[--left], entry.data.length);
      return entry.next();
    }
  }

  /** The entries of one page within a range, up to the first hole. */
  private record Preview(Entries entry, KeyRange range) implements RowCursor {
    @Override
    public boolean next() {
      return entry.next() && !entry.isHole() && entry.compareKeyTo(range.high()) < 0;
    }

    @Override
    public byte[] array() {
      return entry.data;
    }

    @Override
    public int offset() {
      return entry.rowOffset;
    }

    @Override
    public int length() {
      return entry.rowLength;
    }
  }

  private static final class Listed implements RowCursor {
    private final Iterator<byte[]> rest;
    private byte[] row = KeyChange.ABSENT;

    Listed(Collection<byte[]> rows) {
      this.rest = rows.iterator();
    }

    @Override
    public boolean next() {
      boolean more = rest.hasNext();
      row = more ? rest.next() : KeyChange.ABSENT;
      return more;
    }

    @Override
    public byte[] array() {
      return row;
    }

    @Override
    public int offset() {
      return 0;
    }

    @Override
    public int length() {
      return row.length;
    }
  }
}
