package tidemark.session;

import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Splitter;
import tidemark.session.state.LatestStart;
import tidemark.session.state.State;
import tidemark.session.wire.Output;

/**
 * Has PostgreSQL begin a transaction before its {@link LatestStart}, if the client gives no cause
 * to. It sends a Sync of its own, which changes nothing inside a transaction, and hides the answer.
 */
final class TimelyHandOver {
  private static final long PATIENCE_NANOS = Promises.LAST_WAIT_NANOS;
  private static final long RETRY_NANOS = Scheduler.SECONDS;

  private final Router router;
  private final IdleTimeouts timeouts;
  private @Nullable Future<?> timer;

  /** What the session returns to if the try that is under way fails. Null if there is none. */
  private @Nullable State before;

  TimelyHandOver(Router router, IdleTimeouts timeouts) {
    this.timeouts = timeouts;
    this.router = router;
  }

  boolean isUnderWay() {
    return before != null;
  }

  /** Gives whether it has sent anything. */
  boolean maybeBegin() {
    State state = router.state;
    LatestStart start = state.latestStart;
    if (start == null || timer != null) {
      return false;
    }
    long nowNanos = router.routing.nowNanos();
    long leftNanos = start.dueNanos() - nowNanos;
    if (nowNanos - start.expiryNanos() > 0) {
      return false;
    }
    timer =
        router.routing.loop.schedule(
            this::onTimer, leftNanos > 0 ? leftNanos : RETRY_NANOS, TimeUnit.NANOSECONDS);
    if (leftNanos > 0 || state.skipsToSync || router.isBusy() || router.routing.pause.isOn()) {
      return false;
    }
    before = state.copy();
    timeouts.onIdleHandOver();
    router.passage.sync(PATIENCE_NANOS);
    return true;
  }

  private void onTimer() {
    timer = null;
    router.wake.run();
  }

  /** Passes on only what a server may send at any time. */
  boolean receive(Output out) {
    Output unseen = new Output(256);
    boolean hasMoved = router.passage.receive(unseen);
    Splitter replies = new Splitter("", Integer.MAX_VALUE);
    replies.add(unseen.since(0));
    for (FramedMessage reply; (reply = replies.next()) != null; ) {
      if (reply.type() != 'Z' && reply.type() != 'E') {
        out.raw(reply.bytes());
      }
    }
    if (!router.passage.isBusy()) {
      if (!router.passage.isInTransaction()) {
        router.state = Objects.requireNonNull(before);
      }
      before = null;
    }
    return hasMoved;
  }

  void stop() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
