package tidemark.builtin.session;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link ParserTask}s of one transaction. */
final class ParserTasks {
  private final LoopSharing sharing;
  private final LongSupplier nanoTime;
  private final Runnable wake;
  private final Map<Object, ParserTask<?>> byPurpose = new HashMap<>(0);
  private int underWay;

  ParserTasks(LoopSharing sharing, LongSupplier nanoTime, Runnable wake) {
    this.sharing = sharing;
    this.nanoTime = nanoTime;
    this.wake = wake;
  }

  /**
   * What the work gives, or null until the session is woken to ask again with an equal purpose. A
   * value is given once. A failure is thrown as often as it is asked for.
   */
  <T> @Nullable T get(Object purpose, int bytes, Class<T> type, Supplier<T> work) {
    ParserTask<?> parserTask = byPurpose.get(purpose);
    if (parserTask == null) {
      underWay++;
      parserTask = new ParserTask<>(sharing, nanoTime, bytes, work, this::onDone);
      byPurpose.put(purpose, parserTask);
    }
    if (!parserTask.isDone()) {
      return null;
    }
    T value = type.cast(parserTask.get());
    byPurpose.remove(purpose);
    return value;
  }

  private void onDone() {
    underWay--;
    wake.run();
  }

  boolean areUnderWay() {
    return underWay > 0;
  }

  void dropAll() {
    if (byPurpose.isEmpty()) {
      return;
    }
    byPurpose.values().forEach(ParserTask::drop);
    byPurpose.clear();
    underWay = 0;
  }
}
