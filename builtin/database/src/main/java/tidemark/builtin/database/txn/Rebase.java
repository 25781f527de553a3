package tidemark.builtin.database.txn;

import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.origin.Write;
import tidemark.sql.Call;
import tidemark.sql.RowRewrite;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.plan.Mutation;
import tidemark.store.rows.StorageKeys;

/**
 * Carries a finished {@code UPDATE} or {@code DELETE} past later commits to its table, by doing it
 * again to just the rows that they changed. The result is what a run after them would have given,
 * so the statement need neither start again nor lock anyone out.
 */
public final class Rebase {
  private final Table table;
  private final Call call;
  private final RowRewrite rewrite;
  private final Changes changes;
  private final Set<byte[]> revisited = new TreeSet<>(StorageKeys.ORDER);
  private final long firstRowCount;
  private long rowCount;

  private Rebase(Table table, Call call, RowRewrite rewrite, Changes changes, long rowCount) {
    this.table = table;
    this.call = call;
    this.rewrite = rewrite;
    this.changes = changes;
    this.firstRowCount = rowCount;
    this.rowCount = rowCount;
  }

  /** Null unless the write is one such statement and nothing else, and it has changed rows. */
  public static @Nullable Rebase of(Write write, Transaction transaction, long rowCount) {
    Call call = onlyCall(write);
    Table table = transaction.changes().onlyTable(transaction.catalog());
    if (call != null
        && table != null
        && transaction.plans().plan(call.shape()) instanceof Mutation mutation
        && mutation.columns().isEmpty()) {
      RowRewrite rewrite = mutation.asRewrite(call);
      if (rewrite != null
          && !setsUniqueColumn(table, transaction.changes().changedColumns(table))) {
        return new Rebase(table, call, rewrite, transaction.changes(), rowCount);
      }
    }
    return null;
  }

  /** Null unless a single call, short enough to plan again, is all the transaction has done. */
  public static @Nullable Call onlyCall(Write write) {
    return write.part() == 0
            && write.earlierReads().isEmpty()
            && write.steps().size() == 1
            && write.steps().getFirst().moreArguments().isEmpty()
            && !write.steps().getFirst().call().shape().isLong()
        ? write.steps().getFirst().call()
        : null;
  }

  /** All columns change only in a delete, which breaks no uniqueness. */
  private static boolean setsUniqueColumn(Table table, long changedColumns) {
    return changedColumns != -1
        && table.indexes().stream()
            .filter(Index::unique)
            .flatMap(index -> index.columns().stream())
            .anyMatch(column -> (Table.bit(column) & changedColumns) != 0);
  }

  public long rowCount() {
    return rowCount;
  }

  public boolean hasChangedRowCount() {
    return rowCount != firstRowCount;
  }

  /** False if the statement must start again after all. */
  public boolean pass(Commit commit, ReadIndex reads) {
    if (!commit.runs().isEmpty()) {
      return !reads.conflictsWithRuns(commit) && !touchesRevisited(commit);
    }
    try {
      for (LogRecord record : commit.records()) {
        if (record instanceof RowChange change
            && change.keys().getFirst().indexId() == table.primaryKey().id()) {
          pass(change);
        }
      }
    } catch (SqlException e) {
      // The rewrite fails on a new row. A fresh run will give that error its proper snapshot.
      return false;
    }
    return !setsUniqueColumn(table, changes.changedColumns(table));
  }

  private void pass(RowChange change) {
    RowChange.IndexKeys keys = change.keys().getFirst();
    byte[] primaryKey =
        Objects.requireNonNull(keys.newKey() == null ? keys.oldKey() : keys.newKey());
    byte[] oldRow = change.oldRow();
    byte[] newRow = change.newRow();
    boolean wasSelected = selects(oldRow);
    boolean isSelected = selects(newRow);
    if (wasSelected || isSelected || revisited.contains(primaryKey)) {
      revisited.add(primaryKey);
      changes.yieldTo(table, primaryKey, wasSelected ? rewrite(oldRow) : oldRow, newRow);
      if (isSelected) {
        changes.change(table, newRow, rewrite(newRow), call);
      }
      rowCount += (isSelected ? 1 : 0) - (wasSelected ? 1 : 0);
    }
  }

  /** A revisited row may have left the ranges that were read, and still be among those written. */
  private boolean touchesRevisited(Commit commit) {
    for (byte[] primaryKey : revisited) {
      byte[] key = StorageKeys.of(table.primaryKey().id(), primaryKey);
      if (commit.runs().stream().anyMatch(run -> run.find(key) != null)) {
        return true;
      }
    }
    return false;
  }

  private boolean selects(byte @Nullable [] row) {
    return row != null && rewrite.selects(row, 0, row.length);
  }

  private byte @Nullable [] rewrite(byte @Nullable [] row) {
    return row == null ? null : rewrite.rewrite(row, 0, row.length);
  }
}
