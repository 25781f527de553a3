package tidemark.rows;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import tidemark.core.KeyRange;
import tidemark.log.KeyChange;
import tidemark.log.RecentChanges;
import tidemark.origin.Slice;

/** All the rows that a node holds, by index, kept current by the log. */
public final class HeldRows {
  /** The round of pages that a read asked for, as opposed to those fetched ahead. */
  public static final int UNPLANNED = -1;

  private static final int MAX_NOTED_HOLES = 20_000;
  private static final long LARGE_INDEX_BYTES = 1 << 20;

  private final RecentChanges log;
  private final Map<Integer, HeldIndex> indexes = new LinkedHashMap<>();
  private final Set<KeyRange> holes = new LinkedHashSet<>();
  private long bytes;
  private long users;
  private int work;
  private int clockHand;

  /** Read by nothing: see {@link Prefetcher#fetch}. */
  int prefetchedSum;

  public HeldRows(RecentChanges log) {
    this.log = log;
  }

  public HeldIndex index(int id) {
    HeldIndex index = indexes.get(id);
    if (index == null) {
      index = new HeldIndex(id, log, this);
      indexes.put(id, index);
    }
    return index;
  }

  /** The indexes that have been asked for. */
  public List<HeldIndex> indexes() {
    return List.copyOf(indexes.values());
  }

  public long bytes() {
    return bytes;
  }

  /**
   * The rows as they were at a timestamp that the log has reached, for one query.
   *
   * @param wantsGaps asked at the first missing rows: whether to go on and note all that are
   *     missing
   */
  public HeldSnapshot snapshot(long ts, BooleanSupplier wantsGaps) {
    return new HeldSnapshot(this, log, ts, ++users, wantsGaps);
  }

  /** Takes the next row changes of the log, which have no bulk change between them. */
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
    prefetchedSum += prefetcher.fetch();
    for (KeyChange change : batch) {
      HeldIndex index = index(change.indexId());
      index.apply(change, prefetcher.take(index, change.key()));
    }
    batch.clear();
  }

  /** Whether too much of an index is held for it to stay in the processor's cache. */
  boolean isLarge(int indexId) {
    HeldIndex index = indexes.get(indexId);
    return index != null && index.bytes() > LARGE_INDEX_BYTES;
  }

  /** Draws the first rows of these ranges into the processor's cache. */
  public void expect(List<KeyRange> ranges) {
    prefetch(ranges);
  }

  /** Finds the pages where these ranges start. */
  Prefetcher prefetch(List<KeyRange> ranges) {
    Prefetcher prefetcher = new Prefetcher(ranges.size());
    ranges.forEach(range -> expect(range.indexId(), range.low(), prefetcher));
    prefetchedSum += prefetcher.fetch();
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

  /** What is held of the start of each range, widened to whole pages, for a neighbour. */
  public List<Slice> copy(List<KeyRange> ranges, int maxBytesEach, boolean countsAsUse) {
    List<Slice> slices = new ArrayList<>();
    long user = ++users;
    for (KeyRange range : ranges) {
      HeldIndex index = index(range.indexId());
      if (countsAsUse) {
        index.useBy(user);
      }
      Slice slice = index.copy(range, maxBytesEach);
      if (slice != null) {
        slices.add(slice);
      }
    }
    return slices;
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

  /** The holes that have been made or met since the last call, each as a range of one key. */
  public List<KeyRange> takeHoles() {
    List<KeyRange> taken = List.copyOf(holes);
    holes.clear();
    return taken;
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

  /** A hole beyond the bound goes unnoted until a read meets it. */
  void onHole(int indexId, byte[] key) {
    if (holes.size() < MAX_NOTED_HOLES) {
      holes.add(KeyRange.prefix(indexId, key));
    }
  }

  void resize(long change) {
    bytes += change;
  }
}
