package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Draft;
import tidemark.store.intake.Footprint;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;
import tidemark.store.rows.LeanRow;

/**
 * The rows that differ in some snapshots, all of them taken within one window of a {@link
 * Comparison}. They are reported together, since each report waits for a seal.
 */
final class Findings implements AutoCloseable {
  /** Fewer are listed for the sites, and hold up their seal for a few milliseconds. */
  private static final int MIN_DRAFTED_ROWS = 5_000;

  private static final int MAX_BYTES = 24 << 20;

  private final Copier copier;
  private final Intake intake;
  private final Comparison comparison;
  private final Table table;
  private final boolean isUrgent;
  private final Comparison.Window window;

  /** Each is as much as one seal should take. */
  private final ArrayDeque<Delta> portions = new ArrayDeque<>();

  private long lastFootprint;
  private long sealNanos;

  /** The table has the indexes that seals maintain. */
  Findings(Copier copier, Intake intake, Comparison comparison, Table table, boolean isUrgent) {
    this.copier = copier;
    this.intake = intake;
    this.comparison = comparison;
    this.table = table;
    this.isUrgent = isUrgent;
    window = comparison.open();
  }

  /** Takes a row as it is stored, in either form, and as it was read. Null is no row. */
  void add(RowKey key, byte @Nullable [] stored, byte @Nullable [] read) {
    if (portions.isEmpty() || lastFootprint > Footprint.PIECE_BYTES) {
      portions.add(new Delta(table));
      lastFootprint = 0;
    }
    portions.getLast().put(key, read);
    lastFootprint += Footprint.guess(table, LeanRow.wholeLength(stored), LeanRow.wholeLength(read));
  }

  /** PostgreSQL has no such rows. */
  void addAbsent(Set<RowKey> keys) {
    try (Intake.Head head = intake.head()) {
      keys.forEach(key -> add(key, head.storedRow(table, key), null));
    }
  }

  boolean areMany() {
    return portions.size() > 1
        || portions.stream().anyMatch(rows -> rows.size() >= MIN_DRAFTED_ROWS);
  }

  void reportIfMany(boolean isLocked) throws SQLException, InterruptedException {
    if (portions.stream().mapToLong(Delta::bytes).sum() > MAX_BYTES) {
      report(isLocked);
    }
  }

  /** Most of what differs in a table that is followed has only just changed. */
  void report(boolean isLocked) throws SQLException, InterruptedException {
    while (!portions.isEmpty() && !comparison.isAbandoned()) {
      report(portions.remove(), isLocked);
    }
    portions.clear();
  }

  private void report(Delta rows, boolean isLocked) throws SQLException, InterruptedException {
    long startNanos = copier.nowNanos();
    copier.awaitRoom();
    boolean isBulk = !comparison.trustsStore() && rows.size() >= MIN_DRAFTED_ROWS;
    try (Draft draft = isBulk ? intake.draft(table) : null) {
      if (draft != null) {
        draft.add(rows);
      }
      copier.awaitSeal(isUrgent, isLocked);
      if (draft != null) {
        draft.catchUp();
      }
      comparison.report(window, rows, draft);
    }
    sealNanos += copier.nowNanos() - startNanos;
  }

  /** How long its reports have taken. */
  long sealNanos() {
    return sealNanos;
  }

  @Override
  public void close() {
    window.close();
  }
}
