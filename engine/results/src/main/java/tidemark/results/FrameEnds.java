package tidemark.results;

import java.util.concurrent.atomic.AtomicLongArray;

/** Where the last few seconds' frames ended. One thread adds, and any may ask. */
final class FrameEnds {
  private static final int KEPT = 1 << 12;

  private final AtomicLongArray ends = new AtomicLongArray(KEPT);
  private volatile long count;

  void add(long closedTs) {
    long number = count;
    ends.set(slot(number), closedTs);
    count = number + 1;
  }

  /**
   * The end of a frame at or after a timestamp, or {@code Long.MAX_VALUE}. It is the first, unless
   * that has been forgotten.
   */
  long atOrAfter(long ts) {
    long high = count;
    long low = Math.max(0, high - KEPT);
    long found = Long.MAX_VALUE;
    while (low < high) {
      long middle = (low + high) >>> 1;
      long end = ends.get(slot(middle));
      if (end >= ts) {
        found = end;
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return found;
  }

  private static int slot(long number) {
    return (int) (number & (KEPT - 1));
  }
}
