package tidemark.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.log.KeyChange;
import tidemark.log.RecentChanges;
import tidemark.origin.Slice;

/**
 * The rows that a node holds of one index. Other threads may look in its {@link #directory} and
 * count uses. The rest belongs to the thread that follows the log.
 */
public final class HeldIndex {
  private final int id;
  private final RecentChanges log;
  private final HeldRows owner;
  private final LongAdder uses = new LongAdder();
  private PageWriter writer;
  private volatile PageDirectory pages;
  private long usesTaken;
  private byte[] clockHand = new byte[0];

  HeldIndex(int id, RecentChanges log, HeldRows owner) {
    this.id = id;
    this.log = log;
    this.owner = owner;
    this.writer = new PageWriter(id, log, owner);
    this.pages = writer.pages;
  }

  public int id() {
    return id;
  }

  public long bytes() {
    return writer.bytes();
  }

  /** Whether it has a page for every key. */
  public boolean isWhole() {
    return pages.isWhole();
  }

  void clear() {
    writer.release();
    writer = new PageWriter(id, log, owner);
    pages = writer.pages;
  }

  /** A query or a neighbour's request is one use, however many ranges it reads. */
  public void countUse() {
    uses.increment();
  }

  /** The uses since the last call. */
  public long takeUses() {
    long taken = uses.sum() - usesTaken;
    usesTaken += taken;
    return taken;
  }

  PageDirectory directory() {
    return pages;
  }

  /** The page that holds a key, brought up to date, or null. */
  @Nullable Page pageAt(byte[] key) {
    return writer.catchUp(pages.holder(key));
  }

  void apply(KeyChange change, @Nullable Page prefetched) {
    writer.apply(change, prefetched);
  }

  /**
   * The parts of a range that are not held. Pages in it are marked as wanted in the given round.
   */
  public List<KeyRange> gaps(KeyRange range, int plannedRound) {
    List<KeyRange> gaps = new ArrayList<>();
    byte[] covered = range.low();
    for (Page found = pages.ceiling(covered);
        found != null && startsIn(found, range);
        found = found.next) {
      owner.addWork(1);
      Page page = writer.catchUp(found);
      if (page != null) {
        if (Arrays.compareUnsigned(covered, page.low) < 0) {
          gaps.add(new KeyRange(id, covered, page.low));
        }
        covered = page.high;
        page.plannedRound = Math.max(page.plannedRound, plannedRound);
      }
    }
    if (Arrays.compareUnsigned(covered, range.high()) < 0) {
      gaps.add(new KeyRange(id, covered, range.high()));
    }
    return gaps;
  }

  /**
   * Takes in the parts of a slice that are not held yet, replays the log over them from its
   * snapshot, and fills holes from it. Returns false if the log no longer reaches back that far.
   */
  boolean install(Slice slice, int plannedRound) {
    List<KeyChange> since =
        plannedRound == HeldRows.UNPLANNED
            ? log.now().changesAfter(slice.range(), slice.snapshotTs())
            : owner.changesByKey.after(slice.range(), slice.snapshotTs());
    if (since == null) {
      return false;
    }
    List<KeyRange> gaps = gaps(slice.range(), plannedRound);
    fillHoles(slice);
    Entries entries = Entries.of(slice.entries(), 0, slice.entries().length);
    entries.next();
    List<Page> fresh = new ArrayList<>();
    for (KeyRange gap : gaps) {
      cut(gap, entries, slice.snapshotTs(), fresh);
    }
    for (Page page : since.isEmpty() ? fresh : replay(since, fresh)) {
      page.plannedRound = plannedRound;
      page.turns = 1;
      writer.add(page);
    }
    return true;
  }

  /** Brings pages up to date in a directory of their own, where no reader can meet them. */
  private List<Page> replay(List<KeyChange> changes, List<Page> stale) {
    PageWriter staging = new PageWriter(id, log, owner);
    stale.forEach(staging::add);
    changes.forEach(change -> staging.apply(change, null));
    List<Page> current = new ArrayList<>();
    for (Page page = staging.pages.ceiling(new byte[0]); page != null; page = page.next) {
      current.add(page);
    }
    staging.release();
    return current;
  }

  /** Makes pages for a gap, from the current entry on. */
  private void cut(KeyRange gap, Entries entries, long snapshotTs, List<Page> made) {
    int end = entries.data.length;
    while (entries.start < end && entries.compareKeyTo(gap.low()) < 0) {
      entries.next();
    }
    byte[] low = gap.low();
    for (boolean last = false; !last; ) {
      int from = entries.start;
      boolean holes = false;
      while (entries.start < end
          && entries.start - from < Page.TARGET_BYTES
          && entries.compareKeyTo(gap.high()) < 0) {
        if (entries.isHole()) {
          holes = true;
          owner.onHole(id, entries.key());
        }
        entries.next();
      }
      last = entries.start == end || entries.compareKeyTo(gap.high()) >= 0;
      byte[] high = last ? gap.high() : entries.key();
      Page page = new Page(low, high, entries.data, from, entries.start, snapshotTs);
      page.mayHaveHoles = holes;
      made.add(page);
      low = high;
    }
  }

  private void fillHoles(Slice slice) {
    Set<byte[]> holes = new TreeSet<>(Arrays::compareUnsigned);
    KeyRange range = slice.range();
    for (Page page = pages.ceiling(range.low());
        page != null && startsIn(page, range);
        page = page.next) {
      if (page.mayHaveHoles) {
        page.mayHaveHoles = false;
        for (Entries entry = Entries.of(page.data, 0, page.size); entry.next(); ) {
          page.mayHaveHoles |= entry.isHole();
          if (entry.isHole() && range.contains(entry.key())) {
            holes.add(entry.key());
          }
        }
      }
    }
    Entries entry = Entries.of(slice.entries(), 0, slice.entries().length);
    boolean more = entry.next();
    for (byte[] key : holes) {
      while (more && entry.compareKeyTo(key) < 0) {
        more = entry.next();
      }
      if (!more || entry.compareKeyTo(key) > 0) {
        fillHole(key, KeyChange.ABSENT, slice.snapshotTs());
      } else if (!entry.isHole()) {
        fillHole(key, entry.row(), slice.snapshotTs());
      }
    }
  }

  /** Fills a hole from its row as of a timestamp, if the log tells what has become of that. */
  void fillHole(byte[] key, byte[] row, long ts) {
    if (isHole(key)) {
      byte[] now = log.now().rowNow(id, key, row, ts);
      if (!KeyChange.isUnknown(now)) {
        writer.put(Objects.requireNonNull(pageAt(key)), key, now, ts);
      }
    }
  }

  boolean isHole(byte[] key) {
    Page page = pageAt(key);
    return page != null && page.mayHaveHoles && KeyChange.isUnknown(page.rowAt(key));
  }

  /**
   * Whole pages, from the one that holds the start of a range until the range, the held pages or
   * the allowance of bytes ends. Null if the start is not held.
   */
  @Nullable Slice copy(KeyRange range, int maxBytes) {
    Page first = pageAt(range.low());
    if (first == null) {
      return null;
    }
    ByteWriter out = new ByteWriter(first.size);
    byte[] high = first.high;
    for (Page page = first;
        page != null && startsIn(page, range) && out.size() < maxBytes;
        page = writer.catchUp(PageDirectory.after(page))) {
      out.raw(page.data, 0, page.size);
      high = page.high;
    }
    return new Slice(new KeyRange(id, first.low, high), log.closedTs(), out.toBytes());
  }

  /**
   * Moves the eviction clock on, dropping pages that no read has used for some turns and that were
   * not planned in {@code keptRound} or later. Returns whether it came to the last page.
   */
  boolean sweep(int maxPages, int keptRound, long targetBytes) {
    Page page = pages.ceiling(clockHand);
    for (int i = 0; page != null && i < maxPages && owner.bytes() > targetBytes; i++) {
      if (page.turns > 0) {
        page.turns--;
      } else if (page.plannedRound < keptRound) {
        writer.drop(page);
      }
      page = page.next;
    }
    clockHand = page == null ? new byte[0] : page.low;
    return page == null;
  }

  private static boolean startsIn(Page page, KeyRange range) {
    return Arrays.compareUnsigned(page.low, range.high()) < 0;
  }
}
