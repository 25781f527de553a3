package tidemark.cache.fetch;

/** A rough count of how often each hash has come up lately. It may count too high. */
public final class Popularity {
  private static final int SLOTS = 1 << 16;

  private final byte[] counts = new byte[SLOTS];
  private int hand;

  /** Counts one more sighting, and gives the total. */
  public int sight(int hash) {
    // Halving a slot at each sighting keeps most slots empty, so that collisions stay rare.
    for (int i = 0; i < 4; i++) {
      counts[hand] = (byte) (counts[hand] >> 1);
      hand = (hand + 1) & (SLOTS - 1);
    }
    int slot = hash & (SLOTS - 1);
    if (counts[slot] < Byte.MAX_VALUE) {
      counts[slot]++;
    }
    return counts[slot];
  }
}
