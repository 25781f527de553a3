package tidemark.cache.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.disk.DiskTier;
import tidemark.origin.History;
import tidemark.origin.Slice;
import tidemark.results.LogView;
import tidemark.rows.HeldRows;
import tidemark.rows.ReplyRoom;

/**
 * Where fetched rows are put: in memory, on the disk, or both, as the plan says. What one of the
 * two lacks and the other has is copied across, and so is not fetched again.
 */
final class Stock {
  /** Blocks on their way from the disk into memory. More would take the disk from the readers. */
  private static final int MAX_LOADS = 32;

  private static final double COLD_PART = 0.9;
  private static final int MAX_COPY_BYTES = 512 << 10;

  private final CacheParts parts;
  private final History history;
  private final LogView log;
  private final HeldRows rows;
  private final HoldingPlan plan;
  private int loads;

  Stock(CacheParts parts, History history, LogView log, HeldRows rows, HoldingPlan plan) {
    this.parts = parts;
    this.history = history;
    this.log = log;
    this.rows = rows;
    this.plan = plan;
  }

  /** Whether fetching ahead should wait, since the disk has yet to show or to take in its rows. */
  boolean isBusy() {
    DiskTier disk = plan.disk();
    return disk != null
        && (!disk.isCurrent()
            || loads >= MAX_LOADS
            || (disk.isBacklogged() && !plan.fitsInMemory()));
  }

  /** Whether it lacks so many rows that its reads go home, however prompt the log is. */
  boolean isCold() {
    return plan.measuredPart() < COLD_PART;
  }

  /** Whether there is no room for more of an index. */
  boolean isCrowded(int indexId) {
    DiskTier disk = plan.disk();
    return (plan.isInMemory(indexId) || disk == null)
        ? rows.bytes() >= parts.settings().crowdedRowBytes()
        : disk.isFull();
  }

  /** One range over all that a planned one lacks, since each is a read of the database; or null. */
  @Nullable KeyRange gap(IndexPlan index, KeyRange range, int round) {
    List<KeyRange> gaps = gaps(index, range, round);
    return gaps.isEmpty()
        ? null
        : new KeyRange(range.indexId(), gaps.getFirst().low(), gaps.getLast().high());
  }

  /** The same for each of several ranges that lacks anything. */
  List<KeyRange> gapsOf(IndexPlan index, List<KeyRange> ranges, int round) {
    return ranges.stream().map(range -> gap(index, range, round)).filter(Objects::nonNull).toList();
  }

  /** The parts of a planned block that memory lacks, or else those that the disk does. */
  private List<KeyRange> gaps(IndexPlan index, KeyRange block, int round) {
    List<KeyRange> gaps = index.inMemory ? index.held.gaps(block, round) : List.of();
    DiskTier disk = plan.disk();
    return !gaps.isEmpty() || disk == null || disk.isFull() ? gaps : disk.gaps(block);
  }

  /** Starts to fill a gap from this node's other copy. Returns false if there is none. */
  boolean copyAcross(
      IndexPlan index, long blockHash, KeyRange gap, int round, Runnable onProgress) {
    DiskTier disk = plan.disk();
    if (disk == null || !index.inMemory) {
      return false;
    }
    if (!rows.holdsStartOf(gap)) {
      if (disk.holdsStartOf(gap)) {
        load(disk, new BlockFetch(index, blockHash), gap, round, onProgress);
      }
      return disk.holdsStartOf(gap);
    }
    if (!disk.isBacklogged()) {
      rows.copy(List.of(gap), MAX_COPY_BYTES, /* countsAsUse= */ false).forEach(disk::keep);
    }
    onProgress.run();
    return true;
  }

  private void load(
      DiskTier disk, BlockFetch blockFetch, KeyRange gap, int round, Runnable onProgress) {
    loads++;
    disk.read(
        history.id(),
        List.of(gap),
        (stored, range) -> stored.read(range, false, MAX_COPY_BYTES),
        slices -> {
          loads--;
          KeyRange rest =
              slices.isEmpty() || !putInMemory(slices.getFirst(), round)
                  ? null
                  : new KeyRange(gap.indexId(), slices.getFirst().range().high(), gap.high());
          if (rest != null && rest.contains(rest.low()) && !isCrowded(gap.indexId())) {
            load(disk, blockFetch, rest, round, onProgress);
          } else {
            blockFetch.onPiece(0);
          }
          onProgress.run();
        });
  }

  /** Takes in rows that have come from elsewhere. Returns false if it could not. */
  boolean install(Slice slice, int round) {
    DiskTier disk = plan.disk();
    if (disk == null) {
      return putInMemory(slice, round);
    }
    if (round == HeldRows.UNPLANNED) {
      // Rows are fetched though the disk has their range only if it has holes there.
      if (disk.holdsStartOf(slice.range()) && !disk.isBacklogged()) {
        disk.keep(slice);
      }
      return putInMemory(slice, round);
    }
    if (!plan.isInMemory(slice.range().indexId())) {
      return disk.keep(slice);
    }
    boolean installed = putInMemory(slice, round);
    if (installed && !disk.isBacklogged() && !disk.isFull()) {
      // As the rows are now, so that the disk need not search the log for their changes as well.
      disk.keep(rows.current(slice));
    }
    return installed;
  }

  boolean putInMemory(Slice slice, int round) {
    return rows.bytes() < parts.settings().maxRowBytes()
        && log.catalog().tableOfIndex(slice.range().indexId()) != null
        && rows.install(slice, round);
  }

  boolean isOnlyOnDisk(KeyRange key) {
    DiskTier disk = plan.disk();
    return disk != null && disk.holdsStartOf(key) && !rows.holdsStartOf(key);
  }

  /** Frees the disk of a range that is not planned, if the room is needed. */
  void release(KeyRange range) {
    DiskTier disk = plan.disk();
    if (disk != null && disk.isFull()) {
      disk.drop(range);
    }
  }

  /** What is held of the start of each range, for a neighbour. */
  void copy(List<KeyRange> ranges, int maxBytesEach, boolean forRead, Consumer<List<Slice>> done) {
    DiskTier disk = plan.disk();
    List<KeyRange> fromMemory = new ArrayList<>();
    List<KeyRange> fromDisk = new ArrayList<>();
    for (KeyRange range : ranges) {
      (prefers(disk, range, forRead) ? fromDisk : fromMemory).add(range);
    }
    List<Slice> slices = new ArrayList<>(rows.copy(fromMemory, maxBytesEach, forRead));
    if (disk == null || fromDisk.isEmpty()) {
      done.accept(slices);
      return;
    }
    ReplyRoom room = new ReplyRoom();
    disk.read(
        history.id(),
        fromDisk,
        (stored, range) -> room.admit(() -> stored.read(range, false, maxBytesEach)),
        read -> {
          slices.addAll(read);
          done.accept(slices);
        });
  }

  /** Memory may have no more of a planned block than one hot page. */
  private boolean prefers(@Nullable DiskTier disk, KeyRange range, boolean forRead) {
    return disk != null
        && disk.isCurrent()
        && disk.holdsStartOf(range)
        && !((forRead || plan.isInMemory(range.indexId())) && rows.holdsStartOf(range));
  }
}
