package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Casts;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.exec.Applied;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Scalar;
import tidemark.sql.function.Builtin;
import tidemark.sql.syntax.Node;
import tidemark.sql.system.SystemCasts;
import tidemark.sql.system.SystemFunctions;
import tidemark.sql.system.SystemTables;

/** Binds the casts, calls and fields that only a query of the system tables may have. */
public final class SystemBinder {
  /** These read an {@code int2vector} as they do an array, wherever its subscripts start. */
  private static final Set<String> OF_ELEMENTS =
      Set.of("unnest", "array_length", "cardinality", "array_to_string");

  private final Compilation compilation;

  /** Names that fail the statement if they stand for nothing, even if no row needs them. */
  public final List<Expr> names = new ArrayList<>();

  public SystemBinder(Compilation compilation) {
    this.compilation = compilation;
  }

  Expr cast(Node.NamedCast cast, Expr operand) {
    Coercion coercion = compilation.coercion;
    return switch (cast.schema() == null || cast.schema().equals("pg_catalog") ? cast.name() : "") {
      case "oid" -> coercion.explicit(operand, DeclaredType.of(SqlType.INTEGER));
      case "name" -> coercion.explicit(operand, DeclaredType.of(SqlType.NAME));
      case "regproc" -> new Applied(SystemCasts.TO_REGPROC, List.of(coercion.resolved(operand)));
      case String name -> toObjectId(name, operand);
    };
  }

  /** Null if the call is for the library as it is. */
  @Nullable Applied call(String name, List<Expr> given) {
    Builtin builtin = SystemFunctions.named(name, given.size());
    if (builtin != null) {
      return new Applied(
          builtin,
          IntStream.range(0, given.size())
              .mapToObj(i -> argument(given.get(i), builtin.parameter(i), name))
              .toList());
    }
    boolean isSubscript = name.equals("[]");
    if (given.isEmpty()
        || given.getFirst().type() != SqlType.INT2VECTOR
        || !(isSubscript || OF_ELEMENTS.contains(name))) {
      return null;
    }
    List<Expr> ofArray = new ArrayList<>(given);
    ofArray.set(
        0, new Scalar.Cast(given.getFirst(), SqlType.SMALLINT_ARRAY, TypeModifier.NONE, false));
    if (isSubscript) {
      ofArray.set(1, new Operators(compilation).infix(given.getLast(), "+", integer(1)));
    }
    return new LibraryCalls(compilation).call(name, ofArray);
  }

  /** The only records are the pairs of {@link SystemFunctions#EXPAND_ARRAY}, which are arrays. */
  Expr field(Expr pair, String name) {
    if (pair.type() != SqlType.INTEGER_ARRAY || !name.matches("x|n")) {
      throw SystemTables.lacking("the field " + name);
    }
    return new LibraryCalls(compilation).call("[]", pair, integer(name.equals("x") ? 1 : 2));
  }

  /** All text here has collation C. */
  Expr collated(Expr text, String collation) {
    if (!Casts.isImplicit(text.type(), SqlType.TEXT) || !collation.matches("default|C")) {
      throw SystemTables.lacking("this use of COLLATE");
    }
    return text;
  }

  private Expr toObjectId(String typeName, Expr operand) {
    Builtin cast = SystemCasts.to(typeName);
    if (cast == null
        || !(isOid(operand.type()) || Casts.isImplicit(operand.type(), SqlType.TEXT))) {
      throw SystemTables.lacking("a cast of " + operand.type().sqlName() + " to " + typeName);
    }
    Expr oid =
        compilation.hoist(new Applied(cast, List.of(compilation.coercion.resolved(operand))));
    // Tools also name system tables that are lacking here, in conditions that no row reaches.
    if (operand instanceof Expr.Constant(String name, _) && !name.startsWith("pg_")) {
      names.add(oid);
    }
    return oid;
  }

  private Expr argument(Expr value, SqlType wanted, String function) {
    if (wanted == SqlType.UNKNOWN) {
      return compilation.coercion.resolved(value);
    }
    if (wanted.isObjectId()) {
      return toObjectId(wanted.sqlName(), value);
    }
    if (wanted.isInteger() && isOid(value.type())) {
      return value;
    }
    if (!Casts.isImplicit(value.type(), wanted)) {
      throw SystemTables.lacking(function + " of " + value.type().sqlName());
    }
    return compilation.coercion.implicit(value, wanted);
  }

  private static boolean isOid(SqlType type) {
    return type.isInteger() || type.isObjectId();
  }

  private static Expr integer(long value) {
    return new Expr.Constant(value, SqlType.INTEGER);
  }
}
