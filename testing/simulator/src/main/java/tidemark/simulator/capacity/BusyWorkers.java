package tidemark.simulator.capacity;

import java.util.ArrayDeque;
import tidemark.core.Scheduler;
import tidemark.store.rows.Workers;

/** Workers on which every query takes the same time, unless it stops before it has begun. */
final class BusyWorkers implements Workers {
  private final Scheduler clock;
  private final int count;
  private final long queryNanos;
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private int busy;
  private boolean hasRunQuery;

  BusyWorkers(Scheduler clock, int count, long queryNanos) {
    this.clock = clock;
    this.count = count;
    this.queryNanos = queryNanos;
  }

  @Override
  public int count() {
    return count;
  }

  /** Only a task that has really run its query asks. */
  @Override
  public long usedNanos() {
    hasRunQuery = true;
    return queryNanos;
  }

  @Override
  public void execute(Runnable task) {
    queue.add(task);
    clock.execute(this::startNext);
  }

  private void startNext() {
    if (busy < count && !queue.isEmpty()) {
      busy++;
      hasRunQuery = false;
      queue.remove().run();
      clock.schedule(
          hasRunQuery ? queryNanos : 0,
          () -> {
            busy--;
            startNext();
          });
    }
  }
}
