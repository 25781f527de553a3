package tidemark.session;

import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.state.State;
import tidemark.session.text.Reasons;
import tidemark.session.verdicts.PostgresSettings;

/**
 * Ends a session as PostgreSQL's timeouts for idleness and for transactions would. PostgreSQL sees
 * to them itself while it has the session's transaction.
 */
final class IdleTimeouts {
  /**
   * PostgreSQL counts a session as idle while the site answers it. So the site does that only for
   * the first part in this many of a timeout, which is as early as the timeout can then strike.
   */
  private static final int UNSEEN_PARTS = 50;

  private final Router router;
  private long activeNanos;
  private long heardNanos;
  private long timerNanos;

  /** The limit on an idle time that began before PostgreSQL was handed the transaction; or 0. */
  private long carriedLimitNanos;

  /**
   * PostgreSQL counts a session as idle only from a ReadyForQuery, which a Flush does not bring.
   */
  private boolean isAfterFlush;

  private @Nullable Future<?> timer;

  IdleTimeouts(Router router) {
    this.router = router;
  }

  /** The client has been answered, or has sent something. */
  void onActivity() {
    carriedLimitNanos = 0;
    if (!router.state.settings.timeouts.isNone()) {
      activeNanos = router.routing.nowNanos();
      watch();
    }
  }

  void onGroupTaken(char lastType) {
    isAfterFlush = lastType == 'H';
  }

  /** Groups have been answered without a run. */
  void onRepeats() {
    isAfterFlush = false;
    onActivity();
  }

  /** The site is about to hand over a transaction whose client has sent nothing. */
  void onIdleHandOver() {
    carriedLimitNanos = router.state.settings.timeouts.idleInTransactionNanos();
  }

  /** PostgreSQL has begun to count the session as idle. */
  void onPostgresReady() {
    heardNanos = router.routing.nowNanos();
  }

  /** Throws if the next group has to go to PostgreSQL, to show it that the session is not idle. */
  void requireUnmissed() {
    PostgresSettings.Timeouts limits = router.state.settings.timeouts;
    long limitNanos =
        router.passage.isInTransaction() ? limits.idleInTransactionNanos() : limits.idleNanos();
    if (limitNanos != 0
        && router.passage.isOpen()
        && router.routing.nowNanos() - heardNanos > limitNanos / UNSEEN_PARTS) {
      throw Reasons.because("its connection to PostgreSQL would time out as idle");
    }
  }

  void watch() {
    if (!router.isOver() && !router.hasRequests()) {
      expireIdleTransaction(carriedLimitNanos);
    }
    State state = router.state;
    PostgresSettings.Timeouts limits = state.settings.timeouts;
    if (router.isOver() || router.passage.isInTransaction() || router.passage.isBusy()) {
      return;
    }
    if (state.status != 'I') {
      expire(state.beganNanos, limits.transactionNanos(), "25P04", "transaction");
    }
    if (router.isBusy() || isAfterFlush || carriedLimitNanos != 0) {
      return;
    }
    if (state.status == 'I') {
      expire(activeNanos, limits.idleNanos(), "57P05", "idle-session");
    } else {
      expireIdleTransaction(limits.idleInTransactionNanos());
    }
  }

  /** One that runs on the standby may be in a transaction that has begun in its own group. */
  void watchStatement(PostgresSettings settings, long runningNanos) {
    long limitNanos = settings.timeouts.transactionNanos();
    if (!router.isOver() && runningNanos >= limitNanos) {
      expire(router.routing.nowNanos() - runningNanos, limitNanos, "25P04", "transaction");
    }
  }

  private void expireIdleTransaction(long limitNanos) {
    expire(activeNanos, limitNanos, "25P03", "idle-in-transaction");
  }

  /** One timer serves many statements: when it fires early, it is only set again. */
  private void expire(long sinceNanos, long limitNanos, String sqlState, String kind) {
    if (limitNanos == 0) {
      return;
    }
    long dueNanos = sinceNanos + limitNanos;
    long leftNanos = dueNanos - router.routing.nowNanos();
    if (leftNanos <= 0) {
      String message = "terminating connection due to " + kind + " timeout";
      router.end(FramedMessage.error("FATAL", new SqlException(sqlState, message)));
      router.wake.run();
    } else if (timer == null || dueNanos - timerNanos < 0) {
      stop();
      timerNanos = dueNanos;
      timer = router.routing.loop.schedule(this::onTimer, leftNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void onTimer() {
    timer = null;
    watch();
  }

  void stop() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }
}
