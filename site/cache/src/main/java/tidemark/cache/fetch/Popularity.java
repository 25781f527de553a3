package tidemark.cache.fetch;

/** A rough count of how often each hash has come up lately. It seldom counts too high. */
public final class Popularity {
  private static final int SLOTS = 1 << 16;

  /** A slot has a count in its low bits, and above them more bits of the hash that it counts. */
  private static final int MAX_COUNT = 0x7F;

  private final char[] slots = new char[SLOTS];
  private int hand;

  /** Counts one more sighting, and gives the total. */
  public int sight(int hash) {
    // Halving a slot at each sighting keeps most slots empty, so that collisions stay rare.
    for (int i = 0; i < 4; i++) {
      slots[hand] -= (char) (((slots[hand] & MAX_COUNT) + 1) / 2);
      hand = (hand + 1) & (SLOTS - 1);
    }
    int slot = hash & (SLOTS - 1);
    int tag = (hash >>> Character.SIZE) & ~MAX_COUNT;
    int before = (slots[slot] & ~MAX_COUNT) == tag ? slots[slot] & MAX_COUNT : 0;
    int count = Math.min(MAX_COUNT, before + 1);
    slots[slot] = (char) (tag | count);
    return count;
  }
}
