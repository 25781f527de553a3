package tidemark.sql.bind;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tidemark.core.Casts;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Operation.Binary;
import tidemark.sql.exec.Operation.Unary;

/** Chooses the arithmetic or text operator that PostgreSQL would, by the types of its operands. */
final class Operators {
  private final Compilation compilation;
  private final Coercion coercion;

  Operators(Compilation compilation) {
    this.compilation = compilation;
    this.coercion = compilation.coercion;
  }

  Expr signed(boolean negative, Expr operand) {
    SqlType type = operand.type();
    if (type == SqlType.UNKNOWN) {
      if (negative) {
        throw new SqlException("42725", "operator is not unique: - unknown");
      }
      return coercion.implicit(operand, SqlType.DOUBLE);
    }
    if (negative && type == SqlType.INTERVAL) {
      return new LibraryCalls(compilation).call("-", operand);
    }
    if (!type.isNumber()) {
      String sign = negative ? "-" : "+";
      throw Errors.of("42883", "operator does not exist: %s %s", sign, type.sqlName());
    }
    return negative ? Unary.NEGATE.of(type, operand) : operand;
  }

  Expr infix(Expr left, String operator, Expr right) {
    if (operator.equals("||")) {
      return concatenate(left, right);
    }
    if (operator.startsWith("?")
        && left.type() == SqlType.UNKNOWN
        && compilation.catalog.origin() != null) {
      // The extension hstore has these operators too.
      throw ambiguous(left, operator, right);
    }
    Binary function =
        switch (operator) {
          case "+" -> Binary.ADD;
          case "-" -> Binary.SUBTRACT;
          case "*" -> Binary.MULTIPLY;
          case "/" -> Binary.DIVIDE;
          case "%" -> Binary.MODULO;
          default -> null;
        };
    // Only jsonb can have text taken from it.
    boolean removesKey =
        function == Binary.SUBTRACT
            && left.type() == SqlType.UNKNOWN
            && right.type() != SqlType.UNKNOWN
            && Casts.isImplicit(right.type(), SqlType.TEXT);
    if (function == null
        || removesKey
        || !left.type().isIndexable()
        || !right.type().isIndexable()) {
      return new LibraryCalls(compilation).call(operator, left, right);
    }
    if (function == Binary.ADD && right.type().isTemporal() && !left.type().isTemporal()) {
      return temporal(right, operator, left);
    }
    boolean additive = function == Binary.ADD || function == Binary.SUBTRACT;
    if (additive && (left.type().isTemporal() || right.type().isTemporal())) {
      return temporal(left, operator, right);
    }
    SqlType type = Casts.commonType(left.type(), right.type());
    if (type == SqlType.UNKNOWN) {
      throw ambiguous(left, operator, right);
    }
    if (type == null || !type.isNumber() || (type == SqlType.DOUBLE && function == Binary.MODULO)) {
      throw Coercion.noOperator(left.type(), operator, right.type());
    }
    return function.of(type, coercion.implicit(left, type), coercion.implicit(right, type));
  }

  private Expr temporal(Expr left, String operator, Expr right) {
    SqlType a = left.type();
    SqlType b = right.type();
    boolean adds = operator.equals("+");
    if (a == SqlType.DATE && (b == SqlType.INTEGER || b == SqlType.SMALLINT)) {
      return (adds ? Binary.ADD : Binary.SUBTRACT).of(SqlType.DATE, left, right);
    }
    SqlType common = Casts.commonType(a, b);
    if (common == SqlType.DATE && !adds) {
      return Binary.DAYS_BETWEEN.of(
          SqlType.INTEGER, coercion.implicit(left, common), coercion.implicit(right, common));
    }
    if (a == SqlType.DATE && b == SqlType.UNKNOWN) {
      throw ambiguous(left, operator, right);
    }
    if (common != null && (!adds || b == SqlType.UNKNOWN)) {
      return new LibraryCalls(compilation).call(operator, left, right);
    }
    throw Coercion.noOperator(a, operator, b);
  }

  private Expr concatenate(Expr left, Expr right) {
    Set<SqlType> types = new HashSet<>(List.of(left.type(), right.type()));
    types.remove(SqlType.UNKNOWN);
    if (left.type().isText() && right.type().isArray() && left.type() != right.type().element()) {
      throw Errors.unsupported(
          "operator %s || %s".formatted(left.type().sqlName(), right.type().sqlName()));
    }
    if (left.type().isArray() || right.type().isArray() || types.equals(Set.of(SqlType.JSONB))) {
      return new LibraryCalls(compilation).call("||", left, right);
    }
    if (!Casts.isImplicit(left.type(), SqlType.TEXT)
        && !Casts.isImplicit(right.type(), SqlType.TEXT)) {
      throw Coercion.noOperator(left.type(), "||", right.type());
    }
    DeclaredType text = DeclaredType.of(SqlType.TEXT);
    return Binary.CONCATENATE.of(
        SqlType.TEXT, coercion.explicit(left, text), coercion.explicit(right, text));
  }

  private static SqlException ambiguous(Expr left, String operator, Expr right) {
    return Errors.of(
        "42725",
        "operator is not unique: %s %s %s",
        left.type().sqlName(),
        operator,
        right.type().sqlName());
  }
}
