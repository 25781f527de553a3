package tidemark.builtin.session;

import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.syntax.Parser;

/** Work that would hold up an event loop, and is lent to the {@link Parsers}. */
public final class ParserTask<T> {
  /** An owner that ends takes its work back, and so frees it. */
  private final AtomicReference<@Nullable Supplier<T>> work;

  private boolean isDropped;
  private @Nullable Supplier<T> outcome;

  /**
   * @param bytes of the input, since shorter work goes first
   * @param onDone runs on the loop
   */
  public ParserTask(
      LoopSharing sharing, LongSupplier nanoTime, int bytes, Supplier<T> given, Runnable onDone) {
    work = new AtomicReference<>(given);
    long untilNanos = nanoTime.getAsLong() + Parser.MAX_WAIT_SECONDS * Scheduler.SECONDS;
    Executor loop = sharing.loop();
    Runnable task =
        () -> {
          Supplier<T> taken = work.getAndSet(null);
          if (taken != null) {
            Supplier<T> done = attempt(taken, nanoTime.getAsLong() - untilNanos > 0);
            loop.execute(() -> finish(done, onDone));
          }
        };
    sharing.parsers().execute(bytes, task);
  }

  private static <T> Supplier<T> attempt(Supplier<T> work, boolean isLate) {
    try {
      if (isLate) {
        throw new SqlException(
            SqlState.OVERLOADED, "too many costly statements wait for this node");
      }
      T value = work.get();
      return () -> value;
    } catch (RuntimeException | StackOverflowError thrown) {
      return () -> {
        throw thrown instanceof RuntimeException failure
            ? failure
            : new IllegalStateException(thrown);
      };
    }
  }

  private void finish(Supplier<T> done, Runnable onDone) {
    if (!isDropped) {
      outcome = done;
      onDone.run();
    }
  }

  boolean isDone() {
    return outcome != null;
  }

  /** What the work gave or threw, once it is done. */
  public T get() {
    return Objects.requireNonNull(outcome).get();
  }

  public void drop() {
    work.set(null);
    isDropped = true;
  }
}
