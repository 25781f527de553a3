package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.SqlType;

/**
 * {@code (a, b) IN (SELECT ...)}.
 *
 * @param rows a {@link Gathered}
 */
public record RowIn(List<Expr> fields, Expr rows) implements Condition {
  private record RowSet(
      Set<Object> keys, List<@Nullable Object[]> all, List<@Nullable Object[]> withNulls) {}

  /** The rows of a subquery. Its operands are the columns of enclosing queries that it uses. */
  public record Gathered(RowProducer source, SavedSlots columns, List<Expr> operands)
      implements Expr {
    @Override
    public SqlType type() {
      return SqlType.UNKNOWN;
    }

    @Override
    public Object eval(Run run) {
      RowSet set = new RowSet(new HashSet<>(), new ArrayList<>(), new ArrayList<>());
      Run.Memory memory = run.memory();
      source.forEach(
          run,
          () -> {
            @Nullable Object[] row = columns.save(run);
            if (set.keys.add(HashKeys.of(row))) {
              memory.hold(2 * Run.Memory.sizeOf(row));
              set.all.add(row);
              if (Arrays.asList(row).contains(null)) {
                set.withNulls.add(row);
              }
            }
            return true;
          });
      memory.release();
      return set;
    }

    @Override
    public boolean depends(int ways) {
      return (ways & ON_TABLES) != 0 || Expr.super.depends(ways);
    }
  }

  /** One column of the {@link Gathered} rows, as an array. */
  public record Column(Expr rows, int position, SqlType type) implements Expr {
    @Override
    public Object eval(Run run) {
      RowSet set = (RowSet) Objects.requireNonNull(rows.eval(run));
      return set.all.stream().<@Nullable Object>map(row -> row[position]).toList();
    }

    @Override
    public List<Expr> operands() {
      return List.of(rows);
    }
  }

  @Override
  public @Nullable Object eval(Run run) {
    RowSet set = (RowSet) Objects.requireNonNull(rows.eval(run));
    @Nullable Object[] row = Expr.evalAll(fields.toArray(Expr[]::new), run);
    boolean hasNull = Arrays.asList(row).contains(null);
    if (!hasNull && set.keys.contains(HashKeys.of(row))) {
      return true;
    }
    for (@Nullable Object[] other : hasNull ? set.all : set.withNulls) {
      run.visitRow();
      if (mayEqual(row, other)) {
        return null;
      }
    }
    return false;
  }

  @Override
  public List<Expr> operands() {
    return Stream.concat(fields.stream(), Stream.of(rows)).toList();
  }

  private static boolean mayEqual(@Nullable Object[] left, @Nullable Object[] right) {
    for (int i = 0; i < left.length; i++) {
      Object a = left[i];
      Object b = right[i];
      if (a != null && b != null && Comparisons.compare(a, b) != 0) {
        return false;
      }
    }
    return true;
  }
}
