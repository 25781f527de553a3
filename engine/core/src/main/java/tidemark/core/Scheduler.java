package tidemark.core;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Executor;

/**
 * The one thread that owns a node's protocol state, and its clock. Only {@link #execute} and {@link
 * #nowNanos} may be called from other threads.
 */
public interface Scheduler extends Executor {
  /** Nanoseconds in a millisecond. */
  long MILLIS = 1_000_000;

  /** Nanoseconds in a second. */
  long SECONDS = 1_000 * MILLIS;

  /**
   * Elapsed time since an arbitrary start. It is positive, never goes back, and counts the
   * process's pauses. It may stand still while a whole virtual machine is paused.
   */
  long nowNanos();

  /** Microseconds since 1970 by this machine's wall clock, which may be wrong and may jump. */
  default long wallMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Runs the task once, no sooner than the delay. */
  void schedule(long delayNanos, Runnable task);

  /** Runs the task again and again, with the period between one run's start and the next. */
  default void repeat(long periodNanos, Runnable task) {
    schedule(
        periodNanos,
        () -> {
          repeat(periodNanos, task);
          task.run();
        });
  }
}
