package tidemark.sql.join;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Casts;
import tidemark.core.SqlType;
import tidemark.sql.Comparison;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.ServerText;
import tidemark.sql.join.JoinOrder.Input;

/** Restates a join in a form that gives the same rows, and leaves the planner more to choose. */
final class Restatement {
  private static final int MAX_INPUTS = 48;

  /** Comparing the alternatives of a longer {@code OR} would take too long. */
  private static final int MAX_ALTERNATIVES = 32;

  final List<Input> inputs;
  final List<Expr> where = new ArrayList<>();

  Restatement(List<Input> given, List<Expr> conditions) {
    inputs = new ArrayList<>(given);
    conditions.forEach(this::addFactored);
    for (int i = 0; i < inputs.size(); i++) {
      i = joinsPlainly(i) ? -1 : i;
    }
    for (Expr condition : List.copyOf(where)) {
      List<List<Expr>> alternatives = alternatives(condition);
      if (!alternatives.isEmpty() && alternatives.size() <= MAX_ALTERNATIVES) {
        addBounds(alternatives);
        inputs.stream()
            .filter(input -> input.leftOn() == null && !input.relation().covers(condition))
            .forEach(input -> addOwnAlternatives(alternatives, input.relation()));
      }
    }
  }

  /** The conjuncts of each alternative of an {@code OR}. None for any other condition. */
  static List<List<Expr>> alternatives(Expr condition) {
    return condition instanceof Condition.Junction either && !either.and()
        ? parts(condition, false).stream().map(each -> parts(each, true)).toList()
        : List.of();
  }

  private static List<Expr> parts(Expr condition, boolean and) {
    return condition instanceof Condition.Junction junction && junction.and() == and
        ? junction.operands().stream().flatMap(each -> parts(each, and).stream()).toList()
        : List.of(condition);
  }

  /**
   * Turns a left join whose nulls a condition would discard into an inner one, or takes the
   * parentheses off an inner one.
   */
  private boolean joinsPlainly(int position) {
    Input input = inputs.get(position);
    List<Expr> on = input.leftOn();
    if (on != null && where.stream().anyMatch(each -> discardsNulls(each, input.relation()))) {
      inputs.set(position, new Input(input.relation(), input.derivation(), input.lateral()));
      on.forEach(this::addFactored);
      return true;
    }
    if (on == null
        && input.derivation() instanceof NestedJoin nested
        && inputs.size() + nested.inputs().size() <= MAX_INPUTS) {
      inputs.remove(position);
      inputs.addAll(position, nested.inputs());
      nested.on().forEach(this::addFactored);
      return true;
    }
    return false;
  }

  private static boolean discardsNulls(Expr condition, Relation relation) {
    return switch (condition) {
      case Condition.Compare _, Condition.Match _ ->
          condition.operands().stream().anyMatch(each -> isColumnOf(each, relation));
      case Condition.In(Expr operand, _) -> isColumnOf(operand, relation);
      case Condition.Not(Condition.Is(Expr operand, Boolean value)) ->
          value == null && isColumnOf(operand, relation);
      case Condition.Junction(boolean and, List<Expr> operands) ->
          and
              ? operands.stream().anyMatch(each -> discardsNulls(each, relation))
              : operands.stream().allMatch(each -> discardsNulls(each, relation));
      default -> isColumnOf(condition, relation);
    };
  }

  /** Whether a value is null if the relation's columns are. */
  private static boolean isColumnOf(Expr value, Relation relation) {
    return switch (value) {
      case Expr.Slot slot -> relation.hasSlot(slot.index());
      case Scalar.Cast _, Scalar.ComparedTime _, ServerText _ ->
          isColumnOf(value.operands().getFirst(), relation);
      default -> false;
    };
  }

  /** {@code (a AND b) OR (a AND c)} is {@code a AND (b OR c)}. */
  private void addFactored(Expr condition) {
    List<List<Expr>> alternatives = alternatives(condition);
    List<Expr> shared =
        alternatives.isEmpty() || alternatives.size() > MAX_ALTERNATIVES
            ? List.of()
            : alternatives.getFirst().stream()
                .filter(
                    each ->
                        isSafe(each) && alternatives.stream().allMatch(all -> all.contains(each)))
                .toList();
    where.addAll(shared);
    if (shared.isEmpty()) {
      where.add(condition);
    } else {
      addEither(
          alternatives.stream()
              .map(all -> all.stream().filter(each -> !shared.contains(each)).toList())
              .toList());
    }
  }

  /** If each alternative says something of a relation alone, its rows can be sifted early. */
  private void addOwnAlternatives(List<List<Expr>> alternatives, Relation relation) {
    addEither(
        alternatives.stream()
            .map(
                all ->
                    all.stream()
                        .filter(each -> each.depends(Expr.ON_ROW) && relation.covers(each))
                        .filter(Restatement::isSafe)
                        .toList())
            .toList());
  }

  private void addEither(List<List<Expr>> alternatives) {
    if (alternatives.stream().noneMatch(List::isEmpty)) {
      where.add(
          new Condition.Junction(
              false,
              alternatives.stream()
                  .map(all -> all.size() == 1 ? all.getFirst() : new Condition.Junction(true, all))
                  .toList()));
    }
  }

  /** {@code a > x OR (a = y AND b > z)}, by which a page follows another, bounds {@code a}. */
  private void addBounds(List<List<Expr>> alternatives) {
    for (Comparison strict : List.of(Comparison.GREATER, Comparison.LESS)) {
      Expr column =
          alternatives.stream()
              .filter(all -> all.size() == 1)
              .map(List::getFirst)
              .filter(each -> each instanceof Condition.Compare is && is.comparison() == strict)
              .map(each -> each.operands().getFirst())
              .findFirst()
              .orElse(null);
      if (!(column instanceof Expr.Slot) || !Equalities.isPlain(column.type())) {
        continue;
      }
      Comparison loose =
          strict == Comparison.GREATER ? Comparison.GREATER_OR_EQUAL : Comparison.LESS_OR_EQUAL;
      List<Expr> bounds =
          alternatives.stream()
              .map(all -> bound(all, column, List.of(strict, loose, Comparison.EQUAL)))
              .filter(Objects::nonNull)
              .toList();
      if (bounds.size() == alternatives.size()) {
        SqlType type = bounds.getFirst().type();
        where.add(
            new Condition.Compare(
                loose, column, new Scalar.Extreme(strict.mirrored(), type, bounds)));
      }
    }
  }

  private static @Nullable Expr bound(List<Expr> conjuncts, Expr column, List<Comparison> kinds) {
    for (Expr conjunct : conjuncts) {
      if (conjunct instanceof Condition.Compare(Comparison comparison, Expr left, Expr right)
          && kinds.contains(comparison)
          && left.equals(column)
          && !right.depends(Expr.ON_ROW)
          && isSafe(right)) {
        return right;
      }
    }
    return null;
  }

  /** Whether it is cheap, and fails for no row, so that nothing need guard it. */
  static boolean isSafe(Expr value) {
    return switch (value) {
      case Expr.Slot _, Expr.Argument _, Expr.Constant _ -> true;
      case Expr.Once _ -> !value.depends(Expr.ON_TABLES);
      case Scalar.Cast cast ->
          Casts.isImplicit(cast.operand().type(), cast.type())
              && cast.modifier().precision() < 0
              && cast.type().isText()
              && isSafe(cast.operand());
      case Condition _, Scalar.ComparedTime _, ServerText.Ordered _ ->
          value.operands().stream().allMatch(Restatement::isSafe);
      default -> false;
    };
  }
}
