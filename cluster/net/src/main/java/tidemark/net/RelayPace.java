package tidemark.net;

import tidemark.core.Scheduler;

/**
 * Paces a task in which a relay writes to each cache of its site. The task runs at once when the
 * relay is idle, and under load it gathers more each time. So the relay sends at most 20,000
 * messages a second for it, however large the site. Only the scheduler's thread may call it.
 */
public final class RelayPace {
  private static final long NANOS_PER_MESSAGE = Scheduler.MILLIS / 20;

  private final Scheduler scheduler;
  private final SiteRelay site;
  private final Runnable task;
  private long nextNanos;
  private boolean isScheduled;

  public RelayPace(Scheduler scheduler, SiteRelay site, Runnable task) {
    this.scheduler = scheduler;
    this.site = site;
    this.task = task;
    nextNanos = scheduler.nowNanos();
  }

  public void runSoon() {
    if (isScheduled) {
      return;
    }
    long waitNanos = nextNanos - scheduler.nowNanos();
    if (waitNanos <= 0) {
      run();
    } else {
      isScheduled = true;
      scheduler.schedule(waitNanos, this::run);
    }
  }

  private void run() {
    isScheduled = false;
    nextNanos = scheduler.nowNanos() + NANOS_PER_MESSAGE * site.proofHolders().size();
    task.run();
  }
}
