package tidemark.cache;

import tidemark.core.Allowance;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.protocol.Floor;
import tidemark.protocol.HomeRoute;

/**
 * Refuses most of one event loop's reads during an outage, and afterwards until the missed log is
 * in. The thread that would otherwise decide is busy with that log. If reads waited for it,
 * clients' pools would fill, and the queue behind them would outlast the outage.
 */
final class CatchUpGate {
  private static final long FAR_BEHIND_MICROS = 1_000_000;

  /** A log that has not come by then may never, and home should get the reads that it can take. */
  private static final long LONGEST_NANOS = 5 * Scheduler.SECONDS;

  private static final int PASSED_PER_SECOND = 200;

  private final HomeRoute route;
  private final Allowance passed = new Allowance();
  private long shutUntilNanos = Long.MIN_VALUE;

  CatchUpGate(HomeRoute route) {
    this.route = route;
  }

  /** For a read that the loop cannot answer, with the log applied up to {@code logTs}. */
  boolean refuses(Floor floor, long logTs, long nowNanos) {
    boolean isOut = !floor.proved() && !route.hasFreshProof();
    if (isOut) {
      shutUntilNanos = nowNanos + LONGEST_NANOS;
    }
    boolean isCatchingUp =
        nowNanos < shutUntilNanos && route.microsBetween(logTs, floor.ts()) > FAR_BEHIND_MICROS;
    return (isOut || isCatchingUp) && !passed.tryTake(PASSED_PER_SECOND, nowNanos);
  }

  static SqlException refusal() {
    return new SqlException(
        SqlState.READ_REFUSED,
        "read refused: this node has lost touch with home, or is catching up after that");
  }
}
