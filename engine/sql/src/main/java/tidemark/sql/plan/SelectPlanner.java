package tidemark.sql.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.ResultColumn;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Aggregate;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Grouping;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.SavedSlots;
import tidemark.sql.exec.Selection;
import tidemark.sql.exec.SortKey;
import tidemark.sql.exec.Source;
import tidemark.sql.exec.StoredNumber;
import tidemark.sql.exec.TableScan;
import tidemark.sql.patch.Ranker;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Literals;
import tidemark.sql.syntax.Node;

/** Plans one {@code SELECT}, be it a statement or a subquery. */
final class SelectPlanner {
  private final Compilation compilation;
  private final Coercion coercion;
  private final Scope scope;
  private final Command.Select select;
  private final List<Aggregate> aggregates = new ArrayList<>();
  private final List<Expr> groupKeys = new ArrayList<>();
  private final List<JoinOrder.Term> order = new ArrayList<>();

  /** The values of the columns, then those that are only sorted by. */
  private final List<Expr> values = new ArrayList<>();

  private List<ResultColumn> columns = List.of();
  private Function<Program, @Nullable Ranker> ranker = _ -> null;

  /** The scope is empty, and receives the query's relations. */
  SelectPlanner(Compilation compilation, Scope scope, Command.Select select) {
    this.compilation = compilation;
    this.coercion = compilation.coercion;
    this.scope = scope;
    this.select = select;
  }

  /**
   * Binds the clauses in PostgreSQL's order, on which the types of parameters depend.
   *
   * @param expected the types that untyped columns take, by position
   */
  Selection plan(List<SqlType> expected) {
    FromClause from = new FromClause(compilation, scope, select.from());
    Binder aggregating = new Binder(compilation, scope, "HAVING", aggregates);
    Outputs outputs = Outputs.bind(select.items(), aggregating, scope, coercion, expected);
    columns = outputs.columns();
    values.addAll(outputs.values());
    List<Expr> where = new ArrayList<>(from.innerConditions);
    where.addAll(new Binder(compilation, scope, "WHERE").conjuncts(select.where()));
    List<Expr> having = aggregating.conjuncts(select.having());
    select.orderBy().forEach(sort -> addSort(sort, aggregating));
    select.groupBy().forEach(this::addGroupKey);
    Expr offset = count(select.offset(), "OFFSET");
    Expr limit = count(select.limit(), "LIMIT");

    boolean grouped = !aggregates.isEmpty() || !groupKeys.isEmpty() || !having.isEmpty();
    if (select.distinct()) {
      values.forEach(Coercion::requireComparable);
      values.forEach(value -> compilation.vetting.requireEquality(value, scope));
    }
    if (select.locking() && (grouped || select.distinct())) {
      throw Errors.unsupported("FOR UPDATE with DISTINCT, GROUP BY or aggregates");
    }
    List<Expr> results = new ArrayList<>(values);
    results.addAll(having);
    if (grouped) {
      results.forEach(result -> checkGrouped(result, result));
    }
    JoinPlan join = from.inputs.isEmpty() ? null : join(from, where, results, grouped);
    Source rows = join == null ? Source.UNIT.filtered(where) : join.joined();
    Source source = grouped ? group(rows, join, results).filtered(having) : rows;
    List<SortKey> sortKeys =
        join != null && join.isOrdered()
            ? List.of()
            : order.stream().map(JoinOrder.Term::key).toList();
    Selection selection =
        new Selection(columns, source, values, select.distinct(), sortKeys, limit, offset);
    if (join != null && suitsRanker(join, grouped, !sortKeys.isEmpty())) {
      TableScan driver = (TableScan) join.sources().getFirst();
      UnaryOperator<Source> rest =
          driving ->
              grouped ? perDriverRow(driving, join).filtered(having) : join.joinedTo(driving);
      boolean joins = join.sources().size() > 1;
      ranker =
          program -> new Ranker(program, selection, driver, rest, joins, select.limit() != null);
    }
    return selection;
  }

  /** For a whole statement that has been planned; null unless its results are worth patching. */
  @Nullable Ranker ranker(Program program) {
    return ranker.apply(program);
  }

  /**
   * Each output row must stem from one driving row, and every driving row be read. There must also
   * be work to save: other rows' joins, or rows beyond the limit.
   */
  private boolean suitsRanker(JoinPlan join, boolean grouped, boolean sorts) {
    boolean limited = select.limit() != null;
    return join.readsAllPerDrivingRow()
        && order.stream().map(JoinOrder.Term::value).noneMatch(Collating::isOrdered)
        && !select.distinct()
        && (!grouped || groupsByRowOf(join.driver()))
        && (limited ? sorts : join.sources().size() > 1);
  }

  private Source perDriverRow(Source driving, JoinPlan join) {
    List<Source> sources = join.sources();
    return Grouping.perDriverRow(driving, sources.subList(1, sources.size()), aggregates);
  }

  private JoinPlan join(FromClause from, List<Expr> where, List<Expr> results, boolean grouped) {
    BitSet read = Expr.slotsOf(results);
    read.or(Expr.slotsOf(groupKeys));
    BitSet summed = new BitSet();
    aggregates.forEach(each -> each.argument().addSlots(each.summedSlot() < 0 ? read : summed));
    boolean streams = !grouped || scope.relations().stream().anyMatch(this::groupsByRowOf);
    JoinOrder problem = new JoinOrder(from.inputs, where, order, select.limit() != null && streams);
    JoinPlan join = new JoinPlan(compilation, problem, read, summed);
    aggregates.replaceAll(each -> readingStoredRows(each, join));
    return join;
  }

  private static Aggregate readingStoredRows(Aggregate aggregate, JoinPlan join) {
    int slot = aggregate.summedSlot();
    Relation table = join.underCursor(slot);
    return table == null
        ? aggregate
        : new Aggregate(aggregate.kind(), false, StoredNumber.of(table, slot), aggregate.result());
  }

  private Source group(Source rows, @Nullable JoinPlan join, List<Expr> results) {
    if (groupKeys.isEmpty()) {
      // With HAVING alone there is one group whatever the rows are, so none is read.
      return aggregates.isEmpty() ? Source.UNIT : Grouping.whole(rows, aggregates);
    }
    if (join != null && groupsByRowOf(join.driver())) {
      return perDriverRow(join.sources().getFirst(), join);
    }
    BitSet carried = new BitSet();
    Expr.slotsOf(results).stream()
        .filter(slot -> scope.ownerOf(slot) != null)
        .forEach(carried::set);
    return Grouping.hashed(rows, groupKeys, aggregates, SavedSlots.of(carried));
  }

  /** Whether each group is exactly what is joined to one row of a table. */
  private boolean groupsByRowOf(Relation relation) {
    BitSet others = Expr.slotsOf(groupKeys);
    others.andNot(relation.slots());
    return others.isEmpty()
        && groupsByPrimaryKeyOf(relation)
        && groupKeys.stream().noneMatch(key -> key.depends(Expr.ON_CHANCE));
  }

  private boolean groupsByPrimaryKeyOf(Relation relation) {
    Table table = relation.table();
    return table != null
        && table.primaryKey().columns().stream().map(relation::slot).allMatch(groupKeys::contains);
  }

  /** Checks that a part of a result has one value for each group. */
  private void checkGrouped(Expr value, Expr result) {
    if (groupKeys.contains(value)) {
      return;
    }
    if (value instanceof Expr.Slot(int slot, _)) {
      Relation owner = scope.ownerOf(slot);
      if (owner != null
          && !(groupsByPrimaryKeyOf(owner)
              && compilation.lookup.hasPrimaryKey(owner.requireTable()))) {
        groupKeys.forEach(key -> refuseToMatchSubqueries(key, result));
        throw Errors.of(
            "42803",
            "column \"%s.%s\" must appear in the GROUP BY clause or be used in an aggregate"
                + " function",
            owner.alias(),
            owner.columns().get(slot - owner.firstSlot()).name());
      }
    }
    value.operands().forEach(operand -> checkGrouped(operand, result));
  }

  /** PostgreSQL takes two subqueries for one if they are written alike. Ours are never equal. */
  private static void refuseToMatchSubqueries(Expr one, Expr other) {
    if (one.depends(Expr.ON_TABLES) && other.depends(Expr.ON_TABLES)) {
      throw Errors.unsupported("a subquery that must match one in another clause");
    }
  }

  private void addSort(Command.Sort sort, Binder binder) {
    int position = outputPosition(sort.node(), "ORDER BY");
    if (position < 0) {
      Expr value = coercion.resolved(binder.bind(sort.node()));
      position = values.indexOf(value);
      if (position < 0) {
        if (select.distinct()) {
          values.forEach(output -> refuseToMatchSubqueries(output, value));
          throw new SqlException(
              "42P10", "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
        }
        position = values.size();
        values.add(value);
      }
    }
    Expr ordered = compilation.collating.ordered(values.get(position), scope);
    if (Collating.isOrdered(ordered)) {
      position = values.size();
      values.add(ordered);
    }
    SortKey key = new SortKey(position, sort.descending(), sort.nullsFirst());
    order.add(new JoinOrder.Term(Coercion.requireComparable(values.get(position)), key));
  }

  /** Unlike in ORDER BY, an input column wins over an output column of the same name. */
  private void addGroupKey(Node node) {
    boolean isInput = node instanceof Node.ColumnName name && scope.hasColumn(name.column());
    int position = isInput ? -1 : outputPosition(node, "GROUP BY");
    Expr key =
        position >= 0
            ? values.get(position)
            : coercion.resolved(new Binder(compilation, scope, "GROUP BY").bind(node));
    BitSet slots = Expr.slotsOf(List.of(key));
    if (aggregates.stream().anyMatch(aggregate -> slots.get(aggregate.result().index()))) {
      throw new SqlException("42803", "aggregate functions are not allowed in GROUP BY");
    }
    compilation.vetting.requireEquality(key, scope);
    groupKeys.add(Coercion.requireComparable(key));
  }

  /** The output column that a number or a bare name stands for, or -1. */
  private int outputPosition(Node node, String clause) {
    if (node instanceof Node.Literal(Object value)) {
      if (!(value instanceof Long number) || Literals.typeOf(number) != SqlType.INTEGER) {
        throw Errors.syntax("non-integer constant in " + clause);
      }
      if (number < 1 || number > columns.size()) {
        throw Errors.of("42P10", "%s position %d is not in select list", clause, number);
      }
      return number.intValue() - 1;
    }
    int found = -1;
    if (node instanceof Node.ColumnName name && name.relation() == null) {
      for (int i = 0; i < columns.size(); i++) {
        if (columns.get(i).name().equals(name.column())) {
          if (found >= 0 && !values.get(found).equals(values.get(i))) {
            refuseToMatchSubqueries(values.get(found), values.get(i));
            if (hasArgument(values.get(found)) && hasArgument(values.get(i))) {
              // They may be equal literals, which have become different parameters.
              throw Errors.unsupported(clause + " a name that two columns with constants have");
            }
            throw Errors.of("42702", "%s \"%s\" is ambiguous", clause, name.column());
          }
          found = i;
        }
      }
    }
    return found;
  }

  private static boolean hasArgument(Expr value) {
    return value instanceof Expr.Argument
        || value.operands().stream().anyMatch(SelectPlanner::hasArgument);
  }

  private Expr count(@Nullable Node node, String clause) {
    if (node == null) {
      return new Expr.Constant(null, SqlType.BIGINT);
    }
    Expr count = new Binder(compilation, scope, clause).bind(node);
    if (Expr.slotsOf(List.of(count)).stream().anyMatch(slot -> scope.ownerOf(slot) != null)) {
      throw Errors.of("42P10", "argument of %s must not contain variables", clause);
    }
    return count.type().isInteger() ? count : coercion.argument(count, SqlType.BIGINT, clause);
  }
}
