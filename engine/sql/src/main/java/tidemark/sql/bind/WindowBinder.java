package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Casts;
import tidemark.core.Comparisons;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.exec.Aggregate;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.WindowCall;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Node;

/**
 * Binds one call over a window.
 *
 * @param calls those of the query so far, with the slots of their results
 */
record WindowBinder(
    Compilation compilation, Scope scope, Binder binder, Map<WindowCall, Expr.Slot> calls) {
  static WindowCall.@Nullable Kind kindOf(String function) {
    return Arrays.stream(WindowCall.Kind.values())
        .filter(
            kind ->
                kind != WindowCall.Kind.AGGREGATE
                    && Comparisons.lower(kind.name()).equals(function))
        .findFirst()
        .orElse(null);
  }

  Expr bind(Node.AggregateCall node, Node.Window window) {
    String name = node.call().name();
    WindowCall.Kind kind = AggregateBinder.knows(name) ? WindowCall.Kind.AGGREGATE : kindOf(name);
    boolean aggregates = kind == WindowCall.Kind.AGGREGATE;
    if (kind == null
        || node.call().distinct()
        || !node.order().isEmpty()
        || (node.filter() != null && !aggregates)) {
      throw Errors.unsupported("this call of " + name + " over a window");
    }
    Aggregate aggregate =
        aggregates ? new AggregateBinder(compilation, scope, binder, node).bind() : null;
    List<Expr> arguments =
        aggregates ? List.of() : arguments(kind, name, binder.bindAll(node.call().arguments()));
    List<Command.Sort> sorts = new ArrayList<>();
    window.partitionBy().forEach(key -> sorts.add(new Command.Sort(key, false, false)));
    sorts.addAll(window.orderBy());
    WindowCall.Frame frame =
        new WindowCall.Frame(window.rows(), bound(window.start()), bound(window.end()));
    WindowCall call =
        new WindowCall(
            kind,
            arguments,
            aggregate,
            compilation.parameterOrder.early(() -> binder.bindAll(window.partitionBy())),
            binder.ordering(sorts),
            frame,
            window);
    SqlType type =
        switch (kind) {
          case ROW_NUMBER, RANK, DENSE_RANK -> SqlType.BIGINT;
          case PERCENT_RANK, CUME_DIST -> SqlType.DOUBLE;
          case NTILE -> SqlType.INTEGER;
          case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> arguments.getFirst().type();
          case AGGREGATE -> Objects.requireNonNull(aggregate).result().type();
        };
    Errors.checkListLength(calls.size() + 1);
    Expr result = calls.computeIfAbsent(call, _ -> new Expr.Slot(compilation.newSlots(1), type));
    return aggregate == null ? result : compilation.collating.plain(result, aggregate.argument());
  }

  private List<Expr> arguments(WindowCall.Kind kind, String name, List<Expr> given) {
    SqlType first = given.isEmpty() ? SqlType.UNKNOWN : given.getFirst().type();
    List<Expr> completed = new ArrayList<>(given);
    List<SqlType> signature =
        switch (kind) {
          case NTILE -> List.of(SqlType.INTEGER);
          case FIRST_VALUE, LAST_VALUE -> List.of(first);
          case NTH_VALUE -> List.of(first, SqlType.INTEGER);
          case LAG, LEAD -> {
            List<Expr> defaults =
                List.of(new Expr.Constant(1L, SqlType.INTEGER), new Expr.Constant(null, first));
            completed.addAll(defaults.subList(Math.clamp(given.size() - 1L, 0, 2), 2));
            SqlType type =
                given.size() == 3 ? Casts.commonType(first, given.getLast().type()) : first;
            yield type == first && (type != SqlType.BPCHAR || given.size() < 3)
                ? List.of(first, SqlType.INTEGER, first)
                : List.of();
          }
          default -> List.of();
        };
    boolean fits =
        signature.size() == completed.size()
            && signature.stream().noneMatch(type -> type == SqlType.UNKNOWN || type.standsForMany())
            && IntStream.range(0, signature.size())
                .allMatch(i -> Casts.isImplicit(completed.get(i).type(), signature.get(i)));
    if (!fits) {
      throw Errors.unsupported(name + " of these arguments");
    }
    return IntStream.range(0, signature.size())
        .mapToObj(
            i ->
                completed.get(i).type() == signature.get(i)
                    ? completed.get(i)
                    : compilation.coercion.implicit(completed.get(i), signature.get(i)))
        .toList();
  }

  private WindowCall.Bound bound(Node.Bound bound) {
    if (bound.offset() == null) {
      return new WindowCall.Bound(
          bound.direction(), bound.direction() == 0 ? new Expr.Constant(0L, SqlType.BIGINT) : null);
    }
    Expr offset = new Binder(compilation, scope, "a frame").bind(bound.offset());
    if (offset.depends(Expr.ON_ROW | Expr.ON_CHANCE)) {
      throw Errors.unsupported("a frame's offset that is not constant");
    }
    return new WindowCall.Bound(
        bound.direction(), compilation.coercion.argument(offset, SqlType.BIGINT, "ROWS"));
  }
}
