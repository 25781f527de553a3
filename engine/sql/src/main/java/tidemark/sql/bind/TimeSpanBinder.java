package tidemark.sql.bind;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Comparison;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.TimeSpan;
import tidemark.sql.plan.Refusal;
import tidemark.sql.syntax.Node;

/**
 * Binds the uses of the clock that a {@link TimeSpan} can decide: {@code current_date}, and an
 * inequality with {@code now()} on one side, plus or minus constant intervals.
 */
final class TimeSpanBinder {
  private static final Set<String> CLOCKS =
      Set.of("now", "current_timestamp", "transaction_timestamp", "statement_timestamp");

  // No statement can have a zero byte.
  private static final Node FIRST = new Node.FunctionCall("\0first", List.of(), false);
  private static final Node LAST = new Node.FunctionCall("\0last", List.of(), false);
  private static final Node TODAY = new Node.FunctionCall("current_date", List.of(), false);

  private final Compilation compilation;
  private final Binder binder;

  TimeSpanBinder(Compilation compilation, Binder binder) {
    this.compilation = compilation;
    this.binder = binder;
  }

  /** Null unless it is such a use. */
  @Nullable Expr bind(Node node) {
    if (FIRST.equals(node) || LAST.equals(node)) {
      compilation.isVolatile = true;
      compilation.dependsOnTimeOrChance = true;
      return new TimeSpan.End(LAST.equals(node));
    }
    if (TODAY.equals(node)) {
      return new TimeSpan.Throughout(dateAt(FIRST), dateAt(LAST));
    }
    if (node instanceof Node.Compare(Comparison comparison, Node left, Node right)
        && comparison.isOrdering()
        && isClock(left) != isClock(right)) {
      return isClock(right)
          ? compare(left, comparison, right)
          : compare(right, comparison.mirrored(), left);
    }
    return null;
  }

  private Expr dateAt(Node end) {
    return binder.bind(new Node.Cast(end, DeclaredType.of(SqlType.DATE)));
  }

  private Expr compare(Node operand, Comparison comparison, Node clock) {
    Expr value = compilation.parameterOrder.early(() -> binder.bind(operand));
    Expr first = compilation.parameterOrder.early(() -> binder.bind(at(FIRST, clock)));
    Expr last = compilation.parameterOrder.early(() -> binder.bind(at(LAST, clock)));
    if (first.type() != SqlType.TIMESTAMPTZ
        || first.depends(Expr.ON_ROW | Expr.ON_TABLES)
        || value.depends(Expr.ON_TABLES)) {
      throw Refusal.because("it computes with the clock inside a transaction");
    }
    Expr atFirst =
        binder.compare(
            comparison, value, compilation.hoist(new TimeSpan.ShiftedEnd(false, first, last)));
    Expr atLast =
        binder.compare(
            comparison, value, compilation.hoist(new TimeSpan.ShiftedEnd(true, first, last)));
    // The wider of the two adds nothing to the meaning, but an index can serve it.
    boolean isLowerBound =
        comparison == Comparison.GREATER || comparison == Comparison.GREATER_OR_EQUAL;
    return new Condition.Junction(
        true, List.of(isLowerBound ? atFirst : atLast, new TimeSpan.Throughout(atFirst, atLast)));
  }

  private static boolean isClock(Node node) {
    return switch (node) {
      case Node.FunctionCall call -> CLOCKS.contains(call.name()) && call.arguments().isEmpty();
      case Node.Infix shift -> shift.operator().matches("[+-]") && isClock(shift.left());
      default -> false;
    };
  }

  private static Node at(Node end, Node clock) {
    return clock instanceof Node.Infix(String operator, Node left, Node right)
        ? new Node.Infix(operator, at(end, left), right)
        : end;
  }
}
