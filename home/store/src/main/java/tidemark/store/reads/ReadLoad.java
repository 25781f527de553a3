package tidemark.store.reads;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import tidemark.core.Scheduler;

/**
 * The queries that a replica has taken on, and whether it can take another.
 *
 * <p>Workers favour short queries, so a new one waits for each of the others for no longer than it
 * takes itself. That gives its delay. Queries of a cost are refused once their delay has been too
 * long for a whole second, so a burst is queued and only a lasting excess is shed. A site that
 * causes less than its share of the delay is not refused.
 */
final class ReadLoad {
  static final long TARGET_DELAY_NANOS = 400 * Scheduler.MILLIS;
  private static final long BURST_NANOS = Scheduler.SECONDS;

  /** A long query may be kept waiting for this many times its own length. */
  private static final int STRETCH = 4;

  /** Costs are grouped by their highest bit. */
  private static final int CLASSES = Long.SIZE;

  /** The expected time of unfinished queries, by class of cost. */
  private static final class Tally {
    final int[] counts = new int[CLASSES];
    final long[] nanos = new long[CLASSES];
    int count;

    void add(long costNanos, int change) {
      counts[classOf(costNanos)] += change;
      nanos[classOf(costNanos)] += change * costNanos;
      count += change;
    }

    long workAheadOf(long costNanos) {
      long work = 0;
      int counted = 0;
      for (int i = 0; i <= classOf(costNanos); i++) {
        work += nanos[i];
        counted += counts[i];
      }
      return work + (count - counted) * costNanos;
    }
  }

  private final int workers;
  private final Tally all = new Tally();
  private final Map<String, Tally> bySite = new HashMap<>();

  /** For each class, since when its delay has been too long; 0 if it is not. */
  private final long[] lateSinceNanos = new long[CLASSES];

  ReadLoad(int workers) {
    this.workers = workers;
  }

  /** Counts a query in, unless it is to be refused. */
  boolean admit(String site, long costNanos, long nowNanos) {
    long allowedWork = workers * Math.max(TARGET_DELAY_NANOS, STRETCH * costNanos);
    long work = all.workAheadOf(costNanos);
    int kind = classOf(costNanos);
    Tally own = bySite.computeIfAbsent(site, _ -> new Tally());
    if (work <= allowedWork / 2) {
      lateSinceNanos[kind] = 0;
    } else if (work > allowedWork && lateSinceNanos[kind] == 0) {
      lateSinceNanos[kind] = nowNanos;
    } else if (work > allowedWork
        && nowNanos - lateSinceNanos[kind] > BURST_NANOS
        && own.workAheadOf(costNanos) > allowedWork / bySite.size()) {
      return false;
    }
    all.add(costNanos, 1);
    own.add(costNanos, 1);
    return true;
  }

  void leave(String site, long costNanos) {
    all.add(costNanos, -1);
    Tally own = Objects.requireNonNull(bySite.get(site));
    own.add(costNanos, -1);
    if (own.count == 0) {
      bySite.remove(site);
    }
    if (all.count == 0) {
      Arrays.fill(lateSinceNanos, 0);
    }
  }

  int count() {
    return all.count;
  }

  private static int classOf(long costNanos) {
    return Long.SIZE - Long.numberOfLeadingZeros(costNanos);
  }
}
