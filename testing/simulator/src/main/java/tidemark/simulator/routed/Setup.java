package tidemark.simulator.routed;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.random.RandomGenerator;
import tidemark.postgres.stream.StreamLimits;
import tidemark.simulator.postgres.Contents;
import tidemark.simulator.postgres.Postgres;

/**
 * The shape of one run.
 *
 * @param streamLimits often tiny, so that a few rows take the paths of bulk changes
 * @param thinkNanos the mean time for which a client rests between requests
 */
record Setup(
    int replicas,
    int caches,
    long roundTripNanos,
    int poolSize,
    Postgres.Shape postgres,
    StreamLimits streamLimits,
    int clients,
    long thinkNanos,
    long directWriteGapNanos,
    long migrationGapNanos,
    long faultGapNanos,
    long durationNanos,
    int secondHomeNodes) {

  /** One with a single home. */
  Setup(
      int replicas,
      int caches,
      long roundTripNanos,
      int poolSize,
      Postgres.Shape postgres,
      StreamLimits streamLimits,
      int clients,
      long thinkNanos,
      long directWriteGapNanos,
      long migrationGapNanos,
      long faultGapNanos,
      long durationNanos) {
    this(
        replicas,
        caches,
        roundTripNanos,
        poolSize,
        postgres,
        streamLimits,
        clients,
        thinkNanos,
        directWriteGapNanos,
        migrationGapNanos,
        faultGapNanos,
        durationNanos,
        0);
  }

  /** Whether a commit of a few rows is a bulk change, and home keeps its log for only a moment. */
  boolean hasTinyLimits() {
    return streamLimits.tableRows() < Contents.KEYS;
  }

  static Setup random(RandomGenerator random) {
    return new Setup(
        oneOf(random, 1, 3),
        oneOf(random, 1, 1, 2),
        oneOf(random, 2, 80, 250) * MILLIS,
        oneOf(random, 2, 4, 16),
        new Postgres.Shape(
            oneOf(random, 1, 2), 4, oneOf(random, 100, 2_000) * 1_000L, 200_000, 20_000),
        new StreamLimits(oneOf(random, 2, 1_000, 1_000), 1 << 20, SECONDS, /* sealBytes= */ 1),
        oneOf(random, 3, 6, 12),
        oneOf(random, 10, 50) * MILLIS,
        oneOf(random, 20, 200, 2_000) * MILLIS,
        oneOf(random, 50, 500, 2_000, 60_000) * MILLIS,
        oneOf(random, 700, 2_000, 4_000) * MILLIS,
        random.nextLong(4, 10) * SECONDS);
  }

  private static int oneOf(RandomGenerator random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
