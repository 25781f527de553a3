package tidemark.frontend;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import tidemark.session.verdicts.SharedVerdicts;

/**
 * Proves the application's queries over and over, once in a process's life, so that the JVM
 * compiles the planner. Otherwise that runs only a few times, and a migration stops every loop
 * while it is interpreted for each query on the table. See journal/a-migrations-second.md.
 */
final class Drill {
  private static final int PROOFS = 3_000;

  /** A node that has just started has better uses for its compiler. */
  private static final Duration DELAY = Duration.ofSeconds(30);

  private static final Duration PAUSE = Duration.ofMillis(20);

  /** It rests for this many times as long as it has worked. */
  private static final int REST = 9;

  private static final AtomicBoolean IS_STARTED = new AtomicBoolean();

  private Drill() {}

  static void maybeStart() {
    if (!IS_STARTED.getAndSet(true)) {
      Thread.ofPlatform().name("drill").daemon().start(Drill::run);
    }
  }

  private static void run() {
    try {
      Thread.sleep(DELAY);
      for (int sharedVerdicts = 0; sharedVerdicts < PROOFS; ) {
        int before = sharedVerdicts;
        for (Runnable exercise : SharedVerdicts.exercises()) {
          long startNanos = System.nanoTime();
          exercise.run();
          sharedVerdicts++;
          Thread.sleep(Duration.ofNanos(REST * (System.nanoTime() - startNanos)));
        }
        Thread.sleep(sharedVerdicts == before ? DELAY : PAUSE);
      }
    } catch (InterruptedException _) {
      // The planner only stays slow.
    }
  }
}
