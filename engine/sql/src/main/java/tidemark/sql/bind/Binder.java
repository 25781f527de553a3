package tidemark.sql.bind;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Casts;
import tidemark.core.Interval;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.core.TypeModifier;
import tidemark.sql.Comparison;
import tidemark.sql.Errors;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.exec.Aggregate;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Inlined;
import tidemark.sql.exec.Operation.Unary;
import tidemark.sql.exec.Ordering;
import tidemark.sql.exec.RowJson;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.SortKey;
import tidemark.sql.exec.WindowCall;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Literals;
import tidemark.sql.syntax.Node;

/** Resolves the names and types of the expressions of one clause. */
public final class Binder {
  static final Expr TRUE = new Expr.Constant(true, SqlType.BOOLEAN);

  private final Compilation compilation;
  private final Coercion coercion;
  private final Scope scope;
  private final String clause;
  private final @Nullable List<Aggregate> aggregates;
  private final @Nullable Map<WindowCall, Expr.Slot> windows;
  private @Nullable Expansion expansion;

  /**
   * Makes a binder.
   *
   * @param aggregates takes the aggregates that are met; null if the clause may have none
   * @param windows the same for the calls over windows
   */
  public Binder(
      Compilation compilation,
      Scope scope,
      String clause,
      @Nullable List<Aggregate> aggregates,
      @Nullable Map<WindowCall, Expr.Slot> windows) {
    this.compilation = compilation;
    this.coercion = compilation.coercion;
    this.scope = scope;
    this.clause = clause;
    this.aggregates = aggregates;
    this.windows = windows;
  }

  public Binder(Compilation compilation, Scope scope, String clause) {
    this(compilation, scope, clause, null, null);
  }

  /** Lets the clause call a function that gives rows. */
  Binder expanding(Expansion rows) {
    expansion = rows;
    return this;
  }

  /** A value that is computed on. */
  public Expr bind(Node node) {
    Expr value = bindAsCarried(node);
    return value.type() == SqlType.OPAQUE
        ? compilation.vetting.vet(carried().array(value), scope)
        : value;
  }

  /** A value that is only passed on or grouped by, and so may stay in PostgreSQL's own form. */
  Expr bindAsCarried(Node node) {
    compilation.countExpression();
    compilation.descend(1);
    Expr ofMirror = compilation.catalog.origin() == null ? null : resolveInMirror(node);
    Expr value = ofMirror != null ? ofMirror : resolve(node);
    compilation.descend(-1);
    return compilation.vetting.vet(compilation.hoist(value), scope);
  }

  Vetting vetting() {
    return compilation.vetting;
  }

  List<Expr> bindAll(List<Node> nodes) {
    List<Expr> bound = new ArrayList<>(nodes.size());
    for (Node node : nodes) {
      bound.add(bind(node));
    }
    return bound;
  }

  /** The parts of the clause's condition that must all hold. None if there is no condition. */
  public List<Expr> conjuncts(@Nullable Node condition) {
    List<Expr> conjuncts = new ArrayList<>();
    if (condition != null) {
      addConjuncts(condition(condition, clause), conjuncts);
    }
    return conjuncts;
  }

  public Expr condition(Node node, String construct) {
    return coercion.argument(bind(node), SqlType.BOOLEAN, construct);
  }

  /** Those of a call. A whole row is taken as JSON, where that is what the function makes of it. */
  List<Expr> arguments(Node.FunctionCall call) {
    boolean counts = call.name().equals("count") && !call.distinct();
    boolean makesJson = LibraryCalls.takesRows(call.name());
    List<Expr> arguments = new ArrayList<>();
    for (Node node : call.arguments()) {
      RowJson row = counts || makesJson ? scope.wholeRow(node) : null;
      if (row == null) {
        arguments.add(
            counts ? bindAsCarried(node) : makesJson ? carried().forJson(bind(node)) : bind(node));
      } else if (counts) {
        arguments.add(row.operands().getFirst());
      } else {
        RowJson opened =
            new RowJson(row.names(), row.operands().stream().map(carried()::forJson).toList());
        arguments.add(compilation.vetting.vet(new LibraryCalls(compilation).noted(opened), scope));
      }
    }
    return arguments;
  }

  /** Binds the terms of an order within the query. */
  Ordering ordering(List<Command.Sort> sorts) {
    List<Expr> values = new ArrayList<>();
    List<SortKey> keys = new ArrayList<>();
    for (Command.Sort sort : sorts) {
      keys.add(new SortKey(values.size(), sort.descending(), sort.nullsFirst()));
      Expr value = compilation.parameterOrder.early(() -> coercion.resolved(bind(sort.node())));
      values.add(Coercion.requireComparable(compilation.collating.ordered(value, scope)));
    }
    return new Ordering(values, keys);
  }

  Expr compare(Comparison comparison, Expr left, Expr right) {
    compilation.vetting.noteCompared(left, right);
    compilation.vetting.noteCompared(right, left);
    SqlType type = Coercion.operandType(left.type(), comparison.symbol(), right.type());
    List<Expr> sides = List.of(comparable(left, type), comparable(right, type));
    sides = comparison.isOrdering() ? compilation.collating.ordered(sides, scope) : sides;
    return new Condition.Compare(comparison, sides.getFirst(), sides.getLast());
  }

  private Expr compare(Node.Compare node) {
    Expr left = bind(node.left());
    Expr right = compilation.parameterOrder.rightSide(() -> bind(node.right()));
    if (node.comparison().isOrdering()
        && (left.type() == SqlType.JSONB || right.type() == SqlType.JSONB)) {
      return new LibraryCalls(compilation).call(node.comparison().symbol(), left, right);
    }
    return compare(
        node.comparison(),
        NamedCasts.widened(left, right, coercion),
        NamedCasts.widened(right, left, coercion));
  }

  private Expr comparable(Expr value, SqlType type) {
    if (!value.type().isTemporal() || value.type() == type) {
      return coercion.implicit(value, type);
    }
    compilation.usesTimeZone |= type == SqlType.TIMESTAMPTZ;
    return compilation.hoist(new Scalar.ComparedTime(value, type));
  }

  /** As in PostgreSQL, an operator that is given a constant null computes nothing from the row. */
  private static Expr strict(Expr operation) {
    List<Expr> operands = operation.operands();
    boolean mayFail =
        operands.stream()
            .anyMatch(
                each -> !(each instanceof Expr.Slot) && each.depends(Expr.ON_ROW | Expr.ON_TABLES));
    return mayFail && operands.stream().anyMatch(Binder::isNull)
        ? new Scalar.KnownNull(operation)
        : operation;
  }

  private static boolean isNull(Expr value) {
    return switch (value) {
      case Expr.Constant constant -> constant.value() == null;
      case Expr.Once once -> isNull(once.operand());
      case Scalar.Cast cast -> isNull(cast.operand());
      default -> value instanceof Scalar.KnownNull;
    };
  }

  private void addConjuncts(Expr condition, List<Expr> conjuncts) {
    if (condition instanceof Condition.Junction junction && junction.and()) {
      junction.operands().forEach(operand -> addConjuncts(operand, conjuncts));
    } else if (aggregates == null && condition instanceof Inlined call && call.isOnlyItsBody()) {
      // So an index can serve it. In HAVING, its arguments must still be found to be grouped.
      addConjuncts(call.body(), conjuncts);
    } else {
      conjuncts.add(condition);
    }
  }

  /** Null unless it is an operation that only a mirror of PostgreSQL has. */
  private @Nullable Expr resolveInMirror(Node node) {
    CarriedOperands operands = new CarriedOperands(compilation, scope, this);
    Inlining inlining = new Inlining(compilation, scope, this);
    Expr value =
        switch (node) {
          case Node.FunctionCall call -> inlining.call(call);
          case Node.Subquery subquery -> inlining.rows(subquery);
          default -> null;
        };
    if (value == null && compilation.spansTime()) {
      value = new TimeSpanBinder(compilation, this).bind(node);
    }
    value = value != null ? value : new RangeBinder(operands).bind(node);
    value = value != null ? value : new JsonPathBinder(operands).bind(node);
    return value != null ? value : new CitextBinder(operands).bind(node);
  }

  private Expr resolve(Node tree) {
    return switch (tree) {
      case Node.Literal(Object value) ->
          new Expr.Constant(value, value == null ? SqlType.UNKNOWN : Literals.typeOf(value));
      case Node.Parameter(int index) ->
          Objects.requireNonNullElseGet(scope.argument(index), () -> compilation.parameter(index));
      case Node.ColumnName name -> scope.resolve(name);
      case Node.Star _ -> throw Errors.unsupported("* as the argument of anything but count");
      case Node.Default _ -> throw Errors.syntax("DEFAULT is not allowed in this context");
      case Node.Signed node -> signed(node);
      case Node.Infix node -> infix(node);
      case Node.Compare node -> strict(compare(node));
      case Node.Quantified node -> compilation.parameterOrder.whole(() -> quantified(node));
      case Node.InList node -> inList(node);
      case Node.Junction node -> junction(node);
      case Node.Not node -> new Condition.Not(condition(node.operand(), "NOT"));
      case Node.IsNull node ->
          new Condition.Is(compilation.vetting.loose(bindAsCarried(node.operand())), null);
      case Node.IsTruth node -> new Condition.Is(condition(node.operand(), "IS"), node.truth());
      case Node.IsDistinct node -> {
        List<Expr> given = List.of(bind(node.left()), bind(node.right()));
        if (given.stream().anyMatch(Binder::isNull)) {
          given.forEach(compilation.vetting::loose);
        }
        List<Expr> sides = compare(Comparison.EQUAL, given.getFirst(), given.getLast()).operands();
        yield new Condition.IsDistinct(sides.getFirst(), sides.getLast());
      }
      case Node.Match node -> new LikeBinder(compilation, scope, this).match(node);
      case Node.Cast node -> cast(node);
      case Node.NamedCast node -> NamedCasts.bind(node, bind(node.operand()), compilation, scope);
      case Node.FunctionCall node -> call(node);
      case Node.AggregateCall node -> aggregate(node);
      case Node.RowIn node -> new SubqueryBinder(compilation, scope, this).rowIn(node);
      case Node.Subscript node ->
          new LibraryCalls(compilation).call("[]", bind(node.array()), bind(node.index()));
      case Node.Field node ->
          compilation
              .requireSystem("a field of a composite value")
              .field(bind(node.operand()), node.name());
      case Node.Collate node ->
          compilation.requireSystem("COLLATE").collated(bind(node.operand()), node.collation());
      case Node.MatchAny node -> new LikeBinder(compilation, scope, this).matchAny(node);
      case Node.Case node -> choice(node);
      case Node.ArrayOf node -> array(bindAll(node.elements()));
      case Node.Interval node -> interval(node);
      case Node.Subquery node -> new SubqueryBinder(compilation, scope, this).subquery(node);
    };
  }

  private CarriedColumns carried() {
    return new CarriedColumns(compilation, scope);
  }

  private Operators operators() {
    return new Operators(compilation);
  }

  private Expr signed(Node.Signed node) {
    Expr value = operators().signed(node.negative(), bind(node.operand()));
    // A plus sign changes no value, but +a is not a where expressions must match.
    return node.negative() ? value : new Scalar.Cast(value, value.type(), TypeModifier.NONE, false);
  }

  private Expr infix(Node.Infix node) {
    Expr result = operators().infix(bind(node.left()), node.operator(), bind(node.right()));
    return result.type().isArray() ? result : strict(result);
  }

  /** A bare number counts the field that is named after it. */
  private static Expr interval(Node.Interval node) {
    String field = Objects.requireNonNullElse(node.field(), "second");
    boolean isBare = node.text().matches("\\s*[+-]?[\\d.]+\\s*");
    if (node.field() != null && !isBare && !node.text().matches("(?i)[^:]*[a-z]\\s*")) {
      throw Errors.unsupported("this form of interval before the name of a field");
    }
    Object value =
        TextFormat.parse(
            SqlType.INTERVAL, isBare ? node.text() + field : node.text(), ZoneOffset.UTC);
    Expr cut = new Expr.Constant(((Interval) value).cutAt(field), SqlType.INTERVAL);
    return node.field() == null
        ? cut
        : new Scalar.Cast(cut, SqlType.INTERVAL, TypeModifier.ofIntervalField(field), true);
  }

  private Expr junction(Node.Junction node) {
    List<Expr> operands = new ArrayList<>();
    for (Node operand : node.operands()) {
      operands.add(condition(operand, node.and() ? "AND" : "OR"));
    }
    return new Condition.Junction(node.and(), operands);
  }

  private Expr inList(Node.InList node) {
    Expr operand = bind(node.operand());
    List<Expr> items = bindAll(node.items());
    if (items.stream().map(Expr::type).distinct().count() > 1) {
      compilation.vetting.loose(operand);
    }
    // As in PostgreSQL, several items that are the same for all rows share one type.
    List<Expr> fixed = items.stream().filter(this::isSameForAllRows).toList();
    SqlType type = operand.type();
    for (Expr item : fixed) {
      type = type == null ? null : Casts.commonType(type, item.type());
    }
    boolean isPadded =
        type == SqlType.BPCHAR && fixed.stream().noneMatch(item -> item.type() == SqlType.TEXT);
    List<Expr> options = new ArrayList<>();
    if (type != null && !type.isArray() && type != SqlType.JSON && !isPadded && fixed.size() > 1) {
      SqlType common = type == SqlType.UNKNOWN ? SqlType.TEXT : type;
      List<Expr> values = coercion.implicit(fixed, common);
      Expr typed = coercion.implicit(operand, common);
      if (items.stream().noneMatch(item -> item.depends(Expr.ON_ROW))) {
        return new Condition.In(typed, set(new Scalar.ArrayOf(common.array(), values)));
      }
      // An index serves equalities that are joined by OR, but not a list among them.
      values.forEach(value -> options.add(compare(Comparison.EQUAL, typed, value)));
      items.removeIf(this::isSameForAllRows);
    }
    for (Expr item : items) {
      options.add(compare(Comparison.EQUAL, bind(node.operand()), item));
    }
    return options.size() == 1 ? options.getFirst() : new Condition.Junction(false, options);
  }

  /** It may use the row of an enclosing query. */
  private boolean isSameForAllRows(Expr value) {
    return !value.depends(Expr.ON_ROW)
        || Expr.slotsOf(List.of(value)).stream()
            .allMatch(slot -> scope.ownerOf(slot) == null && scope.columnOf(slot) != null);
  }

  private Expr quantified(Node.Quantified node) {
    Expr left =
        node.right() instanceof Node.Subquery
            ? compilation.parameterOrder.early(() -> bind(node.left()))
            : bind(node.left());
    Expr right = bind(node.right());
    if (right.type() != SqlType.UNKNOWN && !right.type().isArray()) {
      throw new SqlException("42809", "op ANY/ALL (array) requires array on right side");
    }
    SqlType element = right.type().isArray() ? right.type().element() : SqlType.UNKNOWN;
    SqlType type = Coercion.operandType(left.type(), node.comparison().symbol(), element);

    Expr operand = coercion.implicit(left, type);
    Expr set = set(coercion.implicit(right, type.array()));
    if (node.comparison() != (node.all() ? Comparison.NOT_EQUAL : Comparison.EQUAL)) {
      return new Condition.Quantified(node.comparison(), node.all(), operand, set);
    }
    Expr in = new Condition.In(operand, set);
    return node.all() ? new Condition.Not(in) : in;
  }

  Expr set(Expr array) {
    return compilation.hoist(Unary.TO_SET.of(array.type(), array));
  }

  private Expr cast(Node.Cast node) {
    SqlType type = node.type().type();
    if (!(node.operand() instanceof Node.ArrayOf(List<Node> elements)) || !type.isArray()) {
      Expr operand = bind(node.operand());
      return coercion.explicit(
          type == SqlType.TEXT_ARRAY ? carried().labels(operand) : operand, node.type());
    }
    DeclaredType element = new DeclaredType(type.element(), node.type().modifier());
    return new Scalar.ArrayOf(
        type, bindAll(elements).stream().map(each -> coercion.explicit(each, element)).toList());
  }

  private Expr array(List<Expr> elements) {
    if (elements.isEmpty()) {
      throw new SqlException("42P18", "cannot determine type of empty array");
    }
    SqlType type = Coercion.resultType(elements, "ARRAY");
    return new Scalar.ArrayOf(type.array(), coercion.implicit(elements, type));
  }

  private Expr choice(Node.Case node) {
    List<Expr> conditions = new ArrayList<>();
    List<Expr> results = new ArrayList<>();
    for (Node when : node.conditions()) {
      conditions.add(
          node.operand() == null
              ? condition(when, "CASE/WHEN")
              : compare(Comparison.EQUAL, coercion.resolved(bind(node.operand())), bind(when)));
      results.add(bind(node.results().get(results.size())));
    }
    // PostgreSQL looks at ELSE first when it chooses the type.
    results.addFirst(bind(Objects.requireNonNullElse(node.otherwise(), new Node.Literal(null))));
    SqlType type = Coercion.resultType(results, "CASE");
    List<Expr> operands = new ArrayList<>();
    for (int i = 0; i < conditions.size(); i++) {
      operands.add(conditions.get(i));
      operands.add(coercion.implicit(results.get(i + 1), type));
    }
    operands.add(coercion.implicit(results.getFirst(), type));
    return new Scalar.Case(type, operands);
  }

  private Expr call(Node.FunctionCall node) {
    Expr known = compilation.lookup.sessionValue(node.name(), node.arguments());
    if (known != null && !node.distinct()) {
      return known;
    }
    if (expansion != null && expansion.takes(node)) {
      return expansion.bind(node, arguments(node));
    }
    if (AggregateBinder.knows(node.name()) || WindowBinder.kindOf(node.name()) != null) {
      return aggregate(new Node.AggregateCall(node, List.of(), null, null));
    }
    Expr call = new Functions(compilation, node.name(), arguments(node)).resolve(scope);
    if (node.distinct()) {
      throw Errors.of("42809", "DISTINCT specified, but %s is not an aggregate", node.name());
    }
    return call;
  }

  private Expr aggregate(Node.AggregateCall node) {
    String name = node.call().name();
    if (node.over() != null) {
      if (windows == null) {
        throw Errors.of("42P20", "window functions are not allowed in %s", clause);
      }
      Binder inner =
          new Binder(compilation, scope, "a window or its function's argument", aggregates, null);
      return new WindowBinder(compilation, scope, inner, windows).bind(node, node.over());
    }
    if (!AggregateBinder.knows(name)) {
      throw Errors.unsupported("function " + name + " as an aggregate");
    }
    Binder inner = new Binder(compilation, scope, "another aggregate's argument");
    Aggregate wanted = new AggregateBinder(compilation, scope, inner, node).bind();
    BitSet slots = Expr.slotsOf(List.of(wanted.argument()));
    if (!slots.isEmpty() && slots.stream().allMatch(slot -> scope.ownerOf(slot) == null)) {
      throw Errors.unsupported("an aggregate of an enclosing query's columns");
    }
    if (aggregates == null) {
      throw Errors.of("42803", "aggregate functions are not allowed in %s", clause);
    }
    for (Aggregate earlier : aggregates) {
      if (earlier.kind() == wanted.kind()
          && earlier.distinct() == wanted.distinct()
          && earlier.argument().equals(wanted.argument())) {
        return compilation.collating.plain(earlier.result(), wanted.argument());
      }
    }
    Expr.Slot result = new Expr.Slot(compilation.newSlots(1), wanted.result().type());
    aggregates.add(new Aggregate(wanted.kind(), wanted.distinct(), wanted.argument(), result));
    Errors.checkListLength(aggregates.size());
    return compilation.collating.plain(result, wanted.argument());
  }
}
