package tidemark.builtin.database.txn;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.txn.TableChanges.Keyed;
import tidemark.log.LogRecord;
import tidemark.log.SchemaChange;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Table;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.Layer;
import tidemark.store.rows.Packer;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.StorageKeys;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.TreeLayer;

/**
 * Everything that a transaction has written: the rows for storage, and the makings of its records.
 */
public final class Changes {

  /** Beyond this much in one commit, no further table is listed row by row. */
  private static final int MAX_LISTED_BYTES = 1 << 20;

  private static final int BYTES_PER_ENTRY = 100;

  private final StoreLimits limits;

  /** By the id of the primary index. */
  private final Map<Integer, TableChanges> tables = new TreeMap<>();

  private final List<SortedChunks> runs = new ArrayList<>();

  /** Rows that await the first {@link #freeze}, and that no statement sees. No key is in two. */
  private final List<SortedChunks> packed = new ArrayList<>();

  private long packedBytes;
  private TreeLayer rows = new TreeLayer();
  private long touchedBytes;
  private @Nullable Catalog newCatalog;

  Changes(StoreLimits limits) {
    this.limits = limits;
  }

  /** Only for changes that have not been frozen. */
  Changes copy() {
    Changes copy = new Changes(limits);
    tables.forEach((id, table) -> copy.tables.put(id, table.copy()));
    copy.rows.putAll(rows);
    copy.touchedBytes = touchedBytes;
    copy.newCatalog = newCatalog;
    return copy;
  }

  StoreLimits limits() {
    return limits;
  }

  /** The rows written since the last {@link #freeze}. */
  public TreeLayer rows() {
    return rows;
  }

  /** Oldest first. */
  public List<SortedChunks> runs() {
    return runs;
  }

  public @Nullable Catalog newCatalog() {
    return newCatalog;
  }

  public boolean isEmpty() {
    return tables.isEmpty() && newCatalog == null;
  }

  /** Whether the log will not list every changed row, or storage will get some by way of a run. */
  public boolean isBulk() {
    for (TableChanges table : tables.values()) {
      if (table.isBulk()) {
        return true;
      }
    }
    return !runs.isEmpty();
  }

  /** Whether the rows are too many to ride with their commit. */
  public boolean needsStaging() {
    return !packed.isEmpty()
        || rows.size() > limits.bulkRows()
        || rows.bytes() > limits.chunkBytes();
  }

  public long memoryBytes() {
    long bytes = packedBytes + rows.bytes() + (long) BYTES_PER_ENTRY * rows.size();
    for (SortedChunks run : runs) {
      bytes += run.bytes();
    }
    return bytes;
  }

  /** The table that it changed, if there is just one and the schema is as it was. */
  @Nullable Table onlyTable(Catalog catalog) {
    return tables.size() == 1 && newCatalog == null
        ? table(catalog, tables.keySet().iterator().next())
        : null;
  }

  long changedColumns(Table table) {
    TableChanges changes = tables.get(table.primaryKey().id());
    return changes == null ? 0 : changes.changedColumns();
  }

  /** The statement is the call that makes the change, unless that is one of many repeats. */
  void change(
      Table table, byte @Nullable [] oldRow, byte @Nullable [] newRow, @Nullable Call statement) {
    Keyed before = Keyed.of(table, oldRow);
    Keyed after = Keyed.of(table, newRow);
    write(table, before, after);
    TableChanges changes =
        tables.computeIfAbsent(table.primaryKey().id(), _ -> new TableChanges(statement));
    changes.changedBy(statement);
    changes.add(table, before, after, limits.bulkRows());
    touchedBytes += (oldRow == null ? 0 : oldRow.length) + (newRow == null ? 0 : newRow.length);
    if (touchedBytes > MAX_LISTED_BYTES) {
      changes.stopListing();
    }
  }

  /**
   * Takes back what was written for a row, in favour of what another commit has made of it since.
   */
  void yieldTo(
      Table table, byte[] primaryKey, byte @Nullable [] written, byte @Nullable [] theirs) {
    write(table, Keyed.of(table, written), Keyed.of(table, theirs));
    Objects.requireNonNull(tables.get(table.primaryKey().id())).remove(primaryKey);
  }

  private void write(Table table, @Nullable Keyed before, @Nullable Keyed after) {
    for (int i = 0; i < table.indexes().size(); i++) {
      int indexId = table.indexes().get(i).id();
      if (before != null
          && (after == null || !Arrays.equals(before.keys().get(i), after.keys().get(i)))) {
        rows.put(StorageKeys.of(indexId, before.keys().get(i)), Layer.DELETED);
      }
      if (after != null) {
        rows.put(StorageKeys.of(indexId, after.keys().get(i)), after.row());
      }
    }
  }

  void define(Catalog before, Catalog after) {
    newCatalog = after;
    for (int indexId : before.indexesMissingFrom(after)) {
      tables.remove(indexId);
      rows.removeIndex(indexId);
    }
    tables.forEach((id, table) -> table.rekey(table(after, id)));
  }

  /** Packs the rows written so far into a run. No statement may follow. */
  public SortedChunks freeze(Catalog catalog) {
    pack();
    SortedChunks run = Packer.merge(packed, limits.chunkBytes());
    packed.clear();
    packedBytes = 0;
    tables.forEach((id, table) -> table.cover(table(catalog, id), run.asOf(0)));
    runs.add(run);
    return run;
  }

  /** Makes the rows written so far compact. No statement may follow. */
  void pack() {
    SortedChunks run = Packer.pack(rows, limits.chunkBytes());
    packed.add(run);
    packedBytes += run.bytes();
    rows = new TreeLayer();
  }

  /** Adds what the same statement has done to other rows. */
  void absorb(Changes part) {
    rows.putAll(part.rows);
    packed.addAll(part.packed);
    packedBytes += part.packedBytes;
    part.tables.forEach(
        (id, theirs) ->
            tables.merge(id, theirs, (own, _) -> own.absorb(theirs, limits.bulkRows())));
  }

  List<LogRecord> records(Plans plans, long commitTs) {
    List<LogRecord> records = new ArrayList<>();
    if (newCatalog != null) {
      records.add(new SchemaChange(commitTs, newCatalog.withVersion(commitTs).encode()));
    }
    tables.forEach(
        (id, changes) -> {
          Table table = table(plans.catalog(), id);
          if (changes.isBulk()) {
            changes.cover(table, rows);
          }
          changes.addRecords(table, plans, commitTs, records);
        });
    return records;
  }

  private static Table table(Catalog catalog, int primaryIndexId) {
    return Objects.requireNonNull(catalog.tableOfIndex(primaryIndexId));
  }
}
