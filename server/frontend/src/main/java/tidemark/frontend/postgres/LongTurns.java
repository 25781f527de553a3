package tidemark.frontend.postgres;

import tidemark.core.Scheduler;

/**
 * Spaces out the steps that keep one event loop for long and cannot be cut up, such as planning a
 * large statement. Its other clients then wait for one of them at a time, not for all in a row.
 */
final class LongTurns {
  private static final long LONG_NANOS = 20 * Scheduler.MILLIS;
  private static final long MAX_REST_NANOS = 100 * Scheduler.MILLIS;

  /** For so long after a long turn, a connection's next is expected to be long too. */
  private static final long MEMORY_NANOS = 5 * Scheduler.SECONDS;

  private long restUntilNanos;

  /** One connection's record. */
  final class Taker {
    private boolean isSuspect;
    private long lastLongNanos;

    /** How long it has to wait before its next turn; 0 for not at all. */
    long delayNanos(long nowNanos) {
      isSuspect = isSuspect && nowNanos - lastLongNanos < MEMORY_NANOS;
      return isSuspect ? Math.max(0, restUntilNanos - nowNanos) : 0;
    }

    void onTurn(long startNanos, long endNanos) {
      if (endNanos - startNanos >= LONG_NANOS) {
        isSuspect = true;
        lastLongNanos = endNanos;
        restUntilNanos = endNanos + Math.min(endNanos - startNanos, MAX_REST_NANOS);
      }
    }
  }
}
