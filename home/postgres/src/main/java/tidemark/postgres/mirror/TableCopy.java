package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.connect.Link;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

/**
 * The steps of one table's copy. It waits for {@link EarlierWriters}, then reads every page, a
 * range at a time, and lastly the rows that the stream has left incomplete.
 */
final class TableCopy {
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
    if (writers.haveEnded(link)) {
      copier.schedule(merge, 0, table.isKeyless() ? this::readAtOnce : this::divide);
    } else {
      table.setProgress(EarlierWriters.WAITING);
      copier.schedule(merge, EarlierWriters.POLL_NANOS, this::awaitWriters);
    }
  }

  private void readAtOnce(Link link) throws SQLException, InterruptedException {
    onRead(0, copy(link, Selection.all(leaves.getFirst())));
  }

  private void divide(Link link) throws SQLException {
    List<Selection> all = Selection.pages(link, leaves);
    synchronized (this) {
      unread.addAll(all);
      ranges = all.size();
    }
    onRead(0, 0);
    for (int i = 0; i < Copier.WORKERS; i++) {
      readNext();
    }
  }

  private synchronized void readNext() {
    Selection range = unread.poll();
    if (range != null) {
      copier.schedule(
          merge,
          0,
          link -> {
            onRead(1, copy(link, range));
            readNext();
          });
    }
  }

  private synchronized void onRead(int rangeCount, long rowCount) {
    readRanges += rangeCount;
    rows += rowCount;
    int percent = ranges == 0 ? 100 : (int) (100L * readRanges / ranges);
    table.setProgress(String.format(Locale.ROOT, "%d%% copied, %,d rows", percent, rows));
    if (readRanges == ranges) {
      copier.schedule(merge, 0, this::complete);
    }
  }

  private void complete(Link link) throws SQLException, InterruptedException {
    merge.onRead();
    List<RowKey> keys = merge.lacking(Selection.MAX_KEYS);
    if (!keys.isEmpty()) {
      for (Selection selection : Selection.keys(leaves, table.table(), keys)) {
        copy(link, selection);
      }
      copier.schedule(merge, 0, this::complete);
    }
  }

  /**
   * The seal takes the stream past the snapshot, and abandons the copy if the table has changed.
   */
  private long copy(Link link, Selection selection) throws SQLException, InterruptedException {
    try (Merge.Window window = merge.open()) {
      PageReader.lock(link, selection.leaf());
      if (table.isKeyless()) {
        table.postponed().onRead(Snapshot.read(link));
      }
      long count =
          reader.read(
              link,
              selection,
              (pieces, isLocked) -> {
                copier.awaitSeal(merge, /* isUrgent= */ true, isLocked);
                for (Delta piece : pieces) {
                  intake.awaitRoomToCopy();
                  merge.store(window, piece);
                }
              });
      copiedRows.add(count);
      return count;
    }
  }
}
