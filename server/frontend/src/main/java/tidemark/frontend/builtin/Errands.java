package tidemark.frontend.builtin;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.syntax.Parser;

/** Work of a transaction that would hold up its event loop, and is done by the {@link Parsers}. */
final class Errands {
  private final Courtesy courtesy;
  private final LongSupplier nanoTime;
  private final Runnable wake;
  private final Map<Object, Errand> byPurpose = new HashMap<>(0);
  private int underWay;

  private final class Errand implements Runnable {
    /** A transaction that ends takes its work back, and so frees it. */
    private final AtomicReference<@Nullable Supplier<?>> work;

    private final long untilNanos =
        nanoTime.getAsLong() + Parser.MAX_WAIT_SECONDS * Scheduler.SECONDS;
    private boolean isDropped;
    private @Nullable Object outcome;

    Errand(Supplier<?> work) {
      this.work = new AtomicReference<>(work);
    }

    @Override
    public void run() {
      Supplier<?> taken = work.getAndSet(null);
      if (taken != null) {
        Object done = attempt(taken);
        courtesy.loop().execute(() -> finish(done));
      }
    }

    private Object attempt(Supplier<?> taken) {
      if (nanoTime.getAsLong() - untilNanos > 0) {
        return new SqlException(
            SqlState.OVERLOADED, "too many costly statements wait for this node");
      }
      try {
        return taken.get();
      } catch (RuntimeException failure) {
        return failure;
      } catch (StackOverflowError bug) {
        return new IllegalStateException(bug);
      }
    }

    private void finish(Object done) {
      if (!isDropped) {
        outcome = done;
        underWay--;
        wake.run();
      }
    }
  }

  Errands(Courtesy courtesy, LongSupplier nanoTime, Runnable wake) {
    this.courtesy = courtesy;
    this.nanoTime = nanoTime;
    this.wake = wake;
  }

  /**
   * What the work gives, or null until the session is woken to ask again with an equal purpose. A
   * value is given once. A failure is thrown as often as it is asked for.
   */
  <T> @Nullable T get(Object purpose, int bytes, Class<T> type, Supplier<T> work) {
    Errand errand = byPurpose.get(purpose);
    if (errand == null) {
      errand = new Errand(work);
      byPurpose.put(purpose, errand);
      underWay++;
      courtesy.parsers().execute(bytes, errand);
    }
    if (errand.outcome instanceof RuntimeException failure) {
      throw failure;
    }
    if (errand.outcome != null) {
      byPurpose.remove(purpose);
    }
    return type.cast(errand.outcome);
  }

  boolean areUnderWay() {
    return underWay > 0;
  }

  void dropAll() {
    if (byPurpose.isEmpty()) {
      return;
    }
    for (Errand errand : byPurpose.values()) {
      errand.work.set(null);
      errand.isDropped = true;
    }
    byPurpose.clear();
    underWay = 0;
  }
}
