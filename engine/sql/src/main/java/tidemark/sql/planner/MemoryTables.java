package tidemark.sql.planner;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Rows;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.RowCursor;
import tidemark.sql.Shape;
import tidemark.sql.WholeRowCursor;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Workspace;
import tidemark.sql.plan.Definition;
import tidemark.sql.plan.Mutation;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Query;

/**
 * Tables in sorted maps, with no transactions: the plainest {@link Workspace}, which tests use as a
 * model. A statement that fails keeps the changes that it had made.
 */
public final class MemoryTables implements Workspace {
  private final Map<Integer, NavigableMap<byte[], byte[]>> indexes = new HashMap<>();
  private final Map<Integer, Long> sequences = new HashMap<>();
  private Plans plans = new Plans(Catalog.EMPTY);

  public Catalog catalog() {
    return plans.catalog();
  }

  public Plan plan(Shape shape) {
    return plans.plan(shape);
  }

  /** A call in UTC. An argument is a value, an {@code Integer}, or the text of a value. */
  public Call call(String sql, @Nullable Object... arguments) {
    Shape shape = new Shape(sql, List.of());
    List<SqlType> types = plan(shape).parameterTypes();
    ByteWriter row = new ByteWriter();
    for (int i = 0; i < arguments.length; i++) {
      Rows.append(
          row,
          switch (arguments[i]) {
            case Integer small -> small.longValue();
            case String text -> TextFormat.parse(types.get(i), text, ZoneOffset.UTC);
            case null, default -> arguments[i];
          });
    }
    return new Call(shape, row.toBytes(), "UTC", 0);
  }

  /** Runs one statement of any kind, and gives the rows that it returns. */
  public List<List<@Nullable Object>> execute(String sql, @Nullable Object... arguments) {
    return execute(call(sql, arguments)).decode();
  }

  public ResultRows execute(Call call) {
    return switch (plan(call.shape())) {
      case Query query -> query.execute(call, this, new ArrayList<>());
      case Mutation mutation -> mutation.execute(call, this, new ArrayList<>()).returned();
      case Definition definition -> {
        adopt(definition.apply(call, catalog(), this));
        yield new ResultRows(0, new byte[0]);
      }
    };
  }

  /** The keys and whole rows in a range, as a view. */
  public NavigableMap<byte[], byte[]> entries(KeyRange range) {
    return entries(range.indexId()).subMap(range.low(), true, range.high(), false);
  }

  @Override
  public RowCursor scan(KeyRange range, boolean descending) {
    return cursor(
        (descending ? entries(range).descendingMap() : entries(range)).values().iterator());
  }

  public static RowCursor cursor(Iterator<byte[]> rows) {
    return new WholeRowCursor() {
      @Override
      protected byte @Nullable [] nextRow() {
        return rows.hasNext() ? rows.next() : null;
      }
    };
  }

  @Override
  public void change(Table table, byte @Nullable [] oldRow, byte @Nullable [] newRow) {
    for (Index index : table.indexes()) {
      if (oldRow != null) {
        entries(index.id()).remove(table.key(index, oldRow, 0, oldRow.length));
      }
      if (newRow != null) {
        put(table, index, newRow);
      }
    }
  }

  @Override
  public long nextValue(int sequenceId) {
    return sequences.merge(sequenceId, 1L, Long::sum);
  }

  @Override
  public void setLastValue(int sequenceId, long value) {
    sequences.put(sequenceId, value);
  }

  private void adopt(Catalog after) {
    for (Table table : after.tables()) {
      for (Index index : table.indexes()) {
        if (catalog().index(index.id()) == null) {
          entries(table.primaryKey().id()).values().forEach(row -> put(table, index, row));
        }
      }
    }
    indexes.keySet().removeIf(id -> after.index(id) == null);
    plans = new Plans(after);
  }

  private void put(Table table, Index index, byte[] row) {
    entries(index.id()).put(table.key(index, row, 0, row.length), row);
  }

  private NavigableMap<byte[], byte[]> entries(int indexId) {
    return indexes.computeIfAbsent(indexId, _ -> new TreeMap<>(Arrays::compareUnsigned));
  }
}
