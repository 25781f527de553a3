package tidemark.core;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** Where a component publishes its figures. Labels alternate between names and values. */
public interface Metrics {
  /** Keeps nothing. */
  Metrics NONE =
      new Metrics() {
        @Override
        public LongAdder counter(String name, String help, String... labels) {
          return new LongAdder();
        }

        @Override
        public void gauge(String name, String help, DoubleSupplier value, String... labels) {}
      };

  /**
   * Counts of observations by size.
   *
   * @param counts one for each upper bound, and then one for all that were larger
   */
  record Distribution(double[] upperBounds, long[] counts, double sum) {}

  /** A histogram, which is read as a gauge is. Only a node's own metrics keep it. */
  default void histogram(
      String name, String help, Supplier<Distribution> value, String... labels) {}

  /** A counter, whose name ends in {@code _total}. */
  LongAdder counter(String name, String help, String... labels);

  /** A gauge. Its value is read on the node's {@link Scheduler} thread. */
  void gauge(String name, String help, DoubleSupplier value, String... labels);
}
