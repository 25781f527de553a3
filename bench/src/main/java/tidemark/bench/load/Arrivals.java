package tidemark.bench.load;

import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** A Poisson stream of operations, whose times do not depend on how the server responds. */
final class Arrivals {
  private final double meanGapNanos;
  private final RandomGenerator random;
  private final LongConsumer begin;
  private long nextNanos;
  private long remaining;

  /** {@code begin} is given each operation's intended time. */
  Arrivals(
      double perSecond, long count, long startNanos, RandomGenerator random, LongConsumer begin) {
    this.meanGapNanos = 1e9 / perSecond;
    this.remaining = perSecond > 0 ? count : 0;
    this.random = random;
    this.begin = begin;
    this.nextNanos = startNanos + gap();
  }

  boolean finished() {
    return remaining == 0;
  }

  long nextNanos() {
    return nextNanos;
  }

  void beginNext() {
    long intendedNanos = nextNanos;
    nextNanos += gap();
    remaining--;
    begin.accept(intendedNanos);
  }

  private long gap() {
    return (long) (random.nextExponential() * meanGapNanos);
  }
}
