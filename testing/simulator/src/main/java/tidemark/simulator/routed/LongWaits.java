package tidemark.simulator.routed;

import tidemark.simulator.Diary;
import tidemark.testkit.RecordedMetrics;

/** Tells a write that waits its turn for a connection from one that has no answer in time. */
final class LongWaits {

  /** How many waits the gateways had prolonged by some time, and how many statements had run. */
  record Mark(long prolonged, long statements) {}

  private final RecordedMetrics metrics;
  private final Diary diary;
  private long excused;

  LongWaits(RecordedMetrics metrics, Diary diary) {
    this.metrics = metrics;
    this.diary = diary;
  }

  Mark mark() {
    return new Mark(
        metrics.counters().getOrDefault("tidemark_pool_long_waits_total", 0L),
        diary.counts().getOrDefault("statements in PostgreSQL", 0L));
  }

  /** A prolonged wait excuses one statement that was already waiting then, if others have run. */
  boolean excuseOne(Mark whenSent) {
    Mark now = mark();
    excused = Math.max(excused, whenSent.prolonged) + 1;
    return excused <= now.prolonged && now.statements > whenSent.statements;
  }
}
