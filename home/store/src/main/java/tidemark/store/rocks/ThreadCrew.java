package tidemark.store.rocks;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import tidemark.core.Crew;

/** A crew with more threads than there are cores, since a look-up may wait for the disk. */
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
    Crew.of(pool, helpers).run(count, task);
  }

  @Override
  public void close() {
    pool.shutdown();
  }
}
