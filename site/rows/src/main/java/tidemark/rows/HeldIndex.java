package tidemark.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.log.IndexBulk;
import tidemark.log.KeyChange;
import tidemark.log.RecentChanges;
import tidemark.origin.Slice;
import tidemark.sql.RowRewrite;

/**
 * The rows that a node holds of one index. Every page stands at the node's proven timestamp: a row
 * change is applied as it arrives, and a bulk change just before the page is next used.
 */
public final class HeldIndex {
  /** Repeating a bulk statement on a page costs about as much as visiting this many. */
  private static final int REWRITE_WORK = 20;

  /** One scan in so many brings its whole page up to date, so that busy pages soon are. */
  private static final int SCANS_PER_REWRITE = 32;

  private final int id;
  private final RecentChanges log;
  private final HeldRows owner;
  private PageDirectory pages = new PageDirectory();
  private long bytes;
  private long uses;
  private long lastUser;
  private long staleScans;
  private byte[] clockHand = new byte[0];

  HeldIndex(int id, RecentChanges log, HeldRows owner) {
    this.id = id;
    this.log = log;
    this.owner = owner;
  }

  public int id() {
    return id;
  }

  long bytes() {
    return bytes;
  }

  void clear() {
    pages = new PageDirectory();
    resize(-bytes);
  }

  /** Counts a query or a neighbour's request as one use, however many ranges it reads. */
  void useBy(long user) {
    uses += user == lastUser ? 0 : 1;
    lastUser = user;
  }

  /** The uses since the last call. */
  public long takeUses() {
    long taken = uses;
    uses = 0;
    return taken;
  }

  PageDirectory directory() {
    return pages;
  }

  /** The page that holds a key, brought up to date, or null. */
  @Nullable Page pageAt(byte[] key) {
    Page page = pages.holder(key);
    return page != null && catchUp(page, Long.MAX_VALUE) ? page : null;
  }

  /**
   * As {@link #pageAt} for the start of a range. But repeating a bulk statement on a whole page
   * takes many times as long as a short scan, so that usually gets a copy of its own rows to read.
   */
  @Nullable Page pageToScan(KeyRange range) {
    Page page = pages.holder(range.low());
    if (page == null || page.bulkTs >= log.lastBulkTs()) {
      return page;
    }
    List<IndexBulk> missed = missedBulks(page, Long.MAX_VALUE);
    if (missed != null && !missed.isEmpty() && ++staleScans % SCANS_PER_REWRITE != 0) {
      Page excerpt = page.excerpt(range);
      if (excerpt != null && repeat(missed, excerpt)) {
        return excerpt;
      }
    }
    return applyBulks(page, missed, Long.MAX_VALUE) ? page : null;
  }

  /** The page that holds the keys just below one, brought up to date, or null. */
  @Nullable Page pageBelow(byte[] key) {
    Page page = pages.floor(key);
    if (page != null && Arrays.equals(page.low, key)) {
      page = page.previous;
    }
    boolean reaches = page != null && Arrays.compareUnsigned(page.high, key) >= 0;
    return page != null && reaches && catchUp(page, Long.MAX_VALUE) ? page : null;
  }

  /** The page that starts where this one ends, brought up to date, or null. */
  @Nullable Page pageAfter(Page page) {
    Page next = page.next;
    return next != null && Arrays.equals(next.low, page.high) && catchUp(next, Long.MAX_VALUE)
        ? next
        : null;
  }

  /**
   * Whether a page that held a key, in this same task, still does and is up to date. Within a task
   * a page is dropped only for a bulk change that it could not apply.
   */
  boolean stillHolds(@Nullable Page page, byte[] key) {
    return page != null && page.bulkTs >= log.lastBulkTs() && page.endsAfter(key);
  }

  void apply(KeyChange change, @Nullable Page prefetched) {
    Page page = stillHolds(prefetched, change.key()) ? prefetched : pages.floor(change.key());
    if (page != null && page.endsAfter(change.key()) && catchUp(page, change.commitTs())) {
      put(page, change.key(), change.after(), change.commitTs());
    }
  }

  /**
   * The parts of a range that are not held. Pages in it are marked as wanted in the given round.
   */
  public List<KeyRange> gaps(KeyRange range, int plannedRound) {
    List<KeyRange> gaps = new ArrayList<>();
    byte[] covered = range.low();
    for (Page page = pages.ceiling(covered); startsIn(page, range); page = page.next) {
      owner.addWork(1);
      if (catchUp(Objects.requireNonNull(page), Long.MAX_VALUE)) {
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
    List<KeyChange> since = log.changesAfter(slice.range(), slice.snapshotTs());
    if (since == null) {
      return false;
    }
    List<KeyRange> gaps = gaps(slice.range(), plannedRound);
    fillHoles(slice);
    Entries entries = Entries.of(slice.entries(), 0, slice.entries().length);
    entries.next();
    for (KeyRange gap : gaps) {
      cut(gap, entries, slice.snapshotTs(), plannedRound);
    }
    for (KeyChange change : since) {
      if (gaps.stream().anyMatch(gap -> gap.contains(change.key()))) {
        apply(change, null);
      }
    }
    return true;
  }

  /** Makes pages for a gap, from the current entry on. */
  private void cut(KeyRange gap, Entries entries, long snapshotTs, int plannedRound) {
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
      page.plannedRound = plannedRound;
      page.turns = 1;
      add(page);
      low = high;
    }
  }

  private void fillHoles(Slice slice) {
    Set<byte[]> holes = new TreeSet<>(Arrays::compareUnsigned);
    KeyRange range = slice.range();
    for (Page page = pages.ceiling(range.low()); startsIn(page, range); page = page.next) {
      if (Objects.requireNonNull(page).mayHaveHoles) {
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

  /** Fills a hole with its row as of a timestamp, if nothing has touched the key since. */
  void fillHole(byte[] key, byte[] row, long ts) {
    if (isHole(key)) {
      Map<byte[], byte[]> changedSince = log.rowsAsOf(KeyRange.prefix(id, key), ts);
      if (changedSince != null && changedSince.isEmpty()) {
        put(Objects.requireNonNull(pageAt(key)), key, row, ts);
      }
    }
  }

  boolean isHole(byte[] key) {
    Page page = pageAt(key);
    if (page == null || !page.mayHaveHoles) {
      return false;
    }
    Entries entry = new Entries();
    page.seek(key, entry);
    return entry.next() && entry.isHole() && entry.compareKeyTo(key) == 0;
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
        startsIn(page, range) && out.size() < maxBytes;
        page = pageAfter(page)) {
      out.raw(Objects.requireNonNull(page).data, 0, page.size);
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
        drop(page);
      }
      page = page.next;
    }
    clockHand = page == null ? new byte[0] : page.low;
    return page == null;
  }

  /** Applies the bulk changes up to a timestamp. Returns false if the page had to be dropped. */
  private boolean catchUp(Page page, long upToTs) {
    return page.bulkTs >= log.lastBulkTs() || applyBulks(page, missedBulks(page, upToTs), upToTs);
  }

  /** Those that may have changed the page's rows, oldest first; null if some are forgotten. */
  private @Nullable List<IndexBulk> missedBulks(Page page, long upToTs) {
    List<IndexBulk> bulks = log.bulksAfter(id, page.bulkTs);
    if (bulks == null) {
      return null;
    }
    KeyRange range = new KeyRange(id, page.low, page.high);
    List<IndexBulk> missed = new ArrayList<>();
    for (IndexBulk bulk : bulks) {
      if (bulk.commitTs() <= upToTs && bulk.mayTouch(range)) {
        missed.add(bulk);
      }
    }
    return missed;
  }

  private boolean applyBulks(Page page, @Nullable List<IndexBulk> missed, long upToTs) {
    int weightBefore = page.weight();
    boolean known = missed != null && repeat(missed, page);
    resize(page.weight() - weightBefore);
    if (known) {
      page.bulkTs = Math.max(page.bulkTs, Math.min(upToTs, log.lastBulkTs()));
    } else {
      drop(page);
    }
    return known;
  }

  private boolean repeat(List<IndexBulk> bulks, Page page) {
    for (IndexBulk bulk : bulks) {
      RowRewrite statement = bulk.rewrite();
      if (statement == null) {
        return false;
      }
      owner.addWork(REWRITE_WORK);
      try {
        page.rewrite(statement, bulk.commitTs());
      } catch (SqlException e) {
        // It succeeded at home on the same rows, so this page cannot be trusted.
        return false;
      }
    }
    return true;
  }

  private void put(Page page, byte[] key, byte[] row, long ts) {
    // Not the page's weight, which would wait for its low key to come from memory.
    int bytesBefore = page.data.length;
    page.put(key, row);
    page.changedTs = Math.max(page.changedTs, ts);
    Page upper = page.maybeSplit();
    resize(page.data.length - bytesBefore);
    if (upper != null) {
      add(upper);
    }
    if (KeyChange.isUnknown(row)) {
      owner.onHole(id, key);
    }
  }

  private static boolean startsIn(@Nullable Page page, KeyRange range) {
    return page != null && Arrays.compareUnsigned(page.low, range.high()) < 0;
  }

  private void add(Page page) {
    pages.insert(page);
    resize(page.weight());
  }

  private void drop(Page page) {
    pages.remove(page);
    resize(-page.weight());
  }

  private void resize(long change) {
    bytes += change;
    owner.resize(change);
  }
}
