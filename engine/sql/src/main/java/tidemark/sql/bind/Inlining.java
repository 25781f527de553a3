package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Casts;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.opaque.ServerType;
import tidemark.sql.Shape;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.UserFunction;
import tidemark.sql.catalog.UserFunction.Trait;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Inlined;
import tidemark.sql.plan.Refusal;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Node;
import tidemark.sql.syntax.Parser;
import tidemark.sql.syntax.Statement;

/** Binds the body of a function of the users' in the place of its call. */
record Inlining(Compilation compilation, Scope scope, Binder binder) {
  /** Each use of a parameter repeats its argument, so nested calls multiply. */
  private static final int MAX_PARTS = 2_000;

  /** Null unless it calls such a function. */
  @Nullable Expr call(Node.FunctionCall call) {
    UserFunction function = compilation.lookup.function(call);
    return function == null ? null : inlined(function, call, Node.Subquery.Use.SCALAR);
  }

  /**
   * Null unless it only selects all the rows of such a function, as {@code IN (SELECT f())} does.
   */
  @Nullable Expr rows(Node.Subquery subquery) {
    if (subquery.use() != Node.Subquery.Use.SCALAR
        && subquery.use() != Node.Subquery.Use.EXISTS
        && loneValue(subquery.select()) instanceof Node.FunctionCall call
        && call.arguments().isEmpty()) {
      UserFunction function = compilation.lookup.function(call);
      if (function != null && function.traits().contains(Trait.GIVES_ROWS)) {
        return inlined(function, call, subquery.use()).body();
      }
    }
    return null;
  }

  private Inlined inlined(UserFunction function, Node.FunctionCall call, Node.Subquery.Use use) {
    String name = call.name().substring(call.name().indexOf('.') + 1);
    require(
        function.traits().contains(Trait.GIVES_ROWS) == (use != Node.Subquery.Use.SCALAR),
        name,
        "gives rows");
    List<Scope.Field> parameters = new ArrayList<>();
    for (Node given : call.arguments()) {
      int i = parameters.size();
      parameters.add(
          new Scope.Field(
              i < function.parameterNames().size() ? function.parameterNames().get(i) : "",
              converted(binder.bind(given), function.parameterTypes().get(i), Casts::isImplicit)));
    }
    List<Expr> arguments = parameters.stream().map(Scope.Field::value).toList();
    require(
        compilation.collating.collationId(arguments, scope) == Definitions.DEFAULT_COLLATION,
        name,
        "is given text of another collation");

    int literalTimes = compilation.vetting.timesFromText;
    int sessionValues = compilation.lookup.sessionValues;
    Scope inner = Scope.ofFunction(scope, name, parameters);
    Expr body =
        compilation.lookup.within(function, () -> body(function, name, inner, arguments, use));
    // PostgreSQL's plans keep both from an earlier call, which may have had other settings.
    require(
        function.traits().contains(Trait.PARSED)
            || literalTimes == compilation.vetting.timesFromText,
        name,
        "reads a date from text");
    Inlined inlined =
        new Inlined(function.id(), function.traits().contains(Trait.STRICT), arguments, body);
    List<Expr> parts = partsOf(inlined, name);
    require(
        !function.traits().contains(Trait.IMMUTABLE)
            || (sessionValues == compilation.lookup.sessionValues
                && parts.stream().allMatch(Inlining::isFreeOfSettings)),
        name,
        "may be wrongly marked IMMUTABLE");
    return inlined;
  }

  /** If a query gives several rows, PostgreSQL takes the first of its plan, and a site fails. */
  private Expr body(
      UserFunction function,
      String name,
      Scope inner,
      List<Expr> arguments,
      Node.Subquery.Use use) {
    Parser.Syntax syntax = Parser.parse(new Shape(function.query(), List.of()));
    if (!(syntax.command() instanceof Command.Select select
        && syntax.statement() instanceof Statement.Plannable query
        && (query.kind() == Statement.Kind.SELECT
            || query.kind() == Statement.Kind.TABLELESS_SELECT)
        && syntax.spelling().qualifiers().isEmpty())) {
      throw refusal(name, "is no plain query");
    }
    Node value = use == Node.Subquery.Use.SCALAR ? loneValue(select) : null;
    int queries = compilation.queries;
    Expr body =
        new Binder(compilation, inner, "this function")
            .bind(value != null ? value : new Node.Subquery(select, use));
    require(
        compilation.queries == queries || arguments.stream().allMatch(this::isColumnOrConstant),
        name,
        "has a query, and an argument that is computed from a row");
    Expr typed = compilation.coercion.resolved(body);
    if (use == Node.Subquery.Use.SCALAR) {
      return converted(typed, function.resultType(), Casts::isAssignable);
    }
    require(typed.type().element().oid() == function.resultType(), name, "converts its rows");
    return typed;
  }

  private Expr converted(Expr value, long typeId, BiPredicate<SqlType, SqlType> isAllowed) {
    SqlType type = SqlType.ofOid((int) typeId);
    if (type != null && !type.scalar().isParameterText() && isAllowed.test(value.type(), type)) {
      return compilation.vetting.vet(
          compilation.hoist(compilation.coercion.explicit(value, DeclaredType.of(type))), scope);
    }
    ServerType labels = compilation.lookup.enumType(typeId);
    if (labels == null || (value.type() != SqlType.UNKNOWN && value.type() != SqlType.ENUM)) {
      throw Refusal.because("it calls a function with a type that sites do not compute on");
    }
    return compilation.hoist(NamedCasts.toEnum(value, labels, compilation, scope));
  }

  private boolean isColumnOrConstant(Expr argument) {
    return argument instanceof Expr.Slot slot
        ? scope.columnOf(slot.index()) != null
        : !argument.depends(Expr.ON_ROW | Expr.ON_TABLES);
  }

  private List<Expr> partsOf(Expr whole, String name) {
    List<Expr> parts = new ArrayList<>(List.of(whole));
    for (int i = 0; i < parts.size(); i++) {
      compilation.countExpression();
      parts.addAll(parts.get(i).operands());
      require(parts.size() <= MAX_PARTS, name, "is too large");
    }
    return parts;
  }

  private static boolean isFreeOfSettings(Expr part) {
    return !part.depends(Expr.ON_TABLES) && Vetting.isFreeOfSettings(part.type());
  }

  /** Null unless the query is one value and nothing more. */
  private static @Nullable Node loneValue(Command.Select select) {
    return select.hasOnlyItemsAndFrom() && select.from().isEmpty() && select.items().size() == 1
        ? select.items().getFirst().node()
        : null;
  }

  private static void require(boolean holds, String function, String otherwise) {
    if (!holds) {
      throw refusal(function, otherwise);
    }
  }

  private static SqlException refusal(String function, String reason) {
    return Refusal.because("its function " + function + " " + reason);
  }
}
