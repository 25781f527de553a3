package tidemark.sql.bind;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.core.opaque.ServerType;
import tidemark.sql.Errors;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.ServerText;
import tidemark.sql.plan.Refusal;
import tidemark.sql.syntax.Node;

/** Casts to the types that only a mirror of PostgreSQL has. */
final class NamedCasts {
  private static final Map<String, SqlType> BUILT_IN =
      Map.of(
          "real", SqlType.REAL,
          "float4", SqlType.REAL,
          "bytea", SqlType.BYTEA,
          "time", SqlType.TIME,
          "bpchar", SqlType.BPCHAR);

  private NamedCasts() {}

  static Expr bind(Node.NamedCast cast, Expr operand, Compilation compilation, Scope scope) {
    if (compilation.system != null) {
      return compilation.system.cast(cast, operand);
    }
    SqlType builtIn = builtIn(cast);
    if (builtIn != null && compilation.catalog.origin() != null) {
      if (builtIn == SqlType.BPCHAR && operand.type() != SqlType.UNKNOWN) {
        throw Refusal.because("it casts a value to bpchar");
      }
      return compilation.coercion.explicit(operand, DeclaredType.of(builtIn));
    }
    ServerType type = compilation.lookup.namedType(cast.schema(), cast.name());
    if (type == null || type.form() != ServerType.Form.ENUM) {
      throw Errors.unsupported(
          "type " + (cast.schema() == null ? "" : cast.schema() + ".") + cast.name());
    }
    return toEnum(operand, type, compilation, scope);
  }

  static Expr toEnum(Expr operand, ServerType type, Compilation compilation, Scope scope) {
    if (operand.type() == SqlType.UNKNOWN) {
      Expr label = compilation.coercion.implicit(operand, SqlType.ENUM);
      compilation.vetting.assign(label, type);
      return new ServerText.Label(label, type);
    }
    if (operand.type() == SqlType.ENUM
        && compilation.vetting.sharedType(List.of(operand), scope).equals(type)) {
      return operand;
    }
    if (!operand.type().isText()) {
      throw Errors.of("42846", "cannot cast type %s to %s", operand.type().sqlName(), type.name());
    }
    return new ServerText.Label(operand, type);
  }

  /** What a column is called that is only such a cast. */
  static String columnName(Node.NamedCast cast) {
    SqlType builtIn = builtIn(cast);
    return builtIn == null ? cast.name() : builtIn.catalogName();
  }

  /** PostgreSQL compares a real with any other number as doubles. */
  static Expr widened(Expr value, Expr other, Coercion coercion) {
    return value.type() == SqlType.REAL && other.type().isNumber()
        ? coercion.explicit(value, DeclaredType.of(SqlType.DOUBLE))
        : value;
  }

  static boolean isBuiltIn(Node.NamedCast cast) {
    return builtIn(cast) != null;
  }

  private static @Nullable SqlType builtIn(Node.NamedCast cast) {
    return cast.schema() == null ? BUILT_IN.get(cast.name()) : null;
  }
}
