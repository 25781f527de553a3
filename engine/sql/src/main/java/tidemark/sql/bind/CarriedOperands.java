package tidemark.sql.bind;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.Errors;
import tidemark.sql.exec.Expr;
import tidemark.sql.syntax.Node;

/**
 * The operands of the few operations that sites know on types which they otherwise only carry. Such
 * an operand is a column, or else text that is taken as that type.
 */
record CarriedOperands(Compilation compilation, Scope scope, Binder binder) {
  /** Null unless the node names a column of a carried type. It binds nothing. */
  @Nullable ColumnSource columnOf(Node node) {
    return node instanceof Node.ColumnName name
            && scope.resolve(name) instanceof Expr.Slot(int slot, SqlType type)
            && type == SqlType.OPAQUE
        ? scope.sourceOf(slot)
        : null;
  }

  /** Null unless the node is a parameter that has been given a carried type. */
  @Nullable ServerType parameterTypeOf(Node node) {
    return node instanceof Node.Parameter(int index)
            && isUndeclared(index)
            && compilation.parameterOrder.isSettled(index)
        ? compilation.vetting.carriedParameter(index)
        : null;
  }

  /** Whether it takes its type from the other side of an operator. */
  boolean isUntyped(Node node) {
    return switch (node) {
      case Node.Literal(Object value) -> value == null || value instanceof String;
      case Node.Parameter(int index) -> isUndeclared(index) && parameterTypeOf(node) == null;
      default -> false;
    };
  }

  /** The text that is taken as a value of the type. A parameter that has no type gets that one. */
  Expr textFor(ServerType type, Node node) {
    if (node instanceof Node.Parameter(int index) && isUndeclared(index)) {
      return compilation.carriedParameter(index, type);
    }
    Expr text = compilation.coercion.resolved(binder.bind(node));
    if (!text.type().isText()) {
      throw Errors.unsupported("a cast of " + text.type().sqlName() + " to " + type.name());
    }
    return text;
  }

  private boolean isUndeclared(int parameter) {
    return scope.argument(parameter) == null && compilation.isUndeclared(parameter);
  }
}
