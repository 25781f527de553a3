package tidemark.simulator.routed;

import tidemark.simulator.Diary;
import tidemark.testkit.RecordedMetrics;

/** Tells a write that waits its turn for a connection from one that has no answer in time. */
final class LongWaits {

  private final RecordedMetrics metrics;
  private final Diary diary;
  private long excused;

  LongWaits(RecordedMetrics metrics, Diary diary) {
    this.metrics = metrics;
    this.diary = diary;
  }

  /** Each wait that a gateway has prolonged excuses one statement. */
  boolean excuseOne() {
    return ++excused <= metrics.counters().getOrDefault("tidemark_pool_long_waits_total", 0L);
  }

  /** It rises for as long as a queue moves. */
  long progress() {
    return diary.counts().getOrDefault("statements in PostgreSQL", 0L);
  }
}
