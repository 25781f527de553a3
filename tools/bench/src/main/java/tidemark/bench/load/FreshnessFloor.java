package tidemark.bench.load;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The highest commit known to have been confirmed at least 2 s ago. Errs low, by a sampling
 * interval.
 */
final class FreshnessFloor {
  private static final long BOUND_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** One value of the floor, and the reads in flight that began under it. */
  static final class Level {
    final long ts;
    private int reads;

    private Level(long ts) {
      this.ts = ts;
    }

    void endRead() {
      reads--;
    }
  }

  private record Sample(long confirmedTs, long takenNanos) {}

  private final ArrayDeque<Sample> recent = new ArrayDeque<>();
  private final ArrayDeque<Level> levels = new ArrayDeque<>();

  FreshnessFloor() {
    levels.add(new Level(0));
  }

  /** {@code nowNanos} must have been read after {@code confirmedTs}. */
  void sample(long confirmedTs, long nowNanos) {
    recent.add(new Sample(confirmedTs, nowNanos));
    while (nowNanos - recent.element().takenNanos() >= BOUND_NANOS) {
      long ts = recent.remove().confirmedTs();
      if (ts > levels.getLast().ts) {
        levels.add(new Level(ts));
      }
    }
  }

  Level beginRead() {
    Level level = levels.getLast();
    level.reads++;
    return level;
  }

  /** The lowest floor of any read that is in flight or yet to begin. */
  long lowestInUse() {
    while (levels.size() > 1 && levels.getFirst().reads == 0) {
      levels.removeFirst();
    }
    return levels.getFirst().ts;
  }
}
