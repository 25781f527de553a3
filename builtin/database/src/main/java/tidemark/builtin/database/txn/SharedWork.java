package tidemark.builtin.database.txn;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;

/**
 * Maps a list on the calling thread, with whatever help an executor gives meanwhile. The caller
 * waits only for items that a helper has begun, so the executor may be busy, or be this very
 * thread.
 */
final class SharedWork<T, R> {
  private static final int HELPERS = 3;

  private final List<T> items;
  private final Function<T, R> work;
  private final Executor helpers;
  private final List<R> results;

  /** Its parties are the caller and each item in hand. */
  private final Phaser inHand = new Phaser(1);

  private int next;
  private int failedItem = Integer.MAX_VALUE;
  private @Nullable RuntimeException failure;

  private SharedWork(List<T> items, Function<T, R> work, Executor helpers) {
    this.items = items;
    this.work = work;
    this.helpers = helpers;
    this.results = new ArrayList<>(Collections.nCopies(items.size(), null));
  }

  /** The results in order, or what the first item to fail, in order, threw. */
  static <T, R> List<R> map(List<T> items, Function<T, R> work, Executor helpers) {
    return new SharedWork<>(items, work, helpers).run();
  }

  private List<R> run() {
    for (int i = 0; i < Math.min(HELPERS, items.size() - 1); i++) {
      helpers.execute(this::help);
    }
    while (doOne()) {
      // Each turn takes the next item.
    }
    inHand.arriveAndAwaitAdvance();
    if (failure != null) {
      throw failure;
    }
    return results;
  }

  /**
   * It goes to the back of the queue after each item, so the executor's own work is not shut out.
   */
  private void help() {
    if (doOne()) {
      helpers.execute(this::help);
    }
  }

  private boolean doOne() {
    int item = take();
    if (item < 0) {
      return false;
    }
    try {
      results.set(item, work.apply(items.get(item)));
    } catch (RuntimeException e) {
      fail(item, e);
    } catch (StackOverflowError e) {
      fail(item, SqlException.of(e));
    } finally {
      inHand.arriveAndDeregister();
    }
    return true;
  }

  private synchronized int take() {
    if (failure != null || next == items.size()) {
      return -1;
    }
    inHand.register();
    return next++;
  }

  private synchronized void fail(int item, RuntimeException cause) {
    if (item < failedItem) {
      failedItem = item;
      failure = cause;
    }
  }
}
