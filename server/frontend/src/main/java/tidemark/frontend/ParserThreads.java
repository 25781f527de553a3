package tidemark.frontend;

import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import tidemark.builtin.session.Parsers;

/**
 * Threads that take shorter texts first, though not for ever. The queue holds one text for each
 * connection at most.
 */
final class ParserThreads implements Parsers {
  private static final long HANDICAP_NANOS_PER_BYTE = 2_000;

  private record Task(long dueNanos, Runnable work) implements Runnable, Comparable<Task> {
    @Override
    public void run() {
      work.run();
    }

    @Override
    public int compareTo(Task other) {
      return Long.signum(dueNanos - other.dueNanos);
    }
  }

  private final ThreadPoolExecutor pool;

  ParserThreads(int count) {
    ThreadFactory factory = Thread.ofPlatform().name("sql-parser-", 1).daemon().factory();
    pool =
        new ThreadPoolExecutor(
            count, count, 30, TimeUnit.SECONDS, new PriorityBlockingQueue<>(), factory);
    pool.allowCoreThreadTimeOut(true);
  }

  @Override
  public void execute(int textBytes, Runnable work) {
    pool.execute(new Task(System.nanoTime() + HANDICAP_NANOS_PER_BYTE * textBytes, work));
  }
}
