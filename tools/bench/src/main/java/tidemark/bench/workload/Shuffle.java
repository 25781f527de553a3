package tidemark.bench.workload;

import java.math.BigInteger;
import java.util.SplittableRandom;

/**
 * A seeded permutation of 0 to size - 1 that can be inverted, so that neighbouring ids are
 * unrelated.
 */
final class Shuffle {
  private final long size;
  private final long multiplier;
  private final long inverse;
  private final long offset;

  Shuffle(int size, long seed) {
    var random = new SplittableRandom(seed);
    var modulus = BigInteger.valueOf(size);
    // Near the golden section, consecutive inputs land far apart.
    var candidate = BigInteger.valueOf((long) (size * random.nextDouble(0.61, 0.63)));
    while (!candidate.gcd(modulus).equals(BigInteger.ONE)) {
      candidate = candidate.add(BigInteger.ONE);
    }
    this.size = size;
    this.multiplier = candidate.longValue();
    this.inverse = candidate.modInverse(modulus).longValue();
    this.offset = random.nextInt(size);
  }

  int apply(long index) {
    return (int) Math.floorMod(index * multiplier + offset, size);
  }

  int invert(long value) {
    return (int) Math.floorMod((value - offset) * inverse, size);
  }
}
