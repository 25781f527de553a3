package tidemark.session.requests;

import java.util.function.LongSupplier;

/** How long one connection may keep its event loop, while the loop's other clients wait. */
public final class Turn {
  private static final long NANOS = 300_000;

  /** Most turns are shorter than this, and never read the clock. */
  private static final int STEPS_PER_LOOK = 4;

  private final LongSupplier nanoTime;
  private int steps;
  private long endNanos;
  private boolean isOver;

  public Turn(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Counts a step that has been taken, and says whether there is time for another. */
  public boolean mayGoOn() {
    if (++steps == STEPS_PER_LOOK) {
      endNanos = nanoTime.getAsLong() + NANOS;
    } else if (steps % STEPS_PER_LOOK == 0) {
      isOver = nanoTime.getAsLong() - endNanos > 0;
    }
    return !isOver;
  }

  public void end() {
    steps = 0;
    isOver = false;
  }
}
