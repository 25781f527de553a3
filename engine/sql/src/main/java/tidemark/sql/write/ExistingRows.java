package tidemark.sql.write;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.TimeZones;
import tidemark.sql.Call;
import tidemark.sql.Errors;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;
import tidemark.sql.bind.Compilation;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.StoredExpression;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.Run;

/** Checks a change to a table's definition against the rows that the table already has. */
final class ExistingRows {
  private final Call call;
  private final RowSource source;

  ExistingRows(Call call, RowSource source) {
    this.call = call;
    this.source = source;
  }

  StoredExpression stored(String sql) {
    return new StoredExpression(sql, call.timeZone());
  }

  /** A run for expressions that will be stored in the catalog, and so cannot use their caller. */
  Run runOf(Compilation compilation) {
    if (compilation.usesSession) {
      throw Errors.unsupported("a session function in a table's definition");
    }
    return new Run(
        compilation.finish(),
        new Call(call.shape(), new byte[0], call.timeZone(), call.nowMicros()));
  }

  /** The one value that a new column has in all the existing rows, none of which is rewritten. */
  @Nullable Object valueForAll(Table table, Column column, Expr defaultValue, Run run) {
    boolean differs = defaultValue.depends(Expr.ON_CHANCE);
    Object value = differs ? null : defaultValue.eval(run);
    if (differs || (value == null && column.notNull())) {
      forEach(
          table,
          _ -> {
            throw differs
                ? Errors.unsupported("adding a column with a volatile default to a table with rows")
                : violations(table).existingNull(column.name());
          });
    }
    return value;
  }

  void requireCheck(Relation relation, String name, Expr condition, Run run) {
    Table table = relation.requireTable();
    forEach(
        table,
        values -> {
          relation.setRow(values, run);
          if (condition.eval(run) instanceof Boolean holds && !holds) {
            throw violations(table).existingFailure(name);
          }
        });
  }

  /** Sorts a hash of each key, at eight bytes a row, and compares only keys whose hashes clash. */
  void requireUnique(Table table, Index index) {
    LongStream.Builder all = LongStream.builder();
    forEachKey(table, index, (key, _) -> all.add(Keys.hash(key, 0, key.length)));
    long[] hashes = all.build().toArray();
    Arrays.sort(hashes);
    for (int i = 1; i < hashes.length; i++) {
      long hash = hashes[i];
      if (hash == hashes[i - 1]) {
        Set<ByteBuffer> seen = new HashSet<>();
        forEachKey(
            table,
            index,
            (key, values) -> {
              if (Keys.hash(key, 0, key.length) == hash && !seen.add(ByteBuffer.wrap(key))) {
                throw violations(table).existingDuplicate(index, values);
              }
            });
      }
    }
  }

  private Violations violations(Table table) {
    return new Violations(table, TimeZones.parse(call.timeZone()));
  }

  private void forEachKey(Table table, Index index, BiConsumer<byte[], @Nullable Object[]> action) {
    forEach(
        table,
        values -> {
          byte[] key = TargetTable.uniqueKey(index, values);
          if (key != null) {
            action.accept(key, values);
          }
        });
  }

  private void forEach(Table table, Consumer<@Nullable Object[]> action) {
    try (RowCursor rows = source.scan(KeyRange.all(table.primaryKey().id()), false)) {
      while (rows.next()) {
        action.accept(table.decode(rows.array(), rows.offset(), rows.length()));
      }
    }
  }
}
