package tidemark.simulator.capacity;

import java.util.ArrayDeque;
import tidemark.core.Scheduler;

/** So many servers with one queue. A task runs when the time that it costs has passed. */
final class Servers {
  private record Task(long costNanos, Runnable work) {}

  private final Scheduler clock;
  private final ArrayDeque<Task> queue = new ArrayDeque<>();
  private int idle;

  Servers(Scheduler clock, int count) {
    this.clock = clock;
    this.idle = count;
  }

  void serve(long costNanos, Runnable work) {
    queue.add(new Task(costNanos, work));
    startNext();
  }

  private void startNext() {
    if (idle > 0 && !queue.isEmpty()) {
      idle--;
      Task task = queue.remove();
      clock.schedule(
          task.costNanos,
          () -> {
            task.work.run();
            idle++;
            startNext();
          });
    }
  }
}
