package tidemark.harness;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits for what other processes will do in their own time. */
public final class Eventually {
  /** Long enough for a busy machine with two cores. It is no promise of speed. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private Eventually() {}

  public static void expect(String what, Callable<Boolean> condition) throws InterruptedException {
    within(PATIENCE, what, condition);
  }

  /** A condition that throws an exception has not come true yet. */
  public static void within(Duration timeout, String what, Callable<Boolean> condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Exception last = null;
    long pauseMillis = 2;
    while (System.nanoTime() - startNanos < timeout.toNanos()) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (Exception e) {
        last = e;
      }
      Thread.sleep(pauseMillis);
      pauseMillis = Math.min(50, 2 * pauseMillis);
    }
    throw new AssertionError("waited " + timeout.toSeconds() + " s for " + what, last);
  }
}
