package tidemark.session.queries;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;

class RefusedSavesTest implements Metrics {
  private final Map<List<String>, LongAdder> series = new HashMap<>();
  private long nowNanos = -5 * Scheduler.SECONDS;
  private final RefusedSaves refusals = new RefusedSaves(this, () -> nowNanos);

  @Test
  void tablesBeyondTheLimitShareTheSeriesWithNoLabel() {
    for (int table = 0; table < RefusedSaves.MAX_TABLES + 3; table++) {
      refusals.add("DELETE", "t" + table);
    }
    refusals.add("DELETE", "t0");

    assertEquals(RefusedSaves.MAX_TABLES + 1, series.size());
    assertEquals(2, series.get(List.of("table", "t0")).sum());
    assertEquals(3, series.get(List.of()).sum());
  }

  @Test
  void aRefusalIsRecentForAMinute() {
    refusals.add("DELETE", "cart");
    nowNanos += 59 * Scheduler.SECONDS;
    refusals.add("DELETE", "line");
    assertEquals(new RefusedSaves.Recent(2, "line"), refusals.recent());

    nowNanos += Scheduler.SECONDS;
    assertEquals(new RefusedSaves.Recent(1, "line"), refusals.recent());
    nowNanos += 1_000 * Scheduler.SECONDS;
    assertEquals(new RefusedSaves.Recent(0, ""), refusals.recent());
  }

  @Override
  public LongAdder counter(String name, String help, String... labels) {
    return series.computeIfAbsent(List.of(labels), _ -> new LongAdder());
  }

  @Override
  public void gauge(String name, String help, DoubleSupplier value, String... labels) {}
}
