package tidemark.gateway.lending;

import java.util.function.LongSupplier;
import tidemark.core.Scheduler;
import tidemark.passthrough.wire.Profile;
import tidemark.postgres.accord.Budget;
import tidemark.postgres.accord.Holding;

/** How many connections this gateway may have, of the {@link Budget} that all of them share. */
public final class ConnectionQuota {

  /** Until PostgreSQL has said what {@code max_connections} is. */
  private static final int FIRST_TOTAL = 4;

  /** What a home node has beside its pool. The first one's fit into the fifth that is left over. */
  private static final int EACH_NODES_OWN = 6;

  /** A peak of demand counts for so long, so that connections do not move at every lull. */
  private static final long PEAK_NANOS = 3 * Scheduler.SECONDS;

  /** By when the others have given up what they can spare. */
  private static final long HANDOVER_NANOS = Scheduler.SECONDS;

  private final Budget budget;
  private final LongSupplier clock;

  /** The operator's, or 0. */
  private int fixedTotal;

  private int maxConnections;
  private Holding holding = new Holding(0, 0, 0, 0, false, 0);
  private Budget.Share share;
  private long peakNanos;
  private long sufficedNanos;

  public ConnectionQuota(Budget budget, int fixedTotal, LongSupplier clock) {
    this.budget = budget;
    this.fixedTotal = fixedTotal;
    this.clock = clock;
    share = budget.share(total(), holding);
  }

  public void learn(Profile profile) {
    String limit = profile.settings().get("max_connections");
    if (limit != null && maxConnections != Integer.parseInt(limit)) {
      maxConnections = Integer.parseInt(limit);
      share = budget.share(total(), holding);
    }
  }

  /** For all gateways together; 0 for half of PostgreSQL's {@code max_connections}. */
  public void setTotal(int connections) {
    fixedTotal = connections;
  }

  private int total() {
    return fixedTotal > 0
        ? fixedTotal
        : maxConnections == 0 ? FIRST_TOTAL : Math.max(1, maxConnections / 2);
  }

  int size() {
    return share.size();
  }

  /** How many of so many connections that are pinned, or wait for locks, do not count. */
  int besides(int held) {
    int room = fixedTotal > 0 ? 0 : maxConnections * 3 / 10 - EACH_NODES_OWN * share.others();
    // All may reach for it before they hear of each other, so beyond its part it takes one at a
    // time.
    int step = Math.max(room / (share.others() + 1), holding.besides() + 1);
    return Math.clamp(Math.min(step, room - share.othersBesides()), 0, held);
  }

  boolean isAlone() {
    return share.others() == 0;
  }

  boolean isAnotherTurnedAway() {
    return share.isAnotherTurnedAway();
  }

  /** Whether it has only just asked the others for more. */
  boolean mayGrow() {
    return !isAlone()
        && clock.getAsLong() - sufficedNanos < HANDOVER_NANOS
        && size() < holding.wanted();
  }

  /**
   * @param open its connections in any state
   * @param needed those that are in use, and one for each session that waits
   * @param held as for {@link #besides}
   * @param longLent those that have been lent for long, the held ones among them
   * @param missed the idle ones whose sessions would lose something with them
   */
  void update(int open, int needed, int held, int longLent, int missed, boolean isTurnedAway) {
    long nowNanos = clock.getAsLong();
    int besides = besides(held);
    int tied = Math.max(held, longLent) - besides;
    // No kind of work may have more than a part of the pool.
    int wanted = 2 * Math.max(0, needed - besides - tied);
    wanted += wanted == 0 ? 0 : WaitQueue.reserveBeside(tied + besides);
    if (wanted >= holding.wanted() || nowNanos - peakNanos > PEAK_NANOS) {
      peakNanos = nowNanos;
    } else if (nowNanos - peakNanos > HANDOVER_NANOS) {
      // A past peak keeps what it has got, but takes none from one whose own has lapsed sooner.
      wanted = Math.clamp(size() - (long) tied, wanted, holding.wanted());
    } else {
      wanted = holding.wanted();
    }
    holding = new Holding(Math.max(0, open - besides), tied, wanted, besides, isTurnedAway, missed);
    share = budget.share(total(), holding);
    sufficedNanos = size() >= wanted ? nowNanos : sufficedNanos;
  }
}
