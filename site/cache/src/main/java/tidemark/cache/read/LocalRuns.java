package tidemark.cache.read;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.Holdings;
import tidemark.cache.fetch.Popularity;
import tidemark.core.Metrics;
import tidemark.core.SqlException;
import tidemark.log.ProvenResult;
import tidemark.results.Fill;
import tidemark.results.ResultKey;
import tidemark.rows.HeldSnapshot;
import tidemark.rows.HeldSnapshot.Gap;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.Scanned;
import tidemark.sql.patch.Ranker;
import tidemark.sql.patch.Ranking;
import tidemark.sql.plan.Query;

/** Answers reads from held rows, and keeps the results that are worth keeping. */
final class LocalRuns {
  /** Sightings after which even a query that is cheap to run again has its result kept. */
  private static final int HOT = 4;

  /** A run that reads this many rows costs more than keeping its result. */
  private static final int COSTLY_ROWS = 32;

  /** Below this, a patch costs about as much as a whole run. */
  private static final int PATCHED_COST = COSTLY_ROWS + 150;

  private final Refills refills;
  private final Popularity popularity = new Popularity();
  private final LongAdder recomputes;
  private final LongAdder patches;

  LocalRuns(Refills refills, Metrics metrics) {
    this.refills = refills;
    this.recomputes = metrics.counter("tidemark_recomputes_total", "Queries run over held rows");
    this.patches = metrics.counter("tidemark_patches_total", "Kept results patched from held rows");
  }

  /**
   * Returns null once it has answered the read. Otherwise it gives the rows to gather, if that is
   * this node's job and would help.
   */
  @Nullable List<Gap> answer(
      Holdings held, Query query, ResultKey key, Demand demand, @Nullable ProvenResult kept) {
    long ts = demand.pinnedTs != 0 ? demand.pinnedTs : held.log.provenTs();
    long catalogVersion = held.log.catalog().version();
    if (ts < catalogVersion) {
      return List.of();
    }
    HeldSnapshot snapshot =
        held.rows.snapshot(ts, () -> refills.wouldGather(held, query, key, demand));
    List<Scanned> scanned = new ArrayList<>();
    Ranker ranker = query.ranker();
    // Many results are never closed, so a costly ranking waits until this one has been.
    Ranking ranking =
        ranker != null && (ranker.isCheap() || (kept != null && kept.cost() >= PATCHED_COST))
            ? rank(ranker, demand.call, snapshot, scanned)
            : null;
    ResultRows rows;
    try {
      if (ranking != null) {
        rows = ranking.rows();
      } else if (snapshot.isComplete()) {
        scanned.clear();
        rows = query.execute(demand.call, snapshot, scanned);
      } else {
        return snapshot.gaps();
      }
    } catch (SqlException error) {
      if (!snapshot.isComplete()) {
        return snapshot.gaps();
      }
      demand.sink.fail(error);
      return null;
    }
    if (!snapshot.isComplete()) {
      return snapshot.gaps();
    }
    recomputes.increment();
    long fromTs = Math.max(snapshot.changedTs(), catalogVersion);
    if (!query.isVolatile()
        && (kept != null
            || snapshot.cost() >= COSTLY_ROWS
            || popularity.sight(key.hashCode()) >= HOT)) {
      // Checking the log is worth no more steps than running the query again takes.
      int checkSteps = COSTLY_ROWS + snapshot.cost();
      held.results.put(
          key,
          ranking != null && ranking.isPatchable()
              ? new ProvenResult(query, demand.call, ranking, scanned, fromTs, ts, checkSteps)
              : new ProvenResult(query, demand.call, rows, scanned, fromTs, ts, checkSteps));
    }
    demand.deliver(
        new Fill(rows, demand.wantsProof ? scanned : List.of(), catalogVersion, fromTs, ts));
    return null;
  }

  /**
   * Redoes those parts of a kept result that writes have touched, and keeps the outcome. Null if
   * there are none, or it cannot be done.
   */
  @Nullable ProvenResult patch(Holdings held, ResultKey key, ProvenResult kept) {
    List<byte[]> touched = kept.touchedRows(held.log.changes());
    if (touched == null || touched.isEmpty()) {
      return null;
    }
    long ts = held.log.provenTs();
    HeldSnapshot snapshot = held.rows.snapshot(ts, /* wantsGaps= */ () -> false);
    ProvenResult patched;
    try {
      patched = kept.patched(touched, snapshot, ts, snapshot::changedTs);
    } catch (SqlException _) {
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
