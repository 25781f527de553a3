package tidemark.bench.workload;

import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * Draws 0 to size - 1 with a Zipf skew. The hot set drifts: at intervals the least popular item
 * becomes the most popular, and every other moves down one place.
 */
public final class Popularity {
  private final DiscreteSampler ranks;
  private final Shuffle itemOfRank;
  private final double secondsPerNewcomer;

  public Popularity(
      int size, double exponent, double secondsPerNewcomer, long seed, RandomGenerator random) {
    this.ranks = RejectionInversionZipfSampler.of(random::nextLong, size, exponent);
    this.itemOfRank = new Shuffle(size, seed);
    this.secondsPerNewcomer = secondsPerNewcomer;
  }

  public int next(double seconds) {
    return itemOfRank.apply(ranks.sample() - (long) (seconds / secondsPerNewcomer));
  }
}
