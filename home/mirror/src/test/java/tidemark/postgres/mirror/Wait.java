package tidemark.postgres.mirror;

import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import tidemark.core.Scheduler;

/** Waits for long enough on a busy machine. It is no promise of speed. */
final class Wait {
  private static final long PATIENCE_NANOS = 90 * Scheduler.SECONDS;

  private Wait() {}

  /** An attempt that throws an exception, or gives null, is repeated. */
  static <T> T forValue(String what, Callable<T> attempt) {
    Exception last = null;
    for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < PATIENCE_NANOS; ) {
      try {
        T value = attempt.call();
        if (value != null) {
          return value;
        }
      } catch (Exception e) {
        last = e;
      }
      LockSupport.parkNanos(20 * Scheduler.MILLIS);
    }
    throw new AssertionError("waited in vain for " + what, last);
  }

  static void until(String what, Callable<Boolean> condition) {
    forValue(what, () -> condition.call() ? true : null);
  }
}
