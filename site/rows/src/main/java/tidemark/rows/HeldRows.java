package tidemark.rows;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import tidemark.core.KeyRange;
import tidemark.log.ChangesByKey;
import tidemark.log.KeyChange;
import tidemark.log.LogPoint;
import tidemark.log.RecentChanges;
import tidemark.origin.Slice;

/**
 * All the rows that a node holds, by index. One thread keeps them current from the log. Any thread
 * may read them through a {@link #snapshot}, and takes no lock to do so.
 */
public final class HeldRows {
  /** The round of pages that a read asked for, as opposed to those fetched ahead. */
  public static final int UNPLANNED = -1;

  private static final int MAX_NOTED_HOLES = 20_000;
  private static final int MAX_NOTED_STALE_PAGES = 1_000;

  /** A busy page that is behind a bulk change is soon noted, and few of the others are. */
  private static final int SCANS_PER_STALE_NOTE = 32;

  final PatchedRows patched = new PatchedRows();
  final ChangesByKey changesByKey;
  private final RecentChanges log;
  private final Map<Integer, HeldIndex> indexes = new ConcurrentHashMap<>();
  private final NotedKeys holes = new NotedKeys(MAX_NOTED_HOLES);
  private final NotedKeys stalePages = new NotedKeys(MAX_NOTED_STALE_PAGES);
  private long bytes;

  private int work;
  private int clockHand;

  /** Threads may lose each other's counts. */
  private int staleScans;

  public HeldRows(RecentChanges log) {
    this.log = log;
    this.changesByKey = new ChangesByKey(log);
  }

  public HeldIndex index(int id) {
    HeldIndex index = indexes.get(id);
    return index != null ? index : indexes.computeIfAbsent(id, _ -> new HeldIndex(id, log, this));
  }

  /** The indexes that have been asked for. */
  public List<HeldIndex> indexes() {
    return List.copyOf(indexes.values());
  }

  public long bytes() {
    return bytes;
  }

  /**
   * The rows as they were at a timestamp, for one query. Every change up to the log point must have
   * been applied.
   *
   * @param wantsGaps asked at the first missing rows: whether to go on and note all that are
   *     missing
   * @param mayGoOn asked now and then, with about how many rows' worth of work has been done
   */
  public HeldSnapshot snapshot(
      LogPoint point, long ts, BooleanSupplier wantsGaps, LongPredicate mayGoOn) {
    return new HeldSnapshot(this, point, ts, wantsGaps, mayGoOn);
  }

  /** Takes the row changes that have just been added to the log, with no bulk change between. */
  public void apply(List<KeyChange> changes) {
    List<KeyChange> batch = new ArrayList<>(Prefetcher.BATCH);
    for (KeyChange change : changes) {
      HeldIndex index = indexes.get(change.indexId());
      if (index != null && index.directory().coverage.mayHold(change.key())) {
        batch.add(change);
        if (batch.size() == Prefetcher.BATCH) {
          applyBatch(batch);
        }
      }
    }
    if (!batch.isEmpty()) {
      applyBatch(batch);
    }
  }

  private void applyBatch(List<KeyChange> batch) {
    Prefetcher prefetcher = new Prefetcher(batch.size());
    batch.forEach(change -> expect(change.indexId(), change.key(), prefetcher));
    prefetcher.fetch();
    for (KeyChange change : batch) {
      HeldIndex index = index(change.indexId());
      index.apply(change, prefetcher.take(index, change.key()));
    }
    batch.clear();
  }

  /** Whether too much of an index is held for it to stay in the processor's cache. */
  boolean isLarge(int indexId) {
    HeldIndex index = indexes.get(indexId);
    return index != null && index.directory().hints.isLarge();
  }

  /** Draws the first rows of these ranges into the processor's cache. */
  public void expect(List<KeyRange> ranges) {
    prefetch(ranges);
  }

  /** Finds the pages where these ranges start. */
  Prefetcher prefetch(List<KeyRange> ranges) {
    Prefetcher prefetcher = new Prefetcher(ranges.size());
    ranges.forEach(range -> expect(range.indexId(), range.low(), prefetcher));
    prefetcher.fetch();
    return prefetcher;
  }

  private void expect(int indexId, byte[] key, Prefetcher prefetcher) {
    HeldIndex index = indexes.get(indexId);
    if (index != null) {
      prefetcher.add(index, key);
    }
  }

  /** Takes the rows of a change whose summary was applied earlier. */
  public void repair(KeyChange change) {
    HeldIndex index = indexes.get(change.indexId());
    if (index != null && !KeyChange.isAbsent(change.after())) {
      index.fillHole(change.key(), change.after(), change.commitTs());
    }
  }

  /** Takes in a slice. Returns false if it is ahead of the log, or too far behind to replay. */
  public boolean install(Slice slice, int plannedRound) {
    return slice.snapshotTs() <= log.closedTs()
        && index(slice.range().indexId()).install(slice, plannedRound);
  }

  /** A slice that has just been taken in, as it is now. Its range may be wider or end early. */
  public Slice current(Slice slice) {
    Slice now = index(slice.range().indexId()).copy(slice.range(), Integer.MAX_VALUE);
    return now == null ? slice : now;
  }

  /** Call it every second or so. It lets go of what was kept for slices that no longer come. */
  public void trim() {
    changesByKey.trim();
  }

  /**
   * What is held of the start of each range, widened to whole pages, for a neighbour. The last
   * ranges are left out if the first fill a reply.
   */
  public List<Slice> copy(List<KeyRange> ranges, int maxBytesEach, boolean countsAsUse) {
    List<Slice> slices = new ArrayList<>();
    Set<Integer> used = new HashSet<>();
    ReplyRoom room = new ReplyRoom();
    for (KeyRange range : ranges) {
      HeldIndex index = index(range.indexId());
      if (countsAsUse && used.add(index.id())) {
        index.countUse();
      }
      Slice slice = room.admit(() -> index.copy(range, maxBytesEach));
      if (slice != null) {
        slices.add(slice);
      }
    }
    return slices;
  }

  public boolean holdsStartOf(KeyRange range) {
    HeldIndex index = indexes.get(range.indexId());
    return index != null && index.pageAt(range.low()) != null;
  }

  public boolean isHole(KeyRange key) {
    HeldIndex index = indexes.get(key.indexId());
    return index != null && index.isHole(key.low());
  }

  public void clear() {
    indexes.values().forEach(HeldIndex::clear);
  }

  public void retainIndexes(Predicate<Integer> exists) {
    indexes.values().stream().filter(index -> !exists.test(index.id())).forEach(HeldIndex::clear);
    indexes.keySet().removeIf(exists.negate());
  }

  /** One bounded step of eviction. Pages planned in {@code keptRound} or later are passed over. */
  public void evict(long targetBytes, int keptRound, int maxPages) {
    if (bytes <= targetBytes) {
      return;
    }
    List<HeldIndex> all = indexes();
    for (int tried = 0; tried < all.size() && bytes > targetBytes; tried++) {
      clockHand %= all.size();
      if (!all.get(clockHand).sweep(maxPages, keptRound, targetBytes)) {
        return;
      }
      clockHand++;
    }
  }

  /**
   * The oldest of the holes that have been made or met and not yet taken, each as a range of one
   * key.
   */
  public List<KeyRange> takeHoles(int most) {
    return holes.take(most);
  }

  /**
   * Repeats bulk changes on pages that readers keep finding behind them. Tells if more may wait.
   */
  public boolean catchUpBusyPages(int maxPages) {
    List<KeyRange> noted = stalePages.take(maxPages);
    for (KeyRange key : noted) {
      HeldIndex index = indexes.get(key.indexId());
      if (index != null) {
        index.pageAt(key.low());
      }
    }
    return noted.size() == maxPages;
  }

  /** About how many pages have been visited since the last call, to pace background work by. */
  public int takeWork() {
    int taken = work;
    work = 0;
    return taken;
  }

  void addWork(int pages) {
    work += pages;
  }

  boolean hasTooManyHoles() {
    return holes.isFull();
  }

  /** A hole beyond the bound goes unnoted until a read meets it. */
  void onHole(int indexId, byte[] key) {
    holes.add(indexId, key);
  }

  void onStalePage(int indexId, byte[] low) {
    if (++staleScans % SCANS_PER_STALE_NOTE == 0) {
      stalePages.add(indexId, low);
    }
  }

  void resize(long change) {
    bytes += change;
  }
}
