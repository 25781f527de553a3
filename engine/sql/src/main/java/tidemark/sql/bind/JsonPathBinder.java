package tidemark.sql.bind;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.core.opaque.ServerType;
import tidemark.sql.Errors;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.JsonPathCall;
import tidemark.sql.exec.JsonPathCall.Kind;
import tidemark.sql.syntax.Node;

/** Binds the operators and functions that take a {@code jsonpath}. */
record JsonPathBinder(CarriedOperands operands) {
  private static final ServerType TYPE =
      new ServerType(4072, "jsonpath", -1, ServerType.Form.VERSIONED_TEXT, List.of(), null);

  private static final Map<String, Kind> OPERATORS =
      Map.of("@?", Kind.EXISTS, "@@", Kind.QUIET_MATCH);

  private static final Map<String, Kind> FUNCTIONS =
      Map.of(
          "jsonb_path_exists", Kind.EXISTS,
          "jsonb_path_match", Kind.MATCH,
          "jsonb_path_query_first", Kind.FIRST,
          "jsonb_path_query_array", Kind.ARRAY);

  /** Null unless the node is such an operation. */
  @Nullable Expr bind(Node node) {
    return switch (node) {
      case Node.Infix(String symbol, Node left, Node right) ->
          call(symbol, OPERATORS.get(symbol), left, right);
      case Node.FunctionCall(String name, List<Node> arguments, boolean distinct)
          when !distinct && arguments.size() == 2 ->
          call(name, FUNCTIONS.get(name), arguments.getFirst(), arguments.getLast());
      default -> null;
    };
  }

  private @Nullable Expr call(String name, @Nullable Kind kind, Node document, Node path) {
    if (kind == null) {
      return null;
    }
    Expr json = operands.binder().bind(document);
    Node text =
        path instanceof Node.NamedCast cast
                && cast.schema() == null
                && cast.name().equals(TYPE.name())
            ? cast.operand()
            : operands.isUntyped(path) || TYPE.equals(operands.parameterTypeOf(path)) ? path : null;
    if (text == null || json.type() != SqlType.JSONB) {
      throw Errors.unsupported(name + " on anything but jsonb and a path");
    }
    Expr parsed = new JsonPathCall.Parsed(operands.textFor(TYPE, text));
    return new JsonPathCall(kind, json, operands.compilation().hoist(parsed));
  }
}
