package tidemark.store.rows;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import tidemark.core.KeyRange;
import tidemark.core.Scheduler;

/**
 * Spares a load most of its uniqueness checks. Rows mostly arrive in key order and land between the
 * same two stored keys, so one look ahead vouches for a long stretch of them.
 */
public final class Vacancies {
  private static final int MAX_PATIENCE = 4_096;

  /** About what a check costs without a look ahead. Looking may take no more than that in all. */
  private static final long NANOS_PER_CHECK = 2_000;

  /** Keys of one index among which the snapshot has none. */
  private static final class Gap {
    byte[] low = StorageKeys.LAST;
    byte[] high = StorageKeys.FIRST;

    /** How many misses to let pass before looking again. It doubles while the gaps are no use. */
    int patience = 1;

    int misses;
    int hits;
  }

  private final LayeredRows snapshot;
  private final Map<Integer, Gap> gaps = new TreeMap<>();
  private final LongSupplier nanos;

  /**
   * A look steps over every key ahead that is newer than the snapshot, and those may be millions.
   */
  private long creditNanos = Scheduler.MILLIS;

  public Vacancies(LayeredRows snapshot, LongSupplier nanos) {
    this.nanos = nanos;
    this.snapshot = snapshot;
  }

  /** True only if the snapshot has no row in the range. */
  public boolean isVacant(KeyRange range) {
    creditNanos += NANOS_PER_CHECK;
    Gap gap = gaps.computeIfAbsent(range.indexId(), _ -> new Gap());
    if (Arrays.compareUnsigned(gap.low, range.low()) <= 0
        && Arrays.compareUnsigned(range.high(), gap.high) <= 0) {
      gap.hits++;
      return true;
    }
    if (++gap.misses >= gap.patience && creditNanos > 0) {
      long startNanos = nanos.getAsLong();
      gap.patience = gap.hits > gap.misses ? 1 : Math.min(2 * gap.patience, MAX_PATIENCE);
      gap.misses = 0;
      gap.hits = 0;
      try (Cursor ahead =
          snapshot.entries(new KeyRange(range.indexId(), range.low(), StorageKeys.LAST), false)) {
        gap.high = ahead.next() ? StorageKeys.indexKey(ahead.key()) : StorageKeys.LAST;
        gap.low = range.low();
      }
      creditNanos -= nanos.getAsLong() - startNanos;
    }
    return false;
  }
}
