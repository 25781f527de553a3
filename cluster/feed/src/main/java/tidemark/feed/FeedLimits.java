package tidemark.feed;

/**
 * How much of the log is kept in memory and sent at a time.
 *
 * @param homeBacklogBytes recent frames at a replica; older ones are read from its disk
 * @param siteBacklogBytes recent frames at a cache; its neighbours ask home for older ones
 * @param earlyBytes frames held back at a cache behind a gap; the furthest are dropped
 * @param pieceBytes about the most that one fetch brings
 */
public record FeedLimits(
    long homeBacklogBytes, long siteBacklogBytes, long earlyBytes, int pieceBytes) {
  public static final FeedLimits DEFAULT = new FeedLimits(64 << 20, 16 << 20, 48 << 20, 2 << 20);
}
