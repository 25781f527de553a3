package tidemark.cache.fetch;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Scheduler;
import tidemark.disk.DiskTier;
import tidemark.disk.ReadAhead;
import tidemark.log.EarlyLog;
import tidemark.log.Frame;
import tidemark.log.KeyChange;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.log.SchemaChange;
import tidemark.net.Peer;
import tidemark.origin.History;
import tidemark.origin.Slice;
import tidemark.protocol.Branch;
import tidemark.results.LogView;
import tidemark.results.ResultStore;
import tidemark.rows.HeldRows;
import tidemark.rows.StoredRows;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Table;

/**
 * All that a node has learned since it last joined the log, and the upkeep of it. A rejoin replaces
 * it whole. Any thread may read the log's frontier, the results and snapshots of the rows.
 */
public final class Holdings {
  private static final long BUSY_STEP_NANOS = 2 * Scheduler.MILLIS;
  private static final long IDLE_STEP_NANOS = 25 * Scheduler.MILLIS;
  private static final long PLAN_PERIOD_NANOS = 100 * Scheduler.MILLIS;
  private static final long IDLE_RESULT_PERIODS = 20 * Scheduler.SECONDS / PLAN_PERIOD_NANOS;
  private static final double WARM_PART = 0.995;
  private static final int EVICTION_PAGES = 4_000;
  private static final int BUSY_PAGES_PER_STEP = 16;
  private static final int MAX_BUSY_STEPS = 16;

  /** What a node does once it has its rows, while a warm neighbour can still take the clients. */
  public interface Preparation {
    void run(Holdings held, Peer neighbour, Runnable done);
  }

  public final History history;

  /** Where the node joined. It labels nothing lower. */
  public final long recoveredTs;

  public final LogView log;
  public final EarlyLog early;
  public final ResultStore results;
  public final HeldRows rows;
  public final HoldingPlan plan;
  public final DemandFetch demandFetch;

  /** One for each period of planning. In a mirror, timestamps tell nothing of time. */
  private final ArrayDeque<Long> recentWatermarks = new ArrayDeque<>();

  private final CacheParts parts;
  private final Branch branch;
  private final Stock stock;
  private final FetchAhead fetchAhead;
  private final StoredRows hotBlocks;
  private final HoleRefresh holeRefresh;
  private final PlanGossip gossip;
  private final Warmth warmth;
  private final Preparation preparation;
  private long stepDueNanos;
  private long plannedNanos;
  private long trimmedNanos;
  private long holesRefreshedNanos;
  private volatile boolean needsDisk = true;
  private boolean hadAll;
  private boolean hasSeenDisk;
  private boolean foundRowsOnDisk;
  private boolean isInColdSite;
  private boolean retired;
  private volatile boolean isWarming;

  public Holdings(
      CacheParts parts, History history, long ts, Catalog catalog, Preparation preparation) {
    this.preparation = preparation;
    CacheSettings settings = parts.settings();
    this.parts = parts;
    this.history = history;
    this.branch = parts.route().branch();
    this.recoveredTs = ts;
    this.log = new LogView(ts, catalog, settings.logBytes(), parts.scheduler()::nowNanos);
    this.early = new EarlyLog(ts);
    this.results = new ResultStore(settings.resultBytes(0));
    this.rows = new HeldRows(log.changes());
    this.plan = new HoldingPlan(parts, log, rows);
    this.stock = new Stock(parts, history, log, rows, plan);
    RowFetcher fetcher = new RowFetcher(parts, history, log, rows, stock, this::dropEverything);
    this.demandFetch = new DemandFetch(parts, plan, fetcher);
    this.fetchAhead = new FetchAhead(parts, rows, stock, plan, fetcher, this::isInColdSite);
    this.hotBlocks = parts.disk() == null ? StoredRows.NONE : parts.disk().inMemory(history.id());
    this.holeRefresh = new HoleRefresh(parts, rows, stock, plan, fetcher);
    this.warmth = new Warmth(parts);
    this.gossip = new PlanGossip(parts, history, plan);
    if (parts.disk() != null) {
      parts.disk().onJoin(history.id(), branch, log);
    }
    if (settings.holdRows()) {
      parts.scheduler().schedule(0, this::upkeep);
    }
  }

  public boolean isIn(UUID otherHistory) {
    return history.id().equals(otherHistory);
  }

  /** The last that its log is known to have. Any thread may ask. */
  public UUID epoch() {
    return branch.epochs().current();
  }

  /** Epochs that have begun since the node joined may have skipped it. Any thread may ask. */
  public boolean hasLost(long token) {
    return history.hasLost(token) || branch.epochs().skips(token);
  }

  /** Whether the disk can be read, and may have rows that memory has not. */
  public boolean needsDisk() {
    return needsDisk && parts.disk() != null && parts.disk().isCurrent();
  }

  /**
   * Lets a thread that may block read the disk. The rows are not ahead of any frontier that it gets
   * meanwhile.
   */
  public <T> T withDisk(Function<StoredRows, T> work) {
    try (ReadAhead reader = Objects.requireNonNull(parts.disk()).openForQuery(history.id())) {
      LookedUpRows watched = new LookedUpRows(reader);
      T outcome = work.apply(watched);
      List<Slice> slices = watched.worthKeeping();
      if (!slices.isEmpty()) {
        parts.scheduler().execute(() -> keep(slices));
      }
      return outcome;
    }
  }

  private void keep(List<Slice> slices) {
    // If some reads go home, memory is better spent on those than on sparing the disk.
    if (!retired && !plan.fitsInMemory() && plan.coveredPart() == 1) {
      slices.forEach(slice -> stock.putInMemory(slice, HeldRows.UNPLANNED));
    }
  }

  /** Those of the disk's rows that can be read without waiting. Any thread may ask. */
  public StoredRows hotBlocks() {
    return needsDisk ? hotBlocks : StoredRows.NONE;
  }

  /** Whether it lacks its rows while a neighbour has them. Any thread may ask. */
  public boolean isColderThanItsSite() {
    return warmth.defers();
  }

  /** Whether planned rows are still on their way. Any thread may ask. */
  public boolean isWarming() {
    return isWarming;
  }

  /** Whether its neighbours are fetching the same rows as it is, and so lack what it lacks. */
  public boolean isInColdSite() {
    return isInColdSite;
  }

  /** The part of the planned rows that is where it belongs, in memory or on the disk. */
  public double warmth() {
    return plan.heldPart();
  }

  public int plannedIndexes() {
    return plan.planned().size();
  }

  public int holes() {
    return holeRefresh.count();
  }

  public void apply(Frame frame) {
    long lastBulkTs = log.changes().lastBulkTs();
    long catalogVersion = log.catalog().version();
    if (log.apply(frame, rows::apply)) {
      results.clear();
    }
    early.onSealed(frame.closedTs());
    if (log.catalog().version() != catalogVersion && parts.settings().holdRows()) {
      holdEmptyIndexes(frame);
    }
    if (parts.disk() != null) {
      parts.disk().onFrame(frame);
    }
    if (log.changes().lastBulkTs() != lastBulkTs) {
      fetchAhead.wake();
    }
  }

  /** A table that has been truncated needs no fetch: the log has all its rows. */
  private void holdEmptyIndexes(Frame frame) {
    for (LogRecord record : frame.records()) {
      if (record instanceof SchemaChange schema) {
        for (int id : schema.emptyIndexes()) {
          Table table = log.catalog().tableOfIndex(id);
          if (table != null && !parts.settings().excludedTables().contains(table.name())) {
            Slice nothing = new Slice(KeyRange.all(id), schema.commitTs() - 1, new byte[0]);
            rows.install(nothing, HeldRows.UNPLANNED);
          }
        }
      }
    }
  }

  public void repair(Frame repair) {
    if (parts.disk() != null) {
      parts.disk().onRepair(repair);
    }
    for (LogRecord record : repair.records()) {
      if (record instanceof RowChange change) {
        KeyChange.forEach(change, rows::repair);
      }
    }
  }

  public void onMembers() {
    if (!plan.holdsEveryBlock() || !fetchAhead.isSettled()) {
      fetchAhead.wake();
    }
  }

  public void dropEverything() {
    results.clear();
    rows.clear();
    fetchAhead.wake();
  }

  public void retire() {
    retired = true;
    dropEverything();
  }

  private void watchWarmth() {
    plan.measure(fetchAhead.hasAll());
    isWarming =
        plan.measuredPart() < WARM_PART && (!plan.planned().isEmpty() || plan.awaitsLayouts());
    isInColdSite = isWarming && stock.isCold() && !warmth.defers() && !plan.isDivided();
    if (warmth.isWarm()) {
      return;
    }
    if (plan.measuredPart() >= WARM_PART) {
      warmth.onWarm((neighbour, done) -> preparation.run(this, neighbour, done));
    } else {
      warmth.step(rows.bytes() + (parts.disk() == null ? 0 : parts.disk().bytes()));
    }
  }

  /** Left to fill the spare memory, they make the collector run three times as often. */
  private void dropDeadResults() {
    recentWatermarks.add(log.provenTs());
    if (recentWatermarks.size() > IDLE_RESULT_PERIODS) {
      results.dropSomeClosed(recentWatermarks.remove(), log.frontier());
    }
  }

  private void shareMemory(CacheSettings settings, @Nullable DiskTier disk) {
    long blockBytes = disk == null ? 0 : disk.memoryBytes();
    long pageBytes =
        plan.fitsInMemory() ? settings.settledRowBytes() : settings.rowBytesBeside(blockBytes);
    rows.evict(pageBytes, fetchAhead.keptRound(), EVICTION_PAGES);
    rows.evict(settings.overgrownRowBytes(), Integer.MAX_VALUE, EVICTION_PAGES);
    if (disk != null) {
      disk.setMemory(
          needsDisk
              ? settings.blockBytes(rows.bytes(), plan.coveredPart())
              : settings.leastBlockBytes());
    }
    log.changes().borrow(isWarming ? settings.warmingLogBytes(rows.bytes() + blockBytes) : 0);
    results.setBudget(
        settings.resultBytes(rows.bytes() + blockBytes + log.changes().borrowedBytes()));
  }

  private void upkeep() {
    if (retired) {
      return;
    }
    long nowNanos = parts.scheduler().nowNanos();
    CacheSettings settings = parts.settings();
    if (nowNanos - plannedNanos >= PLAN_PERIOD_NANOS) {
      plannedNanos = nowNanos;
      if (plan.maybeUpdate()) {
        watchWarmth();
      }
      dropDeadResults();
    }
    if (nowNanos - trimmedNanos >= Scheduler.SECONDS) {
      trimmedNanos = nowNanos;
      rows.trim();
    }
    if (nowNanos - holesRefreshedNanos >= IDLE_STEP_NANOS) {
      holesRefreshedNanos = nowNanos;
      holeRefresh.step();
    }
    gossip.maybeAsk();
    DiskTier disk = parts.disk();
    if (disk != null && disk.isCurrent()) {
      if (!hasSeenDisk) {
        hasSeenDisk = true;
        plan.update();
        foundRowsOnDisk = plan.diskHasRows();
      }
      // A disk that started empty is filled from memory, and has nothing that memory lacks.
      boolean trailsMemory =
          !foundRowsOnDisk && plan.measuredPart() < WARM_PART && plan.fitsInMemory();
      // A round that finds no gap must not turn it on: the loops' compiled code would be thrown
      // away.
      boolean hasAll = hadAll ? fetchAhead.isSettled() : fetchAhead.hasAll();
      hadAll = hasAll && !plan.diskHasMore();
      needsDisk = !trailsMemory && !hadAll && plan.diskHasRows();
    }
    long dueSteps = 1 + (nowNanos - stepDueNanos) / BUSY_STEP_NANOS;
    // Stale pages slow their readers, whose load is what makes this late.
    boolean pagesAreStale =
        rows.catchUpBusyPages(BUSY_PAGES_PER_STEP * Math.clamp(dueSteps, 1, MAX_BUSY_STEPS));
    fetchAhead.step(dueSteps);
    shareMemory(settings, disk);
    boolean busy =
        pagesAreStale || fetchAhead.isBusy() || rows.bytes() >= settings.crowdedRowBytes();
    boolean atRest =
        fetchAhead.isSettled()
            && !needsDisk()
            && holeRefresh.count() == 0
            && rows.bytes() <= settings.settledRowBytes();
    long delayNanos = busy ? BUSY_STEP_NANOS : atRest ? PLAN_PERIOD_NANOS : IDLE_STEP_NANOS;
    stepDueNanos = nowNanos + delayNanos;
    parts.scheduler().schedule(delayNanos, this::upkeep);
  }
}
