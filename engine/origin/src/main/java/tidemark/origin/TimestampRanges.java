package tidemark.origin;

/**
 * A timestamp of the built-in database is the start of its history's range plus the time. A restore
 * begins in the next range, which is above all that the lost history gave out, whatever its clocks
 * did. See journal/ranges-of-timestamps.md.
 */
public final class TimestampRanges {
  /** This is 142 years. */
  private static final long SIZE = 1L << 52;

  /**
   * Timestamps follow no clock beyond this time, in 2094. They never stand still, and the rest of a
   * range gives them 20 years in which to go on.
   */
  public static final long LAST_TIME = SIZE - SIZE / 8;

  /** Higher numbers stand for positions of PostgreSQL's. */
  private static final long END = 1L << 62;

  private TimestampRanges() {}

  /** The timestamp of a time, in the range of another. */
  public static long at(long wallMicros, long inRangeOf) {
    return startOf(inRangeOf) + Math.clamp(wallMicros, 0, LAST_TIME);
  }

  /** The time of a timestamp, in microseconds since 1970. */
  public static long timeOf(long ts) {
    return ts % SIZE;
  }

  /** The start of the next range. Throws {@link IllegalArgumentException} if there is none. */
  public static long after(long ts) {
    if (ts >= END - SIZE) {
      throw new IllegalArgumentException("there is no room for new timestamps above " + ts);
    }
    return startOf(ts) + SIZE;
  }

  private static long startOf(long ts) {
    return ts & -SIZE;
  }
}
