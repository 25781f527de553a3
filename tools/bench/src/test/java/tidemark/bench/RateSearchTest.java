package tidemark.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleToLongFunction;
import java.util.function.DoubleUnaryOperator;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import tidemark.bench.report.Second;
import tidemark.bench.report.Series;
import tidemark.bench.report.Tally;
import tidemark.bench.report.Window;

class RateSearchTest {
  private static final int HOLD_SECONDS = 10;

  private final List<Second> seconds = new ArrayList<>();
  private int alwaysSlow;

  @Test
  void endsJustBelowTheRateAtWhichReadsTurnSlow() throws Exception {
    RateSearch search = search(rate -> rate, rate -> rate > 100_000 ? 20_000 : 200);

    double found = search.find(10_000, HOLD_SECONDS).orElseThrow();

    assertEquals(97_500, found, 2_500);
    assertEquals(HOLD_SECONDS * (long) found, last(HOLD_SECONDS).reads().count());
  }

  @Test
  void climbsPastOneBadSecond() throws Exception {
    RateSearch search =
        search(rate -> rate, rate -> rate > 100_000 || seconds.size() == 5 ? 20_000 : 200);

    assertEquals(97_500, search.find(10_000, HOLD_SECONDS).orElseThrow(), 2_500);
  }

  @Test
  void climbsPastRatesAtWhichAFewSlowReadsAreTooLargeAShare() throws Exception {
    alwaysSlow = 200;
    RateSearch search = search(rate -> rate, rate -> rate > 100_000 ? 20_000 : 200);

    assertEquals(97_500, search.find(10_000, HOLD_SECONDS).orElseThrow(), 2_500);
  }

  @Test
  void doesNotCreditReadsThatNeverEnd() throws Exception {
    RateSearch search = search(rate -> Math.min(rate, 50_000), _ -> 200);

    assertEquals(50_000, search.find(10_000, HOLD_SECONDS).orElseThrow(), 3_000);
  }

  @Test
  void givesUpOnAServerThatIsAlwaysSlow() throws Exception {
    assertEquals(Optional.empty(), search(rate -> rate, _ -> 20_000).find(10_000, HOLD_SECONDS));
  }

  private RateSearch search(DoubleUnaryOperator answered, DoubleToLongFunction micros) {
    return new RateSearch(
        new RateSearch.Run() {
          @Override
          public void pass(double rate) {
            Histogram latencies = Tally.newHistogram();
            latencies.recordValueWithCount(
                micros.applyAsLong(rate), (long) answered.applyAsDouble(rate));
            latencies.recordValueWithCount(20_000, alwaysSlow);
            var series = new Series("eu", Series.Role.READ, "hotel", "node");
            seconds.add(new Second(List.of(Tally.of(series, latencies)), List.of()));
          }

          @Override
          public Window last(int count) {
            return RateSearchTest.this.last(count);
          }
        },
        1);
  }

  private Window last(int count) {
    return new Window(List.copyOf(seconds.subList(seconds.size() - count, seconds.size())));
  }
}
