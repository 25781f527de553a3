package tidemark.core;

import java.util.function.BooleanSupplier;

/** Repeats a task only while there is work for it, so that an idle node sleeps. */
public final class Sweeper {
  private final Scheduler scheduler;
  private final long periodNanos;
  private final Runnable task;
  private final BooleanSupplier isIdle;
  private boolean scheduled;

  public Sweeper(Scheduler scheduler, long periodNanos, Runnable task, BooleanSupplier isIdle) {
    this.scheduler = scheduler;
    this.periodNanos = periodNanos;
    this.task = task;
    this.isIdle = isIdle;
  }

  /** Call it whenever work is added. The task then runs within a period. */
  public void wake() {
    if (!scheduled) {
      scheduled = true;
      scheduler.schedule(periodNanos, this::sweep);
    }
  }

  private void sweep() {
    scheduled = false;
    if (!isIdle.getAsBoolean()) {
      wake();
      task.run();
    }
  }
}
