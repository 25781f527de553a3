package tidemark.postgres.mirror;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.postgres.connect.Link;
import tidemark.store.intake.CopiedRows;
import tidemark.store.intake.Delta;
import tidemark.store.intake.RowSorter;

/**
 * Copies many ranges of a large table's pages together: it reads them all, and then stores each
 * index in the order of its keys. The primary index goes first, since a seal finds a row's old
 * entries through that.
 *
 * <p>The keys that the stream touches meanwhile are held in memory, so a busy table has short
 * rounds. One that has too many all the same, or whose disk fails, is given up. Whatever it has
 * stored is right, and its ranges must be copied again.
 */
final class SortedRound {
  private static final Logger LOG = LoggerFactory.getLogger(SortedRound.class);

  /** A merge takes some 32 KB of memory for each, and one row. */
  private static final int MAX_RUNS = 600;

  /** Storing may take several times as long as reading did. */
  private static final int READING_PART_OF_WINDOW = 4;

  /** The store grows by about as much as the file has, before that goes. */
  private static final int PART_OF_FREE_DISK = 4;

  /** The copy of which it is a part. */
  interface Owner {
    /** Null if there is no other for this round. */
    @Nullable Selection nextRange(int taken);

    void storeUnsorted(Merge.Window window, List<Delta> pieces, boolean isLocked)
        throws SQLException, InterruptedException;

    void onSorted(long rows);

    void onStored(int ranges);

    void onGivenUp(List<Selection> ranges);
  }

  /** A short piece of work, which gives whether more may be left. */
  private interface Piece {
    boolean run(Link link) throws SQLException, InterruptedException;
  }

  private final Copier copier;
  private final MirroredTable table;
  private final Merge merge;
  private final PageReader reader;
  private final Owner owner;
  private final RowSorter sorter;
  private final Merge.Window window;
  private final long maxBytes;

  // Guarded by this.
  private final List<Selection> taken = new ArrayList<>();
  private final List<Selection> retried = new ArrayList<>();
  private CompletableFuture<Boolean> lastRowsStored = CompletableFuture.completedFuture(true);

  /** Throws {@link UncheckedIOException} if it can have no file. */
  SortedRound(Copier copier, MirroredTable table, PageReader reader, Path folder, Owner owner) {

    this.copier = copier;
    this.table = table;
    this.reader = reader;
    this.owner = owner;
    merge = table.merge();
    maxBytes =
        Math.min(MAX_RUNS * merge.runBytes(), folder.toFile().getUsableSpace() / PART_OF_FREE_DISK);
    RowSorter opened = new RowSorter(reader.table(), folder, merge.runBytes());
    sorter = opened;
    // Closing a large file takes seconds, which the sealer must not wait for.
    window =
        merge.open(
            () ->
                copier
                    .url
                    .machine()
                    .start(
                        "postgres-sorted",
                        () -> {
                          opened.close();
                          copier.sorters.release();
                        }));
  }

  void start() {
    inLanes(
        Copier.LANES,
        _ -> this::readRange,
        () -> copier.afterSeal(merge, /* isUrgent= */ true, this::storeIndexes));
  }

  private void storeIndexes() {
    int secondaries = reader.table().indexes().size() - 1;
    inLanes(Copier.LANES, _ -> _ -> storeRows(), () -> storeSecondaries(secondaries));
  }

  private void storeSecondaries(int last) {
    if (last <= 0) {
      end();
    } else {
      inLanes(
          Math.min(last, Copier.LANES),
          lane -> _ -> storeEntries(last - lane),
          () -> storeSecondaries(last - Copier.LANES));
    }
  }

  private boolean readRange(Link link) throws SQLException, InterruptedException {
    Selection range = nextRange();
    if (range == null) {
      return false;
    }
    try {
      PageReader.lock(link, range.leaf());
      owner.onSorted(reader.read(link, range, this::take));
    } catch (SQLException e) {
      synchronized (this) {
        retried.add(range);
      }
      throw e;
    }
    return true;
  }

  private synchronized @Nullable Selection nextRange() {
    if (!retried.isEmpty()) {
      return retried.removeLast();
    }
    boolean isFull = isSorterFull() || window.isFullBy(READING_PART_OF_WINDOW);
    Selection range = isFull && !taken.isEmpty() ? null : owner.nextRange(taken.size());
    if (range != null) {
      taken.add(range);
    }
    return range;
  }

  /**
   * Lanes work out the writes side by side, and store them in turn, so that storage's files do not
   * overlap.
   */
  private boolean storeRows() throws InterruptedException {
    CompletableFuture<Boolean> stored = new CompletableFuture<>();
    CompletableFuture<Boolean> turn;
    Delta rows;
    synchronized (this) {
      rows = sorter.nextRows();
      turn = lastRowsStored;
      lastRowsStored = stored;
    }
    try {
      if (rows != null) {
        merge.store(
            window,
            rows,
            delta -> {
              CopiedRows writes = CopiedRows.inPrimaryIndex(delta);
              turn.join();
              return writes;
            });
        copier.awaitRoom();
      }
    } finally {
      stored.complete(true);
    }
    return rows != null;
  }

  private boolean storeEntries(int index) throws InterruptedException {
    RowSorter.Entries entries = sorter.nextEntries(index);
    if (entries != null) {
      copier.awaitRoom();
      merge.store(window, entries);
    }
    return entries != null;
  }

  private synchronized void end() {
    boolean isStored = window.isOpen();
    window.close();
    if (isStored) {
      owner.onStored(taken.size());
    } else {
      owner.onGivenUp(taken);
    }
  }

  private void inLanes(int count, IntFunction<Piece> work, Runnable next) {
    AtomicInteger busy = new AtomicInteger(count);
    for (int lane = 0; lane < count; lane++) {
      repeat(
          work.apply(lane),
          () -> {
            if (busy.decrementAndGet() == 0) {
              next.run();
            }
          });
    }
  }

  private void repeat(Piece piece, Runnable next) {
    copier.schedule(
        merge,
        0,
        link -> {
          if (window.isOpen() && attempt(piece, link)) {
            repeat(piece, next);
          } else {
            next.run();
          }
        });
  }

  private boolean attempt(Piece piece, Link link) throws SQLException, InterruptedException {
    try {
      return piece.run(link);
    } catch (UncheckedIOException e) {
      giveUp(e);
      return false;
    }
  }

  private boolean isSorterFull() {
    return sorter.bytes() > maxBytes || sorter.longestRowsBytes() > merge.runBytes();
  }

  /** A range's pages can lead to any amount of long values, so it may not all fit. */
  private void take(List<Delta> pieces, boolean isLocked)
      throws SQLException, InterruptedException {
    int sorted = 0;
    while (sorted < pieces.size() && !isSorterFull()) {
      sort(pieces.get(sorted++));
    }
    if (sorted < pieces.size()) {
      owner.storeUnsorted(window, pieces.subList(sorted, pieces.size()), isLocked);
    }
  }

  /** It throws nothing, since the link may be in the middle of a statement. */
  private void sort(Delta piece) {
    try {
      sorter.add(piece);
    } catch (UncheckedIOException e) {
      giveUp(e);
    }
  }

  private void giveUp(UncheckedIOException why) {
    if (window.isOpen()) {
      LOG.warn("Cannot sort the rows of {} on the disk: {}", table.name(), why.getMessage());
      window.close();
    }
  }
}
