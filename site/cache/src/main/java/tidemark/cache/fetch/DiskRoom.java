package tidemark.cache.fetch;

import tidemark.core.Scheduler;
import tidemark.disk.DiskTier;

/**
 * How many rows a disk has room for, by their size in memory. They are compressed there, and only
 * writing them shows how well, so the estimate follows how full the disk turns out.
 */
final class DiskRoom {
  /** Left with less than this in use, it could have had more. It counts as full at nine tenths. */
  private static final double LEAST_USED_PART = 0.7;

  private static final double AIMED_PART = 0.8;
  private static final double MAX_RISE = 4;
  private static final double FALL = 0.9;
  private static final double MAX_DENSITY = 32;

  /** A change takes about this long to show in the disk's size. */
  private static final long SETTLING_NANOS = 5 * Scheduler.SECONDS;

  private double density = 1;
  private long dueNanos;

  /**
   * @param wantsMore whether it has all of its shares, and those leave out rows that are wanted
   */
  long estimate(DiskTier disk, boolean wantsMore, long nowNanos) {
    double usedPart = (double) Math.max(1, disk.bytes()) / Math.max(1, disk.roomBytes());
    boolean isOff =
        disk.isCurrent() && (disk.isFull() || (wantsMore && usedPart < LEAST_USED_PART));
    if (!isOff) {
      dueNanos = nowNanos + SETTLING_NANOS;
    } else if (nowNanos >= dueNanos) {
      dueNanos = nowNanos + SETTLING_NANOS;
      double change = disk.isFull() ? FALL : Math.min(MAX_RISE, AIMED_PART / usedPart);
      density = Math.clamp(density * change, 1, MAX_DENSITY);
    }
    return (long) (density * (double) disk.roomBytes());
  }
}
