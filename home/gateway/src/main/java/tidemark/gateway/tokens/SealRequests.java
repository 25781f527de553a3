package tidemark.gateway.tokens;

import java.util.HashSet;
import java.util.Set;
import tidemark.core.Scheduler;

/** Asks for the seals that spare a session's next read its wait, after one was passed through. */
public final class SealRequests {

  /** A seal costs PostgreSQL a commit, so reads share one. */
  private static final long PERIOD_NANOS = 10 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Timeline timeline;
  private final Set<String> sites = new HashSet<>();
  private boolean isPacing;

  public SealRequests(Scheduler scheduler, Timeline timeline) {
    this.scheduler = scheduler;
    this.timeline = timeline;
  }

  public void askFor(String site) {
    if (sites.add(site) && !isPacing) {
      ask();
    }
  }

  private void ask() {
    isPacing = !sites.isEmpty();
    if (isPacing) {
      sites.forEach(timeline::hurry);
      sites.clear();
      scheduler.schedule(PERIOD_NANOS, this::ask);
    }
  }
}
