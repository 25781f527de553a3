package tidemark.sql.bind;

import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.ResultColumn;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.SavedSlots;
import tidemark.sql.exec.SetOperations;
import tidemark.sql.join.Derivation;
import tidemark.sql.join.JoinOrder;
import tidemark.sql.syntax.Command;

/**
 * Plans the queries of {@code WITH} clauses. Each use is a subquery of its own, so that its
 * conditions narrow the ranges that are read and that the result depends on.
 */
final class WithQueries {
  private static final double WORKING_ROWS = 10;
  private static final double ROUNDS = 10;

  /** A query of the clause sees what the query that has the clause sees from outside. */
  private static final class Definition {
    private final Scope scope;
    private final BitSet parameters;
    private final List<Command.CommonTable> later;
    private int uses;

    Definition(Scope scope, BitSet parameters, List<Command.CommonTable> later) {
      this.later = later;
      this.parameters = parameters;
      this.scope = scope;
    }
  }

  private record Working(List<ResultColumn> columns, int slot) {}

  private final Compilation compilation;
  private final IdentityHashMap<Command.CommonTable, Definition> definitions =
      new IdentityHashMap<>();
  private @Nullable Working working;

  WithQueries(Compilation compilation) {
    this.compilation = compilation;
  }

  void define(List<Command.CommonTable> tables, Scope scope) {
    for (int i = 0; i < tables.size(); i++) {
      List<Command.CommonTable> later = tables.subList(i + 1, tables.size());
      definitions.put(
          tables.get(i), new Definition(scope, compilation.parameterOrder.mark(), later));
    }
  }

  /** A query that nothing uses must still be valid, and may give parameters their types. */
  void checkUnused(List<Command.CommonTable> tables, Scope scope) {
    for (Command.CommonTable table : tables.reversed()) {
      if (definition(table).uses == 0) {
        int openRelations = compilation.openRelations;
        use(table, "", scope);
        compilation.openRelations = openRelations;
      }
    }
  }

  JoinOrder.Input use(Command.CommonTable table, String alias, Scope user) {
    Definition definition = definition(table);
    int chances = compilation.chances;
    Scope inner = definition.scope.detached();
    DerivedQuery query =
        compilation.parameterOrder.at(
            definition.parameters,
            () ->
                new DerivedQuery(
                    compilation,
                    new SelectPlanner(compilation, inner, table.select()).bind(List.of()),
                    alias));
    definition.later.forEach(next -> definition(next).parameters.or(definition.parameters));
    user.useThrough(definition.scope, inner.outerReferences());
    boolean runsAgain = ++definition.uses > 1 || !user.isSiblingOf(definition.scope);
    if (runsAgain && compilation.chances > chances) {
      throw Errors.unsupported("a volatile WITH query that is used more than once");
    }
    return new JoinOrder.Input(
        FromClause.renamed(query.relation, table.columns()), query, List.of());
  }

  JoinOrder.Input recursion(Command.Recursion recursion, Scope scope) {
    DerivedQuery seed =
        new DerivedQuery(
            compilation,
            new SelectPlanner(compilation, scope.sibling(), recursion.seed()).bind(List.of()),
            "");
    List<ResultColumn> columns =
        seed.relation.columns().subList(0, seed.width()).stream()
            .map(each -> new ResultColumn(each.name(), each.type(), each.modifier()))
            .toList();
    Relation relation = FromClause.renamed(compilation.relation(columns, ""), recursion.columns());
    Working enclosing = working;
    Working own = new Working(relation.columns(), compilation.newSlots(1));
    working = own;
    SelectPlanner planner =
        new SelectPlanner(compilation, scope.sibling(), recursion.step())
            .bind(Collections.nCopies(Limits.COLUMNS, SqlType.UNKNOWN));
    working = enclosing;
    DerivedQuery step = new DerivedQuery(compilation, planner, "");
    if (planner.isGrouped() || !CombinedQueries.merged(columns, step, "UNION").equals(columns)) {
      throw Errors.unsupported("a recursive step that groups rows or changes a column's type");
    }
    if (columns.stream().anyMatch(column -> column.type().standsForMany())) {
      throw Errors.unsupported("a recursive query with a column of the database's own type");
    }
    if (!recursion.all()) {
      relation.values().forEach(Coercion::requireComparable);
    }
    RowProducer rows =
        SetOperations.recursive(
            into(relation, seed),
            into(relation, step),
            SavedSlots.of(relation.slots()),
            recursion.all(),
            own.slot);
    return new JoinOrder.Input(relation, Derivation.of(rows, ROUNDS * WORKING_ROWS), List.of());
  }

  JoinOrder.Input workingTable(String alias) {
    Working table = Objects.requireNonNull(working);
    Relation relation = compilation.relation(table.columns, alias);
    RowProducer rows = SetOperations.workingTable(table.slot, SavedSlots.of(relation.slots()));
    return new JoinOrder.Input(relation, Derivation.of(rows, WORKING_ROWS), List.of());
  }

  private RowProducer into(Relation target, DerivedQuery query) {
    List<Expr> values = CombinedQueries.converted(compilation, query, target);
    return query.build(Expr.slotsOf(values)).computing(values, target.firstSlot());
  }

  private Definition definition(Command.CommonTable table) {
    return Objects.requireNonNull(definitions.get(table));
  }
}
