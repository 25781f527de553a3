package tidemark.sql.bind;

import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Errors;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.join.Goal;
import tidemark.sql.join.JoinOrder;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Node;

/**
 * The function in a select list that gives rows, such as {@code unnest}. Each of its values makes a
 * row of the result. Equal calls share those rows, and two that differ are unsupported.
 */
final class Expansion {
  private final Compilation compilation;
  private final Scope scope;

  /** The calls that lie where PostgreSQL allows such a function. */
  private final Set<Node> allowed = Collections.newSetFromMap(new IdentityHashMap<>(0));

  private String function = "";
  private List<Expr> arguments = List.of();
  private JoinOrder.@Nullable Input input;

  Expansion(Compilation compilation, Scope scope, Command.Select select) {
    this.compilation = compilation;
    this.scope = scope;
    select.items().forEach(item -> allow(item.node()));
    select.orderBy().forEach(sort -> allow(sort.node()));
  }

  boolean takes(Node.FunctionCall call) {
    return allowed.contains(call);
  }

  Expr bind(Node.FunctionCall call, List<Expr> given) {
    if (input == null) {
      function = call.name();
      arguments = given;
      input =
          new ComputedTables(compilation, scope)
              .function(new Command.TableFunction(function, call.arguments(), false), given, "");
    }
    if (!function.equals(call.name())
        || !arguments.equals(given)
        || !input.relation().columns().getLast().equals(Scope.SCALAR_MARK)
        || given.stream().anyMatch(each -> each.depends(Expr.ON_CHANCE))) {
      throw Errors.unsupported("this call of " + call.name() + " in a select list");
    }
    return input.relation().slot(0);
  }

  boolean isUsed() {
    return input != null;
  }

  List<Expr> arguments() {
    return arguments;
  }

  /** The slot of its value, if it is used. */
  BitSet slots() {
    return input == null ? new BitSet() : input.relation().slots();
  }

  RowProducer appliedTo(RowProducer rows) {
    return input == null
        ? rows
        : rows.join(Objects.requireNonNull(input.derivation()).build(List.of(), slots(), Goal.ALL));
  }

  private void allow(Node node) {
    switch (node) {
      case Node.FunctionCall call when compilation.givesRows(call.name()) && !call.distinct() ->
          allowed.add(call);
      // PostgreSQL may drop an argument that a function of the users' ignores, with its rows.
      case Node.FunctionCall call when compilation.lookup.isInlined(call) -> {}
      case Node.FunctionCall call when !call.name().equals("coalesce") ->
          call.arguments().forEach(this::allow);
      case Node.Cast cast -> allow(cast.operand());
      case Node.NamedCast cast -> allow(cast.operand());
      case Node.Field field -> allow(field.operand());
      case Node.Infix infix -> List.of(infix.left(), infix.right()).forEach(this::allow);
      default -> {}
    }
  }
}
