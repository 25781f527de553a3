package tidemark.testkit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import tidemark.core.Metrics;

/** Metrics that a test can read back. */
public final class RecordedMetrics implements Metrics {
  private final Map<List<String>, LongAdder> counters = new HashMap<>();
  private final Map<List<String>, DoubleSupplier> gauges = new HashMap<>();

  @Override
  public LongAdder counter(String name, String help, String... labels) {
    return counters.computeIfAbsent(key(name, labels), key -> new LongAdder());
  }

  @Override
  public void gauge(String name, String help, DoubleSupplier value, String... labels) {
    gauges.put(key(name, labels), value);
  }

  /** The counter or gauge with exactly these labels. */
  public double value(String name, String... labels) {
    List<String> key = key(name, labels);
    LongAdder counter = counters.get(key);
    if (counter != null) {
      return counter.doubleValue();
    }
    return Objects.requireNonNull(gauges.get(key), () -> "no metric " + key).getAsDouble();
  }

  /** Every counter by name, with its labels added together. */
  public Map<String, Long> counters() {
    Map<String, Long> sums = new TreeMap<>();
    counters.forEach((key, counter) -> sums.merge(key.getFirst(), counter.sum(), Long::sum));
    return sums;
  }

  private static List<String> key(String name, String... labels) {
    List<String> key = new ArrayList<>(List.of(labels));
    key.addFirst(name);
    return key;
  }
}
