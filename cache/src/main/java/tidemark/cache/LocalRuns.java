package tidemark.cache;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.api.Fill;
import tidemark.cache.rows.HeldSnapshot;
import tidemark.cache.rows.HeldSnapshot.Gap;
import tidemark.core.Metrics;
import tidemark.core.SqlException;
import tidemark.home.ResultKey;
import tidemark.log.ProvenResult;
import tidemark.sql.Query;
import tidemark.sql.ResultRows;
import tidemark.sql.Scanned;

/** Answers reads from held rows, and keeps the results that are worth keeping. */
final class LocalRuns {
  /** Sightings after which even a query that is cheap to run again has its result kept. */
  private static final int HOT = 4;

  /** A run that reads this many rows costs more than keeping its result. */
  private static final int COSTLY_ROWS = 32;

  private final Refills refills;
  private final Popularity popularity = new Popularity();
  private final LongAdder recomputes;

  LocalRuns(Refills refills, Metrics metrics) {
    this.refills = refills;
    this.recomputes = metrics.counter("tidemark_recomputes_total", "Queries run over held rows");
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
    ResultRows rows;
    try {
      rows = query.execute(demand.call, snapshot, scanned);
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
          key, new ProvenResult(query, demand.call, rows, scanned, fromTs, ts, checkSteps));
    }
    demand.deliver(
        new Fill(rows, demand.wantsProof ? scanned : List.of(), catalogVersion, fromTs, ts));
    return null;
  }
}
