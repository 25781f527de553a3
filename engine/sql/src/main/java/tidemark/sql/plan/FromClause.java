package tidemark.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Comparison;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.ResultColumn;
import tidemark.sql.Shape;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.Source;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Command.From;
import tidemark.sql.syntax.Command.Join;
import tidemark.sql.syntax.Node;
import tidemark.sql.syntax.Parser;

/** Binds the relations of a {@code FROM} clause, and the conditions of its joins. */
final class FromClause {
  final List<JoinOrder.Input> inputs = new ArrayList<>();

  /** Joins nest only to the left, so an inner join's condition can be treated as part of WHERE. */
  final List<Expr> innerConditions = new ArrayList<>();

  private final Compilation compilation;
  private final Scope scope;

  /** Adds the relations to the scope. */
  FromClause(Compilation compilation, Scope scope, List<From> from) {
    this.compilation = compilation;
    this.scope = scope;
    if (from.size() > Limits.RELATIONS_PER_SELECT) {
      throw Errors.limit("a SELECT can join at most " + Limits.RELATIONS_PER_SELECT + " tables");
    }
    compilation.openRelations += from.size();
    if (compilation.openRelations > Limits.NESTED_RELATIONS) {
      throw Errors.tooDeep();
    }
    Scope joined = scope.sibling();
    for (From item : from) {
      if (item.join() == Join.NONE) {
        scope.addAll(joined);
        joined = scope.sibling();
      }
      Relation relation = relation(item, joined);
      List<Expr> on = join(joined, relation, item);
      inputs.add(new JoinOrder.Input(relation, item.join() == Join.LEFT ? on : null));
      if (item.join() != Join.LEFT) {
        innerConditions.addAll(on);
      }
    }
    scope.addAll(joined);
  }

  private List<Expr> join(Scope joined, Relation relation, From item) {
    Binder binder = new Binder(compilation, joined, "JOIN/ON");
    List<Expr> equalities = new ArrayList<>();
    List<Scope.Field> merged = new ArrayList<>();
    for (String name : item.using()) {
      if (item.using().indexOf(name) != item.using().lastIndexOf(name)) {
        throw Errors.repeatedColumn(name);
      }
      List<Expr> sides = List.of(shared(joined, name), shared(Scope.of(relation), name));
      DeclaredType type = DeclaredType.of(Coercion.resultType(sides, "JOIN/USING"));
      equalities.add(
          compilation.vetting.vet(
              binder.compare(Comparison.EQUAL, sides.getFirst(), sides.getLast()), joined));
      // Equal values can be written differently. An inner join shows a side that needs no cast.
      boolean showsRight = item.join() == Join.INNER && sides.getFirst().type() != type.type();
      Expr shown =
          showsRight && sides.getLast().type() == type.type() ? sides.getLast() : sides.getFirst();
      merged.add(new Scope.Field(name, compilation.coercion.explicit(shown, type)));
    }
    joined.add(relation);
    joined.merge(merged);
    return item.on() == null ? equalities : binder.conjuncts(item.on());
  }

  private static Expr shared(Scope side, String name) {
    if (!side.hasColumn(name)) {
      throw Errors.of("42703", "column \"%s\" specified in USING clause does not exist", name);
    }
    return side.resolve(new Node.ColumnName(null, name));
  }

  private Relation relation(From item, Scope joined) {
    Relation relation =
        switch (item.origin()) {
          case Command.NamedTable named ->
              compilation.lookup.relation(named, item.alias(), sql -> stored(sql, item.alias()));
          case Command.DerivedTable(Command.Select select) -> derived(select, item.alias());
          case Command.GenerateSeries(List<Node> arguments) ->
              series(arguments, item.alias(), joined);
        };
    List<ResultColumn> columns = new ArrayList<>(relation.columns());
    List<String> aliases = item.columnAliases();
    if (aliases.size() > columns.size()) {
      throw Errors.of("42P10", "table \"%s\" has fewer columns than are named", item.alias());
    }
    for (int i = 0; i < aliases.size(); i++) {
      columns.set(i, columns.get(i).named(aliases.get(i)));
    }
    return new Relation(
        item.alias(), relation.firstSlot(), columns, relation.table(), relation.source());
  }

  /** A query from the catalog. */
  private Relation stored(String sql, String alias) {
    Command query = Parser.parse(new Shape(sql, List.of())).command();
    if (!(query instanceof Command.Select select) || select.locking()) {
      throw Errors.unsupported("a view that is not a plain query");
    }
    return derived(select, alias);
  }

  private Relation derived(Command.Select select, String alias) {
    return compilation.relation(
        new SelectPlanner(compilation, scope.sibling(), select).plan(List.of()), alias);
  }

  private Relation series(List<Node> arguments, String alias, Scope joined) {
    // A function sees the relations before it, and their columns hide those of enclosing queries.
    Scope before = scope.sibling();
    before.addAll(scope);
    before.addAll(joined);
    List<Expr> given = new Binder(compilation, before, "FROM").bindAll(arguments);
    if (Expr.slotsOf(given).stream().anyMatch(slot -> before.ownerOf(slot) != null)) {
      throw Errors.unsupported("a function in FROM that uses an earlier table's columns");
    }
    if (given.size() > 1
        && given.stream()
            .map(Expr::type)
            .allMatch(Set.of(SqlType.UNKNOWN, SqlType.SMALLINT)::contains)) {
      throw new SqlException("42725", "function generate_series is not unique for these types");
    }
    List<Expr> bounds = new Functions(compilation, "generate_series", given).series();
    int slot = compilation.newSlots(1);
    List<ResultColumn> columns = List.of(new ResultColumn(alias, bounds.getFirst().type()));
    return new Relation(alias, slot, columns, null, Source.series(bounds, slot));
  }
}
