package tidemark.bench.load;

import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** A Poisson stream of operations, whose times do not depend on how the server responds. */
final class Arrivals {
  private static final double RAMP_FROM = 0.01;

  /**
   * The rate rises from a hundredth to the whole over {@code rampSeconds}, by the same factor each
   * second.
   */
  record Times(double perSecond, long count, long startNanos, int rampSeconds) {}

  private final long startNanos;
  private final double rampNanos;
  private final RandomGenerator random;
  private final LongConsumer begin;
  private double meanGapNanos;
  private long nextNanos;
  private long remaining;

  /** {@code begin} is given each operation's intended time. */
  Arrivals(Times times, RandomGenerator random, LongConsumer begin) {
    this.meanGapNanos = 1e9 / times.perSecond();
    this.remaining = times.perSecond() > 0 ? times.count() : 0;
    this.startNanos = times.startNanos();
    this.rampNanos = times.rampSeconds() * 1e9;
    this.random = random;
    this.begin = begin;
    this.nextNanos = startNanos;
    if (remaining > 0) {
      drawNext();
    }
  }

  /** Applies after the next operation. A stream that began with no rate stays empty. */
  void changeRate(double perSecond) {
    meanGapNanos = 1e9 / perSecond;
  }

  boolean isDue(long nowNanos) {
    return !finished() && nowNanos - nextNanos >= 0;
  }

  boolean finished() {
    return remaining == 0;
  }

  long nextNanos() {
    return nextNanos;
  }

  void beginNext() {
    long intendedNanos = nextNanos;
    drawNext();
    remaining--;
    begin.accept(intendedNanos);
  }

  /** Draws at the whole rate, and during the ramp keeps only some. */
  private void drawNext() {
    double rampLeft;
    do {
      nextNanos += (long) (random.nextExponential() * meanGapNanos);
      rampLeft = 1 - (nextNanos - startNanos) / rampNanos;
    } while (rampLeft > 0 && random.nextDouble() > Math.pow(RAMP_FROM, rampLeft));
  }
}
