package tidemark.cache.fetch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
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
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.disk.DiskTier;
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
  /** What a page takes in memory, for each byte of its rows. */
  private static final double PAGE_OVERHEAD = 1.15;

  /** Reads that a large index needs before it is fetched ahead, so that a one-off costs nothing. */
  private static final int MIN_USES = 8;

  /** The part of memory for whole indexes, when the rest is for hot rows from the disk. */
  private static final double SMALL_PART = 0.25;

  private static final int SAMPLED_BLOCKS = 128;
  private static final long SMALL_INDEX_BYTES = 1 << 20;
  private static final double HEAT_HALF_LIFE_NANOS = 60.0 * Scheduler.SECONDS;

  /** An index that is read steadily has the heat of so many seconds. */
  private static final double HEAT_SECONDS = HEAT_HALF_LIFE_NANOS / Scheduler.SECONDS / Math.log(2);

  private static final long FORMING_NANOS = Scheduler.SECONDS;
  private static final long MIN_LAYOUT_AGE_NANOS = 5 * Scheduler.SECONDS;
  private static final long LAYOUT_AGE_PER_BLOCK_NANOS = 10 * Scheduler.MILLIS;

  /** What is known and decided about one index. */
  static final class IndexPlan {
    final HeldIndex held;
    @Nullable Blocks blocks;
    Share share = Share.NONE;
    boolean excluded;

    /** Whether its share belongs in memory. If not it is on the disk, and only hot rows come in. */
    boolean inMemory = true;

    /** Whether the rows of one first column have proved too many to fetch together. */
    boolean hasLargeGroups;

    /**
     * Whether neighbours turn out to have the blocks that this node owns, and those that they own.
     */
    final Odds backedUp = new Odds();

    final Odds atOwners = new Odds();

    /**
     * Whether neighbours turn out to have all the ranges that a query lacks, when those are many.
     */
    final Odds gathered = new Odds();

    /** How far {@link FetchAhead} has come, and in which of its rounds. */
    int nextBlock;

    int round;

    private boolean pinned;
    private long uses;
    private double heat;
    private long layoutDueNanos;

    IndexPlan(HeldIndex held) {
      this.held = held;
    }

    private boolean awaitsLayout() {
      return blocks == null && !excluded && (pinned || uses >= MIN_USES);
    }

    private long size() {
      return blocks == null ? 0 : (long) (PAGE_OVERHEAD * blocks.layout().bytes()) + 1024;
    }

    /** What is being held counts double, so that two indexes of like worth do not take turns. */
    private double worth() {
      return pinned ? Double.MAX_VALUE : heat * (1 + share.fraction()) / size();
    }
  }

  private final Scheduler scheduler;
  private final SiteLayouts layouts;
  private final Placement placement;
  private final CacheSettings settings;
  private final @Nullable DiskTier disk;
  private final LogView log;
  private final HeldRows rows;
  private final Map<Integer, IndexPlan> plans = new LinkedHashMap<>();
  private List<IndexPlan> planned = List.of();
  private double measuredPart;
  private long updatedNanos;
  private long formedNanos;
  private int version;
  private boolean fitsInMemory = true;
  private boolean countsOnDisk;

  HoldingPlan(CacheParts parts, LogView log, HeldRows rows) {
    this.scheduler = parts.scheduler();
    this.layouts = new SiteLayouts(parts);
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
      Blocks blocks = Objects.requireNonNull(index.blocks);
      int stride = Math.ceilDiv(blocks.count(), SAMPLED_BLOCKS);
      double bytesEach = (double) index.size() * stride / blocks.count();
      for (int block = blocks.count() - 1; block >= 0; block -= stride) {
        if (includes(index, blocks.hash(block))) {
          wanted += bytesEach;
          held += isThere(index, blocks.range(block)) ? bytesEach : 0;
        }
      }
    }
    // An index of unknown size may be most of what is needed.
    return wanted == 0 || awaitsLayouts() ? 0 : held / wanted;
  }

  /** Whether a block's start is where it belongs. */
  boolean isThere(IndexPlan index, KeyRange block) {
    return index.inMemory
        ? rows.holdsStartOf(block)
        : disk != null && disk.isCurrent() && disk.holdsStartOf(block);
  }

  boolean awaitsLayouts() {
    return plans.values().stream().anyMatch(IndexPlan::awaitsLayout);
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
    List<Integer> onDisk = disk == null ? List.of() : disk.indexes();
    onDisk.forEach(rows::index);
    rows.retainIndexes(id -> catalog.tableOfIndex(id) != null);
    plans.keySet().removeIf(id -> catalog.tableOfIndex(id) == null);
    for (HeldIndex held : rows.indexes()) {
      Table table = catalog.tableOfIndex(held.id());
      if (table == null) {
        // A read under an earlier catalog has just asked for it again. It is empty.
        continue;
      }
      IndexPlan plan = plans.computeIfAbsent(held.id(), _ -> new IndexPlan(held));
      plan.pinned = settings.pinnedTables().contains(table.name());
      plan.excluded = settings.excludedTables().contains(table.name());
      long uses = held.takeUses();
      plan.uses = Math.max(plan.uses + uses, onDisk.contains(held.id()) ? MIN_USES : 0);
      plan.heat = plan.heat * decay + (double) uses;
      if ((plan.pinned || plan.uses > 0) && !plan.excluded && nowNanos >= plan.layoutDueNanos) {
        askLayout(plan);
      }
    }
    divideRoom();
  }

  private void askLayout(IndexPlan plan) {
    plan.layoutDueNanos = scheduler.nowNanos() + MIN_LAYOUT_AGE_NANOS;
    layouts.get(
        plan.held.id(),
        Reply.of(
            layout -> adopt(plan, layout),
            _ -> plan.layoutDueNanos = scheduler.nowNanos() + Scheduler.SECONDS));
  }

  private void adopt(IndexPlan plan, Layout layout) {
    Blocks blocks = new Blocks(layout);
    boolean isFirst = plan.blocks == null;
    // Other blocks change nothing for a node that holds them all, and a round visits every page.
    boolean mayMove =
        plan.blocks == null
            || (plan.blocks.count() != blocks.count() && !plan.share.equals(Share.ALL));
    version += mayMove ? 1 : 0;
    plan.blocks = blocks;
    if (isFirst && !awaitsLayouts()) {
      divideRoom();
    }
    plan.layoutDueNanos =
        scheduler.nowNanos() + MIN_LAYOUT_AGE_NANOS + LAYOUT_AGE_PER_BLOCK_NANOS * blocks.count();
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
    List<Integer> onDisk = disk == null ? List.of() : disk.indexes();
    hear(
        busy.stream()
            .filter(index -> onDisk.isEmpty() ? planned.isEmpty() : onDisk.contains(index.id()))
            .map(
                index ->
                    new PlanGossip.Rumour(
                        index.id(), MIN_USES, (double) index.usesPerSecond(), null))
            .toList());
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
        IndexPlan plan =
            plans.computeIfAbsent(rumour.indexId(), id -> new IndexPlan(rows.index(id)));
        plan.heat = plan.blocks == null ? rumour.heat() : (plan.heat + rumour.heat()) / 2;
        plan.uses = Math.max(plan.uses, rumour.uses());
        if (plan.blocks == null && rumour.layout() != null) {
          adopt(plan, rumour.layout());
        }
      }
    }
    update();
  }

  private void divideRoom() {
    List<IndexPlan> wanted =
        plans.values().stream()
            .filter(plan -> plan.blocks != null && !plan.excluded)
            .filter(plan -> plan.pinned || plan.uses >= MIN_USES || plan.size() < SMALL_INDEX_BYTES)
            .sorted(Comparator.comparingDouble(IndexPlan::worth).reversed())
            .toList();
    List<Long> sizes = wanted.stream().map(IndexPlan::size).toList();
    int nodes = placement.size();
    boolean counted = countsOnDisk;
    countsOnDisk = disk != null && disk.isDependable();
    version += counted == countsOnDisk ? 0 : 1;
    long diskBytes = disk != null && countsOnDisk ? disk.roomBytes() : 0;
    List<Share> shares =
        Share.divide(sizes, Math.max(diskBytes, settings.settledRowBytes()), nodes);
    for (int i = 0; i < wanted.size(); i++) {
      version += wanted.get(i).share.equals(shares.get(i)) ? 0 : 1;
      wanted.get(i).share = shares.get(i);
    }
    planned = wanted.stream().filter(plan -> plan.share.fraction() > 0).toList();
    divideMemory(diskBytes > settings.settledRowBytes(), nodes);
    if (disk != null && countsOnDisk && disk.isFull()) {
      plans.values().stream()
          .filter(plan -> plan.blocks != null && plan.share.fraction() == 0)
          .forEach(plan -> disk.drop(KeyRange.all(plan.held.id())));
    }
  }

  /** Memory takes all the shares if it can. If not, it takes pinned and small ones. */
  private void divideMemory(boolean sharesAreOfDisk, int nodes) {
    double room = (double) settings.settledRowBytes();
    fitsInMemory =
        !sharesAreOfDisk
            || planned.stream().mapToDouble(plan -> plan.share.bytesOf(plan.size(), nodes)).sum()
                <= room;
    double small = room * SMALL_PART;
    for (IndexPlan plan : planned) {
      double bytes = plan.share.bytesOf(plan.size(), nodes);
      boolean inMemory =
          fitsInMemory || (plan.pinned && bytes <= room) || bytes <= Math.min(small, room);
      if (inMemory) {
        room -= bytes;
        small -= plan.pinned ? 0 : bytes;
      }
      version += inMemory == plan.inMemory ? 0 : 1;
      plan.inMemory = inMemory;
    }
  }
}
