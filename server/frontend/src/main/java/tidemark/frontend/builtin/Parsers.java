package tidemark.frontend.builtin;

import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Where long texts are parsed and planned, so that they hold up no event loop. */
public interface Parsers {
  /** A text of this size can take a few milliseconds to parse. */
  int LEAST_BYTES = 16 << 10;

  /** For a port that has no other clients to hold up. */
  Parsers INLINE = (_, work) -> work.run();

  void execute(int textBytes, Runnable work);

  /**
   * Threads that take shorter texts first, though not for ever. The queue holds one text for each
   * connection at most.
   */
  static Parsers threads(int count) {
    long handicapNanosPerByte = 2_000;
    record Task(long dueNanos, Runnable work) implements Runnable, Comparable<Task> {
      @Override
      public void run() {
        work.run();
      }

      @Override
      public int compareTo(Task other) {
        return Long.signum(dueNanos - other.dueNanos);
      }
    }
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            count,
            count,
            30,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            Thread.ofPlatform().name("sql-parser-", 1).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return (bytes, work) ->
        pool.execute(new Task(System.nanoTime() + handicapNanosPerByte * bytes, work));
  }
}
