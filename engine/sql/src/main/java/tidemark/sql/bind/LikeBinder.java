package tidemark.sql.bind;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tidemark.core.Casts;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Operation.Binary;
import tidemark.sql.syntax.Node;

/** Binds {@code LIKE} and {@code ILIKE}. */
record LikeBinder(Compilation compilation, Scope scope, Binder binder) {
  Expr match(Node.Match node) {
    Expr text = binder.bind(node.text());
    Expr pattern = binder.bind(node.pattern());
    Expr escape = binder.bind(Objects.requireNonNullElse(node.escape(), new Node.Literal("\\")));
    for (Expr operand : List.of(text, pattern, escape)) {
      if (!Casts.isImplicit(operand.type(), SqlType.TEXT)) {
        throw Coercion.noOperator(text.type(), node.ignoreCase() ? "~~*" : "~~", pattern.type());
      }
    }
    Function<Expr, Expr> prepare =
        operand -> {
          Expr typed = compilation.coercion.resolved(operand);
          return node.ignoreCase()
              ? compilation.collating.lower(typed, List.of(text, pattern), scope)
              : typed;
        };
    Expr written = compilation.coercion.implicit(pattern, SqlType.TEXT);
    Expr escapeText = compilation.coercion.implicit(escape, SqlType.TEXT);
    // The escape character applies in the case in which it is written.
    if (node.ignoreCase() && node.escape() != null) {
      written = Binary.ESCAPE_LIKE.of(SqlType.TEXT, written, escapeText);
      escapeText = new Expr.Constant("\\", SqlType.TEXT);
    }
    Expr compiled = Binary.COMPILE_LIKE.of(SqlType.TEXT, prepare.apply(written), escapeText);
    return new Condition.Match(prepare.apply(text), compilation.hoist(compiled));
  }

  /** As in PostgreSQL, the patterns have the usual escape character. */
  Expr matchAny(Node.MatchAny node) {
    Expr text = binder.bind(node.text());
    Expr patterns = binder.bind(node.patterns());
    if (!Casts.isImplicit(text.type(), SqlType.TEXT)
        || !Casts.isImplicit(patterns.type(), SqlType.TEXT_ARRAY)
        || patterns.type() == SqlType.NAME_ARRAY) {
      throw Errors.unsupported("LIKE ANY or ALL of these types");
    }
    patterns = compilation.coercion.implicit(patterns, SqlType.TEXT_ARRAY);
    Expr typed = compilation.coercion.resolved(text);
    List<Expr> sides = List.of(typed, patterns);
    UnaryOperator<Expr> prepare =
        operand -> node.ignoreCase() ? compilation.collating.lower(operand, sides, scope) : operand;
    Expr.Slot pattern = new Expr.Slot(compilation.newSlots(1), SqlType.TEXT);
    return new Condition.MatchAny(
        prepare.apply(typed), patterns, node.all(), pattern.index(), prepare.apply(pattern));
  }
}
