package tidemark.cache.fetch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.HoldingPlan.IndexPlan;
import tidemark.cache.placement.Blocks;
import tidemark.core.KeyRange;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.origin.Slice;
import tidemark.protocol.ReplicaTurns;
import tidemark.rows.HeldRows;

/**
 * Goes round the planned blocks and fetches what is missing, in small steps that leave the thread
 * to the readers. A block is asked of a neighbour first. Only its owner goes on to ask home, so it
 * crosses between sites once, and a node that restarts warms from its site. Each step goes on with
 * the most worthwhile index that the round has not finished.
 */
final class FetchAhead {
  private static final int BUSY_WORK = 400;
  private static final int IDLE_WORK = 200;

  /** After a whole round with nothing missing. What is known to make gaps calls {@link #wake}. */
  private static final int SETTLED_WORK = 10;

  /** Bounds a step that only repeats bulk changes, whose cost in cold code no count foretells. */
  private static final long QUIET_STEP_NANOS = Scheduler.MILLIS / 4;

  private static final int MAX_STRIDE = 32;
  private static final int MAX_NEIGHBOUR_REQUESTS = 16;

  /** In a cold site a neighbour is slow to answer, and has no quick reads that could be delayed. */
  private static final int MAX_COLD_NEIGHBOUR_REQUESTS = 128;

  private static final int SECOND_LOOKS_PER_STEP = 100;

  /** Blocks loaded from the disk in one step. Taking them in is about half of the step's time. */
  private static final int MAX_COPIES_PER_STEP = 14;

  /** A block from a neighbour counts as so many of those, since both nodes' threads work on it. */
  private static final int NEIGHBOUR_COPY_COST = 2;

  /**
   * The most ranges that a whole site keeps in flight to each replica, whatever its windows allow.
   */
  private static final int SITE_RANGES = 1024;

  private static final int MAX_HOME_REQUESTS = 256;

  private static final int RANGES_PER_REQUEST = 4;
  private static final int MAX_RANGE_BYTES = 192 << 10;
  private static final int MAX_QUEUED = 128;

  /** A cold site's nodes go round side by side, and an owner has a block about this much later. */
  private static final long OWNER_DELAY_NANOS = 600 * Scheduler.MILLIS;

  private static final int MAX_AWAITED = 16_384;

  /** A gap that its owner should have by some time. */
  private record Awaited(KeyRange gap, long hash, long dueNanos) {}

  private final CacheParts parts;
  private final HeldRows rows;
  private final Stock stock;
  private final HoldingPlan plan;
  private final RowFetcher fetcher;
  private final BooleanSupplier isInColdSite;
  private final ReplicaTurns replicas;
  private final ArrayDeque<KeyRange> forHome = new ArrayDeque<>();

  private final ArrayDeque<Awaited> awaited = new ArrayDeque<>();

  /** Where the gaps that are queued or in flight end, so that none is asked for twice. */
  private final Set<KeyRange> underWay = new HashSet<>();

  private List<IndexPlan> route = List.of();
  private int position;
  private int lookedAtIndex;
  private int lookedAtBlock;
  private int round = 1;
  private int busyThroughRound;
  private int gapsSeenInRound;
  private int planVersion;
  private int neighbourRequests;
  private int homeRequests;
  private int stride = 1;
  private int copiesLeft;
  private int workLeft;

  FetchAhead(
      CacheParts parts,
      HeldRows rows,
      Stock stock,
      HoldingPlan plan,
      RowFetcher fetcher,
      BooleanSupplier isInColdSite) {
    this.isInColdSite = isInColdSite;
    this.parts = parts;
    this.rows = rows;
    this.stock = stock;
    this.plan = plan;
    this.fetcher = fetcher;
    this.replicas =
        new ReplicaTurns(
            parts.scheduler(),
            parts.route().replicas(),
            Long.hashCode(parts.scheduler().nowNanos()));
  }

  /** Pages that were planned in this round or a later one are still wanted. */
  int keptRound() {
    return round - 1;
  }

  /** Whether there may be something to fetch, so that steps should come quickly. */
  boolean isBusy() {
    return round <= busyThroughRound;
  }

  /** Whether a whole round has found nothing missing. */
  boolean isSettled() {
    return gapsSeenInRound < round - 1;
  }

  /** Whether nothing has been found missing of the plan as it is now. */
  boolean hasAll() {
    return planVersion == plan.version() && !isBusy() && isSettled();
  }

  /** Something has changed that may have left gaps: go once all the way round, quickly. */
  void wake() {
    busyThroughRound = round + 1;
  }

  /**
   * Takes one step. While rows are missing it is a larger one for being late: an overloaded thread
   * comes round seldom, and only getting the rows will end its overload.
   *
   * @param periods how many steps were due since the last
   */
  void step(long periods) {
    boolean fetching = !isSettled();
    stride = fetching ? Math.clamp(periods, 1, MAX_STRIDE) : 1;
    if (planVersion != plan.version()) {
      planVersion = plan.version();
      wake();
    }
    copiesLeft = stride * MAX_COPIES_PER_STEP;
    int idleWork = fetching ? IDLE_WORK : SETTLED_WORK;
    workLeft = isBusy() ? stride * BUSY_WORK : idleWork;
    if (plan.isForming()) {
      return;
    }
    if (isInColdSite.getAsBoolean()) {
      lookBack();
    }
    int roundBefore = round;
    advance(fetching ? Long.MAX_VALUE : parts.scheduler().nowNanos() + QUIET_STEP_NANOS);
    sendHome(/* evenIfFew= */ homeRequests == 0 || round != roundBefore);
    askOwners();
  }

  /**
   * Goes over the indexes that the round has finished, for blocks whose fetch came to nothing. A
   * few of those send most joins home, and the next round is far off.
   */
  private void lookBack() {
    for (int i = 0;
        i < stride * SECOND_LOOKS_PER_STEP && position > 0 && copiesLeft > 0 && !stock.isBusy();
        i++) {
      IndexPlan index = route.get(lookedAtIndex % Math.min(position, route.size()));
      Blocks blocks = Objects.requireNonNull(index.blocks);
      if (lookedAtBlock >= blocks.count()) {
        lookedAtIndex = (lookedAtIndex + 1) % position;
        lookedAtBlock = 0;
      } else if (forHome.size() >= 2 * MAX_QUEUED) {
        return;
      } else if (!plan.isThere(index, blocks.range(lookedAtBlock++))) {
        visit(index, blocks, lookedAtBlock - 1);
      }
    }
  }

  private void askOwners() {
    while (!awaited.isEmpty()
        && awaited.getFirst().dueNanos <= parts.scheduler().nowNanos()
        && copiesLeft > 0
        && !stock.isBusy()
        && mayAskNeighbour()) {
      askOwner(awaited.removeFirst());
    }
  }

  private boolean mayAskNeighbour() {
    return neighbourRequests
        < Math.max(
            stride * MAX_NEIGHBOUR_REQUESTS,
            isInColdSite.getAsBoolean() ? MAX_COLD_NEIGHBOUR_REQUESTS : 0);
  }

  /** Whether the site is cold, so that this node's own blocks have to come from home. */
  private boolean isBringing(IndexPlan index) {
    return homeRequests > 0 && index.backedUp.areBad();
  }

  @SuppressWarnings("ReferenceEquality") // The plan makes a new list each time that it sorts.
  private void advance(long untilNanos) {
    rows.takeWork();
    if (route != plan.planned()) {
      route = plan.planned();
      position = 0;
    }
    while (workLeft > 0
        && copiesLeft > 0
        && !stock.isBusy()
        && forHome.size() < MAX_QUEUED
        && parts.scheduler().nowNanos() < untilNanos) {
      if (position >= route.size()) {
        position = 0;
        round++;
        workLeft = 0;
        return;
      }
      IndexPlan index = route.get(position);
      Blocks blocks = Objects.requireNonNull(index.blocks);
      if (index.round != round) {
        index.round = round;
        index.nextBlock = 0;
      }
      if (index.nextBlock >= blocks.count()) {
        position++;
      } else if (mayAskNeighbour() || isBringing(index)) {
        visit(index, blocks, index.nextBlock++);
        workLeft -= 1 + rows.takeWork();
      } else {
        return;
      }
    }
  }

  private void visit(IndexPlan index, Blocks blocks, int number) {
    long hash = blocks.hash(number);
    if (!index.share.hasRoomFor(hash)
        || !parts.placement().ranksWithin(index.share.copies(), hash)) {
      stock.release(blocks.range(number));
      return;
    }
    List<KeyRange> gaps = stock.gaps(index, blocks.range(number), round);
    if (gaps.isEmpty() || stock.isCrowded(index.held.id())) {
      return;
    }
    gapsSeenInRound = round;
    // One range over all the gaps: a block is small, and each range is a read of the database.
    KeyRange gap = new KeyRange(index.held.id(), gaps.getFirst().low(), gaps.getLast().high());
    if (underWay.contains(end(gap))) {
      return;
    }
    if (stock.copyAcross(index, gap, round, this::wake)) {
      copiesLeft--;
      return;
    }
    // In a cold site nobody has anything, and waiting to hear so would hold up every block.
    boolean owned = parts.placement().owner(hash) == null;
    Odds odds = owned ? index.backedUp : index.atOwners;
    Peer neighbour = parts.placement().source(hash);
    // A copy only saves a hop, and must not hold up a block that the whole site lacks.
    boolean mayAsk = mayAskNeighbour() && (owned || !isBringing(index));
    boolean isMoving = !Objects.equals(neighbour, parts.placement().bestNeighbour(hash));
    if (neighbour != null && mayAsk && (isMoving || odds.isWorthTrying())) {
      underWay.add(end(gap));
      askNeighbour(neighbour, gap, hash, odds);
    } else if (owned) {
      underWay.add(end(gap));
      forHome.addLast(gap);
    } else if (homeRequests > 0) {
      await(gap, hash);
    }
  }

  private void await(KeyRange gap, long hash) {
    if (awaited.size() < MAX_AWAITED) {
      underWay.add(end(gap));
      awaited.addLast(new Awaited(gap, hash, parts.scheduler().nowNanos() + OWNER_DELAY_NANOS));
    }
  }

  private void askOwner(Awaited block) {
    Peer owner = parts.placement().owner(block.hash);
    if (owner == null || stock.isCrowded(block.gap.indexId())) {
      underWay.remove(end(block.gap));
    } else {
      // This says nothing of the odds for a block that is asked for at once.
      askNeighbour(owner, block.gap, block.hash, new Odds());
    }
  }

  private void askNeighbour(Peer neighbour, KeyRange gap, long hash, Odds odds) {
    neighbourRequests++;
    copiesLeft -= NEIGHBOUR_COPY_COST;
    fetcher.fromNeighbour(
        neighbour,
        List.of(gap),
        round,
        installed -> {
          neighbourRequests--;
          odds.record(!installed.isEmpty());
          if (installed.isEmpty()) {
            onRefusal(neighbour, gap, hash);
            return;
          }
          wake();
          KeyRange rest = remainder(gap, installed.getFirst().range());
          if (rest == null) {
            underWay.remove(end(gap));
          } else {
            askNeighbour(neighbour, rest, hash, odds);
          }
        });
  }

  private void onRefusal(Peer neighbour, KeyRange gap, long hash) {
    Peer owner = parts.placement().owner(hash);
    if (owner == null) {
      forHome.addLast(gap);
      return;
    }
    underWay.remove(end(gap));
    // While rows come from home, the owner is likely to be waiting for this block.
    if (!owner.equals(neighbour) || homeRequests > 0) {
      await(gap, hash);
    }
  }

  private void sendHome(boolean evenIfFew) {
    int ownRanges = Math.ceilDiv(SITE_RANGES * replicas.count(), parts.placement().size());
    int perRequest = Math.min(RANGES_PER_REQUEST, Math.min(ownRanges, fetcher.planned.size()));
    int window = Math.min(MAX_HOME_REQUESTS, ownRanges / perRequest);
    while (homeRequests < window
        && fetcher.planned.room() >= perRequest
        && forHome.size() >= (evenIfFew ? 1 : perRequest)
        && !parts.home().isLinkDown()) {
      // Replicas that pace themselves apart leave much of a thin link idle, and crowd out reads.
      // The leader's network is for commits and the log.
      Peer replica =
          fetcher.isLinkFull()
              ? replicas.preferring(parts.home().reader())
              : replicas.next(parts.route().leader());
      if (replica == null) {
        return;
      }
      List<KeyRange> ranges = new ArrayList<>();
      while (ranges.size() < perRequest && !forHome.isEmpty()) {
        ranges.add(forHome.removeFirst());
      }
      homeRequests++;
      long askedNanos = parts.scheduler().nowNanos();
      fetcher.fromReplica(
          replica,
          ranges,
          MAX_RANGE_BYTES,
          round,
          installed -> {
            if (installed.isEmpty()) {
              replicas.rest(replica, askedNanos);
            }
            onHome(ranges, installed);
          });
    }
  }

  private void onHome(List<KeyRange> asked, List<Slice> installed) {
    homeRequests--;
    wake();
    for (KeyRange gap : asked) {
      KeyRange rest =
          installed.stream()
              .map(Slice::range)
              .filter(got -> got.indexId() == gap.indexId() && Arrays.equals(got.low(), gap.low()))
              .findFirst()
              .map(got -> remainder(gap, got))
              .orElse(null);
      if (rest == null || stock.isCrowded(gap.indexId())) {
        underWay.remove(end(gap));
      } else {
        forHome.addFirst(rest);
      }
    }
    sendHome(/* evenIfFew= */ false);
  }

  private static @Nullable KeyRange remainder(KeyRange gap, KeyRange got) {
    return Arrays.compareUnsigned(got.high(), gap.high()) < 0
        ? new KeyRange(gap.indexId(), got.high(), gap.high())
        : null;
  }

  private static KeyRange end(KeyRange gap) {
    return new KeyRange(gap.indexId(), gap.high(), gap.high());
  }
}
