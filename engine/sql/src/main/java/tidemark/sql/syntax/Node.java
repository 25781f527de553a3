package tidemark.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Comparison;
import tidemark.sql.catalog.DeclaredType;

/** An expression as it was written, before its names and types are resolved. */
public sealed interface Node {
  /** A string, and NULL, have no type until their place gives them one. */
  record Literal(@Nullable Object value) implements Node {}

  /** Counts from 0. */
  record Parameter(int index) implements Node {}

  record ColumnName(@Nullable String relation, String column) implements Node {}

  /** {@code *} or {@code t.*} in a select list. */
  record Star(@Nullable String relation) implements Node {}

  /** The keyword {@code DEFAULT}. */
  record Default() implements Node {}

  record Signed(boolean negative, Node operand) implements Node {}

  /** An operator that is not a comparison. */
  record Infix(String operator, Node left, Node right) implements Node {}

  record Compare(Comparison comparison, Node left, Node right) implements Node {}

  /** A comparison with {@code ANY} or {@code ALL} of an array or of a {@link Subquery}'s rows. */
  record Quantified(Comparison comparison, boolean all, Node left, Node right) implements Node {}

  record InList(Node operand, List<Node> items) implements Node {}

  /** {@code AND} or {@code OR}. */
  record Junction(boolean and, List<Node> operands) implements Node {}

  record Not(Node operand) implements Node {}

  record IsNull(Node operand) implements Node {}

  /** {@code IS TRUE}, {@code IS FALSE}, or with null, {@code IS UNKNOWN}. */
  record IsTruth(Node operand, @Nullable Boolean truth) implements Node {}

  record IsDistinct(Node left, Node right) implements Node {}

  record Match(Node text, Node pattern, @Nullable Node escape, boolean ignoreCase)
      implements Node {}

  record Cast(Node operand, DeclaredType type) implements Node {}

  /** A cast to a type that the built-in store lacks. */
  record NamedCast(Node operand, @Nullable String schema, String name) implements Node {}

  /** {@code count(*)} has one argument, a {@link Star}. */
  record FunctionCall(String name, List<Node> arguments, boolean distinct) implements Node {}

  /** Its conditions are values to compare with the operand, if it has one. */
  record Case(
      @Nullable Node operand, List<Node> conditions, List<Node> results, @Nullable Node otherwise)
      implements Node {}

  /** A call with a clause that only an aggregate or a window function can have. */
  record AggregateCall(
      FunctionCall call, List<Command.Sort> order, @Nullable Node filter, @Nullable Window over)
      implements Node {}

  /** The frame is counted in rows, or else in groups of rows that tie. */
  record Window(
      List<Node> partitionBy, List<Command.Sort> orderBy, boolean rows, Bound start, Bound end) {}

  /**
   * An end of a window's frame.
   *
   * @param direction -1 before the current row, 0 at it and 1 after it
   * @param offset null for the current row and for the partition's ends
   */
  record Bound(int direction, @Nullable Node offset) {}

  /** {@code (a, b) IN (SELECT ...)}. */
  record RowIn(List<Node> fields, Command.Select select) implements Node {}

  /** {@code (record).name}. */
  record Field(Node operand, String name) implements Node {}

  record Collate(Node operand, String collation) implements Node {}

  /** {@code LIKE} with {@code ANY} or {@code ALL} of an array. */
  record MatchAny(Node text, Node patterns, boolean all, boolean ignoreCase) implements Node {}

  record Subscript(Node array, Node index) implements Node {}

  record ArrayOf(List<Node> elements) implements Node {}

  /** An interval literal, perhaps with the name of the field at which it is cut off. */
  record Interval(String text, @Nullable String field) implements Node {}

  /** A subquery, and how its rows are used. */
  record Subquery(Command.Select select, Use use) implements Node {
    public enum Use {
      SCALAR,
      EXISTS,
      ROWS,
      /** {@code ARRAY(SELECT ...)}. */
      ARRAY
    }
  }
}
