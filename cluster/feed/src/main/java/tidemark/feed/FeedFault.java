package tidemark.feed;

/**
 * What a development cluster does to one site's log. Partitions are given as a bit each.
 *
 * @param slow their rows are left out of the log, and come only as repairs
 * @param lagging their rows come by no path
 * @param stalled no part of the log reaches the site, though probes are answered
 */
public record FeedFault(long slow, long lagging, boolean stalled) {
  public static final FeedFault NONE = new FeedFault(0, 0, false);

  long withheld() {
    return slow | lagging;
  }

  boolean blocks(int partition) {
    return stalled || (partition != FeedMessage.WHOLE_LOG && (lagging >>> partition & 1) != 0);
  }
}
