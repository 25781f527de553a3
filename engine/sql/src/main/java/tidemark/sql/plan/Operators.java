package tidemark.sql.plan;

import tidemark.core.Casts;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Operation.Binary;
import tidemark.sql.exec.Operation.Unary;
import tidemark.sql.exec.TimeShift;
import tidemark.sql.syntax.Node;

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
    Binary function =
        switch (operator) {
          case "+" -> Binary.ADD;
          case "-" -> Binary.SUBTRACT;
          case "*" -> Binary.MULTIPLY;
          case "/" -> Binary.DIVIDE;
          case "%" -> Binary.MODULO;
          default -> throw Errors.unsupported("operator " + operator);
        };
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

  /** Adds an interval literal to a date or a time, or subtracts it. */
  Expr shift(Expr time, boolean subtract, Node.Interval interval) {
    if (time.type() == SqlType.UNKNOWN) {
      throw Errors.unsupported("an interval added to a value of no given type");
    }
    if (!time.type().isTemporal()) {
      String sign = subtract ? "-" : "+";
      throw Errors.of(
          "42883", "operator does not exist: %s %s interval", time.type().sqlName(), sign);
    }
    SqlType type = time.type() == SqlType.DATE ? SqlType.TIMESTAMP : time.type();
    compilation.usesTimeZone |= type == SqlType.TIMESTAMPTZ;
    return TimeShift.of(coercion.implicit(time, type), interval, subtract);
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
      throw Errors.unsupported("type interval, apart from an INTERVAL literal added to a time,");
    }
    throw Coercion.noOperator(a, operator, b);
  }

  private Expr concatenate(Expr left, Expr right) {
    if (left.type().isArray() || right.type().isArray()) {
      throw Errors.unsupported("operator || on arrays");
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
