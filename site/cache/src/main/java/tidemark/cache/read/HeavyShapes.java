package tidemark.cache.read;

import tidemark.sql.Call;

/**
 * Remembers, roughly, which statements have lately run too long for an event loop, so that the next
 * does not use up a turn to find that out. All threads share it, and may lose each other's counts.
 */
final class HeavyShapes {
  private static final int SLOTS = 1 << 12;

  /** One overrun may be a pause of the thread, and no fault of the statement. */
  private static final int OVERRUNS_IN_A_ROW = 3;

  private final byte[] overruns = new byte[SLOTS];

  boolean isHeavy(Call call) {
    return overruns[slotOf(call)] >= OVERRUNS_IN_A_ROW;
  }

  void record(Call call, boolean overran) {
    int slot = slotOf(call);
    int count = overran ? Math.min(overruns[slot] + 1, OVERRUNS_IN_A_ROW) : 0;
    if (overruns[slot] != count) {
      overruns[slot] = (byte) count;
    }
  }

  private static int slotOf(Call call) {
    return call.shape().sql().hashCode() & (SLOTS - 1);
  }
}
