package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.sql.exec.Applied;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Opened;
import tidemark.sql.exec.Remembered;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.ServerText;
import tidemark.sql.syntax.Node;

/**
 * Finds the type modifier that PostgreSQL reports for a value. A column or a cast has its own, a
 * choice has the one that all its alternatives share, and whatever is computed has none.
 */
record ResultModifiers(Scope scope) {
  TypeModifier of(Expr value) {
    return switch (value) {
      case Expr.Once once -> of(once.operand());
      case Remembered remembered -> of(remembered.subquery());
      case ServerText.Ordered _, ServerText.Uncollated _ -> of(value.operands().getFirst());
      case Expr.Slot slot -> scope.modifierOf(slot.index());
      case Opened array ->
          array.carried().oid() == array.type().oid()
              ? TypeModifier.fromTypmod(
                  array.type(),
                  Objects.requireNonNull(scope.columnOf(array.column().index())).typmod())
              : TypeModifier.NONE;
      case Applied element when element.builtin().name().equals("[]") ->
          of(element.operands().getFirst());
      case Scalar.Cast cast -> cast.modifier();
      case Scalar.Case choice -> shared(results(choice), choice.type());
      case Scalar.Coalesce _, Scalar.Extreme _ -> shared(value.operands(), value.type());
      case Scalar.NullIf nullIf -> shared(List.of(nullIf.left()), nullIf.type());
      case Scalar.ArrayOf array -> shared(array.operands(), array.type().element());
      case Scalar.Subquery subquery when subquery.use() == Node.Subquery.Use.SCALAR ->
          subquery.selection().columns().getFirst().modifier();
      default -> TypeModifier.NONE;
    };
  }

  TypeModifier shared(List<Expr> values, SqlType type) {
    List<TypeModifier> modifiers =
        values.stream()
            .map(value -> value.type() == type ? of(value) : TypeModifier.NONE)
            .distinct()
            .toList();
    return modifiers.size() == 1 ? modifiers.getFirst() : TypeModifier.NONE;
  }

  static List<Expr> results(Scalar.Case choice) {
    List<Expr> operands = choice.operands();
    List<Expr> results = new ArrayList<>(List.of(operands.getLast()));
    for (int i = 1; i < operands.size(); i += 2) {
      results.add(operands.get(i));
    }
    return results;
  }
}
