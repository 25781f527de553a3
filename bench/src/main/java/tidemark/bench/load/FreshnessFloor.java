package tidemark.bench.load;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The highest commit known to have been confirmed at least 2 s ago. Errs low, by a sampling
 * interval.
 */
final class FreshnessFloor {
  private static final long BOUND_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Sample(long confirmedTs, long takenNanos) {}

  private final ArrayDeque<Sample> recent = new ArrayDeque<>();
  private long floor;

  /** {@code nowNanos} must have been read after {@code confirmedTs}. */
  void sample(long confirmedTs, long nowNanos) {
    recent.add(new Sample(confirmedTs, nowNanos));
    while (nowNanos - recent.element().takenNanos() >= BOUND_NANOS) {
      floor = recent.remove().confirmedTs();
    }
  }

  long value() {
    return floor;
  }
}
