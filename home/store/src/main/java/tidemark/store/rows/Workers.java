package tidemark.store.rows;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Threads that statements share by time. The defaults are for workers that run each task to its
 * end, as a simulation's do, where a task takes no time and so has nobody to give way to.
 */
public interface Workers extends Executor {
  /** How many long tasks can run at once. */
  default int count() {
    return 1;
  }

  /** Runs a task that is likely to need so much time. */
  default void execute(long expectedNanos, Runnable task) {
    execute(task);
  }

  /**
   * Lets others run if the calling task has used up its slice of time. It returns when the task may
   * go on, or soon after it has ceased to be wanted. Throws 53000 if too many tasks are half done.
   */
  default void giveWay(BooleanSupplier isWanted) {}

  /** Has the calling task wait for something else, without keeping others from running. */
  default void standAside(Runnable wait, BooleanSupplier isWanted) {}

  /** The time for which the calling task has run so far. */
  default long usedNanos() {
    return 0;
  }
}
