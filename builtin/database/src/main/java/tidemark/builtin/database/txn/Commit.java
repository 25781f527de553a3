package tidemark.builtin.database.txn;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.log.LogRecord;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.Packer;
import tidemark.store.rows.SortedChunks;

/**
 * A link in the chain of a tenure's commits. A worker holds the link at which its snapshot stands
 * and walks on from there; links that nobody holds are collected.
 */
public final class Commit {
  private final List<LogRecord> records;
  private final List<SortedChunks> runs;
  private final @Nullable Plans newPlans;
  private final long rowsSoFar;
  private final long bytesSoFar;
  private volatile @Nullable Commit next;

  /** The start of a chain. */
  public Commit() {
    this(List.of(), List.of(), null, 0, 0);
  }

  private Commit(
      List<LogRecord> records,
      List<SortedChunks> runs,
      @Nullable Plans newPlans,
      long rows,
      long bytes) {
    this.records = records;
    this.runs = runs;
    this.newPlans = newPlans;
    this.rowsSoFar = rows;
    this.bytesSoFar = bytes;
  }

  /** What the transaction would be as the commit after this one. It is not linked yet. */
  public Commit followedBy(Transaction transaction, long commitTs) {
    Changes changes = transaction.changes();
    List<LogRecord> listed = changes.records(transaction.plans(), commitTs);
    List<SortedChunks> unlisted = List.of();
    if (changes.isBulk()) {
      unlisted = new ArrayList<>(changes.runs());
      unlisted.add(Packer.pack(changes.rows(), Integer.MAX_VALUE));
    }
    long rows = rowsSoFar + listed.size();
    for (SortedChunks run : unlisted) {
      rows += run.rows();
    }
    long bytes = bytesSoFar + changes.memoryBytes() + 300L * listed.size();
    return new Commit(
        listed, unlisted, changes.newCatalog() == null ? null : transaction.plans(), rows, bytes);
  }

  public void link(Commit following) {
    next = following;
  }

  public Commit next() {
    return Objects.requireNonNull(next);
  }

  public List<LogRecord> records() {
    return records;
  }

  /** Every key written, if the commit is a bulk one; otherwise nothing. */
  List<SortedChunks> runs() {
    return runs;
  }

  /** Those of the catalog that it made, if it made one. */
  public @Nullable Plans newPlans() {
    return newPlans;
  }

  public long rowsSince(Commit earlier) {
    return rowsSoFar - earlier.rowsSoFar;
  }

  public long bytesSince(Commit earlier) {
    return bytesSoFar - earlier.bytesSoFar;
  }
}
