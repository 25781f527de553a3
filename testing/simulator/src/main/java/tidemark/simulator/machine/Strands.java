package tidemark.simulator.machine;

import static tidemark.core.Scheduler.MILLIS;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.connect.Machine;
import tidemark.simulator.machine.Baton.Strand;
import tidemark.testkit.SimNode;

/** A simulated node's threads. They stop with the node, and each wakes a little late. */
public final class Strands implements Machine {
  private static final Duration FOR_EVER = Duration.ofDays(1);

  /** Opens a connection on the calling thread. */
  public interface Dialler {
    Connection connect(Strands machine, String url, Properties properties) throws SQLException;
  }

  private final Baton baton;
  private final SimNode node;
  private final RandomGenerator random;
  private final Dialler dialler;
  private final BooleanSupplier mayRun;

  /**
   * @param mayRun while it is false, no thread gets a turn unless it has been interrupted
   */
  public Strands(
      Baton baton, SimNode node, RandomGenerator random, Dialler dialler, BooleanSupplier mayRun) {
    this.baton = baton;
    this.node = node;
    this.random = random;
    this.dialler = dialler;
    this.mayRun = mayRun;
  }

  @Override
  public long nowNanos() {
    return node.nowNanos();
  }

  @Override
  public Instant now() {
    return Instant.EPOCH.plus(node.wallMicros(), ChronoUnit.MICROS);
  }

  @Override
  public int cores() {
    return 8;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Connection connect(String url, Properties properties) throws SQLException {
    return dialler.connect(this, url, properties);
  }

  @Override
  public void start(String name, Runnable task) {
    resumeSoon(baton.newStrand(task));
  }

  @Override
  public ScheduledExecutorService newThreads(String name, int count) {
    return Proxies.of(ScheduledExecutorService.class, new Workers(count)::call);
  }

  @Override
  public void await(CompletableFuture<?> event, Duration patience) throws InterruptedException {
    Strand strand = baton.current();
    if (!strand.isInterrupted) {
      suspend(event, patience, true);
    }
    if (strand.isInterrupted) {
      strand.isInterrupted = false;
      throw new InterruptedException();
    }
  }

  /** As a thread waits in a socket's read. */
  public void awaitUninterruptibly(CompletableFuture<?> event, Duration patience) {
    suspend(event, patience, false);
  }

  private void suspend(CompletableFuture<?> event, Duration patience, boolean isInterruptible) {
    Strand strand = baton.current();
    CompletableFuture<Boolean> woken = new CompletableFuture<>();
    Runnable wake = () -> woken.complete(true);
    var _ = woken.thenRun(() -> resumeSoon(strand));
    var _ = event.thenRun(wake);
    if (patience.compareTo(FOR_EVER) < 0) {
      node.schedule(patience.toNanos(), wake);
    }
    strand.wake = isInterruptible ? wake : null;
    strand.suspend();
  }

  private void resumeSoon(Strand strand) {
    long mostNanos = random.nextInt(200) == 0 ? 30 * MILLIS : MILLIS / 10;
    node.schedule(
        random.nextLong(mostNanos),
        () -> {
          if (strand.isInterrupted || mayRun.getAsBoolean()) {
            strand.resume();
          } else {
            node.schedule(5 * MILLIS, () -> resumeSoon(strand));
          }
        });
  }

  private final class Workers {
    private final int count;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final List<Strand> running = new ArrayList<>();
    private boolean isShutDown;

    Workers(int count) {
      this.count = count;
    }

    @Nullable Object call(Method method, Object[] arguments) {
      switch (method.getName()) {
        case "execute" -> add((Runnable) arguments[0]);
        case "schedule" -> node.schedule(nanosIn(arguments), () -> add((Runnable) arguments[0]));
        case "scheduleWithFixedDelay" -> repeat(nanosIn(arguments), (Runnable) arguments[0]);
        case "shutdownNow" -> shutDown();
        default -> throw new UnsupportedOperationException(method.toString());
      }
      return null;
    }

    private static long nanosIn(Object[] arguments) {
      return ((TimeUnit) arguments[arguments.length - 1]).toNanos((Long) arguments[1]);
    }

    private void repeat(long periodNanos, Runnable task) {
      node.schedule(
          periodNanos,
          () ->
              add(
                  () -> {
                    task.run();
                    repeat(periodNanos, task);
                  }));
    }

    private void add(Runnable task) {
      if (!isShutDown) {
        tasks.add(task);
        if (running.size() < count) {
          running.add(baton.newStrand(this::work));
          resumeSoon(running.getLast());
        }
      }
    }

    private void work() {
      for (Runnable task; (task = tasks.poll()) != null; ) {
        task.run();
      }
      running.remove(baton.current());
    }

    private void shutDown() {
      isShutDown = true;
      tasks.clear();
      for (Strand strand : running) {
        strand.isInterrupted = true;
        if (strand.wake != null) {
          strand.wake.run();
        }
      }
    }
  }
}
