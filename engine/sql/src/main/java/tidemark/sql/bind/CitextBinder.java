package tidemark.sql.bind;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.Comparison;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Opened;
import tidemark.sql.exec.Scalar;
import tidemark.sql.plan.Refusal;
import tidemark.sql.syntax.Node;

/**
 * Binds equality on {@code citext}, and its conversion to text. The extension's operator compares
 * both sides in the lower case of the database's collation. PostgreSQL chooses it only if it is on
 * the search path, and neither side is {@code text} or {@code varchar}. Otherwise case counts.
 */
record CitextBinder(CarriedOperands operands) {
  /** Null unless the node is such an operation. */
  @Nullable Expr bind(Node node) {
    Compilation compilation = operands.compilation();
    return switch (node) {
      case Node.Compare(Comparison comparison, Node left, Node right)
          when !comparison.isOrdering() && (typeOf(left) != null || typeOf(right) != null) ->
          compare(null, comparison, left, right);
      case Node.Infix(String operator, Node left, Node right)
          when operator.contains(".") && typeOf(left) != null && typeOf(right) != null -> {
        int dot = operator.indexOf('.');
        yield compare(
            operator.substring(0, dot), Comparison.of(operator.substring(dot + 1)), left, right);
      }
      case Node.InList(Node operand, List<Node> items)
          when typeOf(operand) != null && items.stream().allMatch(CitextBinder::isGiven) -> {
        List<Expr> all =
            compared(
                null, Comparison.EQUAL, Stream.concat(Stream.of(operand), items.stream()).toList());
        Expr list = new Scalar.ArrayOf(SqlType.TEXT_ARRAY, all.subList(1, all.size()));
        yield new Condition.In(all.getFirst(), operands.binder().set(list));
      }
      case Node.Cast(Node operand, DeclaredType type)
          when type.type().isText() && typeOf(operand) != null ->
          compilation.coercion.explicit(text(operand, requireTypeOf(operand)), type);
      case Node.FunctionCall(String name, List<Node> arguments, boolean distinct)
          when name.matches("lower|upper|length")
              && !distinct
              && arguments.size() == 1
              && typeOf(arguments.getFirst()) != null
              && compilation.lookup.isOnlyBuiltIn(name, requireTypeOf(arguments.getFirst())) ->
          new Functions(
                  compilation,
                  name,
                  List.of(text(arguments.getFirst(), requireTypeOf(arguments.getFirst()))))
              .resolve(operands.scope());
      default -> null;
    };
  }

  private Expr compare(@Nullable String schema, Comparison comparison, Node left, Node right) {
    List<Expr> sides = compared(schema, comparison, List.of(left, right));
    return new Condition.Compare(comparison, sides.getFirst(), sides.getLast());
  }

  /** Values that are compared with each other, as text whose bytes decide. */
  private List<Expr> compared(@Nullable String schema, Comparison comparison, List<Node> nodes) {
    Compilation compilation = operands.compilation();
    List<ServerType> types = nodes.stream().map(this::typeOf).filter(Objects::nonNull).toList();
    ServerType type = types.getFirst();
    long untyped = nodes.stream().filter(operands::isUntyped).count();
    if (types.size() == 1 && untyped == 0) {
      return nodes.stream().map(node -> text(node, type)).toList();
    }
    if (Collections.frequency(types, type) + untyped < nodes.size()
        || !compilation.lookup.findsOperatorsOf(type, schema, comparison.symbol())) {
      throw Refusal.because(
          "sites cannot tell whether case counts in its comparison of " + type.name());
    }
    return nodes.stream()
        .map(node -> unlikeAnyKey(text(node, type)))
        .map(text -> compilation.collating.lower(text, List.of(), operands.scope()))
        .map(compilation::hoist)
        .toList();
  }

  /** A cast that changes no value, so that {@code GROUP BY lower(x)} does not cover {@code x}. */
  private static Expr unlikeAnyKey(Expr text) {
    return new Scalar.Cast(text, text.type(), TypeModifier.NONE, false);
  }

  private Expr text(Node node, ServerType type) {
    if (typeOf(node) == null || node instanceof Node.Parameter) {
      return operands.textFor(type, node);
    }
    return node instanceof Node.NamedCast cast
        ? text(cast.operand(), type)
        : new Opened((Expr.Slot) operands.binder().bindAsCarried(node), type, SqlType.TEXT);
  }

  private static boolean isGiven(Node node) {
    return switch (node) {
      case Node.Cast cast -> isGiven(cast.operand());
      case Node.NamedCast cast -> isGiven(cast.operand());
      default -> node instanceof Node.Literal || node instanceof Node.Parameter;
    };
  }

  private ServerType requireTypeOf(Node node) {
    return Objects.requireNonNull(typeOf(node));
  }

  private @Nullable ServerType typeOf(Node node) {
    ColumnSource column = operands.columnOf(node);
    ServerType type =
        node instanceof Node.NamedCast cast && !NamedCasts.isBuiltIn(cast)
            ? operands.compilation().lookup.namedType(cast.schema(), cast.name())
            : column != null && column.collation() == Definitions.DEFAULT_COLLATION
                ? column.type()
                : operands.parameterTypeOf(node);
    return type != null && type.form() == ServerType.Form.CITEXT ? type : null;
  }
}
