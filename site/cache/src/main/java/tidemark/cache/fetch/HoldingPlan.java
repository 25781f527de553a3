package tidemark.cache.fetch;

import static tidemark.cache.fetch.IndexPlan.MIN_USES;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.cache.placement.Blocks;
import tidemark.cache.placement.Placement;
import tidemark.cache.placement.Share;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Scheduler;
import tidemark.disk.DiskTier;
import tidemark.log.LogPoint;
import tidemark.net.Peer;
import tidemark.origin.Layout;
import tidemark.protocol.BusyIndex;
import tidemark.results.LogView;
import tidemark.rows.HeldIndex;
import tidemark.rows.HeldRows;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Table;

/** Watches which indexes are read, learns their layouts, and decides what to fetch ahead. */
public final class HoldingPlan {
  private static final int SAMPLED_BLOCKS = 128;
  private static final double NEARLY_ALL = 0.97;

  /** How far a layout's size may be above what its index takes. */
  private static final double SIZE_ERROR = 1.15;

  /**
   * Once so many indexes have been read, the small ones that have not are expected to be, as where
   * each tenant has tables of its own. Waiting for the first read of each would take minutes.
   */
  private static final int MANY_INDEXES = 64;

  /** An index is small, in that sense, up to this part of the memory for rows. */
  private static final int SMALL_PARTS = 256;

  /** Keeps planning to a small part of the thread's time, however many indexes there are. */
  private static final long PERIOD_PER_INDEX_NANOS = 50_000;

  private static final double HEAT_HALF_LIFE_NANOS = 60.0 * Scheduler.SECONDS;

  /** An index that is read steadily has the heat of so many seconds. */
  private static final double HEAT_SECONDS = HEAT_HALF_LIFE_NANOS / Scheduler.SECONDS / Math.log(2);

  private static final long FORMING_NANOS = Scheduler.SECONDS;

  private final CacheParts parts;
  private final Scheduler scheduler;
  private final LayoutRequests layouts;
  private final Placement placement;
  private final CacheSettings settings;
  private final @Nullable DiskTier disk;
  private final LogView log;
  private final HeldRows rows;
  private final Map<Integer, IndexPlan> plans = new LinkedHashMap<>();
  private List<IndexPlan> planned = List.of();
  private final Set<IndexPlan> awaitingLayouts = new HashSet<>();
  private final DiskRoom diskRoom = new DiskRoom();
  private double measuredPart;
  private double coveredPart = 1;
  private long expectedVersion = -1;
  private boolean expectsAll;
  private boolean diskHasRows;
  private boolean diskHasMore;
  private long updatedNanos;
  private long formedNanos;
  private int version;
  private boolean fitsInMemory = true;
  private boolean countsOnDisk;

  HoldingPlan(CacheParts parts, LogView log, HeldRows rows) {
    this.scheduler = parts.scheduler();
    this.parts = parts;
    this.layouts = new LayoutRequests(parts, log, this::adopt);
    this.placement = parts.placement();
    this.settings = parts.settings();
    this.disk = parts.disk();
    this.countsOnDisk = disk != null;
    this.log = log;
    this.rows = rows;
    this.updatedNanos = scheduler.nowNanos();
  }

  @Nullable IndexPlan of(int indexId) {
    return plans.get(indexId);
  }

  /** The indexes with a share, the most worthwhile first. */
  List<IndexPlan> planned() {
    return planned;
  }

  /** The disk, if the plan counts on it. */
  @Nullable DiskTier disk() {
    return countsOnDisk ? disk : null;
  }

  /** Whether a block belongs on this node. */
  boolean includes(IndexPlan index, long blockHash) {
    return index.share.hasRoomFor(blockHash)
        && placement.ranksWithin(index.share.copies(), blockHash);
  }

  /** How much of what is planned is where it belongs, going by a sample of the blocks. */
  double heldPart() {
    double wanted = 0;
    double held = 0;
    for (IndexPlan index : planned) {
      double bytes = index.share.bytesOf(index.size(), placement.size());
      wanted += bytes;
      held += bytes * heldPart(index);
    }
    // An index of unknown size may be most of what is needed.
    return wanted == 0 || awaitsLayouts() ? 0 : held / wanted;
  }

  private double heldPart(IndexPlan index) {
    if (index.inMemory && index.held.isWhole()) {
      return 1;
    }
    Blocks blocks = Objects.requireNonNull(index.blocks);
    int stride = Math.ceilDiv(blocks.count(), SAMPLED_BLOCKS);
    int wanted = 0;
    double held = 0;
    for (int block = blocks.count() - 1; block >= 0; block -= stride) {
      long hash = blocks.hash(block);
      if (includes(index, hash)) {
        wanted++;
        held += isThere(index, blocks.range(block)) && !index.underWay.contains(hash) ? 1 : 0;
      }
    }
    double ofBlocks = wanted == 0 ? 1 : held / wanted;
    if (!index.inMemory || !index.share.equals(Share.ALL)) {
      return ofBlocks;
    }
    // One block may be most of an index.
    double ofBytes = Math.min(1, (double) index.held.bytes() / index.size());
    return Math.clamp(ofBlocks, ofBytes / SIZE_ERROR, ofBytes * SIZE_ERROR);
  }

  /** Whether a block's start is where it belongs. */
  boolean isThere(IndexPlan index, KeyRange block) {
    return index.inMemory
        ? rows.holdsStartOf(block)
        : disk != null && disk.isCurrent() && disk.holdsStartOf(block);
  }

  boolean awaitsLayouts() {
    return !awaitingLayouts.isEmpty();
  }

  /** As of the last {@link #update}. */
  boolean diskHasRows() {
    return diskHasRows;
  }

  /** Whether it had rows, then, of an index that does not belong in memory. */
  boolean diskHasMore() {
    return diskHasMore;
  }

  /** Whether the first layouts are still coming. One would queue behind a lesser index's rows. */
  boolean isForming() {
    return scheduler.nowNanos() < formedNanos && awaitsLayouts();
  }

  /** Samples again, unless nothing can be missing. */
  void measure(boolean hasAll) {
    measuredPart = hasAll && !planned.isEmpty() && !awaitsLayouts() ? 1 : heldPart();
  }

  /** The same as at the last {@link #measure}. */
  double measuredPart() {
    return measuredPart;
  }

  /** Whether some of its rows are planned on fewer than all of the site's nodes. */
  public boolean isDivided() {
    return planned.stream().anyMatch(index -> index.share.copies() < placement.size());
  }

  /** Whether it is to hold the same blocks whoever its neighbours are. */
  boolean holdsEveryBlock() {
    return planned.stream().allMatch(index -> index.share.equals(Share.ALL));
  }

  /** See {@link RoomDivision#coveredPart}. */
  double coveredPart() {
    return coveredPart;
  }

  boolean fitsInMemory() {
    return fitsInMemory;
  }

  /** Whether an index has a share, which belongs in memory. */
  boolean isInMemory(int indexId) {
    IndexPlan plan = plans.get(indexId);
    return plan != null && plan.inMemory && plan.share.fraction() > 0;
  }

  /** Changes whenever a share or a layout does. */
  int version() {
    return version;
  }

  /**
   * What decides the owner of a range: its first block, or until that is known its first column.
   */
  long placementHash(KeyRange range) {
    IndexPlan plan = plans.get(range.indexId());
    byte[] low = range.low();
    return plan != null && plan.blocks != null && plan.share.fraction() > 0
        ? plan.blocks.hash(plan.blocks.blockOf(low))
        : Keys.hash(low, 0, Keys.firstColumnLength(low, 0, low.length));
  }

  /** The node that runs a query which starts from a range, or null if it is this one. */
  public @Nullable Peer runner(KeyRange first) {
    return placement.server(placementHash(first));
  }

  /** The neighbours that should hold a block, the one to ask first at the front. */
  List<Peer> holders(IndexPlan index, long blockHash) {
    if (!index.share.hasRoomFor(blockHash)) {
      return List.of();
    }
    boolean hasTwo = index.share.copies() > 1 || placement.isChanging();
    Peer second = hasTwo ? placement.serving().second(blockHash) : null;
    return Stream.of(placement.server(blockHash), second)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /** Tells whether it was time to. */
  boolean maybeUpdate() {
    boolean isDue = scheduler.nowNanos() - updatedNanos >= PERIOD_PER_INDEX_NANOS * plans.size();
    if (isDue) {
      update();
    }
    return isDue;
  }

  void update() {
    long nowNanos = scheduler.nowNanos();
    double decay = Math.pow(0.5, (nowNanos - updatedNanos) / HEAT_HALF_LIFE_NANOS);
    updatedNanos = nowNanos;
    Catalog catalog = log.catalog();
    for (String name : new TreeSet<>(settings.pinnedTables())) {
      Table table = catalog.table(name);
      if (table != null) {
        table.indexes().forEach(index -> rows.index(index.id()));
      }
    }
    if (expectsAll && expectedVersion != catalog.version()) {
      expectedVersion = catalog.version();
      catalog.tables().forEach(table -> table.indexes().forEach(index -> rows.index(index.id())));
    }
    Set<Integer> onDisk = onDisk();
    onDisk.forEach(rows::index);
    rows.retainIndexes(id -> catalog.tableOfIndex(id) != null);
    plans.keySet().removeIf(id -> catalog.tableOfIndex(id) == null);
    int used = 0;
    for (HeldIndex held : rows.indexes()) {
      Table table = catalog.tableOfIndex(held.id());
      if (table == null) {
        // A read under an earlier catalog has just asked for it again. It is empty.
        continue;
      }
      IndexPlan plan = planOf(held.id());
      plan.pinned = settings.pinnedTables().contains(table.name());
      plan.excluded = settings.excludedTables().contains(table.name());
      long uses = held.takeUses();
      plan.isOnDisk = onDisk.contains(held.id());
      // The disk also has what was fetched only for being expected.
      plan.uses = Math.max(plan.uses + uses, plan.isOnDisk && plan.blocks == null ? MIN_USES : 0);
      plan.heat = plan.heat * decay + (double) uses;
      plan.isExpected = expectsAll && plan.size() <= settings.settledRowBytes() / SMALL_PARTS;
      plan.noteProgress(nowNanos);
      used += plan.uses > 0 ? 1 : 0;
    }
    expectsAll = used >= MANY_INDEXES;
    expectRowSources(catalog);
    askLayouts();
    divideRoom();
    diskHasRows = !onDisk.isEmpty();
    diskHasMore = !onDisk.stream().allMatch(this::isInMemory);
  }

  private Set<Integer> onDisk() {
    return disk == null ? Set.of() : new LinkedHashSet<>(disk.indexes());
  }

  /** Home sends a primary index and another's keys for a fraction of what looking up rows costs. */
  private void expectRowSources(Catalog catalog) {
    for (IndexPlan plan : List.copyOf(plans.values())) {
      boolean needsSource =
          plan.blocks != null
              && plan.blocks.layout().isIndirect()
              && plan.isWanted()
              && plan.size() >= settings.leastBytesByKeys();
      Table table =
          needsSource || plan.awaitsLayout() ? catalog.tableOfIndex(plan.held.id()) : null;
      if (table != null) {
        IndexPlan primary = planOf(table.primaryKey().id());
        primary.isExpected |= needsSource;
        // In case it is needed, so that both layouts come together.
        layouts.consider(primary, log.changes().now(), updatedNanos);
      }
    }
  }

  private IndexPlan planOf(int indexId) {
    return plans.computeIfAbsent(indexId, id -> new IndexPlan(rows.index(id)));
  }

  private @Nullable IndexPlan primaryOf(IndexPlan plan) {
    Table table = log.catalog().tableOfIndex(plan.held.id());
    return table == null ? null : plans.get(table.primaryKey().id());
  }

  private void askLayouts() {
    LogPoint now = log.changes().now();
    awaitingLayouts.clear();
    for (IndexPlan plan : plans.values()) {
      if (plan.awaitsLayout()) {
        awaitingLayouts.add(plan);
      }
      if ((plan.pinned || plan.uses > 0 || plan.isExpected) && !plan.excluded) {
        layouts.consider(plan, now, updatedNanos);
      }
    }
    layouts.send();
  }

  private void adopt(IndexPlan plan, Layout layout) {
    Blocks blocks = new Blocks(layout);

    // Other blocks change nothing for a node that holds them all, and a round visits every page.
    boolean mayMove =
        plan.blocks == null
            || (plan.blocks.count() != blocks.count() && !plan.share.equals(Share.ALL));
    version += mayMove ? 1 : 0;
    plan.blocks = blocks;
    if (awaitingLayouts.remove(plan) && !awaitsLayouts() && plans.size() < MANY_INDEXES) {
      expectRowSources(log.catalog());
      divideRoom();
    }
  }

  /** The planned indexes that are still being read. */
  List<BusyIndex> busyIndexes() {
    return planned.stream()
        .filter(plan -> plan.heat >= MIN_USES)
        .map(plan -> new BusyIndex(plan.held.id(), (long) Math.ceil(plan.heat / HEAT_SECONDS)))
        .toList();
  }

  /**
   * Plans the indexes that sites read, or those of them that the disk has if it has any. Their heat
   * sets the order of fetching, and counts for only a second of this node's own reads.
   */
  void startWith(List<BusyIndex> busy) {
    formedNanos = scheduler.nowNanos() + FORMING_NANOS;
    Set<Integer> onDisk = onDisk();
    hear(
        busy.stream()
            .filter(index -> onDisk.isEmpty() ? planned.isEmpty() : onDisk.contains(index.id()))
            .map(
                index ->
                    new PlanGossip.Rumour(
                        index.id(), MIN_USES, (double) index.usesPerSecond(), null))
            .toList());
    update();
  }

  /** The indexes whose layout is known. */
  List<Integer> laidOut() {
    return plans.values().stream()
        .filter(plan -> plan.blocks != null)
        .map(plan -> plan.held.id())
        .toList();
  }

  /** What a neighbour should know, given the layouts that it already has. */
  List<PlanGossip.Rumour> rumours(Set<Integer> laidOutThere) {
    List<PlanGossip.Rumour> rumours = new ArrayList<>();
    for (IndexPlan plan : plans.values()) {
      if (plan.blocks != null) {
        Layout layout = laidOutThere.contains(plan.held.id()) ? null : plan.blocks.layout();
        rumours.add(new PlanGossip.Rumour(plan.held.id(), plan.uses, plan.heat, layout));
      }
    }
    return rumours;
  }

  /** Moves towards a neighbour's view, so that a site's nodes come to plan alike. */
  void hear(List<PlanGossip.Rumour> rumours) {
    for (PlanGossip.Rumour rumour : rumours) {
      if (log.catalog().tableOfIndex(rumour.indexId()) != null) {
        IndexPlan plan = planOf(rumour.indexId());
        plan.heat = plan.blocks == null ? rumour.heat() : (plan.heat + rumour.heat()) / 2;
        plan.uses = Math.max(plan.uses, rumour.uses());
        if (plan.blocks == null && rumour.layout() != null) {
          layouts.adopt(plan, rumour.layout());
        }
      }
    }
    if (plans.size() < MANY_INDEXES) {
      update();
    }
  }

  private void divideRoom() {
    boolean counted = countsOnDisk;
    countsOnDisk = disk != null && disk.isDependable();
    boolean wantsMore = coveredPart < 1 && (planned.isEmpty() || measuredPart > NEARLY_ALL);
    long diskBytes =
        disk != null && countsOnDisk ? diskRoom.estimate(disk, wantsMore, scheduler.nowNanos()) : 0;
    RoomDivision division = new RoomDivision(plans.values(), this::primaryOf, parts, diskBytes);
    version += counted != countsOnDisk || division.hasChanged() ? 1 : 0;
    planned = division.planned;
    fitsInMemory = division.fitsInMemory;
    coveredPart = division.coveredPart;
    if (disk != null && countsOnDisk && disk.isFull()) {
      plans.values().stream()
          .filter(plan -> plan.blocks != null && plan.share.fraction() == 0)
          .forEach(plan -> disk.drop(KeyRange.all(plan.held.id())));
    }
  }
}
