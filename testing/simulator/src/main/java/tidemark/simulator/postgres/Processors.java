package tidemark.simulator.postgres;

import java.util.ArrayDeque;
import tidemark.core.Scheduler;
import tidemark.testkit.World;

/** A server's cores. Its processes take turns on them, a slice at a time. */
final class Processors {
  private static final long SLICE_NANOS = Scheduler.MILLIS;

  private record Job(long nanos, Runnable then) {}

  private final World world;
  private final ArrayDeque<Job> runnable = new ArrayDeque<>();
  private int idleCores;

  Processors(World world, int cores) {
    this.world = world;
    idleCores = cores;
  }

  void work(long nanos, Runnable then) {
    runnable.add(new Job(nanos, then));
    dispatch();
  }

  private void dispatch() {
    while (idleCores > 0 && !runnable.isEmpty()) {
      Job job = runnable.remove();
      long slice = Math.min(job.nanos, SLICE_NANOS);
      idleCores--;
      world.after(
          slice,
          () -> {
            idleCores++;
            if (slice < job.nanos) {
              work(job.nanos - slice, job.then);
            } else {
              job.then.run();
              dispatch();
            }
          });
    }
  }
}
