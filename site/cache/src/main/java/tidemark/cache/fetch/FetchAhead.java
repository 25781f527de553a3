package tidemark.cache.fetch;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import tidemark.cache.placement.Blocks;
import tidemark.core.KeyRange;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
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

  private static final int MAX_QUEUED = 128;

  /** A cold site's nodes go round side by side, and an owner has a block about this much later. */
  private static final long OWNER_DELAY_NANOS = 400 * Scheduler.MILLIS;

  private static final int MAX_AWAITED = 16_384;

  /** A gap that its owner should have by some time. */
  private record Awaited(BlockFetch blockFetch, KeyRange gap, long dueNanos) {}

  private final CacheParts parts;
  private final HeldRows rows;
  private final Stock stock;
  private final HoldingPlan plan;
  private final RowFetcher fetcher;
  private final BooleanSupplier isInColdSite;
  private final HomeErrands fromHome;

  private final ArrayDeque<Awaited> awaited = new ArrayDeque<>();

  private List<IndexPlan> route = List.of();
  private int position;

  /** Whether an index before that position waits for its primary one. */
  private boolean hasPassedOver;

  private int lookedAtIndex;
  private int lookedAtBlock;
  private int round = 1;
  private int busyThroughRound;
  private int gapsSeenInRound;
  private int planVersion;
  private int neighbourRequests;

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
    this.fromHome = new HomeErrands(parts, stock, fetcher, () -> round, this::wake);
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

    advance(fetching ? Long.MAX_VALUE : parts.scheduler().nowNanos() + QUIET_STEP_NANOS);
    fromHome.send(/* evenIfFew= */ true);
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
      if (lookedAtBlock >= blocks.count() || index.held.isWhole() || awaitsPrimary(index)) {
        lookedAtIndex = (lookedAtIndex + 1) % position;
        lookedAtBlock = 0;
      } else if (fromHome.queued() >= 2 * MAX_QUEUED) {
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
    return fromHome.awaitsReplies() && index.backedUp.areBad();
  }

  /** One that the disk has is loaded from there, and need not wait. */
  private boolean awaitsPrimary(IndexPlan index) {
    return !index.isOnDisk && index.awaitsPrimary(parts.scheduler().nowNanos());
  }

  @SuppressWarnings("ReferenceEquality") // The plan makes a new list each time that it sorts.
  private void advance(long untilNanos) {
    rows.takeWork();
    if (route != plan.planned()) {
      route = plan.planned();
      position = 0;
    }
    if (hasPassedOver) {
      hasPassedOver = false;
      position = 0;
    }
    while (workLeft > 0
        && copiesLeft > 0
        && !stock.isBusy()
        && fromHome.queued() < MAX_QUEUED
        && parts.scheduler().nowNanos() < untilNanos) {
      if (position >= route.size()) {
        if (!hasPassedOver) {
          position = 0;
          round++;
        }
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
      } else if (awaitsPrimary(index)) {
        gapsSeenInRound = round;
        hasPassedOver = true;
        Objects.requireNonNull(index.rowSource).maybeRevisit();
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
    KeyRange gap = stock.gap(index, blocks.range(number), round);
    if (gap == null || stock.isCrowded(index.held.id())) {
      return;
    }
    gapsSeenInRound = round;
    if (index.underWay.contains(hash)) {
      return;
    }
    if (stock.copyAcross(index, hash, gap, round, this::wake)) {
      copiesLeft--;
      return;
    }
    // In a cold site nobody has anything, and waiting to hear so would hold up every block.
    boolean owned = parts.placement().owner(hash) == null;
    FailureBackoff backoff = owned ? index.backedUp : index.atOwners;
    Peer neighbour = parts.placement().source(hash);
    // A copy only saves a hop, and must not hold up a block that the whole site lacks.
    boolean mayAsk = mayAskNeighbour() && (owned || !isBringing(index));
    boolean isMoving = !Objects.equals(neighbour, parts.placement().bestNeighbour(hash));
    if (neighbour != null && mayAsk && (isMoving || backoff.isWorthTrying())) {
      askNeighbour(neighbour, new BlockFetch(index, hash), gap, backoff);
    } else if (owned) {
      fromHome.add(new BlockFetch(index, hash), gap);
    } else if (areRowsComing()) {
      await(new BlockFetch(index, hash), gap);
    }
  }

  /** Whether an owner that lacks a block is likely to be waiting for it. */
  private boolean areRowsComing() {
    return fromHome.awaitsReplies() || isInColdSite.getAsBoolean();
  }

  private void await(BlockFetch blockFetch, KeyRange gap) {
    if (awaited.size() < MAX_AWAITED && plan.includes(blockFetch.index, blockFetch.blockHash)) {
      awaited.addLast(
          new Awaited(blockFetch, gap, parts.scheduler().nowNanos() + OWNER_DELAY_NANOS));
    } else {
      blockFetch.onPiece(0);
    }
  }

  private void askOwner(Awaited piece) {
    Peer owner = parts.placement().owner(piece.blockFetch.blockHash);
    if (owner == null || stock.isCrowded(piece.gap.indexId())) {
      piece.blockFetch.onPiece(0);
    } else {
      // This says nothing of the odds for a block that is asked for at once.
      askNeighbour(owner, piece.blockFetch, piece.gap, new FailureBackoff());
    }
  }

  private void askNeighbour(
      Peer neighbour, BlockFetch blockFetch, KeyRange gap, FailureBackoff backoff) {
    neighbourRequests++;
    copiesLeft -= NEIGHBOUR_COPY_COST;
    fetcher.aheadFromNeighbour(
        neighbour,
        blockFetch.index.order(gap),
        round,
        outcome -> {
          neighbourRequests--;
          blockFetch.index.onOutcome(outcome);
          List<KeyRange> rest = outcome.rest();
          backoff.record(rest != null);
          if (rest == null) {
            onRefusal(neighbour, blockFetch, gap);
            return;
          }
          wake();
          List<KeyRange> gaps = stock.gapsOf(blockFetch.index, rest, round);
          blockFetch.onPiece(gaps.size());
          if (gaps.size() == 1) {
            askNeighbour(neighbour, blockFetch, gaps.getFirst(), backoff);
          } else {
            // Home has cut these for the owner, which is fetching them side by side.
            gaps.forEach(
                piece ->
                    awaited.addFirst(new Awaited(blockFetch, piece, parts.scheduler().nowNanos())));
          }
        });
  }

  private void onRefusal(Peer neighbour, BlockFetch blockFetch, KeyRange gap) {
    Peer owner = parts.placement().owner(blockFetch.blockHash);
    if (owner == null) {
      fromHome.add(blockFetch, gap);
    } else if (!owner.equals(neighbour) || areRowsComing()) {
      await(blockFetch, gap);
    } else {
      blockFetch.onPiece(0);
    }
  }
}
