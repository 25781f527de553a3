package tidemark.core;

/** A token bucket, full at first. It may be overdrawn by the last thing taken. */
public final class Allowance {
  private final double depthSeconds;
  private double left;
  private long refilledNanos;

  /** One that holds a second's worth. */
  public Allowance() {
    this(1);
  }

  public Allowance(double depthSeconds) {
    this.depthSeconds = depthSeconds;
  }

  /** Whether anything is left, at this rate. */
  public boolean isOpen(double perSecond, long nowNanos) {
    double earned = perSecond * (nowNanos - refilledNanos) / Scheduler.SECONDS;
    double depth = perSecond * depthSeconds;
    left = refilledNanos == 0 ? depth : Math.min(depth, left + earned);
    refilledNanos = nowNanos;
    return left > 0;
  }

  public void take(double amount) {
    left -= amount;
  }

  /** Takes one, if anything is left. */
  public boolean tryTake(double perSecond, long nowNanos) {
    boolean open = isOpen(perSecond, nowNanos);
    left -= open ? 1 : 0;
    return open;
  }

  /** As of the last call that was given the time. */
  public double left() {
    return left;
  }
}
