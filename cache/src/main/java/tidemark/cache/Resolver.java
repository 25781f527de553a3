package tidemark.cache;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.api.Fill;
import tidemark.cache.rows.HeldSnapshot;
import tidemark.core.Metrics;
import tidemark.core.SqlException;
import tidemark.home.LogView;
import tidemark.home.ResultKey;
import tidemark.log.ProvenResult;
import tidemark.log.RecentChanges;
import tidemark.sql.Query;
import tidemark.sql.ResultRows;
import tidemark.sql.Scanned;

/**
 * Decides how each read is answered. In order of preference: from a kept result; after a short wait
 * for the log; by running the query over held rows; from a closed result that is recent enough,
 * while it is refilled; by a refill.
 */
final class Resolver {
  /** Sightings after which even a query that is cheap to run again has its result kept. */
  private static final int HOT = 4;

  /** A run that reads this many rows costs more than keeping its result. */
  private static final int COSTLY_ROWS = 32;

  private final LogWait logWait;
  private final Forwarder forwarder;
  private final Activity activity;
  private final Refills refills;
  private final boolean holdsRows;
  private final Popularity popularity = new Popularity();
  private final LongAdder recomputes;
  private @Nullable Holdings holdings;

  Resolver(CacheParts parts, Activity activity, Metrics metrics) {
    this.logWait = parts.logWait();
    this.forwarder = new Forwarder(parts);
    this.activity = activity;
    this.refills = new Refills(parts, forwarder, this::resolve);
    this.holdsRows = parts.settings().holdRows();
    this.recomputes = metrics.counter("tidemark_recomputes_total", "Queries run over held rows");
  }

  void onJoin(Holdings fresh) {
    holdings = fresh;
    forwarder.receive(this::resolve);
  }

  void resolve(Demand demand) {
    Holdings held = holdings;
    if (held == null || !demand.floor.proved() || !held.isIn(demand.floor.history())) {
      forwarder.toHome(demand, demand.sink);
      return;
    }
    LogView log = held.log;
    Query query = log.query(demand.call);
    ResultKey key = query == null ? null : new ResultKey(query, demand.call);
    ProvenResult kept = key == null ? null : check(held, key, demand);
    boolean acceptable = kept != null && demand.accepts(kept.fromTs(), kept.throughTs());
    if (kept != null && acceptable && (!kept.isClosed() || demand.pinnedTs != 0)) {
      deliver(demand, log, kept);
      return;
    }
    boolean logIsBehind = demand.floor.ts() > log.provenTs();
    if (logIsBehind && !demand.hasWaitedForLog) {
      demand.hasWaitedForLog = true;
      if (logWait.park(demand.floor.ts(), () -> resolve(demand))) {
        return;
      }
    }
    if (query == null || key == null) {
      forwarder.toHome(demand, demand.sink);
      return;
    }
    if (holdsRows && !logIsBehind && recompute(held, query, key, demand, kept != null)) {
      return;
    }
    if (kept != null && acceptable) {
      if (!refills.isRunning(key)) {
        refills.refill(held, query, key, demand.refillAfter(kept.throughTs()));
      }
      deliver(demand, log, kept);
    } else {
      refills.refill(held, query, key, demand);
    }
  }

  /** The kept result, if any, with its interval brought up to date. */
  private @Nullable ProvenResult check(Holdings held, ResultKey key, Demand demand) {
    ProvenResult kept = held.results.get(key);
    RecentChanges changes = held.log.changes();
    if (kept != null && kept.extend(changes, demand.floor.ts())) {
      RecentChanges.Match cause = changes.takeLastMatch();
      if (cause != null) {
        activity.onInvalidation(demand.call, cause);
      }
    }
    return kept;
  }

  /**
   * Runs the query over held rows. Returns false, with the read unanswered, if some are missing.
   */
  private boolean recompute(
      Holdings held, Query query, ResultKey key, Demand demand, boolean wasKept) {
    long ts = demand.pinnedTs != 0 ? demand.pinnedTs : held.log.provenTs();
    long catalogVersion = held.log.catalog().version();
    if (ts < catalogVersion) {
      return false;
    }
    HeldSnapshot snapshot = held.rows.snapshot(ts, /* stopsAtFirstGap= */ true);
    List<Scanned> scanned = new ArrayList<>();
    ResultRows rows;
    try {
      rows = query.execute(demand.call, snapshot, scanned);
    } catch (SqlException error) {
      if (snapshot.isComplete()) {
        demand.sink.fail(error);
      }
      return snapshot.isComplete();
    }
    if (!snapshot.isComplete()) {
      return false;
    }
    recomputes.increment();
    long fromTs = Math.max(snapshot.changedTs(), catalogVersion);
    if (!query.isVolatile()
        && (wasKept || snapshot.cost() >= COSTLY_ROWS || popularity.sight(key.hashCode()) >= HOT)) {
      // Checking the log is worth no more steps than running the query again takes.
      int checkSteps = COSTLY_ROWS + snapshot.cost();
      held.results.put(
          key, new ProvenResult(query, demand.call, rows, scanned, fromTs, ts, checkSteps));
    }
    demand.deliver(
        new Fill(rows, demand.wantsProof ? scanned : List.of(), catalogVersion, fromTs, ts));
    return true;
  }

  private static void deliver(Demand demand, LogView log, ProvenResult result) {
    List<Scanned> proof = demand.wantsProof ? result.scanned() : List.of();
    demand.deliver(
        new Fill(
            result.rows(), proof, log.catalog().version(), result.fromTs(), result.throughTs()));
  }
}
