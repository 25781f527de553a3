package tidemark.store.intake;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.Layer;

/** The last state of some rows of one table. It must not change once an {@link Intake} has it. */
public final class Delta {
  private static final int BYTES_PER_ENTRY = 110;
  private static final int MIN_OUTLINED_ROWS = 1_000;

  private final Table table;
  private Map<RowKey, byte[]> rows = new LinkedHashMap<>();
  private long bytes;
  private int bulkRows;
  private boolean startsEmpty;

  public Delta(Table table) {
    this.table = table;
  }

  /** Makes room at once, which costs less than growing. */
  public void expect(int count) {
    if (rows.isEmpty()) {
      rows = LinkedHashMap.newLinkedHashMap(count);
    }
  }

  /** A null row is a deletion. A {@code LeanRow} keeps the long values that the key has stored. */
  public void put(RowKey key, byte @Nullable [] row) {
    byte[] stored = row == null ? Layer.DELETED : row;
    byte[] replaced = rows.put(key, stored);
    bytes += stored.length;
    bytes += replaced == null ? BYTES_PER_ENTRY + key.bytes().length : -replaced.length;
  }

  /** The last row came from a commit that is too large to be sent to the sites row by row. */
  public void countBulkRow() {
    bulkRows++;
  }

  /** The table's indexes are new, and enter the catalog with no rows but these. */
  public void startEmpty() {
    startsEmpty = true;
  }

  boolean startsEmpty() {
    return startsEmpty;
  }

  boolean isMostlyBulk() {
    return bulkRows >= MIN_OUTLINED_ROWS && bulkRows > rows.size() / 2;
  }

  /** Says nothing of the key any more. */
  public void forget(RowKey key) {
    rows.remove(key);
  }

  /** Takes from a later delta, if that is of the same table, the rows of the keys that it has. */
  void refreshFrom(Delta later) {
    if (later.primaryIndexId() == primaryIndexId()) {
      rows.replaceAll(later.rows::getOrDefault);
    }
  }

  /** Null if the row is deleted, or is not here. */
  public byte @Nullable [] row(RowKey key) {
    byte[] row = rows.get(key);
    return row == null || Layer.isDeleted(row) ? null : row;
  }

  /** A deleted row is null. */
  public void forEach(BiConsumer<RowKey, byte @Nullable []> action) {
    rows.forEach((key, row) -> action.accept(key, Layer.isDeleted(row) ? null : row));
  }

  public boolean covers(RowKey key) {
    return rows.containsKey(key);
  }

  public int size() {
    return rows.size();
  }

  /** About the memory that it takes. */
  public long bytes() {
    return bytes;
  }

  Table table() {
    return table;
  }

  int primaryIndexId() {
    return table.primaryKey().id();
  }

  public Set<RowKey> keys() {
    return rows.keySet();
  }
}
