package tidemark.sql.join;

import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Comparison;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.Scalar;

/** Restates conditions on a relation's columns as conditions on the values that make them. */
public record Pushdown(Relation relation, IntFunction<@Nullable Expr> valueOfColumn) {
  /** Those of the conditions that an index could serve. */
  public List<Expr> of(List<Expr> conditions) {
    return conditions.stream().map(this::restated).filter(Objects::nonNull).toList();
  }

  private @Nullable Expr restated(Expr condition) {
    return switch (condition) {
      case Condition.Compare(Comparison comparison, Expr left, Expr right) when isForeign(right) ->
          over(left, own -> new Condition.Compare(comparison, own, right));
      case Condition.Compare(Comparison comparison, Expr left, Expr right) when isForeign(left) ->
          over(right, own -> new Condition.Compare(comparison, left, own));
      case Condition.In(Expr operand, Expr set) when isForeign(set) ->
          over(operand, own -> new Condition.In(own, set));
      case Condition.Match(Expr text, Expr pattern) when isForeign(pattern) ->
          over(text, own -> new Condition.Match(own, pattern));
      case Condition.Is(Expr operand, Boolean value) ->
          over(operand, own -> new Condition.Is(own, value));
      case Condition.Not(Expr operand) -> {
        Expr own = restated(operand);
        yield own == null ? null : new Condition.Not(own);
      }
      case Condition.Junction(boolean and, List<Expr> operands) -> {
        List<Expr> own = of(operands);
        yield own.size() < operands.size() ? null : new Condition.Junction(and, own);
      }
      case Expr.Slot flag -> over(flag, own -> own);
      default -> null;
    };
  }

  private @Nullable Expr over(Expr side, UnaryOperator<Expr> condition) {
    if (side instanceof Scalar.ComparedTime(Expr time, SqlType type)) {
      return over(time, own -> condition.apply(new Scalar.ComparedTime(own, type)));
    }
    if (side instanceof Scalar.Cast cast && Restatement.isSafe(cast)) {
      return over(
          cast.operand(),
          own ->
              condition.apply(new Scalar.Cast(own, cast.type(), cast.modifier(), cast.explicit())));
    }
    Expr value =
        side instanceof Expr.Slot(int slot, _) && relation.hasSlot(slot)
            ? valueOfColumn.apply(slot - relation.firstSlot())
            : null;
    return value == null ? null : condition.apply(value);
  }

  /** Whether a value does not use the relation, and is cheap and safe to compute a second time. */
  private boolean isForeign(Expr value) {
    return !value.depends(Expr.ON_CHANCE)
        && !(value.depends(Expr.ON_TABLES) && value.depends(Expr.ON_ROW))
        && !Expr.slotsOf(List.of(value)).intersects(relation.slots());
  }
}
