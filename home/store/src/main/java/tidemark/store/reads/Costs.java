package tidemark.store.reads;

import java.util.concurrent.atomic.AtomicLongArray;
import tidemark.core.Scheduler;
import tidemark.sql.Shape;

/**
 * How long each shape of query has lately taken to run. Threads may lose each other's samples, and
 * shapes may share a slot; either only makes a guess worse.
 */
final class Costs {
  private static final int SLOTS = 1 << 14;
  private static final long UNKNOWN_NANOS = Scheduler.MILLIS / 2;

  private final AtomicLongArray nanos = new AtomicLongArray(SLOTS);

  long expectedNanos(Shape shape) {
    long known = nanos.get(slotOf(shape));
    return known == 0 ? UNKNOWN_NANOS + shape.planningNanos() : known;
  }

  /** Falls faster than it rises, since a first run or a pause can be a thousand times too long. */
  void record(Shape shape, long usedNanos) {
    long known = nanos.get(slotOf(shape));
    long next = known == 0 ? usedNanos : known + (usedNanos - known) / (usedNanos < known ? 2 : 4);
    nanos.set(slotOf(shape), Math.max(1, next));
  }

  private static int slotOf(Shape shape) {
    return shape.sql().hashCode() & (SLOTS - 1);
  }
}
