package tidemark.store.rocks;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.store.rows.StorageKeys;

/**
 * Stretches of keys that are known to hold nothing but deleted rows, so that a scan can jump them.
 * RocksDB steps over a deleted key until compaction drops it, which old snapshots put off, and the
 * head of a queue lies behind millions of them.
 *
 * <p>A gap errs small. It is first claimed, and from then on every put cuts it. It counts once a
 * snapshot that was taken after the claim shows it to be empty, and for that snapshot and later
 * ones only. Any thread may use it.
 */
final class Gaps {
  private static final int MAX_GAPS = 4_096;
  private static final long UNCONFIRMED = Long.MAX_VALUE;

  /** Joined gaps count only from the later of the two, so snapshots in use must have passed it. */
  private static final long JOINING_AGE_NANOS = Scheduler.SECONDS;

  /** No key from {@code low} up to {@code high} has a row at {@code sequence} or later. */
  private static final class Gap {
    final byte[] low;
    final byte[] high;
    final long sequence;
    final long foundNanos;

    /** Whether it starts just after a put, as the end of a growing table does. */
    final boolean followsPut;

    Gap(byte[] low, byte[] high, long sequence, long foundNanos, boolean followsPut) {
      this.low = low;
      this.high = high;
      this.sequence = sequence;
      this.foundNanos = foundNanos;
      this.followsPut = followsPut;
    }

    boolean holds(byte[] key) {
      return !isBelow(key, low) && isBelow(key, high);
    }

    Gap part(byte[] from, byte[] to, boolean afterPut) {
      return new Gap(from, to, sequence, foundNanos, afterPut);
    }
  }

  /** They do not overlap. Changes hold this object's lock. */
  private final ConcurrentSkipListMap<byte[], Gap> byLow =
      new ConcurrentSkipListMap<>(StorageKeys.ORDER);

  /** Odd during a change, so that a put can tell without the lock that it has missed nothing. */
  private volatile int changes;

  /** The first key, from this one on, that may have a row in the snapshot. */
  byte[] skipUp(byte[] key, long sequence) {
    byte[] at = key;
    for (Gap gap = holding(at); gap != null && gap.sequence <= sequence; gap = holding(at)) {
      at = gap.high;
    }
    return at;
  }

  /** The lowest bound, up to this one, between which and it the snapshot has no row. */
  byte[] skipDown(byte[] bound, long sequence) {
    byte[] at = bound;
    while (true) {
      Map.Entry<byte[], Gap> below = byLow.lowerEntry(at);
      if (below == null
          || isBelow(below.getValue().high, at)
          || below.getValue().sequence > sequence) {
        return at;
      }
      at = below.getKey();
    }
  }

  /** Where a walk from this key would first meet a gap of the snapshot's; null if it would not. */
  byte @Nullable [] ahead(byte[] from, boolean descending, long sequence) {
    Map<byte[], Gap> beyond =
        descending ? byLow.headMap(from).descendingMap() : byLow.tailMap(from);
    for (Gap gap : beyond.values()) {
      if (gap.sequence <= sequence) {
        return descending ? gap.high : gap.low;
      }
    }
    return null;
  }

  /** Must be called before the row can be seen. */
  void onPut(byte[] key) {
    int before = changes;
    if (before % 2 != 0 || holding(key) != null || before != changes) {
      change(() -> cut(key));
    }
  }

  private void cut(byte[] key) {
    Gap gap = holding(key);
    if (gap != null) {
      byLow.remove(gap.low);
      // Or else each row appended to a table would leave a useless gap behind it.
      if (!gap.followsPut) {
        add(gap.part(gap.low, key, false));
      }
      add(gap.part(Arrays.copyOf(key, key.length + 1), gap.high, true));
    }
  }

  /** Claims what no gap covers of a range. There is one claim at a time. */
  void claim(byte[] low, byte[] high) {
    change(
        () -> {
          Gap first = holding(low);
          byte[] from = first == null ? low : first.high;
          for (Gap known : List.copyOf(byLow.subMap(low, high).values())) {
            add(new Gap(from, known.low, UNCONFIRMED, 0, false));
            from = known.high;
          }
          add(new Gap(from, high, UNCONFIRMED, 0, false));
        });
  }

  /** Ends the claim. A snapshot that holds every put from before it has no row in this range. */
  void confirm(byte[] low, byte[] high, long sequence, long nowNanos) {
    change(
        () -> {
          for (Gap claimed : List.copyOf(byLow.values())) {
            if (claimed.sequence == UNCONFIRMED) {
              byLow.remove(claimed.low);
              byte[] from = isBelow(claimed.low, low) ? low : claimed.low;
              byte[] to = isBelow(high, claimed.high) ? high : claimed.high;
              add(new Gap(from, to, sequence, nowNanos, false));
            }
          }
          joinOld(nowNanos);
        });
  }

  private void joinOld(long nowNanos) {
    Gap last = null;
    for (Gap gap : List.copyOf(byLow.values())) {
      if (nowNanos - gap.foundNanos < JOINING_AGE_NANOS) {
        last = null;
      } else if (last != null && Arrays.equals(last.high, gap.low)) {
        last =
            new Gap(
                last.low, gap.high, Math.max(last.sequence, gap.sequence), gap.foundNanos, false);
        byLow.remove(gap.low);
        byLow.put(last.low, last);
      } else {
        last = gap;
      }
    }
  }

  private void add(Gap gap) {
    if (isBelow(gap.low, gap.high)) {
      byLow.put(gap.low, gap);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Under the lock.
  private synchronized void change(Runnable change) {
    changes++;
    change.run();
    // Those that matter are soon found again.
    if (byLow.size() > MAX_GAPS) {
      byLow.clear();
    }
    changes++;
  }

  private @Nullable Gap holding(byte[] key) {
    Map.Entry<byte[], Gap> entry = byLow.floorEntry(key);
    return entry != null && entry.getValue().holds(key) ? entry.getValue() : null;
  }

  private static boolean isBelow(byte[] key, byte[] other) {
    return Arrays.compareUnsigned(key, other) < 0;
  }
}
