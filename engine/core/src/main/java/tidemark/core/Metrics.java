package tidemark.core;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;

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

  /** A counter, whose name ends in {@code _total}. */
  LongAdder counter(String name, String help, String... labels);

  /** A gauge. Its value is read on the node's {@link Scheduler} thread. */
  void gauge(String name, String help, DoubleSupplier value, String... labels);
}
