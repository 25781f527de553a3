package tidemark.session.passage;

import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.Note;
import tidemark.session.base.RoutedSession;
import tidemark.session.base.Routing;
import tidemark.session.uplink.Committed;

/**
 * Keeps back the reply to a write until this cache's log has reached its token. The reply may tell
 * of any row, so all the role's readers would otherwise wait for the log. An error confirms
 * nothing, and so may wait in their place. A confirmation does only for as long as {@link
 * tidemark.session.state.State#replyWaitNanos} allows. See journal/cost-of-an-error.md.
 */
final class LogHold {
  /** Enough for a lost frame to be fetched from far away. */
  static final long ERROR_PATIENCE_NANOS = 600 * Scheduler.MILLIS;

  /** For a reply behind which a commit's may be waiting. */
  private static final long BRIEF_PATIENCE_NANOS = 50 * Scheduler.MILLIS;

  private final RoutedSession client;
  private @Nullable Committed held;
  private long sinceNanos;
  private long patienceNanos;
  private @Nullable Future<?> timer;

  /** The last token that the log was too late for. No reply waits until that has come. */
  private long lateToken;

  LogHold(RoutedSession client) {
    this.client = client;
  }

  /**
   * @param told what has to be shared before the reply leaves
   */
  void begin(Committed told, long mostNanos) {
    boolean isWorthwhile =
        client.admission.readers() != Note.Readers.NONE && client.routing.isInLog.test(lateToken);
    held = told;
    sinceNanos = client.routing.nowNanos();
    patienceNanos = isWorthwhile ? mostNanos : 0;
  }

  boolean isHolding() {
    return held != null;
  }

  /** Gives what is to be shared once the wait is over, and until then has the session woken. */
  @Nullable Committed tryToEnd(Awaited<?> awaited) {
    Committed told = held;
    Routing routing = client.routing;
    if (told != null && !routing.isInLog.test(told.token())) {
      if (patienceNanos > BRIEF_PATIENCE_NANOS && awaited.hasLaterGroup()) {
        patienceNanos = BRIEF_PATIENCE_NANOS;
        stopTimer();
      }
      long leftNanos = sinceNanos + patienceNanos - routing.nowNanos();
      if (leftNanos > 0) {
        maybeArrangeWaking(told.token(), leftNanos);
        return null;
      }
      lateToken = told.token();
    }
    stopTimer();
    held = null;
    return told;
  }

  private void maybeArrangeWaking(long token, long leftNanos) {
    if (timer == null) {
      Runnable onTime =
          () -> {
            timer = null;
            client.wake.run();
          };
      timer = client.routing.loop.schedule(onTime, leftNanos, TimeUnit.NANOSECONDS);
      client.routing.backend.awaitLog(token, leftNanos, Reply.of(_ -> client.wake.run(), _ -> {}));
    }
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }
}
