package tidemark.cache.fetch;

import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.protocol.HomeRoute;

/**
 * How many ranges a node may have asked of home and not yet got. It follows the time that replies
 * take beyond the round trip, so it finds the size of the link and the room at home alike: it
 * doubles each round trip while nothing queues, and settles where replies wait a little.
 */
final class FetchWindow {
  /** Long enough that the link never runs dry, and short enough that rows come while wanted. */
  private static final long TARGET_WAIT_NANOS = 400 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final HomeRoute route;
  private double size;
  private int inFlight;

  FetchWindow(Scheduler scheduler, HomeRoute route, int firstSize) {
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
    if (late > 1) {
      size = Math.max(1, size - ranges * (1 - 1 / late));
    } else if (answered && 2 * inFlight >= size) {
      // The second term is one range a round trip for any window, which evens out the nodes'
      // shares.
      size += ranges * (1 - late + 1 / size);
    }
    inFlight -= ranges;
  }
}
