package tidemark.cache.read;

import tidemark.cache.fetch.Holdings;
import tidemark.results.Frontier;

/**
 * Answers one event loop's reads from what the node has, without waiting for another thread. That
 * is nearly every read of a warm node. The rest are left to the {@link Resolver}.
 */
public final class LoopReads {
  private final LocalRuns runs;
  private final HeavyShapes heavy;
  private final boolean holdsRows;

  LoopReads(LocalRuns runs, HeavyShapes heavy, boolean holdsRows) {
    this.runs = runs;
    this.heavy = heavy;
    this.holdsRows = holdsRows;
  }

  /** Returns false if the read is still unanswered. Its floor must be proved for these holdings. */
  public boolean answer(Holdings held, Demand demand) {
    Frontier frontier = held.log.frontier();
    Lookup lookup = runs.lookUp(held, frontier, demand);
    if (lookup == null) {
      return false;
    }
    if (lookup.settles(demand)) {
      lookup.deliverKept(demand);
      return true;
    }
    if (!holdsRows || demand.floor.ts() > frontier.ts() || heavy.isHeavy(demand.call)) {
      return false;
    }
    Attempt attempt = runs.runBriefly(lookup, demand, /* wantsGaps= */ () -> false);
    heavy.record(demand.call, attempt instanceof Attempt.TooLong);
    return demand.conclude(attempt);
  }
}
