package tidemark.cache.read;

import java.util.List;
import tidemark.cache.fetch.Holdings;
import tidemark.origin.OwnWrites;
import tidemark.results.Fill;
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
    Lookup lookup = runs.lookUp(held, held.log.frontier(), demand);
    return lookup != null && demand.conclude(attempt(lookup, demand));
  }

  /** Whether these writes meet the answer as it is now. The read stays unanswered. */
  public boolean meetsNow(OwnWrites own, Holdings held, Demand demand) {
    Frontier frontier = held.log.frontier();
    Lookup lookup = runs.lookUp(held, frontier, demand);
    return lookup != null
        && attempt(lookup, demand) instanceof Attempt.Answered(Fill fill)
        && OwnWritesCheck.mayAffect(
            own, demand.call, fill, frontier, new FrontierRows(held, frontier));
  }

  private Attempt attempt(Lookup lookup, Demand demand) {
    if (lookup.settles(demand)) {
      return new Attempt.Answered(lookup.keptFill());
    }
    if (!holdsRows || demand.floor.ts() > lookup.frontier().ts() || heavy.isHeavy(demand.call)) {
      return new Attempt.Lacking(List.of());
    }
    Attempt attempt = runs.runBriefly(lookup, demand, /* wantsGaps= */ () -> false);
    heavy.record(demand.call, attempt instanceof Attempt.TooLong);
    return attempt;
  }
}
