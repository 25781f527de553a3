package tidemark.gateway.lending;

import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import tidemark.core.Scheduler;

/**
 * How many reads PostgreSQL has room to run at once. That is not a matter of connections: reads
 * that take the processor from its WAL sender leave the sites without proofs, so that they send it
 * still more. The limit grows while a trivial statement is answered promptly, and shrinks when it
 * has had to wait. A lagging mirror puts more reads under it, but does not shrink it, since the lag
 * may have another cause. See journal/falling-back.md.
 */
public final class ReadLimit {
  private static final long STEP_NANOS = 10 * Scheduler.MILLIS;
  private static final long LAGGING_NANOS = 300 * Scheduler.MILLIS;

  /** The kernel favours a process that has slept, so writes wait far longer than the probe. */
  private static final long LATE_NANOS = Scheduler.MILLIS / 4;

  /** A probe that takes this much longer than its round trip counts as late until it is back. */
  private static final long OVERDUE_NANOS = 20 * Scheduler.MILLIS;

  /** PostgreSQL is left in peace once no read has been subject to the limit for this long. */
  private static final long UNUSED_NANOS = Scheduler.SECONDS;

  /** A new server's connections are being made, and its tables compared, for about so long. */
  private static final long SETTLING_NANOS = 4 * Scheduler.SECONDS;

  private static final double AT_FIRST = 4;
  private static final double ALONE_UP_TO = 8;

  /** A convoy that keeps a core for no longer than this holds up no more than one read may. */
  private static final long BRIEF_NANOS = 2 * Scheduler.MILLIS;

  private static final long LONGEST_WAY_NANOS = 16 * Scheduler.MILLIS;

  // These balance when one probe in ten is late, or more at a small limit.
  private static final double GROWTH = 0.03;
  private static final double KEPT = 0.75;

  private final Scheduler scheduler;
  private final Consumer<LongConsumer> probe;
  private final LongSupplier mirrorLagNanos;
  private double limit = AT_FIRST;
  private long usedUntilNanos = Long.MIN_VALUE;
  private long probedNanos;
  private long quickestProbeNanos = STEP_NANOS;

  /** The round trip to PostgreSQL lately. */
  private long wayNanos;

  private String server = "";
  private long settledNanos = Long.MIN_VALUE;
  private long nextStartNanos;
  private boolean isProbing;
  private boolean wasReached;

  /**
   * @param probe times a trivial statement, and tells by how much it was slower than at best
   */
  public ReadLimit(Scheduler scheduler, Consumer<LongConsumer> probe, LongSupplier mirrorLagNanos) {
    this.scheduler = scheduler;
    this.probe = probe;
    this.mirrorLagNanos = mirrorLagNanos;
    scheduler.repeat(STEP_NANOS, this::step);
  }

  int reads() {
    return (int) limit;
  }

  /**
   * How many reads may go in one {@code Convoy}, which counts as one read. Writes would wait for
   * one that keeps a core for long, unless there are cores to spare.
   *
   * @param nanosPerRead with its part of the round trip
   */
  public int seats(double nanosPerRead) {
    // Most of a loan is spent on the way, so a long way is no reason to get fewer reads through.
    long briefNanos = BRIEF_NANOS + 2 * Math.clamp(wayNanos, 0, LONGEST_WAY_NANOS);
    double seats = Math.max((double) briefNanos / nanosPerRead, Math.pow(limit / ALONE_UP_TO, 4));
    return (int) Math.max(1, seats);
  }

  /** More reads would have run but for the limit. */
  public void onReached() {
    wasReached = true;
  }

  /** Takes the name of the run of a server that has last been seen. */
  void onServer(String seen) {
    if (!server.isEmpty() && !server.equals(seen)) {
      settledNanos = scheduler.nowNanos() + SETTLING_NANOS;
    }
    server = seen;
  }

  /** Whether PostgreSQL has only just restarted or failed over, so its pace is yet to be seen. */
  boolean isSettling() {
    return scheduler.nowNanos() < settledNanos;
  }

  boolean isMirrorLagging() {
    return mirrorLagNanos.getAsLong() > LAGGING_NANOS;
  }

  /** Whether one more may join so many. */
  boolean allows(int running) {
    usedUntilNanos = scheduler.nowNanos() + UNUSED_NANOS;
    wasReached |= running >= reads();
    return running < reads() && pauseNanos() <= 0;
  }

  /**
   * Reads that share a look end together. If the next began together too, they would take every
   * core for a moment, so their starts are spread over a loan's two round trips.
   */
  void onStart() {
    nextStartNanos = scheduler.nowNanos() + (long) (2 * wayNanos / limit);
  }

  /** Until the next may start. */
  long pauseNanos() {
    return nextStartNanos - scheduler.nowNanos();
  }

  private void step() {
    if (scheduler.nowNanos() >= usedUntilNanos) {
      limit = AT_FIRST;
    } else if (!isProbing) {
      isProbing = true;
      probedNanos = scheduler.nowNanos();
      probe.accept(this::onDelay);
    } else if (scheduler.nowNanos() - probedNanos > quickestProbeNanos + OVERDUE_NANOS) {
      shrink();
    }
  }

  private void onDelay(long delayNanos) {
    isProbing = false;
    long tookNanos = scheduler.nowNanos() - probedNanos;
    wayNanos += (tookNanos - delayNanos - DelayProbe.LEAST_NAP_NANOS - wayNanos) / 8;
    quickestProbeNanos = Math.min(tookNanos, quickestProbeNanos + STEP_NANOS / 100);
    if (delayNanos > LATE_NANOS) {
      shrink();
    } else if (wasReached) {
      limit += Math.max(1 / limit, GROWTH * limit);
    }
    wasReached = false;
  }

  private void shrink() {
    limit = Math.max(1, limit * KEPT);
  }
}
