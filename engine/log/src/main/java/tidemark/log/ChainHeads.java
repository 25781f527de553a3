package tidemark.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * The newest change of each chain in a {@link ChangeArena}: its timestamp, called the chain's
 * stamp, and its position. A chain's number is taken modulo their count. One thread moves them on.
 */
final class ChainHeads {
  private static final VarHandle LONGS = MethodHandles.arrayElementVarHandle(long[].class);

  private final long[] heads;
  private final int mask;

  /** The count must be a power of two. */
  ChainHeads(int count) {
    heads = new long[2 * count];
    mask = count - 1;
  }

  int count() {
    return mask + 1;
  }

  long stamp(int chain) {
    return (long) LONGS.getAcquire(heads, 2 * (chain & mask));
  }

  /** Read after the stamp, it is that change's position or a newer one's. */
  long position(int chain) {
    return (long) LONGS.getAcquire(heads, 2 * (chain & mask) + 1);
  }

  /** The change must have been written whole. */
  void advance(int chain, long ts, long position) {
    LONGS.setRelease(heads, 2 * (chain & mask) + 1, position);
    LONGS.setRelease(heads, 2 * (chain & mask), ts);
  }
}
