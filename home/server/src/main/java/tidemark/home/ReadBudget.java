package tidemark.home;

import java.util.HashMap;
import java.util.Map;
import tidemark.core.Allowance;
import tidemark.core.Scheduler;
import tidemark.protocol.Ration;

/**
 * The reads that one site may forward, and their division among its nodes once they want more. A
 * node that wants less than an equal part gets what it wants, and the others share the rest.
 */
final class ReadBudget {
  /** Grants add up to a little less than the budget, so that home need not refuse their jitter. */
  private static final double GRANTED_PART = 0.95;

  /** A burst that leaves this much of the second's allowance passes without rationing. */
  private static final double UNTROUBLED_PART = 0.75;

  private static final long DIVISION_PERIOD_NANOS = 50 * Scheduler.MILLIS;
  private static final long WISH_NANOS = 500 * Scheduler.MILLIS;

  private record Wish(long perSecond, long heardNanos) {}

  private final int perSecond;
  private final Allowance allowance = new Allowance();
  private final Map<String, Wish> wishes = new HashMap<>();
  private long grant = Ration.UNLIMITED;
  private long dividedNanos;

  ReadBudget(int perSecond) {
    this.perSecond = perSecond;
  }

  /** Whether the site may have one more read, which this node has sent. */
  boolean admit(String node, long wantedPerSecond, long nowNanos) {
    wishes.put(node, new Wish(wantedPerSecond, nowNanos));
    boolean admitted = allowance.tryTake(perSecond, nowNanos);
    boolean rationed = grant != Ration.UNLIMITED;
    boolean due = nowNanos - dividedNanos >= DIVISION_PERIOD_NANOS;
    if (rationed ? due : allowance.left() < UNTROUBLED_PART * perSecond && (due || !admitted)) {
      dividedNanos = nowNanos;
      wishes.values().removeIf(wish -> nowNanos - wish.heardNanos > WISH_NANOS);
      grant = divide();
    }
    return admitted;
  }

  /** The reads a second that any one node may send, or {@link Ration#UNLIMITED}. */
  long grant() {
    return grant;
  }

  private long divide() {
    long[] wanted = wishes.values().stream().mapToLong(Wish::perSecond).sorted().toArray();
    long left = (long) (GRANTED_PART * perSecond);
    for (int i = 0; i < wanted.length; i++) {
      long equalPart = left / (wanted.length - i);
      if (wanted[i] > equalPart) {
        return Math.max(1, equalPart);
      }
      left -= wanted[i];
    }
    return Ration.UNLIMITED;
  }
}
