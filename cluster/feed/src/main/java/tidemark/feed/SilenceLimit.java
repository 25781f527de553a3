package tidemark.feed;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How long another node may be silent. Where nodes fall silent and then come back, as on an
 * overloaded machine, a quick verdict only moves the duty and the data from one slow node to the
 * next. So each such return raises the wait for a while, though a dead relay's duty still moves
 * within a second.
 */
final class SilenceLimit {
  static final int USUAL_TICKS = 10;
  private static final int RAISED_TICKS = 18;
  private static final int RAISED_FOR_TICKS = 600;

  /** A node that is silent for longer than this was rightly given up. */
  private static final int OUTAGE_TICKS = 30;

  private final Map<String, Long> heardTicks = new LinkedHashMap<>();
  private long tick;
  private long raisedUntilTick;

  void tick() {
    tick++;
    if (tick % OUTAGE_TICKS == 0) {
      heardTicks.values().removeIf(heardTick -> tick - heardTick > OUTAGE_TICKS);
    }
  }

  /** Notes a message about membership from another cache. */
  void onHeard(String name) {
    Long lastTick = heardTicks.put(name, tick);
    if (lastTick != null && tick - lastTick >= USUAL_TICKS && tick - lastTick <= OUTAGE_TICKS) {
      raisedUntilTick = tick + RAISED_FOR_TICKS;
    }
  }

  int ticks() {
    return tick < raisedUntilTick ? RAISED_TICKS : USUAL_TICKS;
  }
}
