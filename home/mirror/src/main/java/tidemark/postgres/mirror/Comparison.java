package tidemark.postgres.mirror;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.connect.Machine;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Draft;
import tidemark.store.intake.RowKey;

/**
 * Compares a stored table with PostgreSQL's while the stream goes on changing both. Any thread may
 * use it.
 *
 * <p>It reasons as a {@link Merge} does. A value that the stream has not written between the seal
 * before a snapshot and a seal after it was the same throughout, so the store must have what the
 * snapshot showed. Where it does not, the next seal corrects it, and the sites hear of that as of
 * any change.
 *
 * <p>The stream leaves out large values that an update did not change. They stay as they were
 * stored, and are compared like the rest. But if the row gets a new key it may escape the reading,
 * and if it is missing there is nothing to take them from. Such a row is a suspect until it has
 * been looked up.
 */
final class Comparison extends Reading {
  private static final int BYTES_PER_SUSPECT = 200;
  private static final Duration ABANDONMENT_PERIOD = Duration.ofMillis(20);
  private static final BitSet NO_COLUMNS = new BitSet();

  /** It is opened before a snapshot is taken. */
  final class Window implements AutoCloseable {
    /** For each key that the stream has touched, the columns that it has not written. */
    private final Map<RowKey, BitSet> unwritten = new HashMap<>(sinceSeal);

    private final List<Draft> drafts = new ArrayList<>(draftsSinceSeal);

    private @Nullable BitSet unwritten(RowKey key) {
      for (Draft draft : drafts) {
        if (draft.covers(key)) {
          return NO_COLUMNS;
        }
      }
      return unwritten.get(key);
    }

    @Override
    public void close() {
      synchronized (Comparison.this) {
        windows.remove(this);
      }
    }
  }

  /** Rows as a window's snapshots had them, and a draft of the same if they are many. */
  private record Report(
      Window window, Delta rows, @Nullable Draft draft, CompletableFuture<Boolean> taken) {}

  final SeenKeys seen;

  private final LongAdder allComparedRows;
  private final Machine machine;
  private final boolean trustsStore;
  private final long maxSuspects;
  private final List<Window> windows = new ArrayList<>();
  private final List<Report> waiting = new ArrayList<>();
  private final Set<RowKey> suspects = new LinkedHashSet<>();
  private Map<RowKey, BitSet> sinceSeal = new HashMap<>();
  private final List<Draft> draftsSinceSeal = new ArrayList<>();
  private long comparedRows;
  private long correctedRows;
  private int wrongEntries;
  private boolean isRead;

  /** It must begin just after a seal. */
  Comparison(
      boolean trustsStore,
      long maxBytes,
      AtomicLong freeBytes,
      LongAdder allComparedRows,
      Machine machine) {
    this.machine = machine;
    this.allComparedRows = allComparedRows;
    this.trustsStore = trustsStore;
    maxSuspects = maxBytes / BYTES_PER_SUSPECT;
    seen = new SeenKeys(freeBytes);
  }

  /** The stream has given the key's whole row, or deleted it. */
  synchronized void onWhole(RowKey key) {
    touch(key, NO_COLUMNS);
    suspects.remove(key);
  }

  /** The stream has given all of the draft's rows whole. */
  synchronized void onDraft(Draft draft) {
    draftsSinceSeal.add(draft);
    windows.forEach(window -> window.drafts.add(draft));
  }

  /** An update has left out some columns, which were taken from the stored row if there was one. */
  synchronized void onPartial(RowKey oldKey, RowKey newKey, BitSet leftOut, boolean wasStored) {
    boolean hasMoved = !oldKey.equals(newKey);
    // It may have gone from a page that is yet to be read to one that has been.
    boolean isSuspect = !wasStored || !isRead || (hasMoved && suspects.contains(oldKey));
    if (hasMoved) {
      onWhole(oldKey);
    }
    touch(newKey, hasMoved ? NO_COLUMNS : leftOut);
    if (isSuspect && !trustsStore && suspects.add(newKey) && suspects.size() > maxSuspects) {
      throw new SqlException(SqlState.OVERLOADED, "it changes too fast to be compared");
    }
  }

  private void touch(RowKey key, BitSet unwritten) {
    sinceSeal.merge(key, unwritten, Comparison::common);
    windows.forEach(window -> window.unwritten.merge(key, unwritten, Comparison::common));
  }

  private static BitSet common(BitSet one, BitSet other) {
    BitSet both = (BitSet) one.clone();
    both.and(other);
    return both;
  }

  /** Follows each seal that has changed the table. */
  synchronized void onSealed() {
    sinceSeal = new HashMap<>();
    draftsSinceSeal.clear();
  }

  synchronized Window open() {
    Window window = new Window();
    windows.add(window);
    return window;
  }

  /** Hands rows to the next seal, and waits for that. The stream must have passed the snapshot. */
  void report(Window window, Delta rows, @Nullable Draft draft) throws InterruptedException {
    Report report = new Report(window, rows, draft, new CompletableFuture<>());
    synchronized (this) {
      waiting.add(report);
    }
    try {
      while (!report.taken.isDone() && !isAbandoned()) {
        machine.await(report.taken, ABANDONMENT_PERIOD);
      }
    } finally {
      synchronized (this) {
        waiting.remove(report);
      }
    }
  }

  /**
   * On the sealer's thread, puts right the rows that were reported, and gives how many differed.
   */
  synchronized int settle(MirroredTable table, BulkBudget budget, long nowNanos) {
    long before = correctedRows;
    for (Report report : List.copyOf(waiting)) {
      Draft draft = report.window.drafts.isEmpty() ? report.draft : null;
      if (draft != null && table.delta().hasDraft()) {
        continue;
      }
      if (draft != null && table.delta().accepts(draft)) {
        correctAtOnce(table, report, draft);
      } else {
        correctOneByOne(table, report, budget, nowNanos);
      }
      waiting.remove(report);
      report.taken.complete(true);
    }
    return (int) (correctedRows - before);
  }

  /** The draft is right but for the keys that the stream has touched. */
  private void correctAtOnce(MirroredTable table, Report report, Draft draft) {
    Delta touched = new Delta(table.table());
    report.window.unwritten.forEach(
        (key, unwritten) -> {
          if (report.rows.covers(key)) {
            byte[] stored = table.row(key);
            touched.put(
                key, unwritten.isEmpty() ? stored : patch(stored, report.rows.row(key), unwritten));
          }
        });
    table.delta().lay(draft);
    touched.forEach(table.delta()::put);
    correctedRows += report.rows.size() - touched.size();
  }

  private void correctOneByOne(
      MirroredTable table, Report report, BulkBudget budget, long nowNanos) {
    Delta rows = report.rows;
    table.delta().expect(rows.size());
    boolean isListed = budget.admits(rows.size(), rows.bytes(), nowNanos);
    rows.forEach(
        (key, read) -> {
          if (correct(table, key, read, report.window.unwritten(key))) {
            correctedRows++;
            if (!isListed) {
              table.delta().countBulkRow();
            }
          }
        });
  }

  boolean trustsStore() {
    return trustsStore;
  }

  /** Whether the stored row was wrong. */
  private boolean correct(
      MirroredTable table, RowKey key, byte @Nullable [] read, @Nullable BitSet unwritten) {
    if (unwritten != null && unwritten.isEmpty()) {
      return false;
    }
    // A row that differed when it was read, and has been left alone, needs no second look.
    boolean isSure = !suspects.remove(key) && !trustsStore && unwritten == null && read != null;
    byte[] stored = isSure ? null : table.row(key);
    byte[] right = unwritten == null ? read : patch(stored, read, unwritten);
    boolean isWrong = !table.isSameRow(stored, right);
    if (isWrong) {
      table.delta().put(key, right);
    }
    return isWrong;
  }

  private static byte @Nullable [] patch(
      byte @Nullable [] stored, byte @Nullable [] read, BitSet columns) {
    if (stored == null || read == null) {
      return read;
    }
    @Nullable Object[] values = Rows.decode(read);
    @Nullable Object[] newer = Rows.decode(stored);
    for (int i = 0; i < Math.min(values.length, newer.length); i++) {
      values[i] = columns.get(i) ? values[i] : newer[i];
    }
    return MirroredTable.encode(values);
  }

  synchronized void onCompared(long rows) {
    comparedRows += rows;
    allComparedRows.add(rows);
  }

  synchronized long comparedRows() {
    return comparedRows;
  }

  synchronized long correctedRows() {
    return correctedRows;
  }

  /** A secondary index disagrees with the primary one. */
  synchronized void onWrongEntries(int count) {
    wrongEntries = count;
  }

  synchronized int wrongEntries() {
    return wrongEntries;
  }

  synchronized void suspect(Set<RowKey> keys) {
    suspects.addAll(keys);
  }

  synchronized List<RowKey> suspects(int most) {
    return suspects.stream().limit(most).toList();
  }

  /** Every row but the suspects has been compared, and the stream has passed each snapshot. */
  synchronized void onRead() {
    isRead = true;
  }

  @Override
  synchronized boolean isWhole() {
    return isRead && suspects.isEmpty();
  }

  void end() {
    abandon();
    seen.release();
  }
}
