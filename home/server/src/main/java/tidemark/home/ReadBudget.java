package tidemark.home;

import java.util.function.IntSupplier;
import tidemark.core.Allowance;
import tidemark.core.Scheduler;
import tidemark.net.Ration;
import tidemark.net.Wishes;

/** The reads that one site may forward, and their division among its nodes once they want more. */
final class ReadBudget {
  /** Grants add up to a little less than the budget, so that home need not refuse their jitter. */
  private static final double GRANTED_PART = 0.95;

  /** A burst that leaves this much of the second's allowance passes without rationing. */
  private static final double UNTROUBLED_PART = 0.75;

  private static final long DIVISION_PERIOD_NANOS = 50 * Scheduler.MILLIS;

  final Wishes wishes = new Wishes();

  private final IntSupplier rate;
  private final Allowance allowance = new Allowance();
  private long grant = Ration.UNLIMITED;
  private long dividedNanos;
  private int dividedPerSecond;

  ReadBudget(IntSupplier rate) {
    this.rate = rate;
    this.dividedPerSecond = rate.getAsInt();
  }

  /** Whether the site may have one more read, which this node has sent. */
  boolean admit(String node, long wantedPerSecond, long nowNanos) {
    int perSecond = rate.getAsInt();
    wishes.note(node, wantedPerSecond, nowNanos);
    boolean admitted = allowance.tryTake(perSecond, nowNanos);
    boolean rationed = grant != Ration.UNLIMITED || perSecond != dividedPerSecond;
    boolean due = nowNanos - dividedNanos >= DIVISION_PERIOD_NANOS;
    if (rationed ? due : allowance.left() < UNTROUBLED_PART * perSecond && (due || !admitted)) {
      dividedNanos = nowNanos;
      dividedPerSecond = perSecond;
      grant =
          Ration.fairLevel(wishes.perSecond(nowNanos).toArray(), (long) (GRANTED_PART * perSecond));
    }
    return admitted;
  }

  /** The reads a second that any one node may send, or {@link Ration#UNLIMITED}. */
  long grant() {
    return grant;
  }
}
