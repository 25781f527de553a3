package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Comparison;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.ResultColumn;
import tidemark.sql.Shape;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.join.JoinOrder;
import tidemark.sql.join.NestedJoin;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Command.From;
import tidemark.sql.syntax.Command.Join;
import tidemark.sql.syntax.Node;
import tidemark.sql.syntax.Parser;

/** Binds the relations of a {@code FROM} clause, and the conditions of its joins. */
final class FromClause {
  final List<JoinOrder.Input> inputs = new ArrayList<>();

  /** An inner join's condition can be treated as part of WHERE. */
  final List<Expr> innerConditions = new ArrayList<>();

  private final Compilation compilation;
  private final Scope scope;

  /** The relations of the clause around this one, if it is a join in parentheses. */
  private final Scope earlier;

  /** Adds the relations to the scope. */
  FromClause(Compilation compilation, Scope scope, List<From> from) {
    this(compilation, scope, scope.sibling(), from);
  }

  private FromClause(Compilation compilation, Scope scope, Scope earlier, List<From> from) {
    this.compilation = compilation;
    this.scope = scope;
    this.earlier = earlier;
    if (from.size() > Limits.RELATIONS_PER_SELECT) {
      throw Errors.limit("a SELECT can join at most " + Limits.RELATIONS_PER_SELECT + " tables");
    }
    compilation.openRelations += from.size();
    if (compilation.openRelations > Limits.NESTED_RELATIONS) {
      throw Errors.tooDeep();
    }
    Scope joined = scope.sibling();
    int inputsBefore = 0;
    int conditionsBefore = 0;
    for (From item : from) {
      if (item.join() == Join.NONE) {
        scope.addAll(joined);
        joined = scope.sibling();
        inputsBefore = inputs.size();
        conditionsBefore = innerConditions.size();
      }
      Scope added = scope.sibling();
      JoinOrder.Input input = input(item, joined, added);
      List<Expr> on = join(joined, added, item);
      switch (item.join()) {
        case NONE, INNER -> {
          inputs.add(input);
          innerConditions.addAll(on);
        }
        case LEFT -> inputs.add(input.leftJoined(on));
        case RIGHT -> joinRight(input, on, inputsBefore, conditionsBefore);
      }
    }
    scope.addAll(joined);
  }

  /** Gives its first columns other names. */
  static Relation renamed(Relation relation, List<String> aliases) {
    List<ResultColumn> columns = new ArrayList<>(relation.columns());
    int position = 0;
    for (String alias : aliases) {
      while (position < columns.size() && columns.get(position).name().equals(Scope.PRESENCE)) {
        position++;
      }
      if (position == columns.size()) {
        throw Errors.of("42P10", "table \"%s\" has fewer columns than are named", relation.alias());
      }
      columns.set(position, columns.get(position).named(alias));
      position++;
    }
    return new Relation(relation.alias(), relation.firstSlot(), columns, relation.table());
  }

  /** A right join is a left join of all that has been joined since the last comma. */
  private void joinRight(
      JoinOrder.Input right, List<Expr> on, int inputsBefore, int conditionsBefore) {
    if (!right.lateral().isEmpty()) {
      throw Errors.unsupported("a lateral reference in a right join");
    }
    List<JoinOrder.Input> left = inputs.subList(inputsBefore, inputs.size());
    List<Expr> conditions = innerConditions.subList(conditionsBefore, innerConditions.size());
    JoinOrder.Input nullable =
        left.size() == 1
            ? left.getFirst()
            : new NestedJoin(compilation, List.copyOf(left), List.copyOf(conditions)).asInput();
    left.clear();
    conditions.clear();
    inputs.add(right);
    inputs.add(nullable.leftJoined(on));
  }

  private List<Expr> join(Scope joined, Scope added, From item) {
    Binder binder = new Binder(compilation, joined, "JOIN/ON");
    List<Expr> equalities = new ArrayList<>();
    List<Scope.Field> merged = new ArrayList<>();
    for (String name : item.using()) {
      if (item.using().indexOf(name) != item.using().lastIndexOf(name)) {
        throw Errors.repeatedColumn(name);
      }
      List<Expr> sides = List.of(shared(joined, name), shared(added, name));
      compilation.vetting.requireAlike(sides, joined, added);
      DeclaredType type = DeclaredType.of(Coercion.resultType(sides, "JOIN/USING"));
      equalities.add(
          compilation.vetting.vet(
              binder.compare(Comparison.EQUAL, sides.getFirst(), sides.getLast()), joined));
      // Equal values can be written differently. An inner join shows a side that needs no cast.
      boolean showsRight = item.join() == Join.INNER && sides.getFirst().type() != type.type();
      Expr shown =
          item.join() == Join.RIGHT || (showsRight && sides.getLast().type() == type.type())
              ? sides.getLast()
              : sides.getFirst();
      merged.add(new Scope.Field(name, compilation.coercion.explicit(shown, type)));
    }
    joined.addAll(added);
    joined.merge(merged);
    return item.on() == null ? equalities : binder.conjuncts(item.on());
  }

  private static Expr shared(Scope side, String name) {
    if (!side.hasColumn(name)) {
      throw Errors.of("42703", "column \"%s\" specified in USING clause does not exist", name);
    }
    return side.resolve(new Node.ColumnName(null, name));
  }

  /** Binds a relation, and makes its columns those of {@code added}. */
  private JoinOrder.Input input(From item, Scope joined, Scope added) {
    String alias = item.alias();
    JoinOrder.Input input =
        switch (item.origin()) {
          case Command.NamedTable named -> namedTable(named, alias);
          case Command.DerivedTable(Command.Select select, boolean lateral) ->
              derived(select, alias, lateral ? before(joined) : null);
          case Command.CommonTable table -> compilation.withQueries.use(table, alias, scope);
          case Command.Recursion recursion -> compilation.withQueries.recursion(recursion, scope);
          case Command.WorkingTable _ -> compilation.withQueries.workingTable(alias);
          case Command.Combination combination -> {
            CombinedQueries combined = new CombinedQueries(compilation, scope, combination);
            yield new JoinOrder.Input(combined.relation, combined, List.of());
          }
          case Command.ValueList values ->
              new ComputedTables(compilation, scope.sibling()).values(values);
          case Command.TableFunction function ->
              new ComputedTables(compilation, before(joined)).function(function, alias);
          case Command.NestedJoin(List<From> from) -> {
            FromClause nested = new FromClause(compilation, added, before(joined), from);
            yield new NestedJoin(compilation, nested.inputs, nested.innerConditions).asInput();
          }
        };
    if (item.origin() instanceof Command.NestedJoin) {
      return input;
    }
    Relation relation = renamed(input.relation(), item.columnAliases());
    added.add(relation);
    // In the text of a view or a policy, PostgreSQL makes up aliases for names that come twice.
    if (!item.columnAliases().isEmpty()
        && (item.origin() instanceof Command.NamedTable || compilation.lookup.isNested())) {
      added.noteRelabelled(alias);
    }
    return new JoinOrder.Input(relation, input.derivation(), input.lateral());
  }

  private JoinOrder.Input namedTable(Command.NamedTable named, String alias) {
    if (compilation.system != null) {
      return new ComputedTables(compilation, scope).systemTable(named, alias);
    }
    List<JoinOrder.Input> query = new ArrayList<>(1);
    Relation relation =
        compilation.lookup.relation(
            named,
            alias,
            sql -> {
              query.add(stored(sql, alias));
              return query.getFirst().relation();
            });
    return new JoinOrder.Input(
        relation, query.isEmpty() ? null : query.getFirst().derivation(), List.of());
  }

  /** A query from the catalog. */
  private JoinOrder.Input stored(String sql, String alias) {
    Command query = Parser.parse(new Shape(sql, List.of())).command();
    if (!(query instanceof Command.Select select) || select.locking()) {
      throw Errors.unsupported("a view that is not a plain query");
    }
    return derived(select, alias, null);
  }

  /** A lateral subquery also sees the relations {@code before} it. */
  private JoinOrder.Input derived(Command.Select select, String alias, @Nullable Scope before) {
    Scope inner = before == null ? scope.sibling() : new Scope(before);
    DerivedQuery query =
        new DerivedQuery(
            compilation, new SelectPlanner(compilation, inner, select).bind(List.of()), alias);
    return new JoinOrder.Input(
        query.relation, query, before == null ? List.of() : inner.outerReferences());
  }

  /** The relations before this one. Their columns hide those of enclosing queries. */
  private Scope before(Scope joined) {
    Scope before = scope.sibling();
    before.addAll(earlier);
    before.addAll(scope);
    before.addAll(joined);
    return before;
  }
}
