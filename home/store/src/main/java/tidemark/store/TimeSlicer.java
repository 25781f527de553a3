package tidemark.store;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.store.rows.StoreErrors;
import tidemark.store.rows.Workers;

/**
 * Shares a few cores among statements, so that a short one never waits for a long one to end.
 *
 * <p>There are two lanes, each with room for so many running tasks. A task starts in the quick lane
 * unless it is expected to be long, and moves to the slow lane when it has run for 2 ms. There the
 * turns go to whichever has had the least time, and a task that has waited a second is as good as
 * new. The executor cannot be suspended, so a task that waits for its turn keeps its thread.
 */
final class TimeSlicer implements Workers, AutoCloseable {
  private static final long QUICK_NANOS = 2 * Scheduler.MILLIS;
  private static final long SLICE_NANOS = 5 * Scheduler.MILLIS;

  /** A task that is expected to end within this is let run to its end. */
  private static final long MAX_FIRST_SLICE_NANOS = 50 * Scheduler.MILLIS;

  private static final long MAX_HANDICAP_NANOS = Scheduler.SECONDS;
  private static final long POLL_NANOS = 50 * Scheduler.MILLIS;
  private static final int MAX_PAUSED = 512;
  private static final double CROWDED_HEAP = 0.8;
  private static final int MAX_MILLIS_FOR_COLLECTOR = 100;

  private static final ThreadLocal<Task> CURRENT = new ThreadLocal<>();

  private static final class Lane {
    final PriorityQueue<Task> waiting =
        new PriorityQueue<>(Comparator.comparingLong(task -> task.dueNanos));
    int room;

    Lane(int room) {
      this.room = room;
    }
  }

  private final class Task {
    final Runnable work;
    long dueNanos;
    long sliceNanos;
    long resumedNanos;
    long usedNanos;

    /** Null until it starts. */
    @Nullable Thread thread;

    /** The lane in which it runs; null while it waits. */
    volatile @Nullable Lane lane;

    Task(Runnable work) {
      this.work = work;
    }

    TimeSlicer slicer() {
      return TimeSlicer.this;
    }
  }

  private final int count;
  private final Lane quick;
  private final Lane slow;
  private final ExecutorService threads;
  private int paused;

  TimeSlicer(int quickCount, int slowCount, ThreadFactory factory) {
    count = slowCount;
    quick = new Lane(quickCount);
    slow = new Lane(slowCount);
    threads =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            30,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            factory,
            new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public void execute(Runnable work) {
    execute(0, work);
  }

  @Override
  public void execute(long expectedNanos, Runnable work) {
    Task task = new Task(work);
    if (expectedNanos < QUICK_NANOS) {
      task.sliceNanos = QUICK_NANOS;
      start(enter(task, quick, 0));
    } else {
      task.sliceNanos =
          expectedNanos < MAX_FIRST_SLICE_NANOS
              ? Math.min(3 * expectedNanos, MAX_FIRST_SLICE_NANOS)
              : SLICE_NANOS;
      start(enter(task, slow, expectedNanos));
    }
  }

  /** It acts for whichever slicer runs the calling task. */
  @Override
  public void giveWay(BooleanSupplier isWanted) {
    Task task = CURRENT.get();
    if (task != null && System.nanoTime() - task.resumedNanos >= task.sliceNanos) {
      task.slicer().pause(task, () -> {}, isWanted);
    }
  }

  @Override
  public void standAside(Runnable wait, BooleanSupplier isWanted) {
    pause(CURRENT.get(), wait, isWanted);
  }

  @Override
  public long usedNanos() {
    Task task = CURRENT.get();
    return task.usedNanos + System.nanoTime() - task.resumedNanos;
  }

  private void pause(Task task, Runnable wait, BooleanSupplier isWanted) {
    task.usedNanos += System.nanoTime() - task.resumedNanos;
    try {
      if (countPaused(1) > MAX_PAUSED) {
        throw StoreErrors.overloaded("long statements under way");
      }
      Lane left = task.lane;
      task.lane = null;
      start(leave(left));
      wait.run();
      start(enter(task, slow, task.usedNanos));
      while (task.lane == null && (isWanted.getAsBoolean() || !withdraw(task))) {
        LockSupport.parkNanos(POLL_NANOS);
      }
      awaitCollector();
    } finally {
      countPaused(-1);
      task.sliceNanos = SLICE_NANOS;
      task.resumedNanos = System.nanoTime();
    }
  }

  /**
   * Long tasks can make garbage faster than it is collected, and a full heap stalls every thread.
   * So they leave the last of it to the others.
   */
  private static void awaitCollector() {
    Runtime heap = Runtime.getRuntime();
    for (int millis = 0;
        millis < MAX_MILLIS_FOR_COLLECTOR
            && heap.totalMemory() - heap.freeMemory() > CROWDED_HEAP * heap.maxMemory();
        millis++) {
      LockSupport.parkNanos(Scheduler.MILLIS);
    }
  }

  private synchronized int countPaused(int change) {
    return paused += change;
  }

  private synchronized boolean withdraw(Task task) {
    return slow.waiting.remove(task);
  }

  /** Queues a task, and gives one that may now run, if any. */
  private synchronized @Nullable Task enter(Task task, Lane lane, long costNanos) {
    task.dueNanos = System.nanoTime() + Math.min(4 * costNanos, MAX_HANDICAP_NANOS);
    lane.waiting.add(task);
    return next(lane);
  }

  /** Frees a task's room, and gives the one that takes it, if any. */
  private synchronized @Nullable Task leave(@Nullable Lane lane) {
    if (lane == null) {
      return null;
    }
    lane.room++;
    return next(lane);
  }

  private static @Nullable Task next(Lane lane) {
    Task task = lane.room > 0 ? lane.waiting.poll() : null;
    if (task != null) {
      lane.room--;
      task.lane = lane;
    }
    return task;
  }

  private void start(@Nullable Task task) {
    if (task != null && task.thread != null) {
      LockSupport.unpark(task.thread);
    } else if (task != null) {
      threads.execute(() -> work(task));
    }
  }

  /** Goes straight on to the next task, unless that has a thread already. */
  private void work(Task first) {
    Task task = first;
    while (task != null && task.thread == null && !threads.isShutdown()) {
      Thread self = Thread.currentThread();
      task.thread = self;
      task.resumedNanos = System.nanoTime();
      CURRENT.set(task);
      try {
        task.work.run();
      } catch (RuntimeException | Error e) {
        self.getUncaughtExceptionHandler().uncaughtException(self, e);
      }
      CURRENT.remove();
      task = leave(task.lane);
    }
    start(task);
  }

  /** Tasks that have not started are dropped. Those that have may all go on, and so end. */
  @Override
  public synchronized void close() {
    threads.shutdown();
    slow.room += slow.waiting.size() + MAX_PAUSED;
    while (!slow.waiting.isEmpty()) {
      start(next(slow));
    }
  }
}
