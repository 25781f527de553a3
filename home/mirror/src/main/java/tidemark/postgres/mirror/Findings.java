package tidemark.postgres.mirror;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Draft;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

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
  private Delta rows;
  private long sealNanos;

  /** The table has the indexes that seals maintain. */
  Findings(Copier copier, Intake intake, Comparison comparison, Table table, boolean isUrgent) {
    this.copier = copier;
    this.intake = intake;
    this.comparison = comparison;
    this.table = table;
    this.isUrgent = isUrgent;
    window = comparison.open();
    rows = new Delta(table);
  }

  /** Null if PostgreSQL has no such row. */
  void add(RowKey key, byte @Nullable [] read) {
    rows.put(key, read);
  }

  boolean areMany() {
    return rows.size() >= MIN_DRAFTED_ROWS;
  }

  void reportIfMany(boolean isLocked) throws SQLException, InterruptedException {
    if (rows.bytes() > MAX_BYTES) {
      report(isLocked);
    }
  }

  /** Most of what differs in a table that is followed has only just changed. */
  void report(boolean isLocked) throws SQLException, InterruptedException {
    if (rows.size() == 0) {
      return;
    }
    long startNanos = copier.nowNanos();
    copier.awaitRoom();
    boolean isBulk = !comparison.trustsStore() && areMany();
    try (Draft draft = isBulk ? intake.draft(table) : null) {
      if (draft != null) {
        draft.add(rows);
      }
      copier.awaitSeal(comparison, isUrgent, isLocked);
      if (draft != null) {
        draft.catchUp();
      }
      comparison.report(window, rows, draft);
    }
    rows = new Delta(table);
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
