package tidemark.log;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import tidemark.core.Prefetch;

/**
 * Narrows a result's ranges down to the few that have to be checked against the log one by one. Any
 * thread may ask, and none waits for another to finish asking.
 */
final class Suspects {
  /** Fewer ranges than this are not worth a {@link Watch}. */
  private static final int MIN_WATCHED_RANGES = 24;

  /** A longer chain gets one note, which makes its range a suspect in every result. */
  private static final int MAX_NOTED_STEPS = 16;

  private static final int MAX_COARSE_STAMPS = 1 << 12;
  private static final int SIGHTINGS = 1 << 12;

  private final ChainHeads groups;
  private final ChangeArena arena;

  /** The newest stamp of many groups each, in a table that stays in the processor's cache. */
  private final long[] coarseStamps;

  private final long budgetBytes;

  /** Guards the watches, the sightings and the bytes. */
  private final ReentrantLock lock = new ReentrantLock();

  /** By the hash of their groups, oldest first. */
  private final SequencedMap<Integer, Watch> watches = new LinkedHashMap<>();

  /** Hashes of groups that have no watch, each with that of the last result to read them. */
  private final long[] sightings = new long[SIGHTINGS];

  private long bytes;

  Suspects(ChainHeads groups, ChangeArena arena, long budgetBytes) {
    this.groups = groups;
    this.arena = arena;
    this.coarseStamps = new long[Math.min(groups.count(), MAX_COARSE_STAMPS)];
    this.budgetBytes = budgetBytes;
  }

  void onChange(int group, long ts) {
    coarseStamps[coarseSlot(group)] = ts;
  }

  /** False only if no row change after the timestamp is in the group. */
  boolean isStampedAfter(int group, long ts) {
    return coarseStamps[coarseSlot(group)] > ts && groups.stamp(group) > ts;
  }

  /**
   * The positions of the ranges that a row change after one timestamp, up to another, may be in.
   */
  int[] among(ReadRanges ranges, long afterTs, long closedTs) {
    Watch watch =
        ranges.size() < MIN_WATCHED_RANGES || budgetBytes == 0 ? null : watchOf(ranges, closedTs);
    int[] suspects = watch == null ? null : noted(watch, ranges, afterTs, closedTs);
    if (suspects == null) {
      suspects = stamped(ranges.entries(), afterTs);
    }
    int sum = 0;
    for (int position : suspects) {
      sum += ranges.touch(position);
    }
    Prefetch.keep(sum + touchNewest(ranges.entries(), suspects));
    return suspects;
  }

  /** Null if the watch is busy, or does not reach back far enough. */
  private int @Nullable [] noted(Watch watch, ReadRanges ranges, long afterTs, long closedTs) {
    if (!watch.tryLock()) {
      return null;
    }
    try {
      if (watch.retired) {
        return null;
      }
      if (watch.throughTs < closedTs && afterTs >= watch.sinceTs) {
        advance(watch, closedTs);
      }
      return afterTs >= watch.sinceTs ? watch.suspects(ranges, afterTs) : null;
    } finally {
      watch.unlock();
    }
  }

  private int[] stamped(int[] entries, long afterTs) {
    int[] positions = new int[entries.length];
    int count = 0;

    for (int i = 0; i < entries.length; i++) {
      positions[count] = i;
      count += oneIfSuspect(entries[i], coarseStamps[coarseSlot(entries[i])], afterTs);
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int entry = entries[positions[i]];
      positions[kept] = positions[i];
      kept += oneIfSuspect(entry, groups.stamp(entry), afterTs);
    }
    return Arrays.copyOf(positions, kept);
  }

  /** A branch would keep the processor from reading the next stamps meanwhile. */
  private static int oneIfSuspect(int entry, long stamp, long afterTs) {
    return (int) (((afterTs - stamp) | entry) >>> 63);
  }

  private int touchNewest(int[] entries, int[] positions) {
    int sum = 0;
    for (int position : positions) {
      sum += arena.touch(groups.position(entries[position]));
    }
    return sum;
  }

  private int coarseSlot(int entry) {
    return entry & (coarseStamps.length - 1);
  }

  /** Null until two different results have read the same groups. */
  private @Nullable Watch watchOf(ReadRanges ranges, long closedTs) {
    Watch watch = ranges.watch();
    if (watch != null && !watch.retired) {
      return watch;
    }
    int hash = Arrays.hashCode(ranges.entries());
    if (!lock.tryLock()) {
      return null;
    }
    try {
      watch = watches.get(hash);
      if (watch == null && isShared(hash, ranges.hashOfBounds())) {
        watch = new Watch(ranges.entries(), closedTs);
        watches.put(hash, watch);
        count(watch, watch.weight());
      }
    } finally {
      lock.unlock();
    }
    if (watch == null || !Arrays.equals(watch.entries, ranges.entries())) {
      return null;
    }
    ranges.share(watch);
    return watch;
  }

  private boolean isShared(int groupsHash, int resultHash) {
    int slot = groupsHash & (SIGHTINGS - 1);
    long last = sightings[slot];
    sightings[slot] = (long) groupsHash << Integer.SIZE | Integer.toUnsignedLong(resultHash);
    return last >> Integer.SIZE == groupsHash && last != sightings[slot];
  }

  private void advance(Watch watch, long closedTs) {
    long weightBefore = watch.weight();
    int[] changed = stamped(watch.entries, watch.throughTs);
    Prefetch.keep(touchNewest(watch.entries, changed));
    for (int position : changed) {
      noteChain(watch, position, closedTs);
    }
    watch.throughTs = closedTs;
    if (watch.weight() != weightBefore) {
      lock.lock();
      try {
        count(watch, watch.weight());
      } finally {
        lock.unlock();
      }
    }
  }

  private void noteChain(Watch watch, int position, long closedTs) {
    int entry = watch.entries[position];
    long ts = groups.stamp(entry);
    long change = groups.position(entry);
    for (int steps = 0; entry < 0 || ts > watch.throughTs; steps++) {
      byte[] chunk = entry < 0 || steps == MAX_NOTED_STEPS ? null : arena.chunkOf(change);
      if (chunk == null) {
        watch.note(closedTs, position, Watch.ANY_MARK);
        return;
      }
      watch.note(closedTs, position, ChangeArena.mark(chunk, change));
      ts = ChangeArena.previousTs(chunk, change, ChangeArena.GROUP_CHAIN);
      change = ChangeArena.previous(chunk, change, ChangeArena.GROUP_CHAIN);
    }
  }

  private void count(Watch watch, long weight) {
    if (watch.retired) {
      return;
    }
    bytes += weight - watch.countedBytes;
    watch.countedBytes = weight;
    while (bytes > budgetBytes) {
      Watch oldest = watches.pollFirstEntry().getValue();
      bytes -= oldest.countedBytes;
      oldest.retire();
    }
  }
}
