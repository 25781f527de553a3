package tidemark.postgres.mirror;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.connect.Link;
import tidemark.store.intake.CopiedRows;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

/**
 * The steps of one table's copy. It waits for {@link EarlierWriters}, then reads every page, a
 * range at a time, and lastly the rows that the stream has left incomplete. If those pile up, it
 * reads them in between.
 */
final class TableCopy {
  /** Few rows wait for their seal without a worker, or each small table would take a whole seal. */
  private static final int MAX_PARKED_BYTES = 64 << 10;

  /** Storage sorts less than this about as cheaply by itself. */
  private static final int MIN_SORTED_RUNS = 4;

  private static final long SORTER_POLL_NANOS = 100 * Scheduler.MILLIS;
  private static final long BACKLOG_POLL_NANOS = 100 * Scheduler.MILLIS;

  private final Copier copier;
  private final MirroredTable table;
  private final Intake intake;
  private final LongAdder copiedRows;
  private final Merge merge;
  private final PageReader reader;
  private final List<Leaf> leaves;
  private final EarlierWriters writers;

  // Guarded by this.
  private final ArrayDeque<Selection> unread = new ArrayDeque<>();
  private int ranges;
  private int readRanges;
  private long rows;
  private int maxRoundRanges = Integer.MAX_VALUE;

  TableCopy(Copier copier, MirroredTable table, Intake intake, LongAdder copiedRows) {
    this.copier = copier;
    this.table = table;
    this.intake = intake;
    this.copiedRows = copiedRows;
    reader = new PageReader(table);
    merge = table.merge();
    leaves = table.stored().source().leaves();
    writers = new EarlierWriters(leaves);
  }

  void start() {
    copier.schedule(merge, 0, this::awaitWriters);
  }

  private void awaitWriters(Link link) throws SQLException {
    if (!writers.haveEnded(link)) {
      table.setProgress(EarlierWriters.WAITING);
      copier.schedule(merge, EarlierWriters.POLL_NANOS, this::awaitWriters);
      return;
    }
    afterSeal(() -> copier.schedule(merge, 0, this::begin));
  }

  private void begin(Link link) throws SQLException, InterruptedException {
    merge.begin();
    List<Selection> all =
        table.isKeyless()
            ? List.of(Selection.all(leaves.getFirst()))
            : Selection.pages(link, leaves, Selection.RANGE_BYTES);
    if (all.size() == 1) {
      copy(link, all.getFirst(), count -> onRead(0, count));
    } else {
      readInTurn(all);
    }
  }

  private void readInTurn(List<Selection> all) {
    synchronized (this) {
      unread.addAll(all);
      ranges = all.size();
      readRanges = 0;
      rows = 0;
    }
    onRead(0, 0);
    watchBacklog();
    readRest();
  }

  private synchronized void readRest() {
    Path folder = intake.scratchFolder();
    long roundBytes = Math.min(unread.size(), maxRoundRanges) * Selection.RANGE_BYTES;
    if (folder == null || roundBytes <= MIN_SORTED_RUNS * merge.runBytes()) {
      for (int i = 0; i < Copier.LANES; i++) {
        readNext();
      }
    } else {
      // The pause gives the tables that wait for a sorter their turn.
      copier.schedule(merge, SORTER_POLL_NANOS, _ -> maybeStartRound(folder));
    }
  }

  private void maybeStartRound(Path folder) {
    if (!copier.sorters.tryAcquire()) {
      readRest();
      return;
    }
    try {
      new SortedRound(copier, table, reader, folder, new Round()).start();
    } catch (UncheckedIOException _) {
      copier.sorters.release();
      new Round().onGivenUp(List.of());
    }
  }

  private final class Round implements SortedRound.Owner {
    private int sortedRanges;
    private long sortedRows;

    @Override
    public @Nullable Selection nextRange(int taken) {
      synchronized (TableCopy.this) {
        return taken < maxRoundRanges ? unread.poll() : null;
      }
    }

    @Override
    public void storeUnsorted(Merge.Window window, List<Delta> pieces, boolean isLocked)
        throws SQLException, InterruptedException {
      store(window, pieces, isLocked);
    }

    @Override
    public void onSorted(long count) {
      copiedRows.add(count);
      synchronized (TableCopy.this) {
        sortedRows += count;
        // Storing is the other half of the work.
        showProgress(readRanges + ++sortedRanges / 2, rows + sortedRows);
      }
    }

    @Override
    public void onStored(int count) {
      synchronized (TableCopy.this) {
        onRead(count, sortedRows);
        // A round that the stream or the disk kept this short gained nothing.
        maxRoundRanges = count <= Copier.LANES ? 0 : maxRoundRanges;
        readRest();
      }
    }

    @Override
    public void onGivenUp(List<Selection> taken) {
      synchronized (TableCopy.this) {
        taken.reversed().forEach(unread::addFirst);
        maxRoundRanges = taken.size() / 4;
        readRest();
      }
    }
  }

  private synchronized void readNext() {
    Selection range = unread.poll();
    if (range != null) {
      copier.schedule(
          merge,
          0,
          link ->
              copy(
                  link,
                  range,
                  count -> {
                    onRead(1, count);
                    readNext();
                  }));
    }
  }

  private synchronized void onRead(int rangeCount, long rowCount) {
    readRanges += rangeCount;
    rows += rowCount;
    showProgress(readRanges, rows);
    if (hasReadAllPages()) {
      copier.schedule(merge, 0, _ -> endPass());
    }
  }

  private synchronized void showProgress(int doneRanges, long doneRows) {
    int percent = ranges == 0 ? 100 : (int) (100L * doneRanges / ranges);
    table.setProgress(String.format(Locale.ROOT, "%d%% copied, %,d rows", percent, doneRows));
  }

  private synchronized boolean hasReadAllPages() {
    return readRanges == ranges;
  }

  private void watchBacklog() {
    if (hasReadAllPages() || merge.isAbandoned()) {
      return;
    }
    if (!merge.hasBacklog() || !tryToReadLacking(this::watchBacklog)) {
      copier.later(BACKLOG_POLL_NANOS, this::watchBacklog);
    }
  }

  private void endPass() {
    if (merge.endPass()) {
      complete();
      return;
    }
    // By the second seal, no new window counts the forgotten updates as touching their rows.
    afterSeal(
        () ->
            afterSeal(
                () ->
                    copier.schedule(merge, 0, link -> readAgain(link, /* isOpenEnded= */ false))));
  }

  private void readAgain(Link link, boolean isOpenEnded) throws SQLException {
    readInTurn(Selection.pages(link, leaves, Selection.RANGE_BYTES, isOpenEnded));
  }

  private void afterSeal(Runnable next) {
    copier.afterSeal(merge, /* isUrgent= */ true, next);
  }

  private void complete() {
    if (merge.maybeBeginPass()) {
      synchronized (this) {
        // A round mixes the rows of many snapshots, and so cannot tell where one was.
        maxRoundRanges = 0;
      }
      // A row that is updated so often is mostly on the newest page.
      copier.schedule(merge, 0, link -> readAgain(link, /* isOpenEnded= */ true));
    } else {
      var _ = tryToReadLacking(this::complete);
    }
  }

  /** Reads some of the incomplete rows by their keys. Gives false if there are none. */
  private boolean tryToReadLacking(Runnable then) {
    List<RowKey> keys = merge.lacking(Copier.LANES * Selection.MAX_KEYS);
    List<Selection> selections = Selection.keys(leaves, table.table(), keys);
    AtomicInteger left = new AtomicInteger(selections.size());
    LongConsumer onStored =
        _ -> {
          if (left.decrementAndGet() == 0) {
            copier.schedule(merge, 0, _ -> then.run());
          }
        };
    selections.forEach(each -> copier.schedule(merge, 0, link -> copy(link, each, onStored)));
    return !keys.isEmpty();
  }

  /** Gives the number of rows once they have been stored, which may be after it has returned. */
  private void copy(Link link, Selection selection, LongConsumer onStored)
      throws SQLException, InterruptedException {
    Merge.Window window = merge.open();
    boolean isParked = false;
    try {
      PageReader.lock(link, selection.leaf());
      if (table.isKeyless()) {
        table.postponed().onRead(Snapshot.read(link));
      } else if (merge.lacksValues()) {
        window.onSnapshot(Snapshot.read(link));
      }
      List<Delta> last = new ArrayList<>();
      long count =
          reader.read(
              link,
              selection,
              (pieces, isLocked) -> {
                if (isLocked) {
                  store(window, pieces, true);
                } else {
                  last.addAll(pieces);
                }
              });
      copiedRows.add(count);
      isParked =
          last.stream().mapToLong(Delta::bytes).sum() < MAX_PARKED_BYTES
              && copier.parked.tryAcquire();
      if (isParked) {
        copier
            .url
            .machine()
            .start(
                "postgres-parked", () -> storeParked(window, last, () -> onStored.accept(count)));
      } else {
        store(window, last, false);
        onStored.accept(count);
      }
    } finally {
      if (!isParked) {
        window.close();
      }
    }
  }

  private void storeParked(Merge.Window window, List<Delta> pieces, Runnable onStored) {
    try (window) {
      store(window, pieces, false);
      onStored.run();
    } catch (SQLException | InterruptedException _) {
      merge.abandon();
    } catch (SqlException e) {
      merge.fail(e);
    } catch (RuntimeException | OutOfMemoryError e) {
      merge.fail(new SqlException(SqlState.INTERNAL_ERROR, e.toString()));
    } finally {
      copier.parked.release();
    }
  }

  /**
   * The seal takes the stream past the snapshot, and abandons the copy if the table has changed.
   */
  private void store(Merge.Window window, List<Delta> pieces, boolean isLocked)
      throws SQLException, InterruptedException {
    copier.awaitSeal(/* isUrgent= */ true, isLocked);
    for (Delta piece : pieces) {
      copier.awaitRoom();
      merge.store(window, piece, CopiedRows::new);
    }
  }
}
