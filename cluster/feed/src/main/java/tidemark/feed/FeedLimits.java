package tidemark.feed;

import tidemark.core.Scheduler;

/**
 * How much of the log is kept in memory and sent at a time.
 *
 * @param homeBacklogBytes recent frames at a replica; older ones are read from its disk
 * @param siteBacklogBytes recent frames at a cache; its neighbours ask home for older ones
 * @param earlyBytes frames held back at a cache behind a gap; the furthest are dropped
 * @param pieceBytes about the most that one fetch brings
 * @param omittedBytes the least that an update must leave alone to be sent as a patch. A smaller
 *     saving is not worth what results lose in precision.
 * @param leastBytesPerSecond the smallest budget of log. A site that cannot keep up with this has
 *     some other trouble.
 * @param chokeNanos how long a link may choke before its site is sent less
 */
public record FeedLimits(
    long homeBacklogBytes,
    long siteBacklogBytes,
    long earlyBytes,
    int pieceBytes,
    int omittedBytes,
    int leastBytesPerSecond,
    long chokeNanos) {
  public static final FeedLimits DEFAULT = new FeedLimits(64 << 20, 16 << 20, 48 << 20, 2 << 20);

  public FeedLimits(long homeBacklogBytes, long siteBacklogBytes, long earlyBytes, int pieceBytes) {
    this(
        homeBacklogBytes,
        siteBacklogBytes,
        earlyBytes,
        pieceBytes,
        1 << 10,
        16 << 10,
        20 * Scheduler.SECONDS);
  }

  /**
   * A busy log goes on arriving while a gap is fetched, and what cannot be held must be fetched
   * too.
   */
  public static FeedLimits forCache(long memoryBytes) {
    return new FeedLimits(
        DEFAULT.homeBacklogBytes,
        DEFAULT.siteBacklogBytes,
        Math.max(DEFAULT.earlyBytes, memoryBytes / 8),
        DEFAULT.pieceBytes);
  }
}
