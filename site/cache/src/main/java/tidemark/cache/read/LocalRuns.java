package tidemark.cache.read;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.Holdings;
import tidemark.cache.fetch.Popularity;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.log.LogCheck;
import tidemark.log.ProvenResult;
import tidemark.results.Fill;
import tidemark.results.Frontier;
import tidemark.results.ResultKey;
import tidemark.rows.HeldSnapshot;
import tidemark.rows.StoredRows;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.Scanned;
import tidemark.sql.patch.Ranker;
import tidemark.sql.patch.Ranking;
import tidemark.sql.plan.Query;

/**
 * Checks kept results, makes new ones from held rows, and keeps those that are worth keeping. It
 * touches only what all threads may. Each event loop has its own, to count popularity by itself.
 */
final class LocalRuns {
  /** Sightings after which even a query that is cheap to run again has its result kept. */
  private static final int HOT = 4;

  /** A run that reads this many rows costs more than keeping its result. */
  private static final int COSTLY_ROWS = 32;

  /** Below this, a patch costs about as much as a whole run. */
  private static final int PATCHED_COST = COSTLY_ROWS + 150;

  /** However many threads there are, large runs get an eighth of the heap. Others go home. */
  private static final Semaphore LARGE_RUNS =
      new Semaphore((int) (Runtime.getRuntime().maxMemory() / 8 / HeldSnapshot.MAX_BYTES) + 1);

  private final Scheduler scheduler;
  private final BooleanSupplier isPressed;
  private final Activity activity;
  private final Popularity popularity = new Popularity();
  private final LongAdder recomputes;
  private final LongAdder patches;

  /**
   * @param isPressed whether its thread has more urgent work than any but the shortest run
   */
  LocalRuns(Scheduler scheduler, BooleanSupplier isPressed, Activity activity, Metrics metrics) {
    this.scheduler = scheduler;
    this.isPressed = isPressed;
    this.activity = activity;
    this.recomputes = metrics.counter("tidemark_recomputes_total", "Queries run over held rows");
    this.patches = metrics.counter("tidemark_patches_total", "Kept results patched from held rows");
  }

  /** Null if the read is no query under the frontier's catalog. */
  @Nullable Lookup lookUp(Holdings held, Frontier frontier, Demand demand) {
    return lookUp(held, frontier, demand, held.hotBlocks());
  }

  /** Likewise for a thread that may wait for stored rows. */
  @Nullable Lookup lookUp(Holdings held, Frontier frontier, Demand demand, StoredRows stored) {
    Query query = frontier.query(demand.call);
    if (query == null) {
      return null;
    }
    ResultKey key = new ResultKey(query, demand.call);
    ProvenResult kept = held.results.get(key);
    if (kept != null && kept.throughTs() < frontier.ts()) {
      LogCheck check = new LogCheck(frontier.point());
      ProvenResult patched =
          demand.pinnedTs == 0 ? patch(held, frontier, key, kept, check, stored) : null;
      if (patched != null || kept.extend(check, demand.floor.ts())) {
        activity.onInvalidation(demand.call, check.lastMatch());
      }
      kept = patched != null ? patched : kept;
    }
    return new Lookup(held, frontier, query, key, kept);
  }

  /** Runs the query for as long as an event loop can spare. */
  Attempt runBriefly(Lookup lookup, Demand demand, BooleanSupplier wantsGaps) {
    return run(lookup, demand, wantsGaps, briefly(), lookup.held().hotBlocks());
  }

  private LongPredicate briefly() {
    RunBudget runBudget = RunBudget.ofLoop(scheduler);
    return work -> !isPressed.getAsBoolean() && runBudget.test(work);
  }

  /** The frontier must have reached the read's floor. */
  Attempt run(
      Lookup lookup,
      Demand demand,
      BooleanSupplier wantsGaps,
      LongPredicate runBudget,
      StoredRows stored) {
    Frontier frontier = lookup.frontier();
    long ts = demand.pinnedTs != 0 ? demand.pinnedTs : frontier.ts();
    if (ts < frontier.catalog().version()) {
      return new Attempt.Lacking(List.of());
    }
    HeldSnapshot snapshot =
        lookup.held().rows.snapshot(frontier.point(), ts, wantsGaps, runBudget).backedBy(stored);
    snapshot.growOnlyIn(LARGE_RUNS);
    try {
      return run(lookup, demand, snapshot, ts);
    } catch (RuntimeException | StackOverflowError bug) {
      // A run changes nothing that other reads rely on.
      return new Attempt.Failed(SqlException.of(bug), ts);
    } finally {
      snapshot.leavePlace();
    }
  }

  private Attempt run(Lookup lookup, Demand demand, HeldSnapshot snapshot, long ts) {
    long catalogVersion = lookup.frontier().catalog().version();
    Query query = lookup.query();
    ProvenResult kept = lookup.kept();
    List<Scanned> scanned = new ArrayList<>();
    Ranker ranker = query.ranker();
    // Many results are never closed, so a costly ranking waits until this one has been.
    Ranking ranking =
        ranker != null && (ranker.isCheap() || (kept != null && kept.cost() >= PATCHED_COST))
            ? rank(ranker, demand.call, snapshot, scanned)
            : null;
    ResultRows rows = ranking == null ? null : ranking.rows();
    try {
      if (rows == null && snapshot.isComplete()) {
        scanned.clear();
        rows = query.execute(demand.call, snapshot, scanned);
      }
    } catch (SqlException error) {
      if (snapshot.isComplete()) {
        return new Attempt.Failed(error, ts);
      }
    }
    if (rows == null || !snapshot.isComplete()) {
      return snapshot.wasInterrupted()
          ? new Attempt.TooLong()
          : new Attempt.Lacking(snapshot.gaps());
    }
    recomputes.increment();
    long fromTs = Math.max(snapshot.changedTs(), catalogVersion);
    if (!query.isVolatile()
        && (kept != null
            || snapshot.cost() >= COSTLY_ROWS
            || popularity.sight(lookup.key().hashCode()) >= HOT)) {
      // Checking the log is worth no more steps than running the query again takes.
      int checkSteps = COSTLY_ROWS + snapshot.cost();
      ProvenResult result =
          ranking != null && ranking.isPatchable()
              ? new ProvenResult(query, demand.call, ranking, scanned, fromTs, ts, checkSteps)
              : new ProvenResult(query, demand.call, rows, scanned, fromTs, ts, checkSteps);
      lookup.held().results.put(lookup.key(), result);
    }
    return new Attempt.Answered(new Fill(rows, scanned, catalogVersion, fromTs, ts));
  }

  /**
   * Redoes those parts of a kept result that writes have touched, and keeps the outcome. Null if
   * there are none, or it cannot be done.
   */
  private @Nullable ProvenResult patch(
      Holdings held,
      Frontier frontier,
      ResultKey key,
      ProvenResult kept,
      LogCheck check,
      StoredRows stored) {
    List<byte[]> touched = kept.touchedRows(check);
    if (touched == null || touched.isEmpty()) {
      return null;
    }
    long ts = frontier.ts();
    LongPredicate runBudget = stored.mayBlock() ? RunBudget.ofWorker(scheduler) : briefly();
    HeldSnapshot snapshot =
        held.rows.snapshot(frontier.point(), ts, () -> false, runBudget).backedBy(stored);
    ProvenResult patched;
    try {
      patched = kept.patched(touched, snapshot, ts, snapshot::changedTs);
    } catch (RuntimeException | StackOverflowError _) {
      // Rows are missing, or the query may fail. A whole run tells which.
      return null;
    }
    if (patched != null) {
      patches.increment();
      held.results.put(key, patched);
    }
    return patched;
  }

  /** Null if the query must be run plainly to see whether it fails. */
  private static @Nullable Ranking rank(
      Ranker ranker, Call call, HeldSnapshot snapshot, List<Scanned> scanned) {
    try {
      return ranker.run(call, snapshot, scanned);
    } catch (SqlException _) {
      return null;
    }
  }
}
