package tidemark.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Roughly which keys an index's pages cover, by their first bytes. It errs towards yes, and is
 * small enough to stay in the processor's cache, so a write to rows that are not held costs no
 * search.
 */
final class Coverage {
  private static final int MAX_BOUNDS = 1 << 14;

  /** Rising. Each span is a pair: its first place, and the first after it. */
  private long[] bounds = new long[2];

  private int size;

  boolean mayHold(byte[] key) {
    return SortedRun.countUpTo(bounds, size, place(key)) % 2 == 1;
  }

  void add(byte[] low, byte[] high) {
    long from = place(low);
    long until = place(high) + 1;
    if (!set(from, until, true)) {
      // No room for another span, so this one joins a neighbour.
      int before = SortedRun.countUpTo(bounds, size, from);
      set(before > 0 ? bounds[before - 1] : from, before > 0 ? until : bounds[0], true);
    }
  }

  /** No page is left between the one that ends at {@code high} and the one from {@code low}. */
  void clearBetween(byte @Nullable [] high, byte @Nullable [] low) {
    long from = high == null ? 0 : place(high) + 1;
    long until = low == null ? Long.MAX_VALUE : place(low);
    if (from < until) {
      set(from, until, false);
    }
  }

  private static long place(byte[] key) {
    return SortedRun.prefix(key, 0) >>> 1;
  }

  /** Returns false, having done nothing, if that takes too many bounds. */
  private boolean set(long from, long until, boolean covered) {
    int kept = SortedRun.countUpTo(bounds, size, from - 1);
    int rest = SortedRun.countUpTo(bounds, size, until);
    boolean starts = (kept % 2 == 1) != covered;
    boolean ends = (rest % 2 == 1) != covered;
    int restAt = kept + (starts ? 1 : 0) + (ends ? 1 : 0);
    int newSize = restAt + size - rest;
    if (newSize > MAX_BOUNDS) {
      return false;
    }
    if (newSize > bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * bounds.length);
    }
    if (restAt != rest) {
      System.arraycopy(bounds, rest, bounds, restAt, size - rest);
    }
    if (starts) {
      bounds[kept] = from;
    }
    if (ends) {
      bounds[restAt - 1] = until;
    }
    size = newSize;
    return true;
  }
}
