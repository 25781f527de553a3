package tidemark.cli.dev;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for other processes. */
final class Waiting {
  private Waiting() {}

  /** Whether the condition came true in time. Looks often at first, and then less. */
  static boolean until(Duration timeout, BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (long pauseMillis = 1;
        !condition.getAsBoolean();
        pauseMillis = Math.min(50, 2 * pauseMillis)) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(pauseMillis);
    }
    return true;
  }
}
