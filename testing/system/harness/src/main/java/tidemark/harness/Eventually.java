package tidemark.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/** Waits for what other processes will do in their own time. */
public final class Eventually {
  /** Long enough for a busy machine with two cores. It is no promise of speed. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private static final long LONGEST_PAUSE_MILLIS = 50;

  /** A lost connection, a lack of room, a server that starts or stops, and a refused read. */
  private static final Predicate<Exception> UNAVAILABLE = state("08...|53...|57P0.|72000");

  private Eventually() {}

  public static void expect(String what, Callable<Boolean> condition) throws InterruptedException {
    within(PATIENCE, what, condition);
  }

  /**
   * Polls a condition, which should only observe. It has not come true yet while a node cannot be
   * reached or cannot answer. Any other exception fails the test at once.
   */
  public static void within(Duration timeout, String what, Callable<Boolean> condition)
      throws InterruptedException {
    poll(timeout, Eventually::isUnavailable, what, condition);
  }

  /** For a condition that throws one more kind of exception until it is true. */
  public static void despite(
      Predicate<Exception> expected, String what, Callable<Boolean> condition)
      throws InterruptedException {
    poll(PATIENCE, expected.or(Eventually::isUnavailable), what, condition);
  }

  /** Picks the errors whose SQLSTATE matches a regular expression. */
  public static Predicate<Exception> state(String regex) {
    return failure ->
        failure instanceof SQLException error && String.valueOf(error.getSQLState()).matches(regex);
  }

  private static void poll(
      Duration timeout, Predicate<Exception> expected, String what, Callable<Boolean> condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Exception last = null;
    long pauseMillis = 2;
    while (System.nanoTime() - startNanos < timeout.toNanos()) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (InterruptedException e) {
        throw e;
      } catch (Exception e) {
        if (!expected.test(e)) {
          throw new AssertionError("while waiting for " + what + ": " + e.getMessage(), e);
        }
        last = e;
      }
      Thread.sleep(pauseMillis);
      pauseMillis = Math.min(LONGEST_PAUSE_MILLIS, 2 * pauseMillis);
    }
    throw new AssertionError("waited " + timeout.toSeconds() + " s for " + what, last);
  }

  private static boolean isUnavailable(Exception failure) {
    return failure instanceof IOException
        || failure instanceof UncheckedIOException
        || UNAVAILABLE.test(failure);
  }
}
