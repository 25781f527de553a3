package tidemark.core;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Passes one thread's tasks on in order, a turn's worth at a time, so that whoever runs them is
 * woken once and can answer them together. Only that thread may call it.
 */
public final class Gathering implements Executor {
  private final Executor later;
  private final Executor target;
  private List<Runnable> tasks = new ArrayList<>();

  /** A turn ends when {@code later} runs a task, which it must do on the calling thread. */
  public Gathering(Executor later, Executor target) {
    this.later = later;
    this.target = target;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      later.execute(this::pass);
    }
  }

  private void pass() {
    Iterator<Runnable> gathered = tasks.iterator();
    tasks = new ArrayList<>();
    target.execute(() -> run(gathered));
  }

  /** A task that throws does not take the rest with it. */
  private void run(Iterator<Runnable> gathered) {
    try {
      while (gathered.hasNext()) {
        gathered.next().run();
      }
    } finally {
      if (gathered.hasNext()) {
        target.execute(() -> run(gathered));
      }
    }
  }
}
