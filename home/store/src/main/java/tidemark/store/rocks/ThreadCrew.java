package tidemark.store.rocks;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.store.rows.Crew;

/**
 * A crew with more threads than there are cores, since a look-up may wait for the disk. The caller
 * takes whatever no helper has begun, so it never waits behind another's work.
 */
final class ThreadCrew implements Crew, AutoCloseable {
  private static final int IDLE_SECONDS = 10;
  private static final int MAX_QUEUED_CALLS = 256;

  private final int helpers = Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 8, 32);
  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(
          helpers,
          helpers,
          IDLE_SECONDS,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAX_QUEUED_CALLS),
          Thread.ofPlatform().name("db-crew-", 1).daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  ThreadCrew() {
    pool.allowCoreThreadTimeOut(true);
  }

  @Override
  public void run(int count, IntConsumer task) {
    Work work = new Work(count, task);
    for (int i = Math.min(count - 1, helpers); i > 0; i--) {
      pool.execute(work);
    }
    work.run();
    work.awaitEnd();
  }

  @Override
  public void close() {
    pool.shutdown();
  }

  private static final class Work implements Runnable {
    private final int count;
    private final IntConsumer task;
    private final AtomicInteger next = new AtomicInteger();
    private final Semaphore ended = new Semaphore(0);
    private volatile @Nullable Throwable failure;

    Work(int count, IntConsumer task) {
      this.count = count;
      this.task = task;
    }

    @Override
    public void run() {
      for (int i; (i = next.getAndIncrement()) < count; ended.release()) {
        try {
          task.accept(i);
        } catch (RuntimeException | Error e) {
          failure = e;
        }
      }
    }

    void awaitEnd() {
      ended.acquireUninterruptibly(count);
      if (failure instanceof RuntimeException e) {
        throw e;
      }
      if (failure instanceof Error e) {
        throw e;
      }
    }
  }
}
