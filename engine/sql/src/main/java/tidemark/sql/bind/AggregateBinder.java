package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tidemark.core.Casts;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.exec.Aggregate;
import tidemark.sql.exec.Collected;
import tidemark.sql.exec.Collector;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Scalar;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Node;

/** Binds one call of an aggregate. */
record AggregateBinder(
    Compilation compilation, Scope scope, Binder binder, Node.AggregateCall node) {
  private static final Set<String> ON_BOOLEANS = Set.of("bool_and", "every", "bool_or");

  static boolean knows(String name) {
    return Aggregate.Kind.named(name) != null
        || ON_BOOLEANS.contains(name)
        || Collector.named(name) != null;
  }

  /** The aggregate, whose result has a type but no slot yet. */
  Aggregate bind() {
    Node.FunctionCall call = node.call();
    Collector collector = Collector.named(call.name());
    if (collector != null) {
      return unplaced(
          Aggregate.Kind.COLLECT,
          false,
          compilation.parameterOrder.whole(() -> collected(collector)));
    }
    if (!node.order().isEmpty()) {
      throw Errors.unsupported("ORDER BY in " + call.name());
    }
    Aggregate.Kind kind = Aggregate.Kind.named(call.name());
    boolean countsRows =
        kind == Aggregate.Kind.COUNT && call.arguments().equals(List.of(new Node.Star(null)));
    List<Expr> given = countsRows ? List.of(Binder.TRUE) : binder.arguments(call);
    given.forEach(compilation.vetting::loose);
    Functions functions = new Functions(compilation, call.name(), given);
    Expr argument =
        kind == null
            ? filtered(functions.only(SqlType.BOOLEAN))
            : compilation.vetting.aggregated(
                kind, call.distinct(), filtered(functions.aggregated(kind)), scope);
    if (call.distinct()) {
      Coercion.requireComparable(argument);
    }
    Aggregate.Kind ofBooleans =
        call.name().equals("bool_or") ? Aggregate.Kind.MAX : Aggregate.Kind.MIN;
    return unplaced(kind == null ? ofBooleans : kind, call.distinct(), argument);
  }

  private Expr collected(Collector collector) {
    Node.FunctionCall call = node.call();
    List<Expr> given = binder.arguments(call);
    List<Expr> arguments =
        switch (collector) {
          case ARRAY_AGG -> {
            if (given.size() != 1
                || given.getFirst().type() == SqlType.UNKNOWN
                || given.getFirst().type().standsForMany()) {
              throw Errors.unsupported("array_agg of these arguments");
            }
            yield given;
          }
          case STRING_AGG -> {
            if (given.size() != 2
                || !given.stream().allMatch(each -> Casts.isImplicit(each.type(), SqlType.TEXT))) {
              throw Errors.unsupported("string_agg of these arguments");
            }
            yield compilation.coercion.implicit(given, SqlType.TEXT);
          }
          case JSON_AGG, JSONB_AGG -> {
            if (given.size() != 1) {
              throw Errors.unsupported(call.name() + " of these arguments");
            }
            boolean structured =
                given.getFirst().type().isArray() || LibraryCalls.isRow(given.getFirst());
            yield List.of(json(given.getFirst()), new Expr.Constant(structured, SqlType.BOOLEAN));
          }
          case JSON_OBJECT_AGG, JSONB_OBJECT_AGG -> {
            if (given.size() != 2
                || given.getFirst().type().isArray()
                || given.getFirst().type().isJson()) {
              throw Errors.unsupported(call.name() + " of these arguments");
            }
            yield given.stream()
                .map(compilation.vetting::loose)
                .map(compilation.coercion::resolved)
                .map(this::json)
                .toList();
          }
        };
    SqlType type =
        switch (collector) {
          case ARRAY_AGG -> given.getFirst().type().array();
          case STRING_AGG -> SqlType.TEXT;
          case JSON_AGG, JSON_OBJECT_AGG -> SqlType.JSON;
          case JSONB_AGG, JSONB_OBJECT_AGG -> SqlType.JSONB;
        };
    List<Command.Sort> sorts = new ArrayList<>(node.order());
    if (call.distinct()) {
      if (!sorts.stream().allMatch(sort -> call.arguments().contains(sort.node()))) {
        throw Errors.unsupported("an aggregate with DISTINCT that is not sorted by its arguments");
      }
      call.arguments().forEach(argument -> sorts.add(new Command.Sort(argument, false, false)));
    }
    return new Collected(
        collector, type, arguments, binder.ordering(sorts), call.distinct(), filter());
  }

  private Expr json(Expr value) {
    return compilation.vetting.vet(new LibraryCalls(compilation).call("to_json", value), scope);
  }

  /** For an aggregate that passes over nulls. */
  private Expr filtered(Expr argument) {
    return node.filter() == null
        ? argument
        : new Scalar.Case(
            argument.type(), List.of(filter(), argument, new Expr.Constant(null, argument.type())));
  }

  private Expr filter() {
    return node.filter() == null ? Binder.TRUE : binder.condition(node.filter(), "FILTER");
  }

  private static Aggregate unplaced(Aggregate.Kind kind, boolean distinct, Expr argument) {
    return new Aggregate(
        kind, distinct, argument, new Expr.Slot(-1, kind.resultType(argument.type())));
  }
}
