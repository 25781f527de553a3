package tidemark.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;

/**
 * The latest changes of the indexes that are being fetched, in the order of their keys. Every block
 * that arrives needs its own changes since its snapshot. Finding those along the chain of the whole
 * index, for each block, makes a busy node slower the further it is behind. Here each change is met
 * once. It belongs to the appending thread.
 */
public final class ChangesByKey {
  /** So few are found sooner along their chain than they are sorted. */
  private static final int SHORT_WALK_STEPS = 128;

  /** Positions in the arena rise with the log. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(byte[] key, long position, long commitTs) {}

  private static final Comparator<Entry> BY_KEY =
      (one, other) -> {
        int order = Arrays.compareUnsigned(one.key, other.key);
        return order != 0 ? order : Long.compare(one.position, other.position);
      };

  /** Every change of one index after a timestamp, up to a position. */
  private static final class Sorted {
    final NavigableSet<Entry> entries = new TreeSet<>(BY_KEY);
    long afterTs = Long.MAX_VALUE;
    long lastPosition = -1;

    /** A change at this timestamp has been found to be forgotten. */
    long forgottenTs;

    /** Since the last {@link #trim}. */
    long oldestAskedTs = Long.MAX_VALUE;

    void restart(long ts) {
      entries.clear();
      afterTs = ts;
      lastPosition = -1;
    }
  }

  private final RecentChanges log;
  private final Map<Integer, Sorted> indexes = new HashMap<>();
  private long steps;

  public ChangesByKey(RecentChanges log) {
    this.log = log;
  }

  /** As {@link LogPoint#changesAfter}. */
  public @Nullable List<KeyChange> after(KeyRange range, long ts) {
    LogPoint now = log.now();
    RecentChanges.IndexLog index = log.index(range.indexId());
    List<KeyChange> few = now.changesAfter(range, ts, SHORT_WALK_STEPS);
    if (few != null || index == null || !now.isKnownSince(ts)) {
      return few;
    }
    Sorted sorted = indexes.computeIfAbsent(range.indexId(), _ -> new Sorted());
    long neededTs = Math.max(ts, sorted.forgottenTs);
    if (neededTs < sorted.afterTs) {
      sorted.restart(neededTs);
    }
    catchUp(sorted, index.head);
    sorted.oldestAskedTs = Math.min(sorted.oldestAskedTs, ts);
    if (ts >= sorted.afterTs) {
      return read(sorted, range, ts);
    }
    // One first column has a chain of its own, which may still be whole.
    return RecentChanges.group(range) == RecentChanges.NO_GROUP
        ? null
        : now.changesAfter(range, ts);
  }

  private void catchUp(Sorted sorted, ChainHeads head) {
    List<Entry> fresh = new ArrayList<>();
    long ts = head.stamp(0);
    for (long position = head.position(0);
        ts > sorted.afterTs && position > sorted.lastPosition;
        steps++) {
      byte[] chunk = log.arena.chunkOf(position);
      if (chunk == null) {
        sorted.forgottenTs = ts;
        sorted.restart(ts);
        break;
      }
      fresh.add(new Entry(ChangeArena.key(chunk, position), position, ts));
      ts = ChangeArena.previousTs(chunk, position, ChangeArena.INDEX_CHAIN);
      position = ChangeArena.previous(chunk, position, ChangeArena.INDEX_CHAIN);
    }
    sorted.entries.addAll(fresh);
    sorted.lastPosition = head.position(0);
  }

  private @Nullable List<KeyChange> read(Sorted sorted, KeyRange range, long ts) {
    List<Entry> found =
        new ArrayList<>(
            sorted.entries.subSet(new Entry(range.low(), -1, 0), new Entry(range.high(), -1, 0)));
    found.removeIf(entry -> entry.commitTs <= ts);
    found.sort(Comparator.comparingLong(Entry::position));
    List<KeyChange> changes = new ArrayList<>(found.size());
    for (Entry entry : found) {
      byte[] chunk = log.arena.chunkOf(entry.position);
      if (chunk == null) {
        return null;
      }
      changes.add(ChangeArena.read(chunk, entry.position));
    }
    return changes;
  }

  /** Lets go of the changes that nobody has needed since the last call. */
  public void trim() {
    indexes.values().removeIf(sorted -> sorted.oldestAskedTs == Long.MAX_VALUE);
    for (Sorted sorted : indexes.values()) {
      sorted.afterTs = Math.max(sorted.afterTs, sorted.oldestAskedTs);
      sorted.entries.removeIf(entry -> entry.commitTs <= sorted.afterTs);
      sorted.oldestAskedTs = Long.MAX_VALUE;
    }
  }

  /** How many changes it has had to sort. */
  long steps() {
    return steps;
  }
}
