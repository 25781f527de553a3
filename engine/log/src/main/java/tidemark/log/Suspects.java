package tidemark.log;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Narrows a result's ranges down to the few that have to be checked against the log one by one. */
final class Suspects {
  /** Fewer ranges than this are not worth a {@link Watch}. */
  private static final int MIN_WATCHED_RANGES = 24;

  /** A longer chain gets one note, which makes its range a suspect in every result. */
  private static final int MAX_NOTED_STEPS = 16;

  private static final int MAX_COARSE_STAMPS = 1 << 12;
  private static final int SIGHTINGS = 1 << 12;

  private final long[] groupHeads;
  private final int groupMask;
  private final ChangeArena arena;

  /** The newest stamp of many groups each, in a table that stays in the processor's cache. */
  private final long[] coarseStamps;

  private final long budgetBytes;

  /** By the hash of their groups, oldest first. */
  private final SequencedMap<Integer, Watch> watches = new LinkedHashMap<>();

  /** Hashes of groups that have no watch, each with that of the last result to read them. */
  private final long[] sightings = new long[SIGHTINGS];

  private long bytes;

  /** Read by nothing. It keeps the compiler from leaving out reads that only warm the cache. */
  int touchedSum;

  Suspects(long[] groupHeads, ChangeArena arena, long budgetBytes) {
    this.groupHeads = groupHeads;
    this.groupMask = groupHeads.length / 2 - 1;
    this.arena = arena;
    this.coarseStamps = new long[Math.min(groupMask + 1, MAX_COARSE_STAMPS)];
    this.budgetBytes = budgetBytes;
  }

  void onChange(int group, long ts) {
    coarseStamps[coarseSlot(group)] = ts;
  }

  /** False only if no row change after the timestamp is in the group. */
  boolean isStampedAfter(int group, long ts) {
    return coarseStamps[coarseSlot(group)] > ts && groupHeads[slot(group)] > ts;
  }

  /**
   * The positions of the ranges that a row change after one timestamp, up to another, may be in.
   */
  int[] among(ReadRanges ranges, long afterTs, long closedTs) {
    Watch watch = ranges.size() < MIN_WATCHED_RANGES ? null : watchOf(ranges, closedTs);
    if (watch != null && watch.throughTs < closedTs && afterTs >= watch.sinceTs) {
      advance(watch, closedTs);
    }
    int[] suspects =
        watch != null && !watch.retired && afterTs >= watch.sinceTs
            ? watch.suspects(ranges, afterTs)
            : stamped(ranges.entries(), afterTs);
    int sum = 0;
    for (int position : suspects) {
      sum += ranges.touch(position);
    }
    touchedSum += sum + touchNewest(ranges.entries(), suspects);
    return suspects;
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
      kept += oneIfSuspect(entry, groupHeads[slot(entry)], afterTs);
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
      sum += arena.touch(groupHeads[slot(entries[position]) + 1]);
    }
    return sum;
  }

  private int coarseSlot(int entry) {
    return entry & (coarseStamps.length - 1);
  }

  private int slot(int entry) {
    return 2 * (entry & groupMask);
  }

  /** Null until two different results have read the same groups. */
  private @Nullable Watch watchOf(ReadRanges ranges, long closedTs) {
    Watch watch = ranges.watch();
    if (watch != null && !watch.retired) {
      return watch;
    }
    int hash = Arrays.hashCode(ranges.entries());
    watch = watches.get(hash);
    if (watch == null && isShared(hash, ranges.hashOfBounds())) {
      watch = new Watch(ranges.entries(), closedTs);
      watches.put(hash, watch);
      resize(watch.weight());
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
    touchedSum += touchNewest(watch.entries, changed);
    for (int position : changed) {
      noteChain(watch, position, closedTs);
    }
    watch.throughTs = closedTs;
    resize(watch.weight() - weightBefore);
  }

  private void noteChain(Watch watch, int position, long closedTs) {
    int entry = watch.entries[position];
    long ts = groupHeads[slot(entry)];
    long change = groupHeads[slot(entry) + 1];
    for (int steps = 0; entry < 0 || ts > watch.throughTs; steps++) {
      if (entry < 0 || steps == MAX_NOTED_STEPS || !arena.holds(change)) {
        watch.note(closedTs, position, Watch.ANY_MARK);
        return;
      }
      watch.note(closedTs, position, arena.mark(change));
      ts = arena.previousTs(change, ChangeArena.GROUP_CHAIN);
      change = arena.previous(change, ChangeArena.GROUP_CHAIN);
    }
  }

  private void resize(long change) {
    bytes += change;
    while (bytes > budgetBytes) {
      Watch oldest = watches.pollFirstEntry().getValue();
      bytes -= oldest.weight();
      oldest.retire();
    }
  }
}
