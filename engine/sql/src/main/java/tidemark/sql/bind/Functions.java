package tidemark.sql.bind;

import static tidemark.core.SqlType.BOOLEAN;
import static tidemark.core.SqlType.DOUBLE;
import static tidemark.core.SqlType.INTEGER;
import static tidemark.core.SqlType.NUMERIC;
import static tidemark.core.SqlType.TEXT;
import static tidemark.core.SqlType.UNKNOWN;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tidemark.core.Casts;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Comparison;
import tidemark.sql.Errors;
import tidemark.sql.SessionFunctions.Name;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.exec.Aggregate;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Operation.Binary;
import tidemark.sql.exec.Operation.Unary;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.SequenceCall;
import tidemark.sql.plan.Refusal;

/** Resolves one call of a function, by its name and the types of its arguments. */
final class Functions {
  private final Compilation compilation;
  private final Coercion coercion;
  private final String name;
  private final List<Expr> arguments;

  Functions(Compilation compilation, String name, List<Expr> arguments) {
    this.compilation = compilation;
    this.coercion = compilation.coercion;
    this.name = name;
    this.arguments = arguments;
  }

  Expr resolve(Scope scope) {
    return switch (name) {
      case "coalesce" -> {
        SqlType type = commonType();
        yield new Scalar.Coalesce(type, coercion.implicit(arguments, type));
      }
      case "greatest" -> extreme(Comparison.GREATER, scope);
      case "least" -> extreme(Comparison.LESS, scope);
      case "nullif" -> nullIf();
      case "lower" -> compilation.collating.lower(only(TEXT), scope);
      case "upper" -> compilation.collating.upper(only(TEXT), scope);
      case "length", "char_length", "character_length" -> length();
      case "abs" -> {
        SqlType type = firstType().isNumber() ? firstType() : DOUBLE;
        yield Unary.ABS.of(type, only(type));
      }
      case "round" -> arguments.size() == 2 ? roundToScale() : toWhole(Unary.ROUND);
      case "floor" -> toWhole(Unary.FLOOR);
      case "ceil", "ceiling" -> toWhole(Unary.CEILING);
      case "now", "current_timestamp", "transaction_timestamp" -> now(SqlType.TIMESTAMPTZ);
      case "statement_timestamp" -> {
        // In front of PostgreSQL a site gives the time only in a transaction's one statement.
        if (compilation.catalog.origin() == null) {
          throw Errors.unsupported("function " + name);
        }
        yield now(SqlType.TIMESTAMPTZ);
      }
      case "localtimestamp" -> now(SqlType.TIMESTAMP);
      case "current_date" -> now(SqlType.DATE);
      case "gen_random_uuid" -> {
        taking();
        compilation.isVolatile = true;
        compilation.dependsOnTimeOrChance = true;
        compilation.chances++;
        yield new Scalar.RandomUuid();
      }
      case "current_setting" ->
          session(
              Name.CURRENT_SETTING, arguments.size() == 2 ? taking(TEXT, BOOLEAN) : taking(TEXT));
      case "set_config" -> session(Name.SET_CONFIG, taking(TEXT, TEXT, BOOLEAN));
      case "tidemark.use_token" -> session(Name.USE_TOKEN, List.of(tokenText()));
      case "version" -> session(Name.VERSION, taking());
      case "current_schema" -> session(Name.CURRENT_SCHEMA, taking());
      case "current_database", "current_catalog" -> session(Name.CURRENT_DATABASE, taking());
      case "current_user", "session_user", "current_role", "user" ->
          session(Name.CURRENT_USER, taking());
      case "pg_backend_pid" -> session(Name.PG_BACKEND_PID, taking());
      case "setval" -> {
        List<Expr> typed =
            new ArrayList<>(
                arguments.size() == 2
                    ? ofSequence(TEXT, SqlType.BIGINT)
                    : ofSequence(TEXT, SqlType.BIGINT, BOOLEAN));
        typed.add(Binder.TRUE);
        yield new SequenceCall.SetValue(compilation.catalog, typed.subList(0, 3));
      }
      case "pg_get_serial_sequence" ->
          compilation.system != null
              ? new LibraryCalls(compilation).call(name, arguments)
              : new SequenceCall.NameOf(compilation.catalog, ofSequence(TEXT, TEXT));
      case "date" -> {
        if (arguments.size() != 1 || !firstType().isTemporal()) {
          throw Errors.unsupported("function date of these arguments");
        }
        yield coercion.explicit(arguments.getFirst(), DeclaredType.of(SqlType.DATE));
      }
      default -> {
        if (compilation.givesRows(name)) {
          throw Errors.unsupported("function " + name + " in this place");
        }
        yield new LibraryCalls(compilation).call(name, arguments);
      }
    };
  }

  /** The argument of an aggregate, in the type that it is aggregated in. */
  Expr aggregated(Aggregate.Kind kind) {
    if (kind == Aggregate.Kind.COUNT && arguments.isEmpty()) {
      throw Errors.of("42809", "count(*) must be used to call a parameterless aggregate function");
    }
    SqlType type = firstType();
    boolean adds = kind == Aggregate.Kind.SUM || kind == Aggregate.Kind.AVG;
    if (adds && type == UNKNOWN && arguments.size() == 1) {
      throw Errors.of("42725", "function %s(unknown) is not unique", name);
    }

    if (kind == Aggregate.Kind.AVG && type == SqlType.REAL && arguments.size() == 1) {
      return coercion.explicit(arguments.getFirst(), DeclaredType.of(DOUBLE));
    }
    boolean accepted =
        adds
            ? type.isNumber() || type == SqlType.INTERVAL
            : kind == Aggregate.Kind.COUNT || (type != BOOLEAN && type != SqlType.UUID);
    if (!accepted) {
      throw noSuchFunction();
    }
    if (kind != Aggregate.Kind.COUNT) {
      arguments.forEach(Coercion::requireComparable);
    }
    if (type == SqlType.BPCHAR && kind != Aggregate.Kind.COUNT && arguments.size() == 1) {
      return arguments.getFirst();
    }
    return only(type == UNKNOWN || type == SqlType.NAME ? TEXT : type);
  }

  /** The arguments of {@code generate_series}: its start, stop and step, all of one type. */
  List<Expr> series() {
    SqlType type = INTEGER;
    for (Expr argument : arguments) {

      type = argument.type() == SqlType.BIGINT ? SqlType.BIGINT : type;
    }
    List<Expr> bounds = arguments.size() == 2 ? taking(type, type) : taking(type, type, type);
    Expr step = bounds.size() == 3 ? bounds.getLast() : new Expr.Constant(1L, type);
    return List.of(coercion.explicit(bounds.get(0), DeclaredType.of(type)), bounds.get(1), step);
  }

  private Expr extreme(Comparison beats, Scope scope) {
    SqlType type = commonType();
    arguments.forEach(Coercion::requireComparable);
    List<Expr> ordered = compilation.collating.ordered(coercion.implicit(arguments, type), scope);
    return compilation.collating.plain(
        new Scalar.Extreme(beats, type, ordered), ordered.getFirst());
  }

  private Expr nullIf() {
    if (arguments.size() != 2) {
      throw Errors.syntax("NULLIF takes two arguments");
    }
    SqlType first = firstType();
    SqlType type = Coercion.operandType(first, "=", arguments.getLast().type());
    if (first.isTemporal() && first != type) {
      throw Errors.unsupported("NULLIF of two different date and time types");
    }
    if (type == SqlType.BPCHAR
        || (first != type && (first.isParameterText() || type == SqlType.NAME))) {
      throw Errors.unsupported("NULLIF of type character or name");
    }
    List<Expr> sides = coercion.implicit(arguments, type);
    boolean keepsType = first.isInteger() && type.isInteger();
    return new Scalar.NullIf(keepsType ? first : type, sides.getFirst(), sides.getLast());
  }

  private Expr length() {
    if (name.equals("length") && arguments.size() == 2 && firstType() == UNKNOWN) {
      throw Errors.unsupported("the length of bytes in an encoding");
    }
    return Unary.LENGTH.of(INTEGER, only(TEXT));
  }

  private Expr roundToScale() {
    List<Expr> typed = taking(NUMERIC, INTEGER);
    return Binary.ROUND.of(NUMERIC, typed.getFirst(), typed.getLast());
  }

  private Expr toWhole(Unary function) {
    SqlType type = firstType() == NUMERIC ? NUMERIC : DOUBLE;
    return function.of(type, only(type));
  }

  private Expr now(SqlType type) {
    if (!arguments.isEmpty() && name.matches("current_timestamp|localtimestamp")) {
      throw Errors.unsupported(name + " with a precision");
    }
    taking();
    if (compilation.spansTime()) {
      throw Refusal.because("it reads the clock inside a transaction, and not just to compare it");
    }
    compilation.isVolatile = true;
    compilation.dependsOnTimeOrChance = true;
    return coercion.explicit(new Scalar.Now(), DeclaredType.of(type));
  }

  /** A token is a number, so a driver may well send it as one. */
  private Expr tokenText() {
    return firstType().isInteger()
        ? coercion.explicit(only(SqlType.BIGINT), DeclaredType.of(TEXT))
        : only(TEXT);
  }

  private Expr session(Name function, List<Expr> typed) {
    compilation.usesSession = true;
    compilation.chances++;
    compilation.isVolatile = true;
    SqlType type =
        switch (function) {
          case PG_BACKEND_PID -> INTEGER;
          case CURRENT_SCHEMA, CURRENT_DATABASE, CURRENT_USER -> SqlType.NAME;
          default -> TEXT;
        };
    return new Scalar.SessionCall(function, type, typed);
  }

  private List<Expr> ofSequence(SqlType... signature) {
    if (compilation.catalog.origin() != null || coercion.bindsStored() || firstType().isInteger()) {
      throw Errors.unsupported("this call of " + name);
    }
    compilation.isVolatile = true;
    compilation.chances++;
    return taking(signature);
  }

  private SqlType commonType() {
    if (arguments.isEmpty()) {
      throw Errors.syntaxNear("syntax error", ")");
    }
    return Coercion.resultType(arguments, Comparisons.upper(name));
  }

  private SqlType firstType() {
    return arguments.isEmpty() ? UNKNOWN : arguments.getFirst().type();
  }

  Expr only(SqlType type) {
    return taking(type).getFirst();
  }

  /** The arguments, converted to a signature that they must fit. */
  List<Expr> taking(SqlType... signature) {
    if (arguments.size() != signature.length) {
      throw noSuchFunction();
    }
    List<Expr> typed = new ArrayList<>();
    for (int i = 0; i < signature.length; i++) {
      if (!Casts.isImplicit(arguments.get(i).type(), signature[i])) {
        throw noSuchFunction();
      }
      typed.add(coercion.implicit(arguments.get(i), signature[i]));
    }
    return typed;
  }

  private SqlException noSuchFunction() {
    String types =
        arguments.stream().map(each -> each.type().sqlName()).collect(Collectors.joining(", "));
    return Errors.of("42883", "function %s(%s) does not exist", name, types);
  }
}
