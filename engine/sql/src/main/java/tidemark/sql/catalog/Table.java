package tidemark.sql.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Keys;
import tidemark.core.Rows;

/**
 * A table.
 *
 * @param indexes the primary key first
 * @param goneParts in a mirror of a partitioned table, the numbers of the partitions whose rows are
 *     still stored but no longer count, in ascending order
 */
public record Table(
    String name,
    List<Column> columns,
    List<Index> indexes,
    List<Check> checks,
    List<Long> goneParts) {
  /** The hidden column in which such a table's rows have their partitions' numbers. */
  public static final int PART = 0;

  public Table(String name, List<Column> columns, List<Index> indexes, List<Check> checks) {
    this(name, columns, indexes, checks, List.of());
  }

  /** Whether a stored row is one that no statement may see. */
  public boolean isGone(byte[] row, int offset) {
    return !goneParts.isEmpty()
        && Rows.isInteger(row, offset)
        && Collections.binarySearch(goneParts, Rows.integerAt(row, offset)) >= 0;
  }

  public Table withIndexes(List<Index> others) {
    return new Table(name, columns, others, checks, goneParts);
  }

  /** A {@code CHECK} constraint. */
  public record Check(String name, StoredExpression condition) {
    public String sql() {
      return condition.sql();
    }
  }

  public Index primaryKey() {
    return indexes.getFirst();
  }

  /** The position of a column, or -1. */
  public int position(String column) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).name().equals(column)) {
        return i;
      }
    }
    return -1;
  }

  /** The positions of the columns that statements can name. */
  public IntStream visiblePositions() {
    return IntStream.range(0, columns.size()).filter(i -> !columns.get(i).isHidden());
  }

  /** The columns that make up an index's key: its own, then the rest of the primary key. */
  public List<Integer> keyColumns(Index index) {
    List<Integer> all = new ArrayList<>(index.columns());
    for (Integer column : primaryKey().columns()) {
      if (index.positionOf(column) < 0) {
        all.add(column);
      }
    }
    return all;
  }

  /** A value for every column, those added since the row was stored included. */
  public @Nullable Object[] decode(byte[] row, int offset, int length) {
    @Nullable Object[] stored = Rows.decode(row, offset, length);
    if (stored.length == columns.size()) {
      return stored;
    }
    @Nullable Object[] values = Arrays.copyOf(stored, columns.size());
    for (int i = stored.length; i < values.length; i++) {
      values[i] = columns.get(i).missingValue();
    }
    return values;
  }

  /** The row's key in each index, in the order of {@link #indexes}. */
  public List<byte[]> keys(byte[] row) {
    @Nullable Object[] values = decode(row, 0, row.length);
    List<byte[]> keys = new ArrayList<>(indexes.size());
    for (Index index : indexes) {
      keys.add(key(index, values));
    }
    return keys;
  }

  public byte[] key(Index index, byte[] row, int offset, int length) {
    return key(index, decode(row, offset, length));
  }

  /** The key of a decoded row. */
  public byte[] key(Index index, @Nullable Object[] values) {
    ByteWriter key = new ByteWriter(32);
    for (int i = 0; i < index.columns().size(); i++) {
      Keys.append(key, index.form(i).ofColumn(values[index.columns().get(i)]));
    }
    for (Integer column : primaryKey().columns()) {
      if (index.positionOf(column) < 0) {
        Keys.append(key, values[column]);
      }
    }
    return key.toBytes();
  }

  /** The primary key of the row that has a key in one of the indexes. */
  public byte[] primaryKeyIn(Index index, byte[] key) {
    if (index.id() == primaryKey().id()) {
      return key;
    }
    List<Integer> order = keyColumns(index);
    int[] starts = new int[order.size() + 1];
    for (int i = 0; i < order.size(); i++) {
      starts[i + 1] = starts[i] + Keys.firstColumnLength(key, starts[i], key.length - starts[i]);
    }
    ByteWriter primary = new ByteWriter(key.length);
    for (Integer column : primaryKey().columns()) {
      int at = index.positionOf(column) >= 0 ? index.positionOf(column) : order.lastIndexOf(column);
      primary.raw(key, starts[at], starts[at + 1] - starts[at]);
    }
    return primary.toBytes();
  }

  /** The columns that differ, as {@link #bit}s. All of them if either row is null or gone. */
  public long changedColumns(byte @Nullable [] oldRow, byte @Nullable [] newRow) {
    if (oldRow == null || newRow == null || isGone(oldRow, 0)) {
      return -1L;
    }
    @Nullable Object[] before = decode(oldRow, 0, oldRow.length);
    @Nullable Object[] after = decode(newRow, 0, newRow.length);
    long changed = 0;
    for (int i = 0; i < before.length; i++) {
      // Equality of representation: 7.1 and 7.10 print differently, so they differ.
      if (!Objects.equals(before[i], after[i])) {
        changed |= bit(i);
      }
    }
    return changed;
  }

  /** A column's bit in a set of columns. The top bit stands for column 63 and all later. */
  public static long bit(int column) {
    return 1L << Math.min(column, Long.SIZE - 1);
  }
}
