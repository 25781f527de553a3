package tidemark.core;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Numbered tasks, each of which falls to the first thread that comes to it. */
final class SharedTasks implements Runnable {
  private final int count;
  private final IntConsumer task;
  private final AtomicInteger next = new AtomicInteger();
  private final Semaphore ended = new Semaphore(0);
  private volatile @Nullable Throwable failure;

  SharedTasks(int count, IntConsumer task) {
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
