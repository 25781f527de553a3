package tidemark.session.passage;

import org.jspecify.annotations.Nullable;
import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.origin.LogSight;
import tidemark.session.text.Text;

/**
 * Keeps back the end of a read that fell back until the site's log has reached its token. Otherwise
 * the next read on its connection would wait for that, whatever its table. See journal/convoys.md.
 *
 * @param patienceNanos what its earlier waits had left of its time when it was sent
 */
record CatchUp(long token, long sentNanos, long patienceNanos) {
  /** From when it was sent. A log that is any later no longer proves reads fresh. */
  private static final long MAX_NANOS = Promises.STALENESS_NANOS + 500 * Scheduler.MILLIS;

  /** A write never waits for the log, be that in such a read's transaction or in line behind it. */
  static boolean mayDelay(@Nullable Text text) {
    return text != null && text.traits().looksHarmless();
  }

  /** A log that has stalled is not awaited. */
  boolean isOver(@Nullable LogSight sight, long nowNanos) {
    return sight == null
        || !sight.isFloorProved()
        || sight.closedTs() >= token
        || nowNanos - sentNanos > Math.min(MAX_NANOS, patienceNanos);
  }
}
