package tidemark.feed;

import tidemark.log.Frame;

/**
 * What a development cluster does to one site's log. Partitions are given as a bit each.
 *
 * @param slow their rows are left out of the log, and come only as repairs
 * @param lagging their rows come by no path
 * @param stalledAfterTs the site can fetch the log up to here, and gets no more of it
 * @param early whether the early changes go on while the log is stalled
 * @param unproved the site's probes get no answers
 */
public record FeedFault(
    long slow, long lagging, long stalledAfterTs, boolean early, boolean unproved) {
  public static final long NEVER = Long.MAX_VALUE;
  public static final FeedFault NONE = new FeedFault(0, 0, NEVER, false, false);

  /** A stalled log stops where it is, though probes are answered. */
  public FeedFault(long slow, long lagging, boolean stalled) {
    this(slow, lagging, stalled ? 0 : NEVER, false, false);
  }

  public FeedFault andPartitions(long moreSlow, long moreLagging) {
    return new FeedFault(slow | moreSlow, lagging | moreLagging, stalledAfterTs, early, unproved);
  }

  public FeedFault stallingAfter(long ts) {
    return new FeedFault(slow, lagging, ts, false, unproved);
  }

  public FeedFault stallingSeals() {
    return new FeedFault(slow, lagging, 0, true, unproved);
  }

  public FeedFault withProofs(boolean areGiven) {
    return new FeedFault(slow, lagging, stalledAfterTs, early, !areGiven);
  }

  boolean stalled() {
    return stalledAfterTs != NEVER;
  }

  boolean passesEarlyChanges() {
    return early || !stalled();
  }

  long withheld() {
    return slow | lagging;
  }

  boolean blocks(FeedMessage.Fetch fetch) {
    return fetch.afterTs() >= stalledAfterTs
        || (fetch.partition() != FeedMessage.WHOLE_LOG && (lagging >>> fetch.partition() & 1) != 0);
  }

  /** As much of a frame as may reach the site. */
  Frame passing(Frame frame) {
    return stalled() ? frame.through(stalledAfterTs) : frame;
  }
}
