package tidemark.sql.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Comparison;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Access;
import tidemark.sql.exec.Access.ColumnOrder;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.Restriction;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.SortKey;

/**
 * Chooses the order of a query's relations and the way into each. It tries several relations as the
 * driver, adds the cheapest next one until none is left, and takes the cheapest of those orders.
 * Its guesses depend on the catalog alone.
 */
final class JoinOrder {
  private static final int DRIVERS_TRIED = 6;

  private static final double ROWS_PER_HASH_KEY = 10;
  private static final double KEPT_BY_CONDITION = 0.5;

  /** A query that costs more has a table that no index or hash key narrows to a few rows. */
  static final double COST_OF_SCAN = 10_000;

  /** The share of its rows that a scan is guessed to read, if its order lets a LIMIT stop it. */
  private static final double READ_BEFORE_LIMIT = 0.01;

  /** A tie goes to the plan that needs no sort. */
  private static final double WITHOUT_SORT = 0.9;

  /**
   * A relation of the query.
   *
   * @param derivation null for a table
   * @param lateral the columns of other relations that its rows are made from
   * @param leftOn the conditions of its {@code LEFT JOIN}, or null if its join is an inner one
   */
  record Input(
      Relation relation,
      @Nullable Derivation derivation,
      List<Expr> lateral,
      @Nullable List<Expr> leftOn) {
    Input(Relation table) {
      this(table, null, List.of());
    }

    Input(Relation relation, @Nullable Derivation derivation, List<Expr> lateral) {
      this(relation, derivation, lateral, null);
    }

    Input leftJoined(List<Expr> on) {
      return new Input(relation, derivation, lateral, on);
    }

    /** The relations that have its columns. */
    List<Relation> members() {
      return derivation instanceof NestedJoin nested
          ? nested.inputs().stream().flatMap(each -> each.members().stream()).toList()
          : List.of(relation);
    }
  }

  /** A term of the {@code ORDER BY}. */
  record Term(Expr value, SortKey key) {}

  /**
   * How one relation is joined to those before it.
   *
   * @param conditions what its rows must meet to be joined
   * @param afterNulls what is tested once it is joined, and a left join has supplied its nulls
   * @param access null if it is not a table
   * @param hashed whether it is read once and hashed, because no index serves the join
   * @param kept whether one hash table of it serves every row of an enclosing query
   * @param ordered whether, as the driver, it gives the order that is wanted
   */
  record Step(
      Input input,
      List<Expr> conditions,
      List<Expr> afterNulls,
      @Nullable Access access,
      boolean hashed,
      boolean kept,
      boolean ordered,
      boolean descending,
      double cost,
      double rowsOut) {}

  private final List<Input> inputs;
  private final List<Expr> where;
  private final List<Term> order;
  private final boolean stopsEarly;
  private final boolean isCorrelated;
  private final IdentityHashMap<Expr, Long> usedInputs = new IdentityHashMap<>();
  private final List<List<Restriction>> restrictions = new ArrayList<>();

  /**
   * Sets the problem.
   *
   * @param where the conditions of {@code WHERE} and of the inner joins
   * @param stopsEarly whether rows in the wanted order would let a LIMIT end the query
   */
  JoinOrder(List<Input> inputs, List<Expr> where, List<Term> order, boolean stopsEarly) {
    this.inputs = inputs;
    this.where = where;
    this.order = order;
    this.stopsEarly = stopsEarly;
    BitSet foreign = Expr.slotsOf(where);
    inputs.forEach(
        input -> foreign.or(Expr.slotsOf(Objects.requireNonNullElse(input.leftOn, List.of()))));
    inputs.forEach(input -> foreign.andNot(input.relation.slots()));
    isCorrelated = !foreign.isEmpty();
    for (Input input : inputs) {
      List<Restriction> found = new ArrayList<>();
      for (Expr condition :
          input.derivation != null
              ? List.<Expr>of()
              : Objects.requireNonNullElse(input.leftOn, where)) {
        found.addAll(Restriction.of(condition, input.relation));
      }
      restrictions.add(found);
    }
  }

  List<Step> choose() {
    List<Step> best = List.of();
    double bestCost = 0;
    List<Integer> drivers =
        IntStream.range(0, inputs.size())
            .filter(i -> inputs.get(i).leftOn == null && isReady(i, 0))
            .boxed()
            .sorted(Comparator.comparingDouble(i -> step(i, 0, 1).cost))
            .limit(DRIVERS_TRIED)
            .toList();
    for (int driver : drivers) {
      List<Step> steps = orderFrom(driver);
      double cost = steps.stream().mapToDouble(Step::cost).sum() * share(steps.getFirst().ordered);
      if (best.isEmpty() || cost < bestCost) {
        best = steps;
        bestCost = cost;
      }
    }
    return best;
  }

  Derivation.Estimate estimate() {
    List<Step> steps = choose();
    double share = steps.getFirst().ordered && stopsEarly ? READ_BEFORE_LIMIT : 1;
    return new Derivation.Estimate(
        share * steps.stream().mapToDouble(Step::cost).sum(), steps.getLast().rowsOut);
  }

  /** The inputs whose columns an expression uses, a bit each. */
  long inputsOf(Expr expression) {
    return usedInputs.computeIfAbsent(
        expression,
        _ -> {
          BitSet slots = Expr.slotsOf(List.of(expression));
          long used = 0;
          for (int i = 0; i < inputs.size(); i++) {
            used |= inputs.get(i).relation.columnsAmong(slots).isEmpty() ? 0 : 1L << i;
          }
          return used;
        });
  }

  /** The two sides of an equality that a hash join can use, the input's own first; else none. */
  List<Expr> hashSides(Expr condition, Input input) {
    long own = bit(input);
    if (condition instanceof Condition.Compare compare
        && compare.comparison() == Comparison.EQUAL
        && !condition.depends(Expr.ON_CHANCE)) {
      for (List<Expr> sides : List.of(compare.operands(), compare.operands().reversed())) {
        long other = inputsOf(sides.getLast());
        if (inputsOf(sides.getFirst()) == own && other != 0 && (other & own) == 0) {
          return sides;
        }
      }
    }
    return List.of();
  }

  /** The two sides of an equality with an enclosing query's row, the input's first; else none. */
  private List<Expr> correlatedSides(Expr condition, Input input) {
    if (condition instanceof Condition.Compare compare
        && compare.comparison() == Comparison.EQUAL
        && !condition.depends(Expr.ON_CHANCE | Expr.ON_TABLES)) {
      for (List<Expr> sides : List.of(compare.operands(), compare.operands().reversed())) {
        if (inputsOf(sides.getFirst()) != 0
            && input.relation.covers(sides.getFirst())
            && inputsOf(sides.getLast()) == 0
            && sides.getLast().depends(Expr.ON_ROW)) {
          return sides;
        }
      }
    }
    return List.of();
  }

  /** Those of either kind whose own side is the same for every row of an enclosing query. */
  List<Expr> keptSides(Expr condition, Input input) {
    List<Expr> sides = hashSides(condition, input);
    return !sides.isEmpty() && input.relation.covers(sides.getFirst())
        ? sides
        : correlatedSides(condition, input);
  }

  /** Whether a condition can be tested on an input's row before it is joined. */
  boolean isLocal(Expr condition, Input input) {
    return (inputsOf(condition) & ~bit(input)) == 0;
  }

  private long bit(Input input) {
    int position = 0;
    while (inputs.get(position).relation.firstSlot() != input.relation.firstSlot()) {
      position++;
    }
    return 1L << position;
  }

  private List<Step> orderFrom(int driver) {
    List<Step> steps = new ArrayList<>(List.of(step(driver, 0, 1)));
    long placed = 1L << driver;
    while (steps.size() < inputs.size()) {
      Step best = null;
      for (int next = 0; next < inputs.size(); next++) {
        if ((placed >> next & 1) == 0 && isReady(next, placed)) {
          Step step = step(next, placed, steps.getLast().rowsOut);
          best = best == null || step.cost < best.cost ? step : best;
        }
      }
      steps.add(Objects.requireNonNull(best));
      placed |= bit(best.input);
    }
    return steps;
  }

  /** A relation must follow all that it is made from, and that its left join's condition uses. */
  private boolean isReady(int input, long placed) {
    List<Expr> on = inputs.get(input).leftOn;
    return inputs.get(input).lateral.stream().allMatch(each -> isCovered(each, placed))
        && (on == null || on.stream().allMatch(each -> isCovered(each, placed | 1L << input)));
  }

  private boolean isCovered(Expr expression, long available) {
    return (inputsOf(expression) & ~available) == 0;
  }

  /** A subquery that scans a table for each row waits for all else that may discard the row. */
  private boolean comesLast(Expr condition) {
    return inputs.size() > 1 && scansForEachRow(condition);
  }

  static boolean scansForEachRow(Expr value) {
    return value instanceof Scalar.Subquery subquery
        ? subquery.isCostly()
        : !(value instanceof Expr.Once)
            && value.operands().stream().anyMatch(JoinOrder::scansForEachRow);
  }

  private Step step(int position, long placed, double rowsIn) {
    Input input = inputs.get(position);
    long now = placed | 1L << position;
    List<Expr> newlyCovered =
        where.stream()
            .filter(
                each ->
                    !comesLast(each)
                        && isCovered(each, now)
                        && (placed == 0 || !isCovered(each, placed)))
            .toList();
    List<Expr> conditions = Objects.requireNonNullElse(input.leftOn, newlyCovered);
    List<Expr> afterNulls = new ArrayList<>(input.leftOn == null ? List.of() : newlyCovered);
    if (Long.bitCount(now) == inputs.size()) {
      where.stream().filter(this::comesLast).forEach(afterNulls::add);
    }
    if (input.derivation != null) {
      return derivedStep(input, input.derivation, conditions, afterNulls, placed == 0, rowsIn);
    }
    List<ColumnOrder> wanted = placed == 0 ? columnOrder(input.relation) : List.of();
    Access access = bestAccess(position, placed, wanted);
    double rows = access.rows();
    List<Restriction> used = access.restrictions();
    boolean hashed = placed != 0 && used.stream().allMatch(each -> inputsOf(each.value()) == 0);
    boolean isKept = isKept(input, access, conditions, placed == 0, hashed);
    double matches =
        hashed
            ? matches(input, conditions, rows)
            : isKept ? Math.min(rows, ROWS_PER_HASH_KEY) : rows;
    double cost = (hashed && !isKept ? rows : 0) + rowsIn * matches;
    double kept = conditions.size() > used.size() ? KEPT_BY_CONDITION : 1;
    boolean forwards = gives(access, wanted, false);
    boolean backwards = !forwards && gives(access, wanted, true);
    return new Step(
        input,
        conditions,
        afterNulls,
        access,
        hashed,
        isKept,
        forwards || backwards,
        backwards,
        cost,
        Math.max(1, rowsIn * matches * kept));
  }

  /**
   * It is computed again for each row before it if it must be, or if an index makes that cheaper.
   */
  private Step derivedStep(
      Input input,
      Derivation derivation,
      List<Expr> conditions,
      List<Expr> afterNulls,
      boolean drives,
      double rowsIn) {
    Derivation.Estimate each = derivation.estimate(conditions);
    if (!drives && input.lateral.stream().allMatch(column -> inputsOf(column) == 0)) {
      Derivation.Estimate once =
          derivation.estimate(
              conditions.stream().filter(condition -> isLocal(condition, input)).toList());
      double rowsOut = Math.max(1, rowsIn * matches(input, conditions, once.rows()));
      if (once.cost() <= 2 * rowsIn * each.cost()) {
        return new Step(
            input,
            conditions,
            afterNulls,
            null,
            true,
            false,
            false,
            false,
            once.cost() + rowsOut,
            rowsOut);
      }
    }
    return new Step(
        input,
        conditions,
        afterNulls,
        null,
        false,
        false,
        false,
        false,
        rowsIn * each.cost(),
        Math.max(1, rowsIn * each.rows()));
  }

  /**
   * Whether a subquery would read the same ranges of a table for every row of the enclosing query.
   */
  private boolean isKept(
      Input input, Access access, List<Expr> conditions, boolean drives, boolean hashed) {
    return isCorrelated
        && access.restrictions().stream().noneMatch(each -> each.value().depends(Expr.ON_ROW))
        && (hashed
            || (drives
                && conditions.stream().anyMatch(each -> !correlatedSides(each, input).isEmpty())));
  }

  /** How many of so many hashed rows are joined to each row before them. */
  private double matches(Input input, List<Expr> conditions, double rows) {
    return conditions.stream().anyMatch(each -> !hashSides(each, input).isEmpty())
        ? Math.min(rows, ROWS_PER_HASH_KEY)
        : rows;
  }

  private Access bestAccess(int position, long placed, List<ColumnOrder> wanted) {
    Table table = inputs.get(position).relation.requireTable();
    List<Restriction> usable =
        restrictions.get(position).stream()
            .filter(each -> isCovered(each.condition(), placed | 1L << position))
            .toList();
    Access best = null;
    double bestCost = 0;
    for (Index index : table.indexes()) {
      Access access = new Access(table, index, usable);
      boolean ordered = gives(access, wanted, false) || gives(access, wanted, true);
      double cost = Math.max(1, access.rows() * share(ordered));
      if (best == null || cost < bestCost || (cost == bestCost && access.rows() < best.rows())) {
        best = access;
        bestCost = cost;
      }
    }
    return Objects.requireNonNull(best);
  }

  private double share(boolean ordered) {
    if (!ordered) {
      return 1;
    }
    return stopsEarly ? READ_BEFORE_LIMIT : WITHOUT_SORT;
  }

  private static boolean gives(Access access, List<ColumnOrder> wanted, boolean descending) {
    return !wanted.isEmpty() && access.gives(wanted, descending);
  }

  /** The wanted order as columns of one relation, or nothing if it is not just that. */
  private List<ColumnOrder> columnOrder(Relation relation) {
    List<ColumnOrder> columns = new ArrayList<>();
    for (Term term : order) {
      if (!(term.value instanceof Expr.Slot slot) || !relation.hasSlot(slot.index())) {
        return List.of();
      }
      int column = slot.index() - relation.firstSlot();
      columns.add(new ColumnOrder(column, term.key.descending(), term.key.nullsFirst()));
    }
    return columns;
  }
}
