package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.sql.Errors;
import tidemark.sql.ResultColumn;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.exec.Applied;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Scalar;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Node;

/** A select list, or that of {@code RETURNING}, with its stars expanded and its columns named. */
public record Outputs(List<ResultColumn> columns, List<Expr> values) {
  /**
   * Binds a list.
   *
   * @param expected the types that untyped values take, by position; past its end they are text
   */
  public static Outputs bind(
      List<Command.Item> items,
      Binder binder,
      Scope scope,
      Coercion coercion,
      List<SqlType> expected) {
    List<ResultColumn> columns = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    for (Command.Item item : items) {
      List<Scope.Field> fields =
          item.node() instanceof Node.Star star ? scope.expand(star) : List.of(field(item, binder));
      for (Scope.Field field : fields) {
        Expr value = field.value();
        SqlType wanted =
            values.size() < expected.size() ? expected.get(values.size()) : SqlType.TEXT;
        if (value.type() == SqlType.UNKNOWN && wanted != SqlType.UNKNOWN) {
          value = coercion.implicit(value, wanted);
        }
        values.add(value);
        // A plus sign, or a cast that only drops a modifier, leaves no trace once it is bound.
        TypeModifier modifier =
            switch (item.node()) {
              case Node.Cast cast -> cast.type().modifier();
              case Node.Signed _, Node.NamedCast _ -> TypeModifier.NONE;
              default -> new ResultModifiers(scope).of(value);
            };
        ResultColumn column = new ResultColumn(field.name(), value.type(), modifier);
        columns.add(binder.vetting().described(column, item.node(), value, scope));
      }
      Errors.checkListLength(values.size());
    }
    return new Outputs(List.copyOf(columns), values);
  }

  private static Scope.Field field(Command.Item item, Binder binder) {
    Expr value = binder.bindAsCarried(item.node());
    return new Scope.Field(name(item, value), value);
  }

  private static String name(Command.Item item, Expr value) {
    String name = item.alias() != null ? item.alias() : ownName(item.node(), value);
    return name != null ? name : weakName(item.node());
  }

  /** The name that a cast around the expression would replace. */
  private static String weakName(Node node) {
    return switch (node) {
      case Node.Subscript element -> weakName(element.array());
      case Node.Collate collate -> weakName(collate.operand());
      case Node.Cast(_, DeclaredType(SqlType type, _)) ->
          (type.isArray() ? type.element() : type).catalogName();
      case Node.NamedCast cast -> NamedCasts.columnName(cast);
      case Node.Case _ -> "case";
      case Node.Interval _ -> "interval";
      default -> "?column?";
    };
  }

  /** The name that an expression keeps even through a cast, or null if it has none. */
  private static @Nullable String ownName(@Nullable Node node, Expr whole) {
    return switch (node) {
      case Node.ColumnName column -> column.column();
      case Node.FunctionCall call -> call.name().substring(call.name().lastIndexOf('.') + 1);
      case Node.Cast cast -> ownName(cast.operand(), whole);
      case Node.NamedCast cast -> ownName(cast.operand(), whole);
      case Node.AggregateCall call -> call.call().name();
      case Node.Subscript element -> ownName(element.array(), whole);
      case Node.Field field -> field.name();
      case Node.Collate collate -> ownName(collate.operand(), whole);
      case Node.Case choice -> ownName(choice.otherwise(), whole);
      case Node.ArrayOf _ -> "array";
      case Node.Subquery(_, Node.Subquery.Use use) ->
          switch (use) {
            case EXISTS -> "exists";
            case ARRAY -> "array";
            case SCALAR, ROWS -> subqueryName(whole);
          };
      case null, default -> null;
    };
  }

  /**
   * The subquery that gives the name is the last operand of each cast or CASE around it, or the
   * array of a subscript.
   */
  private static String subqueryName(Expr value) {
    return value instanceof Scalar.Subquery subquery
        ? subquery.selection().columns().getFirst().name()
        : subqueryName(
            value instanceof Applied element
                ? element.operands().getFirst()
                : value.operands().getLast());
  }
}
