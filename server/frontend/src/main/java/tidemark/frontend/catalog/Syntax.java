package tidemark.frontend.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of a parsed catalog query. */
final class Syntax {
  private Syntax() {}

  sealed interface Expr {}

  record Literal(@Nullable Object value) implements Expr {}

  record Parameter(int number) implements Expr {}

  /** A column, or with the name {@code *}, all of them. */
  record ColumnName(@Nullable String table, String name) implements Expr {}

  record Call(String name, List<Expr> arguments) implements Expr {}

  /** An operator or other special syntax, named by its symbol or words. */
  record Operation(String name, List<Expr> operands) implements Expr {
    Operation(String name, Expr... operands) {
      this(name, List.of(operands));
    }
  }

  /** {@code left operator ANY (array)}, or {@code ALL}. {@code IN} is one of these. */
  record Quantified(String operator, boolean all, Expr left, Expr array) implements Expr {}

  record Cast(Expr operand, String type) implements Expr {}

  /** The first column of a subquery's rows, as an array. */
  record Subquery(Select select) implements Expr {}

  record RowNumber(List<Expr> partition, List<SortKey> order) implements Expr {}

  record SortKey(Expr key, boolean descending) {}

  record Item(Expr value, @Nullable String alias) {}

  /**
   * Something to read rows from: a table's name, a call or a subquery.
   *
   * @param on null unless it follows {@code JOIN}
   */
  record From(Expr rows, String alias, List<String> columns, boolean outer, @Nullable Expr on) {}

  record Block(
      boolean distinct, List<Item> items, List<From> from, Expr where, List<Expr> groupBy) {}

  /**
   * One block, or the union of several.
   *
   * @param distinct whether it is a {@code UNION} without {@code ALL}
   */
  record Select(List<Block> blocks, boolean distinct, List<SortKey> order, long limit) {}
}
