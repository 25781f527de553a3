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
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.SavedSlots;
import tidemark.sql.exec.SetOperations;
import tidemark.sql.join.Derivation;
import tidemark.sql.join.Goal;
import tidemark.sql.join.Pushdown;
import tidemark.sql.syntax.Command;

/** The queries of a {@code UNION}, {@code INTERSECT} or {@code EXCEPT}, as one relation. */
final class CombinedQueries implements Derivation {
  final Relation relation;

  private final Command.Combination combination;
  private final List<Branch> branches = new ArrayList<>();

  /** Its values have the types of the whole. */
  private record Branch(DerivedQuery query, List<Expr> values, Pushdown pushdown) {}

  CombinedQueries(Compilation compilation, Scope scope, Command.Combination combination) {
    this.combination = combination;
    List<DerivedQuery> queries = new ArrayList<>();
    List<ResultColumn> columns = new ArrayList<>();
    int openRelations = compilation.openRelations;
    for (Command.Select select : combination.branches()) {
      compilation.openRelations = openRelations;
      DerivedQuery query = untyped(compilation, scope, select);
      columns =
          queries.isEmpty()
              ? query.relation.columns().subList(0, query.width())
              : merged(columns, query, combination.operator().name());
      queries.add(query);
    }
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
    return branches.stream()
        .map(branch -> branch.query.estimate(branch.pushdown.of(conditions), Goal.ALL))
        .reduce(new Estimate(0, 0), Estimate::plus);
  }

  @Override
  public RowProducer build(List<Expr> conditions, BitSet used, Goal goal) {
    List<RowProducer> sources = new ArrayList<>();
    for (Branch branch : branches) {
      List<Expr> values = new ArrayList<>(branch.values);
      for (int i = 0; i < values.size(); i++) {
        if (keepsAll() && !used.get(relation.firstSlot() + i)) {
          values.set(i, new Expr.Constant(null, values.get(i).type()));
        }
      }
      sources.add(
          branch
              .query
              .build(branch.pushdown.of(conditions), Expr.slotsOf(values), Goal.ALL)
              .computing(values, relation.firstSlot()));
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
