package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.ResultColumn;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.MergedRows;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.SavedSlots;
import tidemark.sql.exec.SetOperations;
import tidemark.sql.exec.SortKey;
import tidemark.sql.join.Derivation;
import tidemark.sql.join.Goal;
import tidemark.sql.join.Pushdown;
import tidemark.sql.syntax.Command;

/** The queries of a {@code UNION}, {@code INTERSECT} or {@code EXCEPT}, as one relation. */
final class CombinedQueries implements Derivation {
  final Relation relation;

  private final Command.Combination combination;
  private final boolean isVolatile;
  private final List<Branch> branches = new ArrayList<>();

  /** Its values have the types of the whole. */
  private record Branch(DerivedQuery query, List<Expr> values, Pushdown pushdown) {
    /** A goal for the union's columns, as one for this branch's. */
    Goal restated(Goal goal, Relation union) {
      List<Goal.Term> order =
          goal.order().stream()
              .map(
                  term ->
                      new Goal.Term(
                          values.get(((Expr.Slot) term.value()).index() - union.firstSlot()),
                          term.key()))
              .takeWhile(term -> term.value() instanceof Expr.Slot)
              .toList();
      return order.isEmpty() && !goal.order().isEmpty() ? Goal.ALL : new Goal(order, goal.rows());
    }
  }

  CombinedQueries(Compilation compilation, Scope scope, Command.Combination combination) {
    this.combination = combination;
    List<DerivedQuery> queries = new ArrayList<>();
    List<ResultColumn> columns = new ArrayList<>();
    int openRelations = compilation.openRelations;
    int chances = compilation.chances;
    for (Command.Select select : combination.branches()) {
      compilation.openRelations = openRelations;
      DerivedQuery query = untyped(compilation, scope, select);
      columns =
          queries.isEmpty()
              ? query.relation.columns().subList(0, query.width())
              : merged(columns, query, combination.operator().name());
      queries.add(query);
    }
    isVolatile = compilation.chances > chances;
    relation = compilation.relation(columns, "");
    for (DerivedQuery query : queries) {
      List<Expr> values = converted(compilation, query, relation);
      for (int i = 0; i < values.size(); i++) {
        compilation.vetting.folding.noteColumn(relation.slot(i), values.get(i));
      }
      branches.add(
          new Branch(
              query,
              values,
              new Pushdown(
                  relation, column -> values.get(column) instanceof Expr.Slot slot ? slot : null)));
    }
    if (!keepsAll()) {
      relation.values().forEach(Coercion::requireComparable);
    }
  }

  /** Binds a branch, whose literals wait for the other branches to give them a type. */
  static DerivedQuery untyped(Compilation compilation, Scope scope, Command.Select select) {
    SelectPlanner planner =
        new SelectPlanner(compilation, scope.sibling(), select)
            .bind(Collections.nCopies(Limits.COLUMNS, SqlType.UNKNOWN));
    return new DerivedQuery(compilation, planner, "");
  }

  /** The columns that hold both the rows so far and those of another query. */
  static List<ResultColumn> merged(
      List<ResultColumn> columns, DerivedQuery next, String construct) {
    if (columns.size() != next.width()) {
      throw Errors.syntax("each " + construct + " query must have the same number of columns");
    }
    List<ResultColumn> merged = new ArrayList<>();
    for (ResultColumn left : columns) {
      ResultColumn right = next.relation.columns().get(merged.size());
      SqlType type =
          Coercion.resultType(
              List.of(new Expr.Constant(null, left.type()), next.value(merged.size())), construct);
      if (type.standsForMany()) {
        throw Errors.unsupported(construct + " of type " + type.sqlName());
      }
      boolean same = left.type() == right.type() && left.modifier().equals(right.modifier());
      merged.add(new ResultColumn(left.name(), type, same ? left.modifier() : TypeModifier.NONE));
    }
    return merged;
  }

  static List<Expr> converted(Compilation compilation, DerivedQuery query, Relation target) {
    return IntStream.range(0, query.width())
        .mapToObj(i -> compilation.coercion.implicit(query.value(i), target.slot(i).type()))
        .toList();
  }

  @Override
  public Estimate estimate(List<Expr> conditions, Goal goal) {
    List<Estimate> each =
        branches.stream().map(branch -> estimate(branch, conditions, goal)).toList();
    Estimate all = each.stream().reduce(new Estimate(0, 0), Estimate::plus);
    return new Estimate(
        all.cost(),
        all.rows(),
        each.stream().mapToInt(Estimate::orderedTerms).filter(terms -> terms > 0).min().orElse(0));
  }

  private Estimate estimate(Branch branch, List<Expr> conditions, Goal goal) {
    return branch.query.estimate(branch.pushdown.of(conditions), goalOf(branch, goal));
  }

  /** Only a union that is not read to its end gains from its branches' order. */
  private Goal goalOf(Branch branch, Goal goal) {
    return combination.operator() == Command.SetOperator.UNION
            && !isVolatile
            && Double.isFinite(goal.rows())
        ? branch.restated(goal, relation)
        : Goal.ALL;
  }

  @Override
  public RowProducer build(List<Expr> conditions, BitSet used, Goal goal) {
    List<SortKey> keys =
        goal.order().stream()
            .limit(estimate(conditions, goal).orderedTerms())
            .map(
                term ->
                    new SortKey(
                        ((Expr.Slot) term.value()).index() - relation.firstSlot(),
                        term.key().descending(),
                        term.key().nullsFirst()))
            .toList();
    BitSet read = relation.columnsAmong(used);
    keys.forEach(key -> read.set(key.position()));
    List<RowProducer> sources = new ArrayList<>();
    for (Branch branch : branches) {
      List<Expr> values = new ArrayList<>(branch.values);
      for (int i = 0; i < values.size(); i++) {
        if (keepsAll() && !read.get(i)) {
          values.set(i, new Expr.Constant(null, values.get(i).type()));
        }
      }
      sources.add(
          branch
              .query
              .build(branch.pushdown.of(conditions), Expr.slotsOf(values), goalOf(branch, goal))
              .computing(values, relation.firstSlot()));
    }
    if (!keys.isEmpty()) {
      List<MergedRows.Source> sorted =
          IntStream.range(0, sources.size())
              .mapToObj(
                  i ->
                      new MergedRows.Source(
                          sources.get(i),
                          estimate(branches.get(i), conditions, goal).orderedTerms() > 0))
              .toList();
      return once(new MergedRows(sorted, SavedSlots.of(Expr.slotsOf(relation.values())), keys));
    }
    if (combination.operator() == Command.SetOperator.UNION) {
      return once(RowProducer.concatenated(sources));
    }
    boolean intersects = combination.operator() == Command.SetOperator.INTERSECT;
    return SetOperations.paired(
        once(sources.getFirst()), sources.getLast(), SavedSlots.of(relation.slots()), intersects);
  }

  private RowProducer once(RowProducer rows) {
    return combination.all() ? rows : SetOperations.distinct(rows, relation.values());
  }

  private boolean keepsAll() {
    return combination.all() && combination.operator() == Command.SetOperator.UNION;
  }
}
