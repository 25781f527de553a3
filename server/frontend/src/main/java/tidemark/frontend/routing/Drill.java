package tidemark.frontend.routing;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;

/**
 * Proves the application's queries over and over in the background, for the first minute of a
 * process, so that the JVM compiles the planner. Otherwise that runs only a few dozen times, and a
 * migration stops every loop while it interprets it again for each query on the table. See
 * journal/a-migrations-second.md.
 */
final class Drill {
  private static final int PROOFS = 3_000;
  private static final int SLOTS = 32;

  /** A node that has just started has better uses for its compiler. */
  private static final Duration DELAY = Duration.ofSeconds(15);

  /** It rests for this many times as long as it has worked. */
  private static final int REST = 9;

  private static final AtomicReferenceArray<@Nullable Runnable> LATEST =
      new AtomicReferenceArray<>(SLOTS);
  private static final AtomicInteger OFFERS = new AtomicInteger();
  private static volatile boolean isOver;

  private Drill() {}

  /** Any thread may be left to run the proof, any number of times. */
  static void offer(Runnable proof) {
    if (!isOver) {
      int offers = OFFERS.getAndIncrement();
      LATEST.set(Math.floorMod(offers, SLOTS), proof);
      if (offers == 0) {
        Thread.ofPlatform().name("drill").daemon().start(Drill::run);
      }
    }
  }

  private static void run() {
    try {
      Thread.sleep(DELAY);
      for (int round = 0, proofs = 0; proofs < PROOFS; round++) {
        Runnable proof = LATEST.get(round % SLOTS);
        if (proof != null) {
          long startNanos = System.nanoTime();
          proof.run();
          proofs++;
          Thread.sleep(Duration.ofNanos(REST * (System.nanoTime() - startNanos)));
        }
      }
    } catch (InterruptedException | SqlException _) {
      // The planner only stays slow.
    }
    isOver = true;
    for (int slot = 0; slot < SLOTS; slot++) {
      LATEST.set(slot, null);
    }
  }
}
