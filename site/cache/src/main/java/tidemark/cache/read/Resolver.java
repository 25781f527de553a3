package tidemark.cache.read;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.CacheParts;
import tidemark.cache.fetch.Holdings;
import tidemark.cache.fetch.LogWait;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.log.ProvenResult;
import tidemark.net.ThreadDelay;
import tidemark.results.Frontier;
import tidemark.results.Source;
import tidemark.rows.HeldSnapshot.Gap;

/**
 * Decides how each read is answered. In order of preference: from a kept result; after a short wait
 * for the log; by running the query over held rows; from a closed result that is recent enough,
 * while it is refilled; by a refill. It runs on the scheduler's thread, and gets the reads that an
 * event loop could not answer by itself.
 */
public final class Resolver {
  /**
   * Nothing is shed below this. So few clients are slowed by their own waiting, and cannot pile up.
   */
  private static final int FEW_REFILLS = 256;

  /** The queue of a node that is getting its rows will soon go, so a read does well to wait. */
  private static final long WARMING_LATE_NANOS = Scheduler.SECONDS;

  private final LogWait logWait;
  private final Forwarder forwarder;
  private final Supplier<LocalRuns> newRuns;
  private final HeavyShapes heavyShapes = new HeavyShapes();
  private final WorkerRuns heavyRuns;
  private final @Nullable WorkerRuns diskRuns;
  private final Refills refills;
  private final ThreadDelay delay;
  private final boolean holdsRows;
  private final LocalRuns localRuns;
  private @Nullable Holdings holdings;

  public Resolver(CacheParts parts, Activity activity, Metrics metrics) {
    this.logWait = parts.logWait();
    this.forwarder = new Forwarder(parts);
    this.newRuns = () -> new LocalRuns(parts.scheduler(), () -> false, activity, metrics);
    this.refills = new Refills(parts, forwarder, this::resolve);
    this.delay = new ThreadDelay(parts.scheduler());
    this.holdsRows = parts.settings().holdRows();
    // Proofs and the log queue behind these runs, and each loop can hand over a thread's worth.
    ThreadDelay backlog = new ThreadDelay(parts.scheduler());
    this.localRuns =
        new LocalRuns(
            parts.scheduler(), () -> backlog.nanos() > ThreadDelay.LATE_NANOS, activity, metrics);
    WorkerAttempts attempts = new WorkerAttempts(parts.scheduler(), newRuns.get(), heavyShapes);
    this.heavyRuns =
        new WorkerRuns(parts.scheduler(), parts.workers(), attempts::inMemory, this::resolve);
    this.diskRuns =
        parts.disk() == null
            ? null
            : new WorkerRuns(
                parts.scheduler(), parts.disk().readers(), attempts::withDisk, this::resolve);
  }

  /** Any thread may ask. */
  public LoopReads newLoopReads() {
    return new LoopReads(newRuns.get(), heavyShapes, holdsRows);
  }

  public void onJoin(Holdings fresh) {
    holdings = fresh;
    forwarder.receive(this::resolve);
  }

  public void resolve(Demand demand) {
    if (!demand.sink.isWanted()) {
      demand.sink.fail(SqlException.cancelled());
      return;
    }
    Holdings held = holdings;
    if (held == null || !demand.floor.proved() || !held.isIn(demand.floor.history())) {
      forwarder.toHome(demand, demand.sink);
      return;
    }
    Frontier frontier = held.log.frontier();
    Lookup lookup = localRuns.lookUp(held, frontier, demand);
    if (lookup != null && lookup.settles(demand)) {
      lookup.deliverKept(demand);
      return;
    }
    boolean logIsBehind = demand.floor.ts() > frontier.ts();
    if (logIsBehind && !demand.hasWaitedForLog) {
      demand.hasWaitedForLog = true;
      if (logWait.park(demand.floor.ts(), () -> resume(demand))) {
        return;
      }
    }
    if (lookup == null) {
      forwarder.toHome(demand, demand.sink);
      return;
    }
    List<Gap> gaps = holdsRows && !logIsBehind ? run(lookup, demand) : List.of();
    if (gaps == null) {
      return;
    }
    if (held.isInColdSite()) {
      // Asking around would only take both nodes' threads from the rows that are coming.
      demand.mayHop = false;
      gaps = List.of();
    }
    ProvenResult kept = lookup.kept();
    if (kept != null && lookup.satisfies(demand)) {
      if (!refills.isRunning(lookup.key())) {
        refills.refill(
            held, lookup.query(), lookup.key(), demand.refillAfter(kept.throughTs()), gaps);
      }
      lookup.deliverKept(demand);
    } else if (!shed(held, demand)) {
      refills.refill(held, lookup.query(), lookup.key(), demand, gaps);
    }
  }

  /** A frame may release thousands of reads, whose queries would delay the next frame. */
  private void resume(Demand demand) {
    Holdings held = holdings;
    if (held == null || demand.floor.ts() > held.log.frontier().ts() || !demand.sink.handBack()) {
      resolve(demand);
    }
  }

  /** Null once the read is answered, or with a worker. Otherwise it gives the rows to gather. */
  private @Nullable List<Gap> run(Lookup lookup, Demand demand) {
    List<Gap> met = demand.metGaps;
    if (met != null) {
      demand.metGaps = null;
      return met;
    }
    BooleanSupplier wantsGaps =
        () ->
            !lookup.held().isInColdSite()
                && refills.wouldGather(lookup.held(), lookup.query(), lookup.key(), demand);
    if (diskRuns != null && lookup.held().needsDisk() && diskRuns.keepsUp()) {
      runWithDisk(diskRuns, lookup, demand, wantsGaps);
      return null;
    }
    Attempt attempt =
        heavyShapes.isHeavy(demand.call)
            ? new Attempt.TooLong()
            : localRuns.runBriefly(lookup, demand, wantsGaps);
    if (attempt instanceof Attempt.Lacking lacking) {
      return lacking.gaps();
    }
    if (!demand.conclude(attempt)) {
      heavyRuns.run(lookup, demand, wantsGaps.getAsBoolean());
    }
    return null;
  }

  /** Nobody waits for the disk who could have a closed result meanwhile. */
  private static void runWithDisk(
      WorkerRuns runs, Lookup lookup, Demand demand, BooleanSupplier wantsGaps) {
    ProvenResult kept = lookup.kept();
    if (kept == null || !lookup.satisfies(demand)) {
      runs.run(lookup, demand, wantsGaps.getAsBoolean());
      return;
    }
    if (!runs.isRunning(lookup.key())) {
      runs.run(lookup, demand.refillAfter(kept.throughTs()), wantsGaps.getAsBoolean());
    }
    lookup.deliverKept(demand);
  }

  /**
   * Refuses a client's read that would have to leave an overloaded node. Passing one on costs
   * several times what an answer from here does, and one that has been elsewhere is already paid
   * for.
   */
  private boolean shed(Holdings held, Demand demand) {
    boolean sheds =
        demand.source == Source.NODE
            && refills.waiting() >= FEW_REFILLS
            && delay.isStandingBeyond(
                held.isWarming() ? WARMING_LATE_NANOS : ThreadDelay.LATE_NANOS);
    if (sheds) {
      demand.sink.fail(
          new SqlException(SqlState.OVERLOADED, "this node has more reads than it can pass on"));
    }
    return sheds;
  }
}
