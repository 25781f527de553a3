package tidemark.sql.bind;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.Casts;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.core.TimeZones;
import tidemark.core.TypeModifier;
import tidemark.sql.Errors;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.catalog.StoredExpression;
import tidemark.sql.exec.Applied;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Scalar;
import tidemark.sql.syntax.Node;
import tidemark.sql.syntax.Parser;
import tidemark.sql.system.SystemCasts;

/** Gives expressions the types that their places need, by PostgreSQL's rules. */
public final class Coercion {
  private final Compilation compilation;

  /** The zone of the stored expression that is being bound, if one is. */
  private @Nullable ZoneId storedZone;

  Coercion(Compilation compilation) {
    this.compilation = compilation;
  }

  /** Binds an expression from the catalog, whose literals mean what they did to its writer. */
  public Expr bindStored(StoredExpression stored, Function<Node, Expr> bind) {
    storedZone = TimeZones.parseStored(stored.timeZone());
    Expr bound = bind.apply(Parser.parseExpression(stored.sql()));
    storedZone = null;
    return bound;
  }

  boolean bindsStored() {
    return storedZone != null;
  }

  /** Makes a conversion that is known to be implicit. It is left out if it changes no value. */
  Expr implicit(Expr value, SqlType type) {
    if (type == SqlType.BPCHAR) {
      // Only a comparison asks for it, and that is one of text without the padding.
      return implicit(convert(value, DeclaredType.of(type), false), SqlType.TEXT);
    }
    if (value.type() == SqlType.UNKNOWN) {
      return typed(value, type);
    }
    return SqlType.areAlike(value.type(), type)
        ? value
        : compilation.hoist(convert(value, DeclaredType.of(type), false));
  }

  List<Expr> implicit(List<Expr> values, SqlType type) {
    return values.stream().map(value -> implicit(value, type)).toList();
  }

  /** A value that nothing gives a type is text. */
  Expr resolved(Expr value) {
    return value.type() == SqlType.UNKNOWN ? typed(value, SqlType.TEXT) : value;
  }

  Expr explicit(Expr value, DeclaredType target) {
    if (value.type() == SqlType.BPCHAR && target.type() == SqlType.BYTEA) {
      throw Errors.unsupported("a cast of character to bytea");
    }
    if (!Casts.isExplicit(value.type(), target.type())) {
      throw Errors.of(
          "42846", "cannot cast type %s to %s", value.type().sqlName(), target.type().sqlName());
    }
    return convert(value, target, true);
  }

  public Expr assigned(Expr value, Column column) {
    if (!Casts.isAssignable(value.type(), column.type())) {
      throw Errors.of(
          "42804",
          "column \"%s\" is of type %s but expression is of type %s",
          column.name(),
          column.type().sqlName(),
          value.type().sqlName());
    }
    return convert(value, column.declared(), false);
  }

  /** The argument of a clause or keyword that takes one type. */
  Expr argument(Expr value, SqlType type, String construct) {
    if (!Casts.isAssignable(value.type(), type)) {
      throw Errors.of(
          "42804",
          "argument of %s must be type %s, not type %s",
          construct,
          type.sqlName(),
          value.type().sqlName());
    }
    return convert(value, DeclaredType.of(type), false);
  }

  /** The type in which an operator meets two values. */
  static SqlType operandType(SqlType left, String operator, SqlType right) {
    SqlType common = Casts.commonType(left, right);
    if (left.isArray() || right.isArray() || (common != null && common.isJson())) {
      boolean alike = left == right || left == SqlType.UNKNOWN || right == SqlType.UNKNOWN;
      if (common == null
          || !alike
          || !hasEquality(common)
          || (common.scalar() == SqlType.JSONB && !operator.matches("=|<>"))) {
        throw Errors.unsupported(
            "operator %s %s %s".formatted(left.sqlName(), operator, right.sqlName()));
      }
    }
    if (common == null) {
      throw noOperator(left, operator, right);
    }
    if (left.isParameterText() || right.isParameterText()) {
      return parameterTextType(left, right);
    }
    return common == SqlType.UNKNOWN || common.isText() ? SqlType.TEXT : common;
  }

  /** A string with no type takes that of the other side, and so does a varchar beside a bpchar. */
  private static SqlType parameterTextType(SqlType left, SqlType right) {
    SqlType own = left.isParameterText() ? left : right;
    SqlType other = left.isParameterText() ? right : left;
    boolean follows =
        other == own
            || other == SqlType.UNKNOWN
            || (other == SqlType.VARCHAR && own == SqlType.BPCHAR);
    return follows ? own : SqlType.TEXT;
  }

  /** The type of a construct that may give any of these values. */
  static SqlType resultType(List<Expr> values, String construct) {
    SqlType type = SqlType.UNKNOWN;
    for (Expr value : values) {
      SqlType common = Casts.commonType(type, value.type());
      if (common == null) {
        throw Errors.of(
            "42804",
            "%s types %s and %s cannot be matched",
            construct,
            type.sqlName(),
            value.type().sqlName());
      }
      type = common;
    }
    if (type == SqlType.BPCHAR) {
      throw Errors.unsupported(construct + " of type " + type.sqlName());
    }
    return type == SqlType.UNKNOWN ? SqlType.TEXT : type;
  }

  private static boolean hasEquality(SqlType type) {
    return type.scalar() != SqlType.JSON && type != SqlType.ENUM_ARRAY;
  }

  static Expr requireComparable(Expr value) {
    if (!hasEquality(value.type())) {
      throw Errors.unsupported("sorting or grouping values of type " + value.type().sqlName());
    }
    // All values of a column are padded alike.
    if (value.type() == SqlType.BPCHAR
        && !(value instanceof Expr.Slot || Collating.isOrdered(value))) {
      throw Errors.unsupported("sorting or grouping values of type character");
    }
    return value;
  }

  static SqlException noOperator(SqlType left, String operator, SqlType right) {
    return Errors.of(
        "42883", "operator does not exist: %s %s %s", left.sqlName(), operator, right.sqlName());
  }

  private Expr convert(Expr value, DeclaredType target, boolean explicit) {
    SqlType type = target.type();
    Expr typed = value.type() == SqlType.UNKNOWN ? typed(value, type) : value;
    if (typed.type().isSystem() && typed.type() != type && !type.isInteger()) {
      if (!type.isText() && !type.isParameterText()) {
        throw Errors.unsupported("a cast of " + typed.type().sqlName() + " to " + type.sqlName());
      }
      typed = new Applied(SystemCasts.TO_TEXT, List.of(typed));
    }
    if (typed.type() == type && target.modifier().equals(TypeModifier.NONE)) {
      return typed;
    }
    compilation.usesTimeZone |= Casts.usesTimeZone(typed.type(), type);
    compilation.writesIntervals |= typed.type().scalar() == SqlType.INTERVAL;
    return new Scalar.Cast(typed, type, target.modifier(), explicit);
  }

  /** Gives a type to a parameter, a string or a null that has none. */
  private Expr typed(Expr unknown, SqlType type) {
    if (unknown instanceof Expr.Argument argument) {
      return compilation.inferParameter(argument.index(), type);
    }
    if (!(((Expr.Constant) unknown).value() instanceof String text)) {
      return new Expr.Constant(null, type);
    }
    compilation.vetting.noteLiteral(text, type);
    Object value =
        TextFormat.parse(type, text, Objects.requireNonNullElse(storedZone, ZoneOffset.UTC));
    // The plan is shared between time zones, so such a value has to wait for the call.
    return storedZone == null && TextFormat.dependsOnZone(type)
        ? implicit(new Expr.Constant(text, SqlType.TEXT), type)
        : new Expr.Constant(value, type);
  }
}
