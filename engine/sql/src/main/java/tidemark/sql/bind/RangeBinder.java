package tidemark.sql.bind;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.Comparison;
import tidemark.sql.Errors;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.RangeCall;
import tidemark.sql.exec.RangeCall.Kind;
import tidemark.sql.syntax.Node;

/** Binds the operators and functions of PostgreSQL's own range types. */
record RangeBinder(CarriedOperands operands) {
  private static final Map<String, ServerType> TYPES =
      Stream.of(
              type(3904, "int4range", SqlType.INTEGER),
              type(3906, "numrange", SqlType.NUMERIC),
              type(3908, "tsrange", SqlType.TIMESTAMP),
              type(3910, "tstzrange", SqlType.TIMESTAMPTZ),
              type(3912, "daterange", SqlType.DATE),
              type(3926, "int8range", SqlType.BIGINT))
          .collect(Collectors.toUnmodifiableMap(ServerType::name, type -> type));

  private static final Map<String, Kind> OPERATORS =
      Map.of(
          "=", Kind.EQUALS,
          "<>", Kind.DIFFERS,
          "&&", Kind.OVERLAPS,
          "@>", Kind.CONTAINS,
          "<@", Kind.WITHIN,
          "<<", Kind.BEFORE,
          ">>", Kind.AFTER,
          "&<", Kind.ENDS_NO_LATER,
          "&>", Kind.STARTS_NO_EARLIER,
          "-|-", Kind.ADJACENT);

  private static final Map<String, Kind> FUNCTIONS =
      Map.of(
          "lower", Kind.LOWER,
          "upper", Kind.UPPER,
          "isempty", Kind.IS_EMPTY,
          "lower_inc", Kind.HAS_LOWER,
          "upper_inc", Kind.HAS_UPPER,
          "lower_inf", Kind.FROM_INFINITY,
          "upper_inf", Kind.TO_INFINITY);

  /** Null unless the node is such an operation. */
  @Nullable Expr bind(Node node) {
    return switch (node) {
      case Node.Infix(String symbol, Node left, Node right) -> operator(symbol, left, right);
      case Node.Compare(Comparison comparison, Node left, Node right) ->
          operator(comparison.symbol(), left, right);
      case Node.FunctionCall call when !call.distinct() -> function(call);
      case Node.NamedCast cast -> {
        ServerType type = typeOf(cast);
        yield type == null ? null : parsed(cast.operand(), type);
      }
      default -> null;
    };
  }

  private @Nullable Expr operator(String symbol, Node left, Node right) {
    Kind kind = OPERATORS.get(symbol);
    ServerType type = typeOf(left) != null ? typeOf(left) : typeOf(right);
    if (kind == null || type == null) {
      return null;
    }
    if (kind == Kind.CONTAINS && isValue(right)) {
      return new RangeCall(
          Kind.CONTAINS_VALUE, type, List.of(range(left, type), value(right, type)));
    }
    if (kind == Kind.WITHIN && isValue(left)) {
      return new RangeCall(Kind.VALUE_WITHIN, type, List.of(value(left, type), range(right, type)));
    }
    return new RangeCall(kind, type, List.of(range(left, type), range(right, type)));
  }

  private @Nullable Expr function(Node.FunctionCall call) {
    List<Node> arguments = call.arguments();
    ServerType made = typeOf(call);
    if (made != null) {
      return new RangeCall(Kind.MAKE, made, constructorArguments(call, made.printedAs()));
    }
    Kind kind = FUNCTIONS.get(call.name());
    ServerType type = kind != null && arguments.size() == 1 ? typeOf(arguments.getFirst()) : null;
    return kind != null && type != null
        ? new RangeCall(kind, type, List.of(range(arguments.getFirst(), type)))
        : null;
  }

  private List<Expr> constructorArguments(Node.FunctionCall call, SqlType element) {
    List<Expr> given = operands.binder().bindAll(call.arguments());
    if (given.size() == 2) {
      given.add(new Expr.Constant("[)", SqlType.TEXT));
    }
    return new Functions(operands.compilation(), call.name(), given)
        .taking(element, element, SqlType.TEXT);
  }

  private Expr range(Node node, ServerType type) {
    if (operands.isUntyped(node) || type.equals(operands.parameterTypeOf(node))) {
      return parsed(node, type);
    }
    if (!type.equals(typeOf(node))) {
      throw Errors.unsupported("this operand beside a value of type " + type.name());
    }
    return operands.binder().bindAsCarried(node);
  }

  /** PostgreSQL converts no value to a range's element type, not even that of a domain over it. */
  private Expr value(Node node, ServerType type) {
    Expr value = operands.binder().bind(node);
    if (value.type() != type.printedAs()
        || (operands.compilation().vetting.hasDomains()
            && value.depends(Expr.ON_ROW | Expr.ON_TABLES))) {
      throw Errors.unsupported("this operand beside a value of type " + type.name());
    }
    return value;
  }

  private Expr parsed(Node text, ServerType type) {
    Compilation compilation = operands.compilation();
    compilation.usesTimeZone |= TextFormat.dependsOnZone(type.printedAs());
    return compilation.hoist(
        new RangeCall(Kind.PARSE, type, List.of(operands.textFor(type, text))));
  }

  private boolean isValue(Node node) {
    return typeOf(node) == null && !operands.isUntyped(node);
  }

  private @Nullable ServerType typeOf(Node node) {
    ColumnSource column = operands.columnOf(node);
    ServerType type =
        switch (node) {
          case Node.FunctionCall call -> TYPES.get(call.name());
          case Node.NamedCast cast when cast.schema() == null -> TYPES.get(cast.name());
          default ->
              column == null || column.isDomain() ? operands.parameterTypeOf(node) : column.type();
        };
    return type != null && type.equals(TYPES.get(type.name())) ? type : null;
  }

  private static ServerType type(int oid, String name, SqlType element) {
    return new ServerType(oid, name, -1, ServerType.Form.RANGE, List.of(), ServerType.of(element));
  }
}
