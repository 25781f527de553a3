package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.ResultColumn;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Aggregate;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Grouping;
import tidemark.sql.exec.Ordering;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.SavedSlots;
import tidemark.sql.exec.Selection;
import tidemark.sql.exec.SetOperations;
import tidemark.sql.exec.SortKey;
import tidemark.sql.exec.StoredNumber;
import tidemark.sql.exec.TableScan;
import tidemark.sql.exec.WindowCall;
import tidemark.sql.exec.Windows;
import tidemark.sql.join.Derivation;
import tidemark.sql.join.Extremes;
import tidemark.sql.join.Goal;
import tidemark.sql.join.JoinOrder;
import tidemark.sql.join.JoinPlan;
import tidemark.sql.patch.Ranker;
import tidemark.sql.plan.Latitude;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Literals;
import tidemark.sql.syntax.Node;

/** Plans one {@code SELECT}, be it a statement or a subquery. */
public final class SelectPlanner {
  private static final Expr NO_COUNT = new Expr.Constant(null, SqlType.BIGINT);

  /** A query takes about as much stack as this many levels of an expression. */
  private static final int LEVELS = 8;

  private static final double ROWS_UNDER_LIMIT = 30;
  private static final double KEPT_BY_HAVING = 0.1;

  private final Compilation compilation;
  private final Coercion coercion;
  private final Scope scope;
  private final Command.Select select;
  private final Expansion expansion;
  private final List<Aggregate> aggregates = new ArrayList<>();
  private final List<Expr> groupKeys = new ArrayList<>();
  private final List<Goal.Term> order = new ArrayList<>();

  /** The values of the columns, then those that are only sorted by. */
  private final List<Expr> values = new ArrayList<>();

  private final Map<WindowCall, Expr.Slot> windows = new LinkedHashMap<>();
  private final List<Expr> sortedValues = new ArrayList<>();
  private final List<Expr> distinctOn = new ArrayList<>();
  private final List<Expr> where = new ArrayList<>();
  private List<JoinOrder.Input> inputs = List.of();
  private List<Expr> having = List.of();
  private Expr offset = NO_COUNT;
  private Expr limit = NO_COUNT;
  private boolean isVolatile;
  private boolean isFromCorrelated;
  private List<ResultColumn> columns = List.of();
  private Function<Program, @Nullable Ranker> ranker = _ -> null;

  /** The scope is empty, and receives the query's relations. */
  public SelectPlanner(Compilation compilation, Scope scope, Command.Select select) {
    this.compilation = compilation;
    this.coercion = compilation.coercion;
    this.scope = scope;
    this.select = select;
    expansion = new Expansion(compilation, scope, select);
  }

  public Selection plan(List<SqlType> expected) {
    return bind(expected).build();
  }

  /**
   * Binds the clauses in PostgreSQL's order, on which the types of parameters depend.
   *
   * @param expected the types that untyped columns take, by position
   */
  SelectPlanner bind(List<SqlType> expected) {
    compilation.countQuery();
    compilation.descend(LEVELS);
    int chances = compilation.chances;
    compilation.withQueries.define(select.with(), scope);
    FromClause from = new FromClause(compilation, scope, select.from());
    inputs = from.inputs;
    isFromCorrelated = !scope.outerReferences().isEmpty();
    Binder windowing =
        new Binder(compilation, scope, "HAVING", aggregates, windows).expanding(expansion);
    Outputs outputs = Outputs.bind(select.items(), windowing, scope, coercion, expected);
    columns = new ArrayList<>(outputs.columns());
    values.addAll(outputs.values());
    where.addAll(from.innerConditions);
    where.addAll(new Binder(compilation, scope, "WHERE").conjuncts(select.where()));
    having = new Binder(compilation, scope, "HAVING", aggregates, null).conjuncts(select.having());
    select.orderBy().forEach(sort -> addSort(sort, windowing));
    select.groupBy().forEach(this::addGroupKey);
    select
        .distinctOn()
        .forEach(key -> distinctOn.add(values.get(position(key, "DISTINCT ON", windowing))));
    sortByDistinctKeys();
    offset = count(select.offset(), "OFFSET");
    limit = count(select.limit(), "LIMIT");
    if (select.distinct()) {
      IntStream.range(0, values.size()).forEach(i -> compilation.equatable(typed(i), scope));
    }
    if (select.locking() && (isGrouped() || select.distinct() || holdsRows())) {
      throw Errors.unsupported("FOR UPDATE with DISTINCT, GROUP BY, aggregates or windows");
    }
    checkExpansion();
    if (isGrouped()) {
      results(values).forEach(result -> checkGrouped(result, result));
    }
    compilation.withQueries.checkUnused(select.with(), scope);
    isVolatile = compilation.chances > chances;
    compilation.latitude =
        compilation.latitude.around(
            hasOneOrder(),
            select.limit() != null || select.offset() != null || !distinctOn.isEmpty());
    if (!windows.isEmpty()
        || aggregates.stream().anyMatch(each -> each.kind() == Aggregate.Kind.COLLECT)) {
      compilation.latitude = Latitude.ROWS;
    }
    compilation.descend(-LEVELS);
    return this;
  }

  List<ResultColumn> columns() {
    return columns;
  }

  Expr value(int column) {
    return values.get(column);
  }

  boolean isGrouped() {
    return !aggregates.isEmpty() || !groupKeys.isEmpty() || !having.isEmpty();
  }

  /**
   * The input column behind an output, if a condition on either leaves the same rows; else null.
   */
  @Nullable Expr filterable(int column) {
    Expr value = values.get(column);
    boolean commutes =
        value instanceof Expr.Slot
            && !isVolatile
            && !expansion.isUsed()
            && select.limit() == null
            && select.offset() == null
            && (!isGrouped() || groupKeys.contains(value))
            && (distinctOn.isEmpty() || distinctOn.contains(value))
            && windows.keySet().stream().allMatch(call -> call.partitionBy().contains(value));
    return commutes ? value : null;
  }

  /** With further conditions on {@link #filterable} values, for an enclosing query's goal. */
  Derivation.Estimate estimate(List<Expr> conditions, Goal outer) {
    compilation.countQuery();
    if (inputs.isEmpty()) {
      return new Derivation.Estimate(1, 1);
    }
    Derivation.Estimate join = joinOrder(conditions, goal(outer)).estimate();
    Extremes extremes = extremes(conditions);
    double rows = isGrouped() ? compilation.estimator.groups(groupKeys, join.rows()) : join.rows();
    rows = select.distinct() ? compilation.estimator.groups(values, rows) : rows;
    rows *= having.isEmpty() ? 1 : KEPT_BY_HAVING;
    return new Derivation.Estimate(
        extremes == null ? join.cost() : Math.min(join.cost(), extremes.cost()),
        Math.max(1, select.limit() == null ? rows : Math.min(rows, guess(limit))),
        passesOn(outer) ? join.orderedTerms() : 0);
  }

  /**
   * Its conditions, if it has a row only where they hold, and nothing else ties it to an enclosing
   * query. Otherwise none.
   */
  List<Expr> separableConditions() {
    return isFromCorrelated || isGrouped() || isVolatile || inputs.isEmpty() ? List.of() : where;
  }

  /** Its relations, joined by other conditions than its own. */
  JoinOrder joinOf(List<Expr> conditions) {
    return JoinOrder.of(compilation, inputs, conditions, Goal.ALL);
  }

  /** The values that a column has in {@link #joinOf} some conditions. */
  Selection distinctValues(Expr.Slot column, List<Expr> conditions) {
    BitSet read = Expr.slotsOf(List.of(column));
    RowProducer rows = new JoinPlan(compilation, joinOf(conditions), read, new BitSet()).joined();
    List<ResultColumn> only = List.of(new ResultColumn("", column.type()));
    return new Selection(only, rows, List.of(column), true, List.of(), 0, NO_COUNT, NO_COUNT);
  }

  Selection build() {
    BitSet all = new BitSet();
    all.set(0, columns.size());
    return build(List.of(), all, Goal.ALL);
  }

  /**
   * Plans the bound query. Plans of one query share its slots, so none may run within another.
   *
   * @param conditions further ones, on {@link #filterable} values
   * @param wanted the columns that are read. The others are null, so that they cannot fail
   */
  Selection build(List<Expr> conditions, BitSet wanted, Goal outer) {
    List<Expr> computed = new ArrayList<>(values);
    for (int i = 0; i < columns.size() && !select.distinct(); i++) {
      int position = i;
      if (!wanted.get(i)
          && !values.get(i).depends(Expr.ON_CHANCE)
          && order.stream().noneMatch(term -> term.key().position() == position)) {
        computed.set(i, new Expr.Constant(null, values.get(i).type()));
      }
    }
    List<Expr> results = results(computed);
    JoinOrder problem = inputs.isEmpty() ? null : joinOrder(conditions, goal(outer));
    Extremes extremes = problem == null ? null : extremes(conditions);
    if (problem != null
        && extremes != null
        && !extremes.isChosen(
            compilation.decisions, problem.best().cost(), problem.graph.isCorrelated)) {
      extremes = null;
    }

    JoinPlan join = problem == null || extremes != null ? null : join(problem, results);
    List<Aggregate> summaries =
        aggregates.stream()
            .map(each -> join == null ? each : readingStoredRows(each, join))
            .toList();
    RowProducer source =
        join == null
            ? RowProducer.UNIT.filtered(where)
            : ignoresRepeats() ? join.joinedWithFewerRepeats() : join.joined();
    source = groupsExpanded() ? expansion.appliedTo(source) : source;
    if (isGrouped()) {
      source =
          extremes != null ? extremes.build(compilation) : group(source, join, results, summaries);
      source = source.filtered(having);
    }
    boolean ordered = join != null && join.isOrdered();
    List<SortKey> sortKeys = ordered ? List.of() : order.stream().map(Goal.Term::key).toList();
    int presorted = join == null || sortKeys.isEmpty() || holdsRows() ? 0 : join.orderedTerms();
    if (!windows.isEmpty()) {
      source = new Windows(source, windows, SavedSlots.of(Expr.slotsOf(results)));
    }
    source = groupsExpanded() ? source : expansion.appliedTo(source);
    if (!distinctOn.isEmpty()) {
      source =
          ordered
              ? SetOperations.distinct(source, distinctOn)
              : SetOperations.firstOfEach(
                  source, distinctOn, ordering(), SavedSlots.of(Expr.slotsOf(computed)));
    }
    Selection selection =
        new Selection(
            columns, source, computed, select.distinct(), sortKeys, presorted, limit, offset);
    if (join != null
        && !holdsRows()
        && presorted == 0
        && suitsRanker(join, isGrouped(), !sortKeys.isEmpty())) {
      TableScan driver = (TableScan) join.sources().getFirst();
      UnaryOperator<RowProducer> rest =
          driving ->
              isGrouped()
                  ? perDriverRow(driving, join, summaries).filtered(having)
                  : join.joinedTo(driving);
      boolean joins = join.sources().size() > 1;
      ranker =
          program -> new Ranker(program, selection, driver, rest, joins, select.limit() != null);
    }
    return selection;
  }

  /** Whether a joined row that repeats another changes nothing. */
  private boolean ignoresRepeats() {
    return !isVolatile
        && !holdsRows()
        && (isGrouped()
            ? aggregates.stream().allMatch(SelectPlanner::ignoresRepeats)
            : select.distinct());
  }

  private static boolean ignoresRepeats(Aggregate aggregate) {
    return aggregate.distinct()
        || aggregate.kind() == Aggregate.Kind.MIN
        || aggregate.kind() == Aggregate.Kind.MAX;
  }

  private @Nullable Extremes extremes(List<Expr> conditions) {
    return groupKeys.isEmpty() && !isVolatile && !holdsRows()
        ? Extremes.of(
            aggregates,
            (more, goal) ->
                joinOrder(Stream.concat(conditions.stream(), more.stream()).toList(), goal))
        : null;
  }

  /**
   * Whether it gives its joined rows as they come, so that an enclosing query's goal is its own.
   */
  private boolean passesOn(Goal outer) {
    return !isGrouped()
        && !holdsRows()
        && !select.distinct()
        && order.isEmpty()
        && select.limit() == null
        && select.offset() == null
        && !outer.equals(Goal.ALL);
  }

  private Goal goal(Goal outer) {
    if (passesOn(outer) || !windows.isEmpty()) {
      return windows.isEmpty() ? outer : Goal.ALL;
    }
    double rows = outer.order().isEmpty() ? outer.rows() : Goal.ALL.rows();
    rows = select.limit() == null ? rows : Math.min(rows, guess(limit));
    rows += select.offset() == null ? 0 : guess(offset);
    boolean streams =
        !isGrouped()
            || isSortedByGroup()
            || scope.relations().stream().anyMatch(this::groupsByRowOf);
    return new Goal(order, streams ? rows : Goal.ALL.rows());
  }

  private static double guess(Expr count) {
    return count instanceof Expr.Constant(Long known, _) ? (double) known : ROWS_UNDER_LIMIT;
  }

  /** Whether the rows of a group come together if they are in the wanted order. */
  private boolean isSortedByGroup() {
    return !groupKeys.isEmpty()
        && !expansion.isUsed()
        && order.stream()
            .limit(groupKeys.size())
            .map(Goal.Term::value)
            .toList()
            .containsAll(groupKeys);
  }

  /** A function that gives rows comes after the grouping, unless its value is grouped by. */
  private boolean groupsExpanded() {
    return expansion.isUsed() && Expr.slotsOf(groupKeys).intersects(expansion.slots());
  }

  private void checkExpansion() {
    if (!expansion.isUsed()) {
      return;
    }
    BitSet summaries =
        Expr.slotsOf(
            Stream.<Expr>concat(
                    aggregates.stream().map(Aggregate::result), windows.values().stream())
                .toList());
    boolean isPlainKey =
        groupKeys.stream()
            .anyMatch(key -> key instanceof Expr.Slot(int slot, _) && expansion.slots().get(slot));
    if (!distinctOn.isEmpty()
        || (groupsExpanded()
            && (!isPlainKey || summaries.intersects(Expr.slotsOf(expansion.arguments()))))) {
      throw Errors.unsupported("a function that gives rows with this GROUP BY or DISTINCT ON");
    }
  }

  private boolean hasOneOrder() {
    if (expansion.isUsed()) {
      return false;
    }
    if (isGrouped() || select.distinct()) {
      return sortedValues.containsAll(
          select.distinct() ? values.subList(0, columns.size()) : groupKeys);
    }
    return Latitude.tellsRowsApart(sortedValues, scope.relations(), where);
  }

  /** Whether the result has anything but one row for each joined row or group, each on its own. */
  private boolean holdsRows() {
    return !windows.isEmpty() || !distinctOn.isEmpty() || expansion.isUsed();
  }

  /** All that is computed from a joined row, or from a group. */
  private List<Expr> results(List<Expr> computed) {
    List<Expr> results = new ArrayList<>(computed);
    results.addAll(having);
    results.addAll(distinctOn);
    results.addAll(groupsExpanded() ? List.of() : expansion.arguments());
    windows.keySet().forEach(call -> results.addAll(call.operands()));
    return results;
  }

  private Ordering ordering() {
    List<Expr> sorted = new ArrayList<>();
    List<SortKey> keys = new ArrayList<>();
    for (Goal.Term term : order) {
      keys.add(new SortKey(keys.size(), term.key().descending(), term.key().nullsFirst()));
      sorted.add(values.get(term.key().position()));
    }
    return new Ordering(sorted, keys);
  }

  private JoinOrder joinOrder(List<Expr> conditions, Goal goal) {
    List<Expr> all = Stream.concat(where.stream(), conditions.stream()).toList();
    return JoinOrder.of(compilation, inputs, all, goal);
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
        && order.stream().map(Goal.Term::value).noneMatch(Collating::isOrdered)
        && !select.distinct()
        && (!grouped || groupsByRowOf(join.driver()))
        && (limited ? sorts : join.sources().size() > 1);
  }

  private static RowProducer perDriverRow(
      RowProducer driving, JoinPlan join, List<Aggregate> aggregates) {
    List<RowProducer> sources = join.sources();
    return Grouping.perDriverRow(driving, sources.subList(1, sources.size()), aggregates);
  }

  private JoinPlan join(JoinOrder problem, List<Expr> results) {
    BitSet read = Expr.slotsOf(results);
    read.or(Expr.slotsOf(groupKeys));
    read.or(Expr.slotsOf(expansion.arguments()));
    BitSet summed = new BitSet();
    aggregates.forEach(each -> each.argument().addSlots(each.summedSlot() < 0 ? read : summed));
    return new JoinPlan(compilation, problem, read, summed);
  }

  private static Aggregate readingStoredRows(Aggregate aggregate, JoinPlan join) {
    int slot = aggregate.summedSlot();
    Relation table = join.underCursor(slot);
    return table == null
        ? aggregate
        : new Aggregate(aggregate.kind(), false, StoredNumber.of(table, slot), aggregate.result());
  }

  private RowProducer group(
      RowProducer rows, @Nullable JoinPlan join, List<Expr> results, List<Aggregate> aggregates) {
    if (groupKeys.isEmpty()) {
      // With HAVING alone there is one group whatever the rows are, so none is read.
      return aggregates.isEmpty() ? RowProducer.UNIT : Grouping.whole(rows, aggregates);
    }
    if (join != null && groupsByRowOf(join.driver())) {
      return perDriverRow(join.sources().getFirst(), join, aggregates);
    }
    BitSet carried = expansion.slots();
    Expr.slotsOf(results).stream()
        .filter(slot -> scope.ownerOf(slot) != null)
        .forEach(carried::set);
    if (join != null
        && ((join.orderedTerms() >= groupKeys.size() && isSortedByGroup())
            || (!expansion.isUsed() && join.keepsTogether(groupKeys)))) {
      return Grouping.sorted(rows, groupKeys, aggregates, SavedSlots.of(carried));
    }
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

  /**
   * The keys of {@code DISTINCT ON} must lead the order, and are added to it if it is too short.
   */
  private void sortByDistinctKeys() {
    Set<Expr> unsorted = new LinkedHashSet<>(distinctOn);
    for (Expr value : sortedValues) {
      if (!unsorted.remove(value) && !unsorted.isEmpty() && !distinctOn.contains(value)) {
        unsorted.forEach(key -> refuseToMatchSubqueries(key, value));
        throw new SqlException(
            "42P10", "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
    }
    for (Expr key : distinctOn) {
      if (compilation.equatable(key, scope).depends(Expr.ON_CHANCE)) {
        throw Errors.unsupported("DISTINCT ON a volatile value");
      }
    }
    unsorted.forEach(key -> addSort(values.indexOf(key), false, false));
  }

  /** A value that is compared cannot wait for a set operation to give it a type. */
  private Expr typed(int position) {
    if (values.get(position).type() == SqlType.UNKNOWN) {
      values.set(position, coercion.resolved(values.get(position)));
      columns.set(position, new ResultColumn(columns.get(position).name(), SqlType.TEXT));
    }
    return values.get(position);
  }

  private void addSort(Command.Sort sort, Binder binder) {
    addSort(position(sort.node(), "ORDER BY", binder), sort.descending(), sort.nullsFirst());
  }

  private void addSort(int position, boolean descending, boolean nullsFirst) {
    sortedValues.add(values.get(position));
    Expr ordered = compilation.collating.ordered(values.get(position), scope);
    if (Collating.isOrdered(ordered)) {
      position = values.size();
      values.add(ordered);
    }
    SortKey key = new SortKey(position, descending, nullsFirst);
    order.add(new Goal.Term(Coercion.requireComparable(ordered), key));
  }

  /** Where a value is among those that are computed, to which it is added if need be. */
  private int position(Node node, String clause, Binder binder) {
    int position = outputPosition(node, clause);
    if (position < 0) {
      if (select.from().stream().anyMatch(from -> from.origin() instanceof Command.Combination)) {
        throw Errors.unsupported("sorting a set operation by anything but its columns");
      }
      Expr value = coercion.resolved(binder.bindAsCarried(node));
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
    typed(position);
    return position;
  }

  /** Unlike in ORDER BY, an input column wins over an output column of the same name. */
  private void addGroupKey(Node node) {
    boolean isInput = node instanceof Node.ColumnName name && scope.hasColumn(name.column());
    int position = isInput ? -1 : outputPosition(node, "GROUP BY");
    Expr key =
        position >= 0
            ? typed(position)
            : coercion.resolved(new Binder(compilation, scope, "GROUP BY").bindAsCarried(node));
    BitSet slots = Expr.slotsOf(List.of(key));
    if (aggregates.stream().anyMatch(aggregate -> slots.get(aggregate.result().index()))) {
      throw new SqlException("42803", "aggregate functions are not allowed in GROUP BY");
    }
    if (windows.values().stream().anyMatch(result -> slots.get(result.index()))) {
      throw new SqlException("42P20", "window functions are not allowed in GROUP BY");
    }
    groupKeys.add(compilation.equatable(key, scope));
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
      return NO_COUNT;
    }
    Expr count = new Binder(compilation, scope, clause).bind(node);
    if (Expr.slotsOf(List.of(count)).stream().anyMatch(slot -> scope.ownerOf(slot) != null)) {
      throw Errors.of("42P10", "argument of %s must not contain variables", clause);
    }
    return count.type().isInteger() ? count : coercion.argument(count, SqlType.BIGINT, clause);
  }
}
