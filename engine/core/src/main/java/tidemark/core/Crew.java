package tidemark.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Threads that share one piece of work with their caller, who waits for all of it. */
public interface Crew {
  /** The caller does it all, in order. */
  Crew NONE = (count, task) -> IntStream.range(0, count).forEach(task);

  /** The caller takes whatever no helper has begun, so it never waits behind another's work. */
  static Crew of(Executor helpers, int mostHelpers) {
    return (count, task) -> {
      SharedTasks tasks = new SharedTasks(count, task);
      for (int i = Math.min(count - 1, mostHelpers); i > 0; i--) {
        helpers.execute(tasks);
      }
      tasks.run();
      tasks.awaitEnd();
    };
  }

  /** Runs the task for each number below the count. If one throws, so does this, once none runs. */
  void run(int count, IntConsumer task);

  /** What the work makes of each item, in their order. */
  default <T, R> List<R> map(List<T> items, Function<T, R> work) {
    List<R> results = new ArrayList<>(Collections.nCopies(items.size(), null));
    run(items.size(), i -> results.set(i, work.apply(items.get(i))));
    return results;
  }

  /** Cuts a list into even slices of at most this size. */
  static <T> List<List<T>> slices(List<T> items, int size) {
    long length = items.size();
    int count = Math.ceilDiv(items.size(), size);
    return IntStream.range(0, count)
        .mapToObj(i -> items.subList((int) (length * i / count), (int) (length * (i + 1) / count)))
        .toList();
  }
}
