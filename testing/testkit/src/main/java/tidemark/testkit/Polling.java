package tidemark.testkit;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import tidemark.core.SqlException;
import tidemark.origin.Database;

/** Waits for replicas that run on threads of their own. */
public final class Polling {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private Polling() {}

  /** Repeats an attempt for as long as it gives null or finds a replica unavailable. */
  public static <T> T eventually(Supplier<T> attempt) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        T result = attempt.get();
        if (result != null) {
          return result;
        }
      } catch (SqlException e) {
        if (!e.state().equals(Database.UNAVAILABLE)) {
          throw e;
        }
      }
      assertTrue(System.nanoTime() < deadline, "it never happened");
      LockSupport.parkNanos(10 * MILLIS);
    }
  }
}
