package tidemark.forward.link;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import tidemark.core.Metrics;

/** How a forwarded request ended. */
public enum Outcome {
  /** The application's whole response was passed on, whatever its status. */
  ANSWERED,
  /** It was not fit to be sent. */
  REFUSED,
  UNSENT,
  /** It may have run. */
  UNKNOWN,
  /** Its client left first. */
  ABANDONED;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** A counter with a label for each. */
  public static Consumer<Outcome> counter(Metrics metrics, String name, String help) {
    Map<Outcome, LongAdder> counts = new EnumMap<>(Outcome.class);
    for (Outcome each : values()) {
      counts.put(each, metrics.counter(name, help, "outcome", each.label()));
    }
    return outcome -> Objects.requireNonNull(counts.get(outcome)).increment();
  }
}
