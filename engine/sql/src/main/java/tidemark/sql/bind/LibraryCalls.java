package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.List;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.sql.Errors;
import tidemark.sql.exec.Applied;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.RowJson;
import tidemark.sql.function.Builtin;
import tidemark.sql.function.Library;
import tidemark.sql.function.Patterns;
import tidemark.sql.plan.Refusal;

/** Binds calls of the functions and operators of the {@link Library}. */
record LibraryCalls(Compilation compilation) {
  /** PostgreSQL's own limit. */
  private static final int MAX_ARGUMENTS = 100;

  /** Whether an argument of the function may be a whole row. */
  static boolean takesRows(String name) {
    return name.matches("(row_)?to_json|to_jsonb|jsonb?_(build_object|build_array|agg|object_agg)");
  }

  Applied call(String name, Expr... arguments) {
    return call(name, List.of(arguments));
  }

  Applied call(String name, List<Expr> given) {
    if (given.size() > MAX_ARGUMENTS) {
      throw Errors.of("54023", "cannot pass more than %d arguments to a function", MAX_ARGUMENTS);
    }
    Applied ofSystem = compilation.system == null ? null : compilation.system.call(name, given);
    if (ofSystem != null) {
      return ofSystem;
    }
    if (Patterns.NAMES.contains(name) && compilation.vetting.hasOwnCollations()) {
      throw Refusal.because("it has a regular expression beside text of its own collation");
    }
    SqlType first = given.isEmpty() ? SqlType.TEXT : given.getFirst().type();
    boolean isAlias =
        (name.equals("array_to_json") && first.isArray())
            || (name.equals("row_to_json") && !given.isEmpty() && isRow(given.getFirst()));
    if (name.startsWith("to_json") && first == SqlType.UNKNOWN) {
      throw new SqlException(
          "42804", "could not determine polymorphic type because input has type unknown");
    }
    List<SqlType> types = new ArrayList<>(given.stream().map(Expr::type).toList());
    if (name.matches("\\|\\||array_prepend")
        && types.size() == 2
        && first.isText()
        && types.getLast().isArray()
        && types.getLast().element().isText()) {
      // Of text and varchar, the result has the one that comes first.
      types.set(1, first.array());
    }
    Builtin builtin = Library.choose(isAlias ? "to_json" : name, types);
    List<Expr> typed = new ArrayList<>();
    for (Expr argument : given) {
      SqlType wanted = builtin.parameter(typed.size());
      typed.add(
          wanted == SqlType.UNKNOWN
              ? compilation.coercion.resolved(compilation.vetting.loose(argument))
              : compilation.coercion.implicit(argument, wanted));
    }
    return noted(new Applied(builtin, typed));
  }

  /** Notes what a computation takes from the session. */
  <T extends Expr> T noted(T computed) {
    for (Expr operand : computed.operands()) {
      SqlType result = computed.type();
      compilation.usesTimeZone |= TextFormat.dependsOnZone(operand.type());
      compilation.writesIntervals |=
          operand.type().scalar() == SqlType.INTERVAL && (result.isText() || result.isJson());
    }
    return computed;
  }

  static boolean isRow(Expr value) {
    return value instanceof RowJson;
  }
}
