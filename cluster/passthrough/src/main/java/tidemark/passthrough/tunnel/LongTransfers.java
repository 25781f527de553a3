package tidemark.passthrough.tunnel;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Shares one link among the streams that have much to send. Together they have about a second's
 * worth on its way, and take turns by the segment. So the network's queue neither overflows nor
 * keeps one stream waiting behind the whole window of each of the others.
 */
final class LongTransfers {
  private static final int TICKS_A_SECOND = 10;

  private final SequencedSet<Stream> waiting = new LinkedHashSet<>();
  private final long[] arrivedByTick = new long[TICKS_A_SECOND];
  private int tick;
  private long limitBytes = Stream.WINDOW_BYTES;
  private long onItsWayBytes;
  private long lastOrder;
  private long newestArrived;
  private long newestLongArrived;
  private boolean hasMoved;

  /** Has the stream send a segment whenever its turn comes. */
  void await(Stream stream) {
    waiting.add(stream);
    giveTurns();
  }

  void giveTurns() {
    while (onItsWayBytes < limitBytes && !waiting.isEmpty()) {
      Stream next = waiting.removeFirst();
      if (next.sendInTurn()) {
        waiting.addLast(next);
      }
    }
  }

  /**
   * A segment on its way.
   *
   * @param order its place among all that the link has sent
   */
  record Sent(long number, byte[] bytes, boolean isLong, long order) {}

  Sent onSent(long number, byte[] bytes, boolean isLong) {
    onItsWayBytes += isLong ? bytes.length : 0;
    return new Sent(number, bytes, isLong, ++lastOrder);
  }

  void onArrived(Sent segment) {
    onDropped(segment);
    arrivedByTick[tick] += segment.bytes.length;
    newestArrived = Math.max(newestArrived, segment.order);
    newestLongArrived = Math.max(newestLongArrived, segment.isLong ? segment.order : 0);
  }

  void onDropped(Sent segment) {
    onItsWayBytes -= segment.isLong ? segment.bytes.length : 0;
  }

  /**
   * Whether earlier segments are still arriving, so that this one is probably only queued. Short
   * ones may overtake a long one.
   */
  boolean isStillQueued(Sent segment) {
    return hasMoved && (segment.isLong ? newestLongArrived : newestArrived) < segment.order;
  }

  void tick() {
    hasMoved = arrivedByTick[tick] > 0;
    long arrived = 0;
    for (long bytes : arrivedByTick) {
      arrived += bytes;
    }
    limitBytes = Math.max(Stream.WINDOW_BYTES, arrived);
    tick = (tick + 1) % TICKS_A_SECOND;
    arrivedByTick[tick] = 0;
    giveTurns();
  }
}
