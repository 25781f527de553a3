package tidemark.cache.fetch;

import java.util.function.IntSupplier;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.protocol.HomeRoute;

/**
 * How many ranges a node may have asked of home and not yet got. It follows the time that replies
 * take beyond the round trip, so it finds the size of the link and the room at home alike: it
 * multiplies each round trip while nothing queues, and settles where replies wait a little.
 */
final class FetchWindow {
  /** Long enough that the link never runs dry, and short enough that rows come while wanted. */
  private static final long TARGET_WAIT_NANOS = 400 * Scheduler.MILLIS;

  /** A reply this prompt shows that nothing is full, and makes room for so many more. */
  private static final long NO_QUEUE_NANOS = 50 * Scheduler.MILLIS;

  private static final int QUICK_GROWTH = 4;

  private final Scheduler scheduler;
  private final HomeRoute route;
  private final IntSupplier leastSize;
  private double size;
  private int inFlight;

  /** Replies that are late take it no lower than {@code leastSize}. Only failures do. */
  FetchWindow(Scheduler scheduler, HomeRoute route, int firstSize, IntSupplier leastSize) {
    this.leastSize = leastSize;
    this.scheduler = scheduler;
    this.route = route;
    this.size = firstSize;
  }

  /** How many more ranges may be asked for now. */
  int room() {
    return Math.max(0, (int) size - inFlight);
  }

  int size() {
    return (int) size;
  }

  /** Counts a request's ranges until its reply comes. */
  <T> Reply<T> track(int ranges, Reply<T> reply) {
    long askedNanos = scheduler.nowNanos();
    inFlight += ranges;
    return Reply.of(
        value -> {
          onEnd(ranges, askedNanos, true);
          reply.succeed(value);
        },
        error -> {
          onEnd(ranges, askedNanos, false);
          reply.fail(error);
        });
  }

  private void onEnd(int ranges, long askedNanos, boolean answered) {
    long waitNanos = Math.max(0, scheduler.nowNanos() - askedNanos - route.roundTripNanos());
    // On a lossy link most large replies wait a round trip or two for a repeated packet.
    double late = (double) waitNanos / (TARGET_WAIT_NANOS + 2 * route.roundTripNanos());
    if (answered && size < leastSize.getAsInt()) {
      size += ranges;
    } else if (late > 1) {
      size = Math.max(answered ? leastSize.getAsInt() : 1, size - ranges * (1 - 1 / late));
    } else if (answered && 2 * inFlight >= size) {
      double growth = waitNanos < NO_QUEUE_NANOS ? QUICK_GROWTH : 1 - late;
      // The second term is one range a round trip for any window, which evens out the nodes'
      // shares.
      size += ranges * (growth + 1 / size);
    }
    inFlight -= ranges;
  }
}
