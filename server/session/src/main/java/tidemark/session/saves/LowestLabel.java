package tidemark.session.saves;

import java.util.ArrayDeque;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The lowest label in a queue of reads. One thread follows the queue, and any may ask. */
final class LowestLabel {
  /** The label of some reads, until so many have left the queue. */
  private static final class Step {
    final UUID history;
    final long ts;
    long untilRemoved;

    Step(UUID history, long ts) {
      this.history = history;
      this.ts = ts;
    }
  }

  /** Their labels ascend, and a read with a later one that is no higher needs no step. */
  private final ArrayDeque<Step> steps = new ArrayDeque<>();

  private volatile @Nullable Step lowest;
  private long added;
  private long removed;

  void onAdded(UUID history, long throughTs) {
    // A label of another history promises nothing in this one.
    long ts = steps.isEmpty() || steps.getLast().history.equals(history) ? throughTs : 0;
    while (!steps.isEmpty() && steps.getLast().ts > ts) {
      steps.removeLast();
    }
    if (steps.isEmpty() || steps.getLast().ts < ts || !steps.getLast().history.equals(history)) {
      steps.add(new Step(history, ts));
      lowest = steps.getFirst();
    }
    steps.getLast().untilRemoved = ++added;
  }

  void onOldestRemoved() {
    if (++removed == steps.getFirst().untilRemoved) {
      steps.removeFirst();
      lowest = steps.peekFirst();
    }
  }

  /** Every read in the queue has all of that history's commits up to this. */
  long in(UUID history) {
    Step step = lowest;
    return step == null ? Long.MAX_VALUE : step.history.equals(history) ? step.ts : 0;
  }
}
