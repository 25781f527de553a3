package tidemark.testkit;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Makes each test class wait for the cores that its module's {@code coresPerTestClass} asks for.
 * Maven's threads and each module's forks would otherwise multiply, and starve each other's
 * servers. JUnit finds this extension by itself.
 */
public final class Turns implements BeforeAllCallback {
  private static final int CORES = Integer.getInteger("tidemark.test.cores", 0);

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
    Class<?> test = context.getRequiredTestClass();
    if (CORES > 0 && test.getEnclosingClass() == null) {
      context.getStore(ExtensionContext.Namespace.create(Turns.class)).put(test, Turn.await(test));
    }
  }

  /** JUnit closes it after the class's last test, and it then says how the turn went. */
  private static final class Turn implements AutoCloseable {
    private static final Duration TICK = Duration.ofMillis(20);

    private final Class<?> test;
    private final Cores cores;
    private final long waitedNanos;
    private final long startNanos = System.nanoTime();
    private final LocalTime start = LocalTime.now(ZoneOffset.UTC);
    private final Thread witness = Thread.ofPlatform().daemon().unstarted(this::watchForStalls);
    private volatile long longestStallNanos;

    private Turn(Class<?> test, Cores cores, long waitedNanos) {
      this.test = test;
      this.cores = cores;
      this.waitedNanos = waitedNanos;
    }

    static Turn await(Class<?> test) throws IOException, InterruptedException {
      long askedNanos = System.nanoTime();
      Path ledger = Path.of(System.getProperty("tidemark.test.ledger"));
      Cores cores = Cores.claim(ledger, CORES, Runtime.getRuntime().availableProcessors());
      Turn turn = new Turn(test, cores, System.nanoTime() - askedNanos);
      turn.witness.start();
      return turn;
    }

    /** A thread that wakes late shows that the machine, and not the product, has stalled. */
    private void watchForStalls() {
      try {
        for (long longest = 0; ; longestStallNanos = longest) {
          long dueNanos = System.nanoTime() + TICK.toNanos();
          Thread.sleep(TICK);
          longest = Math.max(longest, System.nanoTime() - dueNanos);
        }
      } catch (InterruptedException _) {
        // The turn is over.
      }
    }

    @Override
    public void close() throws IOException {
      witness.interrupt();
      cores.close();
      // One write, so that another fork's output cannot split the line.
      System.out.print(
          "Turn of %s: waited %d s, ran %d s from %tT UTC, longest stall %d ms%n"
              .formatted(
                  test.getName(),
                  TimeUnit.NANOSECONDS.toSeconds(waitedNanos),
                  TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
                  start,
                  TimeUnit.NANOSECONDS.toMillis(longestStallNanos)));
    }
  }
}
