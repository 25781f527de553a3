package tidemark.sql.join;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Access;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.Restriction;

/** The ways into one table of a query. Costs are in rows read in a row. */
final class Ways {
  /** Finding the start of a range, and recording it. */
  static final double COST_OF_RANGE = 3;

  private static final int MAX_UNITED = 1_000;

  /** The primary index wins a tie, since it is the one that a site most often holds. */
  private static final double OF_SECONDARY = 1.05;

  /**
   * A way.
   *
   * @param accesses several if it reads the rows of each alternative of an {@code OR} by themselves
   * @param gates if there are any, it takes only the first access whose gate does not hold, or else
   *     the last
   * @param startup the cost of the subqueries that give its bounds
   */
  record Way(List<Access> accesses, List<Expr> gates, double rows, double cost, double startup) {
    Way(List<Access> accesses, double rows, double cost, double startup) {
      this(accesses, List.of(), rows, cost, startup);
    }

    /** Null if it has several. */
    @Nullable Access only() {
      return accesses.size() == 1 ? accesses.getFirst() : null;
    }

    List<Restriction> restrictions() {
      return accesses.stream().flatMap(access -> access.restrictions().stream()).toList();
    }

    boolean isOneRow() {
      Access access = only();
      return access != null && access.isLookUp() && access.hasOneRange();
    }
  }

  private final JoinContext context;
  private final Relation relation;
  private final Table table;
  private final boolean isPlain;
  private final IdentityHashMap<Expr, List<Restriction>> restrictions = new IdentityHashMap<>();

  /** A plain way is one access, all of whose bounds are among the conditions. */
  Ways(JoinContext context, Relation relation, boolean isPlain) {
    this.context = context;
    this.relation = relation;
    this.table = relation.requireTable();
    this.isPlain = isPlain;
  }

  /**
   * All that the conditions allow.
   *
   * @param later conditions that the joined rows must also meet
   */
  List<Way> all(List<Expr> conditions, List<Expr> later) {
    List<Way> ways = new ArrayList<>(byIndex(conditions));
    if (isPlain) {
      return ways;
    }
    // A subquery's values may be too many to be worth a range each.
    List<Expr> withoutSets =
        conditions.stream()
            .filter(each -> !(each instanceof Condition.In && each.depends(Expr.ON_TABLES)))
            .toList();
    if (withoutSets.size() < conditions.size()) {
      ways.addAll(byIndex(withoutSets));
    }
    for (Expr condition : concat(conditions, later)) {
      for (Expr implied : implied(condition)) {
        ways.addAll(using(List.of(implied), withoutSets));
      }
    }
    if (conditions.stream().noneMatch(each -> each.depends(Expr.ON_CHANCE))) {
      for (Expr condition : conditions) {
        Way union = union(Restatement.alternatives(condition), withoutSets);
        if (union != null) {
          ways.add(union);
        }
      }
    }
    Way gated = gated(conditions, withoutSets, best(ways, 1));
    if (gated != null) {
      ways.add(gated);
    }
    return ways;
  }

  /** The cheapest, if it is taken so many times. */
  static Way best(List<Way> ways, double times) {
    return ways.stream()
        .min(Comparator.comparingDouble(way -> way.startup + times * way.cost))
        .orElseThrow();
  }

  private List<Expr> implied(Expr condition) {
    return context.subqueries().impliedBy(condition).stream()
        .filter(each -> relation.covers(each))
        .filter(each -> context.subqueries().fitsInMemory(each.operands().getLast()))
        .toList();
  }

  private @Nullable Way union(List<List<Expr>> alternatives, List<Expr> shared) {
    if (alternatives.isEmpty() || alternatives.size() > MAX_UNITED) {
      return null;
    }
    List<Access> accesses = new ArrayList<>();
    double rows = 0;
    double cost = 0;
    double startup = 0;
    for (List<Expr> alternative : alternatives) {
      context.countExpression();
      List<Expr> implied = alternative.stream().flatMap(each -> implied(each).stream()).toList();
      List<Way> ways = using(concat(alternative, implied), shared);
      if (ways.isEmpty()) {
        return null;
      }
      Way way = best(ways, 1);
      accesses.addAll(way.accesses);
      rows += way.rows;
      cost += way.cost + way.rows;
      startup += way.startup;
    }
    return new Way(accesses, rows, cost, startup);
  }

  /** For filters that a call may leave out, such as {@code $1 IS NULL OR a = $1}. */
  private @Nullable Way gated(List<Expr> conditions, List<Expr> shared, Way otherwise) {
    record Gated(Expr gate, Way way) {}
    List<Gated> found = new ArrayList<>();
    for (Expr condition : conditions) {
      OptionalFilter filter = OptionalFilter.of(condition);
      List<Way> ways = filter == null ? List.of() : using(filter.conjuncts(), shared);
      if (filter != null && !ways.isEmpty() && best(ways, 1).cost < otherwise.cost) {
        found.add(new Gated(filter.isLeftOut(), best(ways, 1)));
      }
    }
    if (found.isEmpty() || otherwise.only() == null) {
      return null;
    }
    found.sort(Comparator.comparingDouble(each -> each.way.cost));
    Way likely = found.getLast().way;
    return new Way(
        Stream.concat(found.stream().map(Gated::way), Stream.of(otherwise))
            .map(way -> way.accesses.getFirst())
            .toList(),
        found.stream().map(Gated::gate).toList(),
        likely.rows,
        likely.cost,
        otherwise.startup);
  }

  /** Those that make use of some of the first conditions. */
  private List<Way> using(List<Expr> first, List<Expr> others) {
    return byIndex(concat(first, others)).stream()
        .filter(
            way -> way.restrictions().stream().anyMatch(each -> first.contains(each.condition())))
        .toList();
  }

  private List<Way> byIndex(List<Expr> conditions) {
    List<Restriction> usable = new ArrayList<>();
    for (Expr condition : conditions) {
      usable.addAll(
          restrictions.computeIfAbsent(condition, _ -> Restriction.of(condition, relation)));
    }
    return table.indexes().stream().map(index -> costed(new Access(table, index, usable))).toList();
  }

  private Way costed(Access access) {
    Estimator estimator = context.estimator();
    double ranges = 1;
    double startup = 0;
    for (Restriction each : access.restrictions()) {
      Derivation.Estimate subquery = context.subqueries().estimateOfSet(each.value());
      startup += subquery == null ? 0 : subquery.cost();
      ranges *= each.isList() ? estimator.size(each.value()) : 1;
    }
    double rows = ranges * access.guessRowsPerRange();
    if (estimator.knows(relation)) {
      List<Expr> used =
          access.restrictions().stream().map(Restriction::condition).distinct().toList();
      double all = estimator.rows(relation);
      rows = Math.min(all, access.isLookUp() ? ranges : 1 + all * estimator.share(used, relation));
    }
    double weight = access.index().equals(table.primaryKey()) ? 1 : OF_SECONDARY;
    double unbounded = access.restrictions().isEmpty() ? COST_OF_RANGE * COST_OF_RANGE : 0;
    return new Way(
        List.of(access), rows, ranges * COST_OF_RANGE + rows * weight + unbounded, startup);
  }

  private static List<Expr> concat(List<Expr> one, List<Expr> other) {
    return Stream.concat(one.stream(), other.stream()).toList();
  }
}
