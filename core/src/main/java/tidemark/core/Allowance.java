package tidemark.core;

/** A token bucket that holds one second's worth. It may be overdrawn by the last thing taken. */
public final class Allowance {
  private double left;
  private long refilledNanos;

  /** Whether anything is left, at this rate. */
  public boolean isOpen(double perSecond, long nowNanos) {
    double earned = perSecond * (nowNanos - refilledNanos) / Scheduler.SECONDS;
    left = refilledNanos == 0 ? perSecond : Math.min(perSecond, left + earned);
    refilledNanos = nowNanos;
    return left > 0;
  }

  public void take(double amount) {
    left -= amount;
  }
}
