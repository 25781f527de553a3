package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Comparison;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Membership;
import tidemark.sql.exec.Operation;
import tidemark.sql.exec.Remembered;
import tidemark.sql.exec.RowIn;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.Run;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.Selection;
import tidemark.sql.join.Derivation;
import tidemark.sql.join.Equalities;
import tidemark.sql.join.Goal;
import tidemark.sql.join.SubqueryCosts;
import tidemark.sql.syntax.Node.Subquery.Use;

/**
 * Knows what a statement's subqueries cost, and the other way to run each. As written, {@code
 * EXISTS} runs for every row and {@code IN} runs once and whole, but either may be far cheaper the
 * other way round. The other forms are planned only if they are chosen.
 */
final class Subqueries implements SubqueryCosts {
  /** A larger set would not fit a query's memory in a site. */
  private static final double MAX_SET_ROWS = 100_000;

  /** A cheaper set is not worth avoiding. */
  private static final double COSTLY_SET = 500;

  private static final class Known {
    final SelectPlanner planner;
    final Derivation.Estimate estimate;
    @Nullable List<Expr> implied;
    @Nullable Expr asFilter;

    Known(SelectPlanner planner, Derivation.Estimate estimate) {
      this.planner = planner;
      this.estimate = estimate;
    }
  }

  /**
   * The subquery of {@code (a, b) IN (SELECT ...)}, and the values that its rows are compared by.
   */
  private record Rows(DerivedQuery query, List<Expr> values, Derivation.Estimate estimate) {}

  /** The values that a column of the enclosing query must have for a condition to hold. */
  private static final class KeySet implements Expr {
    private final SqlType type;
    private final Derivation.Estimate estimate;
    private @Nullable Supplier<Expr> planning;
    private @Nullable Expr planned;

    KeySet(SqlType type, Derivation.Estimate estimate, Supplier<Expr> planning) {
      this.type = type;
      this.estimate = estimate;
      this.planning = planning;
    }

    @Override
    public SqlType type() {
      return type;
    }

    @Override
    public @Nullable Object eval(Run run) {
      return Objects.requireNonNull(planned).eval(run);
    }

    @Override
    public boolean depends(int ways) {
      return (ways & ON_TABLES) != 0;
    }
  }

  private final Compilation compilation;
  private final IdentityHashMap<Selection, Known> known = new IdentityHashMap<>();
  private final IdentityHashMap<Expr, Rows> knownRows = new IdentityHashMap<>();
  private final IdentityHashMap<RowIn, List<Expr>> impliedByRows = new IdentityHashMap<>();
  private final List<KeySet> keySets = new ArrayList<>();

  Subqueries(Compilation compilation) {
    this.compilation = compilation;
  }

  void note(Selection selection, SelectPlanner planner, Derivation.Estimate estimate) {
    known.put(selection, new Known(planner, estimate));
  }

  void noteRows(Expr gathered, DerivedQuery query, List<Expr> values) {
    knownRows.put(gathered, new Rows(query, values, query.estimate(List.of(), Goal.ALL)));
  }

  @Override
  public double costPerRow(Expr value) {
    if (value instanceof Expr.Once || known.isEmpty()) {
      return 0;
    }
    Known own = value instanceof Scalar.Subquery each ? known.get(each.selection()) : null;
    return own != null
        ? own.estimate.cost()
        : value.operands().stream().mapToDouble(this::costPerRow).sum();
  }

  @Override
  public Derivation.@Nullable Estimate estimateOfSet(Expr set) {
    if (set instanceof KeySet keys) {
      return keys.estimate;
    }
    Known subquery = ofSet(set);
    return subquery == null ? null : subquery.estimate;
  }

  @Override
  public List<Expr> impliedBy(Expr condition) {
    if (condition instanceof RowIn in) {
      return impliedByRows.computeIfAbsent(in, this::implied);
    }
    Expr inner = condition instanceof Remembered kept ? kept.subquery() : condition;
    Known exists =
        inner instanceof Scalar.Subquery each && each.use() == Use.EXISTS
            ? known.get(each.selection())
            : null;
    if (exists == null) {
      return List.of();
    }
    if (exists.implied == null) {
      exists.implied = implied(exists.planner, inner.operands());
    }
    return exists.implied;
  }

  private List<Expr> implied(RowIn in) {
    Rows rows = knownRows.get(in.rows());
    List<Expr> implied = new ArrayList<>();
    for (int i = 0; rows != null && i < rows.values.size(); i++) {
      Expr value = rows.values.get(i);
      if (in.fields().get(i) instanceof Expr.Slot field && Equalities.isPlain(value.type())) {
        Expr column = new RowIn.Column(in.rows(), i, value.type().array());
        double count = compilation.estimator.groups(List.of(value), rows.estimate.rows());
        KeySet keys =
            new KeySet(
                column.type(),
                new Derivation.Estimate(rows.estimate.cost() + rows.estimate.rows(), count),
                () -> compilation.hoist(Operation.Unary.TO_SET.of(column.type(), column)));
        keySets.add(keys);
        implied.add(new Condition.In(field, keys));
      }
    }
    return implied;
  }

  private List<Expr> implied(SelectPlanner planner, List<Expr> outerColumns) {
    List<Expr> conditions = planner.separableConditions();
    BitSet outer = Expr.slotsOf(outerColumns);
    List<Expr> own =
        conditions.stream().filter(each -> !Expr.slotsOf(List.of(each)).intersects(outer)).toList();
    List<Expr> implied = new ArrayList<>();
    for (Expr condition : conditions) {
      if (!(condition instanceof Condition.Compare compare)
          || compare.comparison() != Comparison.EQUAL) {
        continue;
      }
      for (List<Expr> sides : List.of(compare.operands(), compare.operands().reversed())) {
        if (sides.getFirst() instanceof Expr.Slot column
            && sides.getLast() instanceof Expr.Slot key
            && outer.get(column.index())
            && !outer.get(key.index())
            && Equalities.isPlain(key.type())) {
          compilation.countQuery();
          Derivation.Estimate all = planner.joinOf(own).estimate();
          double values = compilation.estimator.groups(List.of(key), all.rows());
          KeySet keys =
              new KeySet(
                  key.type().array(),
                  new Derivation.Estimate(all.cost() + all.rows(), values),
                  () -> setOf(planner.distinctValues(key, own)));
          keySets.add(keys);
          implied.add(new Condition.In(column, keys));
        }
      }
    }
    return implied;
  }

  @Override
  public boolean fitsInMemory(Expr set) {
    return !(set instanceof KeySet keys) || keys.estimate.rows() <= MAX_SET_ROWS;
  }

  private Expr setOf(Selection values) {
    SqlType type = values.columns().getFirst().type().array();
    Expr list = new Scalar.Subquery(values, Use.ROWS, type, List.of(), false);
    return compilation.hoist(Operation.Unary.TO_SET.of(type, list));
  }

  @Override
  public void use(Expr bound) {
    if (bound instanceof KeySet keys && keys.planned == null) {
      keys.planned = Objects.requireNonNull(keys.planning).get();
    }
    bound.operands().forEach(this::use);
  }

  @Override
  public Expr asFilter(Expr condition) {
    if (condition instanceof RowIn in) {
      return probing(in);
    }
    if (!(condition instanceof Condition.In(Expr operand, Expr set))) {
      return condition;
    }
    Known subquery = ofSet(set);
    if (subquery == null || subquery.estimate.cost() < COSTLY_SET) {
      return condition;
    }
    if (subquery.asFilter == null) {
      subquery.asFilter = condition;
      Expr value = subquery.planner.filterable(0);
      if (value != null
          && Equalities.isPlain(value.type())
          && SqlType.areAlike(value.type(), operand.type())) {
        int slot = compilation.newSlots(2);
        List<Expr> probe =
            List.of(
                new Condition.Compare(
                    Comparison.EQUAL, value, new Expr.Slot(slot, operand.type())));
        if (subquery.planner.estimate(probe, Goal.ONE_ROW).cost() < subquery.estimate.cost() / 10) {
          Selection rows = subquery.planner.build(probe, new BitSet(), Goal.ONE_ROW);
          subquery.asFilter =
              new Membership(
                  condition,
                  run -> !rows.forEach(run, _ -> false),
                  slot,
                  (long) subquery.estimate.cost());
        }
      }
    }
    return subquery.asFilter instanceof Membership own ? own.of(condition) : condition;
  }

  private Expr probing(RowIn in) {
    Rows rows = knownRows.get(in.rows());
    if (rows == null
        || rows.estimate.cost() < COSTLY_SET
        || !rows.values.stream().allMatch(value -> Equalities.isPlain(value.type()))) {
      return in;
    }
    int slot = compilation.newSlots(rows.values.size() + 1);
    List<Expr> equal = new ArrayList<>();
    for (Expr value : rows.values) {
      equal.add(
          new Condition.Compare(
              Comparison.EQUAL, value, new Expr.Slot(slot + equal.size(), value.type())));
    }
    if (rows.query.estimate(equal, Goal.ONE_ROW).cost() >= rows.estimate.cost() / 10) {
      return in;
    }
    RowProducer matches =
        rows.query.build(equal, Expr.slotsOf(rows.values), Goal.ONE_ROW).filtered(equal);
    return new Membership(
        in, run -> !matches.forEach(run, () -> false), slot, (long) rows.estimate.cost());
  }

  /** Lets go of the planners, which the plan would otherwise keep in memory. */
  void finish() {
    keySets.forEach(keys -> keys.planning = null);
  }

  private @Nullable Known ofSet(Expr set) {
    return set instanceof Expr.Once(_, Expr made)
            && made.operands().size() == 1
            && made.operands().getFirst() instanceof Expr.Once(_, Scalar.Subquery rows)
            && rows.use() == Use.ROWS
        ? known.get(rows.selection())
        : null;
  }
}
