package tidemark.frontend.routing.builtin;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link Errand}s of one transaction. */
final class Errands {
  private final Courtesy courtesy;
  private final LongSupplier nanoTime;
  private final Runnable wake;
  private final Map<Object, Errand<?>> byPurpose = new HashMap<>(0);
  private int underWay;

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
    Errand<?> errand = byPurpose.get(purpose);
    if (errand == null) {
      underWay++;
      errand = new Errand<>(courtesy, nanoTime, bytes, work, this::onDone);
      byPurpose.put(purpose, errand);
    }
    if (!errand.isDone()) {
      return null;
    }
    T value = type.cast(errand.get());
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
    byPurpose.values().forEach(Errand::drop);
    byPurpose.clear();
    underWay = 0;
  }
}
