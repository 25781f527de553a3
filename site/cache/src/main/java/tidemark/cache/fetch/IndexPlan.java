package tidemark.cache.fetch;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.cache.placement.Blocks;
import tidemark.cache.placement.Share;
import tidemark.core.KeyRange;
import tidemark.core.Scheduler;
import tidemark.origin.Extract;
import tidemark.rows.HeldIndex;

/** What is known and decided about one index. */
final class IndexPlan {
  /** Reads that a large index needs before it is fetched ahead, so that a one-off costs nothing. */
  static final int MIN_USES = 8;

  /** What a page takes in memory, for each byte of its rows. */
  private static final double PAGE_OVERHEAD = 1.15;

  private static final long SMALL_BYTES = 1 << 20;

  /** A primary index of which nothing has come for so long is not waited for. */
  private static final long STALL_NANOS = 3 * Scheduler.SECONDS;

  private static final int PROGRESS_STEPS = 1_000;

  final HeldIndex held;
  @Nullable Blocks blocks;
  Share share = Share.NONE;
  boolean excluded;
  boolean pinned;

  /** Whether its share belongs in memory. If not it is on the disk, and only hot rows come in. */
  boolean inMemory = true;

  /** Whether the disk has any of its rows. */
  boolean isOnDisk;

  /** Whether it is worth room that would otherwise be unused, though it has not been read. */
  boolean isExpected;

  /** Its table's primary index, if the rows are to be taken from there and only keys fetched. */
  @Nullable IndexPlan rowSource;

  /**
   * Whether neighbours turn out to have the blocks that this node owns, and those that they own.
   */
  final FailureBackoff backedUp = new FailureBackoff();

  final FailureBackoff atOwners = new FailureBackoff();

  /** Whether neighbours turn out to have all the ranges that a query lacks, when those are many. */
  final FailureBackoff gathered = new FailureBackoff();

  /** The hashes of the blocks that have an {@link BlockFetch}, so that none is asked for twice. */
  final Set<Long> underWay = new HashSet<>();

  /** Whether the rows of one first column have proved too many to fetch together. */
  boolean hasLargeGroups;

  /** How far {@link FetchAhead} has come, and in which of its rounds. */
  int nextBlock;

  int round;

  long uses;
  double heat;

  /** When to ask for the layout again, if the index has changed since that timestamp. */
  long layoutDueNanos;

  long layoutTs;
  long layoutAskedTs;

  /** Whether the rows of fetched keys turn out to be held. */
  private final FailureBackoff rowsFound = new FailureBackoff();

  private long mostBytes;
  private long progressNanos;

  IndexPlan(HeldIndex held) {
    this.held = held;
  }

  boolean awaitsLayout() {
    return blocks == null && !excluded && (pinned || uses >= MIN_USES);
  }

  /** Whether it has earned a share. */
  boolean isWanted() {
    return blocks != null
        && !excluded
        && (pinned || uses >= MIN_USES || (uses > 0 && size() < SMALL_BYTES));
  }

  long size() {
    return blocks == null ? 0 : (long) (PAGE_OVERHEAD * blocks.layout().bytes()) + 1024;
  }

  /** What is being held counts double, so that two indexes of like worth do not take turns. */
  double worth() {
    return pinned ? Double.MAX_VALUE : heat * (1 + share.fraction()) / size();
  }

  /** Tells whether that is a change. */
  boolean setShare(Share next, long nowNanos) {
    boolean changes = !share.equals(next);
    share = next;
    progressNanos = changes ? nowNanos : progressNanos;
    return changes;
  }

  /**
   * Whether it lacks most of its rows, and will soon be able to take them from the primary index.
   */
  boolean awaitsPrimary(long nowNanos) {
    return rowSource != null
        && !rowSource.held.isWhole()
        && held.bytes() < size() / 2
        && nowNanos - rowSource.progressNanos < STALL_NANOS;
  }

  /** Has the round go over it again, if it has been through and nothing more is coming. */
  void maybeRevisit() {
    if (blocks != null && nextBlock >= blocks.count() && underWay.isEmpty()) {
      nextBlock = 0;
    }
  }

  Extract.Order order(KeyRange range) {
    boolean keysWillDo = rowSource != null && rowSource.held.isWhole() && rowsFound.isWorthTrying();
    return new Extract.Order(range, keysWillDo ? Extract.Content.KEYS : Extract.Content.ROWS);
  }

  void onOutcome(RowFetcher.Outcome outcome) {
    if (outcome.order().content() == Extract.Content.KEYS && outcome.wasSent()) {
      rowsFound.record(outcome.rest() != null);
    }
  }

  /**
   * Only a new high while blocks are coming counts, or an index that keeps losing pages, or gaining
   * rows by inserts, would be waited for without end.
   */
  void noteProgress(long nowNanos) {
    if (blocks == null
        || (!underWay.isEmpty() && held.bytes() > mostBytes + size() / PROGRESS_STEPS)) {
      mostBytes = held.bytes();
      progressNanos = nowNanos;
    }
  }
}
