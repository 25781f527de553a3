package tidemark.session.queries;

import java.util.Arrays;
import java.util.stream.LongStream;
import tidemark.core.Metrics;

/** The steps in which latencies are counted: eight to a decade, from 10 µs to over a day. */
final class Buckets {
  /** The longest time in each bucket but the last. */
  private static final long[] BOUNDS_NANOS =
      LongStream.iterate(1_000, tenth -> tenth * 10)
          .flatMap(tenth -> LongStream.of(10, 15, 20, 25, 30, 40, 50, 70).map(step -> step * tenth))
          .limit(81)
          .toArray();

  static final int COUNT = BOUNDS_NANOS.length + 1;

  /** The metrics have a series for each bound, so theirs end at 10 s. */
  private static final int METERED_BOUNDS = 49;

  private Buckets() {}

  static int of(long nanos) {
    int found = Arrays.binarySearch(BOUNDS_NANOS, nanos);
    return found >= 0 ? found : -found - 1;
  }

  static Metrics.Distribution metered(long[] counts, double seconds) {
    long[] metered = Arrays.copyOf(counts, METERED_BOUNDS + 1);
    metered[METERED_BOUNDS] = Arrays.stream(counts).skip(METERED_BOUNDS).sum();
    return new Metrics.Distribution(
        Arrays.stream(BOUNDS_NANOS)
            .limit(METERED_BOUNDS)
            .mapToDouble(nanos -> nanos / 1e9)
            .toArray(),
        metered,
        seconds);
  }

  /** Takes the calls of a bucket to be spread evenly over it. Gives 0 if there are none. */
  static double quantileMillis(double[] counts, double quantile) {
    double left = quantile * Arrays.stream(counts).sum();
    for (int i = 0; i < BOUNDS_NANOS.length; i++) {
      if (counts[i] > 0 && counts[i] >= left) {
        long low = i == 0 ? 0 : BOUNDS_NANOS[i - 1];
        return (low + (BOUNDS_NANOS[i] - low) * left / counts[i]) / 1e6;
      }
      left -= counts[i];
    }
    return counts[COUNT - 1] > 0 ? BOUNDS_NANOS[BOUNDS_NANOS.length - 1] / 1e6 : 0;
  }
}
