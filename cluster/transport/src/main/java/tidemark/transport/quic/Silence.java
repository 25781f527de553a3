package tidemark.transport.quic;

import tidemark.core.Scheduler;

/**
 * Judges a replica by how long it has left a cache's packets unanswered. QUIC acknowledges every
 * message, so a connection needs a ping only when it is idle or an answer is late. Time is counted
 * in ticks, so that this node's own pause is not held against the replica.
 */
final class Silence {
  static final long TICK_NANOS = 125 * Scheduler.MILLIS;

  private static final int TICKS_UNTIL_IDLE_PING = 16;
  private static final int TICKS_UNTIL_SUSPECT = 6;
  private static final int TICKS_UNTIL_DEAD = 24;

  private long packetsReceived;
  private int silentTicks;
  private int unansweredTicks;
  private int roundTripTicks;
  private boolean asked;

  void onSend() {
    asked = true;
  }

  /** Ends a tick, given the connection's figures so far. Returns whether to ping now. */
  boolean tick(long packets, long roundTripNanos) {
    boolean heard = packets != packetsReceived;
    packetsReceived = packets;
    roundTripTicks = (int) Math.min(Math.ceilDiv(roundTripNanos, TICK_NANOS), TICKS_UNTIL_SUSPECT);
    silentTicks = heard ? 0 : silentTicks + 1;
    unansweredTicks = !heard && (asked || unansweredTicks > 0) ? unansweredTicks + 1 : 0;
    asked =
        unansweredTicks == 0
            ? silentTicks >= TICKS_UNTIL_IDLE_PING
            : unansweredTicks > roundTripTicks;
    return asked;
  }

  boolean isSuspect() {
    // After a lull nothing was on its way, so no answer could come for a round trip.
    int allowance = silentTicks > unansweredTicks ? roundTripTicks : 0;
    return unansweredTicks >= TICKS_UNTIL_SUSPECT + allowance;
  }

  /** The same, unless a packet has come since the last tick. */
  boolean isSuspect(long packets) {
    return packets == packetsReceived && isSuspect();
  }

  boolean isDead() {
    return unansweredTicks >= TICKS_UNTIL_DEAD;
  }
}
