package tidemark.builtin.database.txn;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.SqlException;
import tidemark.log.BulkChange;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.log.RowChange.IndexKeys;
import tidemark.sql.Call;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.plan.Mutation;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.CoveringRanges;
import tidemark.store.rows.Layer;
import tidemark.store.rows.StorageKeys;

/**
 * What a transaction did to one table, for the log: row by row, or in outline once that is large.
 */
final class TableChanges {
  private static final int MAX_LISTED_BYTES = 256 << 10;

  /** A row, with its key in each index. */
  record Keyed(byte[] row, List<byte[]> keys) {
    static @Nullable Keyed of(Table table, byte @Nullable [] row) {
      return row == null ? null : new Keyed(row, table.keys(row));
    }
  }

  /** A row before the transaction, and now. */
  private record Edit(@Nullable Keyed before, @Nullable Keyed after) {}

  private @Nullable TreeMap<byte[], Edit> edits = new TreeMap<>(StorageKeys.ORDER);
  private final Set<Integer> reordered = new TreeSet<>();
  private final Map<Integer, CoveringRanges> ranges = new TreeMap<>();
  private long listedBytes;
  private long changedColumns;

  /** The one call that made every change, if there is one. */
  private @Nullable Call statement;

  TableChanges(@Nullable Call statement) {
    this.statement = statement;
  }

  TableChanges copy() {
    TableChanges copy = new TableChanges(statement);
    copy.edits = edits == null ? null : new TreeMap<>(edits);
    copy.reordered.addAll(reordered);
    copy.listedBytes = listedBytes;
    copy.changedColumns = changedColumns;
    return copy;
  }

  boolean isBulk() {
    return edits == null;
  }

  long changedColumns() {
    return changedColumns;
  }

  @SuppressWarnings("ReferenceEquality") // A statement that runs twice is two statements.
  void changedBy(@Nullable Call call) {
    if (statement != call) {
      statement = null;
    }
  }

  void add(Table table, @Nullable Keyed before, @Nullable Keyed after, int maxRows) {
    changedColumns |= table.changedColumns(row(before), row(after));
    for (int i = 0; after != null && i < after.keys.size(); i++) {
      if (before == null || !Arrays.equals(before.keys.get(i), after.keys.get(i))) {
        reordered.add(table.indexes().get(i).id());
      }
    }
    if (edits != null) {
      byte[] primaryKey = Objects.requireNonNull(before == null ? after : before).keys.getFirst();
      edits.merge(primaryKey, new Edit(before, after), (old, _) -> new Edit(old.before, after));
      listedBytes +=
          (before == null ? 0 : before.row.length) + (after == null ? 0 : after.row.length);
      limitListing(maxRows);
    }
  }

  /** Adds what the same statement has done to other rows, and gives this. */
  TableChanges absorb(TableChanges part, int maxRows) {
    changedColumns |= part.changedColumns;
    reordered.addAll(part.reordered);
    if (edits == null || part.edits == null) {
      stopListing();
    } else {
      edits.putAll(part.edits);
      listedBytes += part.listedBytes;
      limitListing(maxRows);
    }
    return this;
  }

  private void limitListing(int maxRows) {
    if (edits != null && (edits.size() > maxRows || listedBytes > MAX_LISTED_BYTES)) {
      stopListing();
    }
  }

  /** Forgets what was done to a row. */
  void remove(byte[] primaryKey) {
    if (edits != null) {
      edits.remove(primaryKey);
    }
  }

  void stopListing() {
    edits = null;
  }

  /** Finds the keys anew, after the table has gained or lost an index. */
  void rekey(Table table) {
    statement = null;
    table.indexes().forEach(index -> reordered.add(index.id()));
    if (edits != null) {
      edits.replaceAll(
          (_, edit) ->
              new Edit(Keyed.of(table, row(edit.before)), Keyed.of(table, row(edit.after))));
    }
  }

  void cover(Table table, Layer rows) {
    for (Index index : table.indexes()) {
      ranges.computeIfAbsent(index.id(), CoveringRanges::new).cover(rows);
    }
  }

  /** The one statement that made the changes, if a cache can run it on each row that it holds. */
  private @Nullable Call replayable(Plans plans) {
    try {
      return statement != null
              && BulkChange.isLight(statement)
              && plans.plan(statement.shape()) instanceof Mutation mutation
              && mutation.asRewrite(statement) != null
          ? statement.unsigned()
          : null;
    } catch (SqlException changedByItsOwnTransaction) {
      return null;
    }
  }

  void addRecords(Table table, Plans plans, long commitTs, List<LogRecord> records) {
    if (edits == null) {
      List<KeyRange> covered = new ArrayList<>();
      ranges.values().forEach(index -> index.addTo(covered));
      List<Integer> moved =
          table.indexes().stream().map(Index::id).filter(reordered::contains).toList();
      records.add(new BulkChange(commitTs, changedColumns, covered, moved, replayable(plans)));
      return;
    }
    edits.forEach(
        (primaryKey, edit) -> {
          byte[] before = row(edit.before);
          byte[] after = row(edit.after);
          if (!Arrays.equals(before, after)) {
            List<IndexKeys> keys = new ArrayList<>(table.indexes().size());
            for (int i = 0; i < table.indexes().size(); i++) {
              keys.add(
                  new IndexKeys(
                      table.indexes().get(i).id(), key(edit.before, i), key(edit.after, i)));
            }
            long columns = table.changedColumns(before, after);
            records.add(
                new RowChange(commitTs, Keys.partition(primaryKey), columns, keys, before, after));
          }
        });
  }

  private static byte @Nullable [] row(@Nullable Keyed keyed) {
    return keyed == null ? null : keyed.row;
  }

  private static byte @Nullable [] key(@Nullable Keyed keyed, int index) {
    return keyed == null ? null : keyed.keys.get(index);
  }
}
