package tidemark.protocol;

import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Scheduler;
import tidemark.origin.Extract;

/**
 * The slices of one history that have just been packed, for the next node that asks for the same
 * block. That node brings a slice forward by its own recent log, as it does any other, so nothing
 * here needs to be kept current.
 */
public final class RecentSlices {
  /** A busy cache's recent log reaches back about this far. */
  private static final long MAX_AGE_NANOS = 8 * Scheduler.SECONDS;

  private static final int OVERHEAD_BYTES = 256;

  private record Kept(PackedSlice slice, long expiresNanos) {
    long bytes() {
      KeyRange range = slice.range();
      return (long) OVERHEAD_BYTES
          + range.low().length
          + range.high().length
          + slice.restCuts().stream().mapToInt(cut -> cut.length).sum()
          + slice.compressed().length;
    }
  }

  private final Scheduler scheduler;
  private final long budgetBytes;

  /** By where they start, the oldest first. */
  private final LinkedHashMap<Extract.Order, Kept> kept = new LinkedHashMap<>();

  private long bytes;
  private boolean isExpiryDue;

  public RecentSlices(Scheduler scheduler, long budgetBytes) {
    this.scheduler = scheduler;
    this.budgetBytes = budgetBytes;
  }

  /**
   * One that has the start of a range and nothing beyond it, as of a timestamp or later. Rows will
   * do for keys.
   */
  public @Nullable PackedSlice find(Extract.Order order, long oldestTs) {
    PackedSlice exact = find(order.range(), order.content(), oldestTs);
    return exact != null ? exact : find(order.range(), Extract.Content.ROWS, oldestTs);
  }

  private @Nullable PackedSlice find(KeyRange range, Extract.Content content, long oldestTs) {
    Kept found = kept.get(start(range, content));
    return found != null
            && found.slice.snapshotTs() >= oldestTs
            && Arrays.compareUnsigned(found.slice.range().high(), range.high()) <= 0
        ? found.slice
        : null;
  }

  public void add(PackedSlice slice) {
    Extract.Order start = start(slice.range(), slice.content());
    Kept fresh = new Kept(slice, scheduler.nowNanos() + MAX_AGE_NANOS);
    Kept replaced = kept.putLast(start, fresh);
    bytes += fresh.bytes() - (replaced == null ? 0 : replaced.bytes());
    trim();
  }

  private void trim() {
    while (!kept.isEmpty()
        && (bytes > budgetBytes
            || kept.firstEntry().getValue().expiresNanos - scheduler.nowNanos() <= 0)) {
      bytes -= kept.pollFirstEntry().getValue().bytes();
    }
    if (!kept.isEmpty() && !isExpiryDue) {
      isExpiryDue = true;
      scheduler.schedule(
          Scheduler.SECONDS,
          () -> {
            isExpiryDue = false;
            trim();
          });
    }
  }

  private static Extract.Order start(KeyRange range, Extract.Content content) {
    return new Extract.Order(new KeyRange(range.indexId(), range.low(), range.low()), content);
  }
}
