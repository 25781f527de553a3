package tidemark.store;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.store.rows.Environment;
import tidemark.store.rows.Workers;

/** A store's threads, which end together. */
public final class StoreThreads implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreThreads.class);

  private final List<Runnable> closers = new ArrayList<>();

  public Environment environment(Scheduler scheduler) {
    int cores = Runtime.getRuntime().availableProcessors();
    return new Environment(
        scheduler,
        pool("sequencer", 1),
        pool("speculator", Math.clamp(cores / 2, 1, 4)),
        // Pools of their own, none with every core, so that no kind of work shuts out another.
        slicer("writer", Math.max(4, cores / 2), cores / 2),
        slicer("reader", Math.max(4, cores / 3), cores / 2),
        slicer("copier", Math.max(2, cores / 2), cores / 3),
        pool("folder", 1),
        () -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
        System::nanoTime,
        new SecureRandom());
  }

  /** Its user bounds the queue. Tasks that come after closing are dropped. */
  public Executor pool(String name, int size) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            size,
            size,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            threads(name),
            new ThreadPoolExecutor.DiscardPolicy());
    closers.add(pool::shutdown);
    return pool;
  }

  /** On a thread of its own, with the pause between runs. */
  public void repeat(String name, Duration pause, Runnable task) {
    ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(threads(name));
    closers.add(thread::shutdown);
    var _ = thread.scheduleWithFixedDelay(task, 0, pause.toNanos(), TimeUnit.NANOSECONDS);
  }

  private Workers slicer(String name, int quickCount, int slowCount) {
    TimeSlicer slicer = new TimeSlicer(quickCount, Math.max(2, slowCount), threads(name));
    closers.add(slicer::close);
    return slicer;
  }

  private static ThreadFactory threads(String name) {
    return Thread.ofPlatform()
        .name("db-" + name + "-", 1)
        .daemon()
        .uncaughtExceptionHandler((thread, e) -> LOG.error("{} failed", thread.getName(), e))
        .factory();
  }

  @Override
  public void close() {
    closers.forEach(Runnable::run);
  }
}
