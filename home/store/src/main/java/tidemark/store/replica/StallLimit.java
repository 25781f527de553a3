package tidemark.store.replica;

import tidemark.core.Scheduler;

/**
 * How long a tenure waits for a batch before it starts afresh. A mirror's next tenure gets the same
 * changes from PostgreSQL, so on a starved machine a fixed limit would end one after another.
 */
final class StallLimit {
  static final long USUAL_NANOS = 4 * Scheduler.SECONDS;
  static final long MOST_NANOS = 64 * Scheduler.SECONDS;
  static final long MEMORY_NANOS = 600 * Scheduler.SECONDS;

  private long raisedNanos = USUAL_NANOS;
  private long stalledNanos;

  long at(long nowNanos) {
    return nowNanos - stalledNanos < MEMORY_NANOS ? raisedNanos : USUAL_NANOS;
  }

  void onStall(long nowNanos) {
    raisedNanos = Math.min(2 * at(nowNanos), MOST_NANOS);
    stalledNanos = nowNanos;
  }
}
