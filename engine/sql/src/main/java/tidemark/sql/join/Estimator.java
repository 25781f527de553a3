package tidemark.sql.join;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Comparison;
import tidemark.sql.catalog.Table;
import tidemark.sql.catalog.TableStatistics;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.ServerText;

/**
 * Guesses what share of rows a condition keeps. One plan serves all values of a statement's
 * parameters, so it goes by how many different values a column has, and never by which.
 */
public final class Estimator {
  private static final double LEAST_ROWS = 10;
  private static final double UNKNOWN_VALUES = 200;
  private static final double VALUES_PER_LIST = 10;
  private static final double KEPT_BY_BOUND = 0.25;
  private static final double KEPT_BY_SECOND_BOUND = 0.1;
  private static final double KEPT_BY_PATTERN = 0.02;
  private static final double KEPT_BY_ANY_OTHER = 0.5;
  private static final double LEAST_NULL_SHARE = 0.005;

  private record Known(Relation relation, TableStatistics statistics) {
    double rows() {
      return Math.max(LEAST_ROWS, (double) statistics.rows());
    }
  }

  private record Spread(Known table, double values, double nullShare) {}

  private final SubqueryCosts subqueries;
  private final TreeMap<Integer, Known> byFirstSlot = new TreeMap<>();
  private final Map<Integer, Expr> derivedColumns = new HashMap<>();

  public Estimator(SubqueryCosts subqueries) {
    this.subqueries = subqueries;
  }

  public void noteTable(Relation relation, TableStatistics statistics) {
    byFirstSlot.put(relation.firstSlot(), new Known(relation, statistics));
  }

  public void noteColumn(Expr.Slot column, Expr value) {
    derivedColumns.put(column.index(), value);
  }

  public boolean knowsAnyTable() {
    return !byFirstSlot.isEmpty();
  }

  boolean knows(Relation table) {
    return byFirstSlot.containsKey(table.firstSlot());
  }

  /** For a table that it {@link #knows}. */
  double rows(Relation table) {
    return byFirstSlot.floorEntry(table.firstSlot()).getValue().rows();
  }

  /** How many groups some keys make of so many rows. */
  public double groups(List<Expr> keys, double rows) {
    Map<Known, Double> byTable = new LinkedHashMap<>();
    for (Expr key : keys) {
      Spread spread = spread(key);
      if (spread == null) {
        return rows;
      }
      byTable.merge(spread.table, spread.values, (a, b) -> Math.min(a * b, spread.table.rows()));
    }
    return Math.min(rows, byTable.values().stream().reduce(1.0, (a, b) -> a * b));
  }

  /** The share of a relation's rows that meet all of the conditions, given the other relations'. */
  double share(List<Expr> conditions, Relation relation) {
    double share = 1;
    Set<Expr> bounded = new HashSet<>();
    Map<Known, List<Double>> joins = new LinkedHashMap<>();
    for (Expr condition : conditions) {
      if (condition instanceof Condition.Compare(Comparison comparison, Expr left, Expr right)) {
        boolean isLeftOwn = Expr.slotsOf(List.of(left)).intersects(relation.slots());
        Spread other = spread(isLeftOwn ? right : left);
        if (comparison.isOrdering() && !bounded.add(isLeftOwn ? left : right)) {
          share *= KEPT_BY_SECOND_BOUND;
          continue;
        }
        if (comparison == Comparison.EQUAL && other != null) {
          joins.computeIfAbsent(other.table, _ -> new ArrayList<>()).add(share(condition));
          continue;
        }
      }
      share *= share(condition);
    }
    for (Map.Entry<Known, List<Double>> join : joins.entrySet()) {
      // Several columns that join two tables are mostly one key of the smaller.
      double keys = Math.min(join.getKey().rows(), knows(relation) ? rows(relation) : 1e18);
      double least = join.getValue().stream().reduce(1.0, Math::min);
      double all = join.getValue().stream().reduce(1.0, (a, b) -> a * b);
      share *= Math.min(least, Math.max(all, 1 / keys));
    }
    return share;
  }

  double share(Expr condition) {
    if (!condition.depends(Expr.ON_ROW)) {
      return 1;
    }
    return switch (condition) {
      case Condition.Compare(Comparison comparison, Expr left, Expr right) ->
          switch (comparison) {
            case EQUAL -> equal(left, right);
            case NOT_EQUAL -> Math.max(KEPT_BY_ANY_OTHER, 1 - equal(left, right));
            default -> KEPT_BY_BOUND;
          };
      case Condition.In(Expr operand, Expr set) ->
          Math.min(KEPT_BY_ANY_OTHER, size(set) * equal(operand, set));
      case Condition.Match _ -> KEPT_BY_PATTERN;
      case Condition.Is(Expr operand, Boolean value) when value == null -> {
        Spread spread = spread(operand);
        yield spread == null || spread.values == 0
            ? KEPT_BY_BOUND
            : Math.clamp(spread.nullShare, LEAST_NULL_SHARE, 1 - LEAST_NULL_SHARE);
      }
      case Condition.Not(Expr operand) when operand.depends(Expr.ON_TABLES) -> KEPT_BY_ANY_OTHER;
      case Condition.Not(Expr operand) -> Math.max(LEAST_NULL_SHARE, 1 - share(operand));
      case Condition.Junction(boolean and, List<Expr> operands) when and ->
          operands.stream().mapToDouble(this::share).reduce(1, (a, b) -> a * b);
      case Condition.Junction(_, List<Expr> operands) ->
          operands.stream()
              .filter(each -> each.depends(Expr.ON_ROW))
              .mapToDouble(this::share)
              .reduce(0, (a, b) -> a + b - a * b);
      default ->
          subqueries.impliedBy(condition).stream()
              .mapToDouble(this::share)
              .reduce(KEPT_BY_ANY_OTHER, Math::min);
    };
  }

  /** How many values the right side of an {@code IN} has. */
  double size(Expr set) {
    Derivation.Estimate subquery = subqueries.estimateOfSet(set);
    if (subquery != null) {
      return subquery.rows();
    }
    Expr list = set;
    while (!(list instanceof Scalar.ArrayOf) && list.operands().size() == 1) {
      list = list.operands().getFirst();
    }
    return list instanceof Scalar.ArrayOf ? list.operands().size() : VALUES_PER_LIST;
  }

  private double equal(Expr left, Expr right) {
    double values = 0;
    double present = 1;
    for (Expr side : List.of(left, right)) {
      Spread spread = spread(side);
      if (spread != null) {
        values = Math.max(values, spread.values);
        present *= 1 - spread.nullShare;
      }
    }
    double unknown = left.type() == SqlType.BOOLEAN ? 2 : UNKNOWN_VALUES;
    return Math.max(LEAST_NULL_SHARE, present) / (values > 0 ? values : unknown);
  }

  private @Nullable Spread spread(Expr value) {
    if (value instanceof Scalar.Cast
        || value instanceof Scalar.ComparedTime
        || value instanceof ServerText.CaseMapped) {
      return spread(value.operands().getFirst());
    }
    if (!(value instanceof Expr.Slot(int slot, _))) {
      return null;
    }
    Map.Entry<Integer, Known> entry = byFirstSlot.floorEntry(slot);
    if (entry == null || !entry.getValue().relation.hasSlot(slot)) {
      Expr source = derivedColumns.get(slot);
      return source == null ? null : spread(source);
    }
    Known known = entry.getValue();
    int column = slot - entry.getKey();
    Table table = known.relation.requireTable();
    TableStatistics.Spread given = known.statistics.column(column);
    double values = (double) given.values();
    if (table.primaryKey().columns().equals(List.of(column))) {
      values = known.rows();
    } else if (values == 0 && value.type() != SqlType.BOOLEAN) {
      boolean isIndexed =
          table.indexes().stream().anyMatch(index -> index.columns().getFirst() == column);
      values = Math.max(isIndexed ? known.rows() / LEAST_ROWS : 0, UNKNOWN_VALUES);
    }
    return new Spread(known, Math.min(values, known.rows()), given.nullPercent() / 100.0);
  }
}
