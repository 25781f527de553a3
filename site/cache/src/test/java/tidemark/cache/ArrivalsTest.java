package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tidemark.protocol.Feed;
import tidemark.sql.Call;
import tidemark.sql.Shape;

class ArrivalsTest {
  private static final UUID HISTORY = new UUID(0, 1);
  private static final long STALENESS = 10;

  private long nowNanos = 100;
  private long jumpedNanos;
  private boolean isProved = true;
  private final Arrivals arrivals =
      new Arrivals(
          () -> nowNanos,
          (history, arrival, staleness) ->
              isProved && history.equals(HISTORY)
                  ? arrival + jumpedNanos - staleness
                  : Feed.UNPROVED);
  private final Call first = call();
  private final Call second = call();

  private static Call call() {
    return new Call(new Shape("SELECT 1", List.of()), new byte[0], "UTC", 0);
  }

  private long floorOf(Call call, UUID history, long staleness) {
    return arrivals.freshnessFloor(history, arrivals.arrivalNanosOf(call), staleness);
  }

  private long floorOf(Call call) {
    return floorOf(call, HISTORY, STALENESS);
  }

  private void beginPipeline() {
    arrivals.expect(List.of(first, second));
    assertEquals(90, floorOf(first));
  }

  @Test
  void aPipelineIsAsFreshAsItsArrivalDemands() {
    beginPipeline();
    nowNanos = 200;
    assertEquals(90, floorOf(second));
  }

  @Test
  void aLaterReadTakesNothingFromAnUnfinishedPipeline() {
    beginPipeline();
    nowNanos = 200;
    assertEquals(190, floorOf(call()));
  }

  @Test
  void aCallIsExpectedOnlyOnce() {
    beginPipeline();
    floorOf(second);
    nowNanos = 200;
    assertEquals(190, floorOf(second));
  }

  @Test
  void aPauseCountsThoughElapsedTimeStoodStill() {
    beginPipeline();
    jumpedNanos = 1000;
    assertEquals(1090, floorOf(call()));
    jumpedNanos = 2000;
    arrivals.expect(List.of(first));
    assertEquals(2090, floorOf(first));
  }

  @Test
  void anotherBoundHasItsOwnFloor() {
    beginPipeline();
    assertEquals(99, floorOf(second, HISTORY, 1));
  }

  @Test
  void anotherHistoryHasItsOwnFloor() {
    beginPipeline();
    assertEquals(Feed.UNPROVED, floorOf(second, new UUID(0, 2), STALENESS));
  }

  @Test
  void aProofThatComesMeanwhileIsUsed() {
    isProved = false;
    arrivals.expect(List.of(first, second));
    assertEquals(Feed.UNPROVED, floorOf(first));
    isProved = true;
    assertEquals(90, floorOf(second));
  }
}
