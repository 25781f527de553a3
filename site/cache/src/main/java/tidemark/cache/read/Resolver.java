package tidemark.cache.read;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.CacheParts;
import tidemark.cache.fetch.Holdings;
import tidemark.cache.fetch.LogWait;
import tidemark.core.Metrics;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.log.ProvenResult;
import tidemark.log.RecentChanges;
import tidemark.results.Fill;
import tidemark.results.LogView;
import tidemark.results.ResultKey;
import tidemark.results.Source;
import tidemark.rows.HeldSnapshot.Gap;
import tidemark.sql.Scanned;
import tidemark.sql.plan.Query;

/**
 * Decides how each read is answered. In order of preference: from a kept result; after a short wait
 * for the log; by running the query over held rows; from a closed result that is recent enough,
 * while it is refilled; by a refill.
 */
public final class Resolver {
  /**
   * Nothing is shed below this. So few clients are slowed by their own waiting, and cannot pile up.
   */
  private static final int FEW_REFILLS = 256;

  private final LogWait logWait;
  private final Forwarder forwarder;
  private final Activity activity;
  private final Refills refills;
  private final Backlog backlog;
  private final boolean holdsRows;
  private final LocalRuns localRuns;
  private @Nullable Holdings holdings;

  public Resolver(CacheParts parts, Activity activity, Metrics metrics) {
    this.logWait = parts.logWait();
    this.forwarder = new Forwarder(parts);
    this.activity = activity;
    this.refills = new Refills(parts, forwarder, this::resolve);
    this.backlog = new Backlog(parts.scheduler());
    this.holdsRows = parts.settings().holdRows();
    this.localRuns = new LocalRuns(refills, metrics);
  }

  public void onJoin(Holdings fresh) {
    holdings = fresh;
    forwarder.receive(this::resolve);
  }

  public void resolve(Demand demand) {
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
    List<Gap> gaps =
        holdsRows && !logIsBehind ? localRuns.answer(held, query, key, demand, kept) : List.of();
    if (gaps == null) {
      return;
    }
    if (kept != null && acceptable) {
      if (!refills.isRunning(key)) {
        refills.refill(held, query, key, demand.refillAfter(kept.throughTs()), gaps);
      }
      deliver(demand, log, kept);
    } else if (!shed(demand)) {
      refills.refill(held, query, key, demand, gaps);
    }
  }

  /**
   * Refuses a client's read that would have to leave an overloaded node. Passing one on costs
   * several times what an answer from here does, and one that has been elsewhere is already paid
   * for.
   */
  private boolean shed(Demand demand) {
    boolean sheds =
        demand.source == Source.NODE && refills.waiting() >= FEW_REFILLS && backlog.isTooLong();
    if (sheds) {
      demand.sink.fail(
          new SqlException(SqlState.OVERLOADED, "this node has more reads than it can pass on"));
    }
    return sheds;
  }

  /** The kept result, if any, checked against the log and if possible patched. */
  private @Nullable ProvenResult check(Holdings held, ResultKey key, Demand demand) {
    ProvenResult kept = held.results.get(key);
    if (kept == null) {
      return null;
    }
    RecentChanges changes = held.log.changes();
    ProvenResult patched = demand.pinnedTs == 0 ? localRuns.patch(held, key, kept) : null;
    if (patched != null || kept.extend(changes, demand.floor.ts())) {
      RecentChanges.Match cause = changes.takeLastMatch();
      if (cause != null) {
        activity.onInvalidation(demand.call, cause);
      }
    }
    return patched != null ? patched : kept;
  }

  private static void deliver(Demand demand, LogView log, ProvenResult result) {
    List<Scanned> proof = demand.wantsProof ? result.scanned() : List.of();
    demand.deliver(
        new Fill(
            result.rows(), proof, log.catalog().version(), result.fromTs(), result.throughTs()));
  }
}
