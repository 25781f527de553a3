package tidemark.sql.join;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.sql.exec.Access;
import tidemark.sql.exec.Access.ColumnOrder;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.Restriction;
import tidemark.sql.join.JoinOrder.Input;
import tidemark.sql.join.Ways.Way;

/** Works out how one relation is best read, first or after others, and what that costs. */
final class Joiner {
  /** Without statistics. */
  private static final double ROWS_PER_HASH_KEY = 10;

  private static final double ROWS_OF_ENCLOSING_QUERY = 100;
  private static final double KEPT_BY_CONDITION = 0.5;
  private static final double COST_OF_HASHING_A_ROW = 2;

  /** A site gives up on a query whose hash tables hold many more. */
  private static final double MAX_HASHED_ROWS = 80_000;

  /**
   * A hash table makes a result depend on rows that it does not use, so it replaces an index only
   * if it saves half of the cost, and this much.
   */
  private static final double LEAST_SAVED_BY_HASHING = 4_000;

  /** What a hash table that does not fit is taken to cost, against one that does. */
  private static final double OF_OVERSIZED_HASH = 10;

  /** How a relation is read for the rows before it. */
  enum Method {
    /** Afresh for each. */
    NESTED,
    /** Once, into a hash table. */
    HASHED
  }

  /**
   * How one relation is joined to those before it.
   *
   * @param way null if it is not a table
   * @param goal what a derived relation is asked for
   * @param orderedTerms how many terms of the wanted order it gives, as the driver
   * @param isOneRow whether there is certainly no more than one row so far
   */
  record Step(
      int position,
      Input input,
      Link link,
      @Nullable Way way,
      Method method,
      Goal goal,
      int orderedTerms,
      boolean descending,
      boolean isOneRow,
      double cost,
      double rowsOut) {
    Step testing(List<Expr> conditions, List<Expr> afterwards) {
      Link other = new Link(conditions, afterwards, link.local, link.hasKeys, link.isUnique);
      return new Step(
          position,
          input,
          other,
          way,
          method,
          goal,
          orderedTerms,
          descending,
          isOneRow,
          cost,
          rowsOut);
    }
  }

  /**
   * What ties the relation to some that are placed.
   *
   * @param conditions what its rows must meet to be joined
   * @param afterNulls what is tested once it is joined, and a left join has supplied its nulls
   * @param local the conditions that use no other relation, and run no subquery for each row
   * @param hasKeys whether a hash table could find its rows
   * @param isUnique whether the conditions give its whole primary key
   */
  record Link(
      List<Expr> conditions,
      List<Expr> afterNulls,
      List<Expr> local,
      boolean hasKeys,
      boolean isUnique) {}

  /**
   * The figures of a link.
   *
   * @param matches how many rows are joined to each before them
   * @param localRows how many meet the local conditions
   * @param costOfTests what the subqueries among the conditions cost for each row
   */
  private record Costs(
      Link link,
      List<Way> ways,
      @Nullable Way localWay,
      double costOfEach,
      double costOfOnce,
      double matches,
      double localRows,
      double costOfTests,
      double keptAfterNulls) {}

  private final JoinContext context;
  private final Estimator estimator;
  private final JoinGraph graph;
  private final int position;
  private final Input input;
  private final Relation relation;
  private final @Nullable Ways ways;

  /** By the neighbours that are placed, or -1 for the driver. */
  private final Map<Long, Costs> costs = new HashMap<>();

  Joiner(JoinContext context, JoinGraph graph, int position, boolean isPlain) {
    this.context = context;
    this.estimator = context.estimator();
    this.graph = graph;
    this.position = position;
    input = graph.inputs.get(position);
    relation = input.relation();
    ways = input.derivation() == null ? new Ways(context, relation, isPlain) : null;
  }

  /**
   * The ways to drive the join that could be the best.
   *
   * @param share of the joined rows that the goal takes
   */
  List<Step> driving(Goal goal, double share) {
    Costs known = costs(0);
    List<Goal.Term> order = ownOrder(goal);
    if (ways == null) {
      Step plain = drivingDerived(known, Goal.ALL, List.of(), 1);
      Step aimed = drivingDerived(known, goal, order, share);
      return aimed.orderedTerms > 0 ? List.of(aimed, plain) : List.of(aimed);
    }
    List<ColumnOrder> columns = order.stream().map(this::columnOrder).toList();
    Way best = Ways.best(known.ways, 1);
    List<Step> steps = new ArrayList<>();
    for (Way way : best.isOneRow() ? List.of(best) : known.ways) {
      Access access = way.only();
      int forwards = access == null ? 0 : access.gives(columns, false);
      int backwards = access == null ? 0 : access.gives(columns, true);
      int terms = Math.max(forwards, backwards);
      boolean isWhole = terms == goal.order().size();
      double read = isWhole ? share : Math.min(1, share + shareOfOneKey(order, terms, way));
      terms = isWhole || read < 1 ? terms : 0;
      double cost = way.startup() + read * way.cost();
      if (isKept(way, known.link, Method.NESTED, true)) {
        if (!isKept(best, known.link, Method.NESTED, true)) {
          continue;
        }
        cost = Ways.COST_OF_RANGE + Math.max(1, read * known.matches) + shareOfHashing(way);
      }
      double rows = Math.max(1, read * Math.min(known.matches, way.rows()));
      if (way.equals(best) || terms > 0 || !isOutdone(way, known.ways)) {
        steps.add(
            new Step(
                position,
                input,
                known.link,
                way,
                Method.NESTED,
                Goal.ALL,
                terms,
                terms > 0 && backwards > forwards,
                way.isOneRow(),
                cost + testing(known, read * way.rows()),
                rows));
      }
    }
    return steps;
  }

  /** Rows that come sorted by only the first terms are read to the end of one value of those. */
  private double shareOfOneKey(List<Goal.Term> order, int terms, Way way) {
    List<Expr> keys =
        order.stream()
            .limit(terms)
            .map(Goal.Term::value)
            .filter(key -> way.restrictions().stream().noneMatch(each -> fixes(each, key)))
            .toList();
    return keys.isEmpty() ? 1 : 1 / Math.max(1, estimator.groups(keys, way.rows()));
  }

  private boolean fixes(Restriction restriction, Expr column) {
    return restriction.isOneValue() && relation.slot(restriction.column()).equals(column);
  }

  /** Whether another way is narrowed by all that narrows this one, and costs no more. */
  private static boolean isOutdone(Way way, List<Way> all) {
    boolean isEarlier = true;
    for (Way other : all) {
      isEarlier &= !other.equals(way);
      double lead = way.startup() + way.cost() - other.startup() - other.cost();
      if ((lead > 0 || (lead == 0 && isEarlier))
          && (way.startup() >= other.startup())
          && other.restrictions().containsAll(way.restrictions())) {
        return true;
      }
    }
    return false;
  }

  private Step drivingDerived(Costs known, Goal goal, List<Goal.Term> order, double share) {
    Derivation derivation = Objects.requireNonNull(input.derivation());
    Goal own = Goal.ALL;
    double cost = known.costOfEach;
    double read = 1;
    int terms = 0;
    if (order.size() == goal.order().size() && (share < 1 || !order.isEmpty())) {
      boolean isAlone =
          graph.inputs.size() == 1 && derivation.unheeded(known.link.conditions).isEmpty();
      double all = derivation.estimate(known.link.conditions, Goal.ALL).rows();
      own = new Goal(order, isAlone ? goal.rows() : share < 1 ? share * all : Goal.ALL.rows());
      Derivation.Estimate estimate = derivation.estimate(known.link.conditions, own);
      cost = estimate.cost();
      terms = estimate.orderedTerms();
      read = terms > 0 || order.isEmpty() ? share : 1;
    }
    double rows = Math.max(1, read * known.matches);
    return new Step(
        position,
        input,
        known.link,
        null,
        Method.NESTED,
        own,
        terms,
        false,
        false,
        cost + testing(known, rows),
        rows);
  }

  /** The leading terms of the wanted order, as far as they are this relation's columns. */
  private List<Goal.Term> ownOrder(Goal goal) {
    List<Goal.Term> own = new ArrayList<>();
    for (Goal.Term term : goal.order()) {
      Expr column = graph.equalities.sameIn(relation, term.value());
      if (column == null) {
        break;
      }
      own.add(new Goal.Term(column, term.key()));
    }
    return own;
  }

  private ColumnOrder columnOrder(Goal.Term term) {
    int column = ((Expr.Slot) term.value()).index() - relation.firstSlot();
    return new ColumnOrder(column, term.key().descending(), term.key().nullsFirst());
  }

  Step following(long placed, Step before) {
    Costs known = costs(placed);
    double rowsIn = before.rowsOut;
    Way way = ways == null ? null : Ways.best(known.ways, rowsIn);
    double nested = way == null ? rowsIn * known.costOfEach : way.startup() + rowsIn * way.cost();
    double found = known.link.hasKeys ? known.matches : known.localRows;
    double hashed =
        known.costOfOnce + COST_OF_HASHING_A_ROW * known.localRows + rowsIn * (1 + found);
    boolean fits = known.localRows <= MAX_HASHED_ROWS;
    boolean isNarrowed = way == null ? known.costOfEach < known.costOfOnce : usesPlaced(way);
    boolean hashes;
    if (input.lateral().stream().anyMatch(column -> graph.inputsOf(column) != 0)) {
      hashes = false;
    } else if (isNarrowed) {
      hashes = fits && nested - hashed > Math.max(hashed, LEAST_SAVED_BY_HASHING);
    } else if (way != null && isKept(way, known.link, Method.HASHED, false)) {
      hashes = true;
      hashed = rowsIn * (1 + found) + shareOfHashing(way);
    } else {
      boolean isCheap = way != null && way.cost() < 2 * (1 + found) + 2 * Ways.COST_OF_RANGE;
      hashes = !before.isOneRow && !isCheap;
      hashed *= fits || !estimator.knows(relation) ? 1 : OF_OVERSIZED_HASH;
    }
    double matches = way == null ? known.matches : Math.min(known.matches, way.rows());
    double joined = rowsIn * (input.leftOn() == null ? matches : Math.max(1, matches));
    return new Step(
        position,
        input,
        known.link,
        hashes ? known.localWay : way,
        hashes ? Method.HASHED : Method.NESTED,
        Goal.ALL,
        0,
        false,
        before.isOneRow && way != null && way.isOneRow(),
        (hashes ? hashed : nested) + testing(known, joined),
        Math.max(1, joined * known.keptAfterNulls));
  }

  /** What falls to one row of an enclosing query, of the cost of a hash table for them all. */
  private double shareOfHashing(Way way) {
    return estimator.knows(relation) ? way.cost() / ROWS_OF_ENCLOSING_QUERY : 0;
  }

  private static double testing(Costs known, double rows) {
    return known.costOfTests * rows;
  }

  private boolean usesPlaced(Way way) {
    return way.restrictions().stream().anyMatch(each -> graph.inputsOf(each.value()) != 0);
  }

  private boolean isKept(Way way, Link link, Method method, boolean drives) {
    return isKept(graph, input, way, link, method, drives);
  }

  /**
   * Whether a subquery would read the same ranges of a table for every row of the enclosing query,
   * so that one hash table can serve them all.
   */
  static boolean isKept(
      JoinGraph graph, Input input, Way way, Link link, Method method, boolean drives) {
    return graph.isCorrelated
        && way.restrictions().stream().noneMatch(each -> each.value().depends(Expr.ON_ROW))
        && (method == Method.HASHED
            || (drives
                && link.conditions.stream()
                    .anyMatch(each -> !graph.correlatedSides(each, input).isEmpty())));
  }

  private Costs costs(long placed) {
    return costs.computeIfAbsent(
        placed == 0 ? -1 : graph.neighboursAmong(position, placed), _ -> workOut(placed));
  }

  private Costs workOut(long placed) {
    context.countExpression();
    List<Expr> covered = graph.newlyCovered(position, placed);
    List<Expr> conditions = Objects.requireNonNullElse(input.leftOn(), covered);
    List<Expr> afterNulls = input.leftOn() == null ? List.of() : covered;
    List<Expr> local =
        conditions.stream()
            .filter(
                each -> graph.isLocal(each, input) && context.subqueries().costPerRow(each) == 0)
            .toList();
    boolean hasKeys = conditions.stream().anyMatch(each -> !graph.hashSides(each, input).isEmpty());
    List<Expr> later = input.leftOn() == null ? graph.lastConditions : List.of();
    List<Way> all = ways == null ? List.of() : ways.all(conditions, later);
    Link link =
        new Link(conditions, afterNulls, local, hasKeys, all.stream().anyMatch(Way::isOneRow));
    double tests = covered.stream().mapToDouble(context.subqueries()::costPerRow).sum();
    double kept = afterNulls.isEmpty() ? 1 : KEPT_BY_CONDITION;
    if (ways == null) {
      Derivation derivation = Objects.requireNonNull(input.derivation());
      Derivation.Estimate each = derivation.estimate(conditions, Goal.ALL);
      Derivation.Estimate once = derivation.estimate(local, Goal.ALL);
      return new Costs(
          link,
          List.of(),
          null,
          each.cost(),
          once.cost(),
          each.rows() * estimator.share(derivation.unheeded(conditions), relation),
          once.rows() * estimator.share(derivation.unheeded(local), relation),
          tests,
          kept);
    }
    Way once = Ways.best(local.size() == conditions.size() ? all : ways.all(local, later), 1);
    double matches = rows(Ways.best(all, 1), conditions);
    return new Costs(
        link,
        all,
        once,
        0,
        once.startup() + once.cost(),
        hasKeys && !estimator.knows(relation) && !usesPlaced(Ways.best(all, 1))
            ? Math.min(matches, ROWS_PER_HASH_KEY)
            : matches,
        rows(once, local),
        tests,
        kept);
  }

  private double rows(Way way, List<Expr> conditions) {
    if (estimator.knows(relation)) {
      List<Expr> local = conditions.stream().filter(relation::covers).toList();
      double all = estimator.rows(relation);
      // A filter is not written to find nothing.
      double floor = Math.max(1, 1 / (all * estimator.share(local, relation)));
      return Math.min(way.rows(), floor * all * estimator.share(conditions, relation));
    }
    boolean isKept =
        graph.isCorrelated
            && way.restrictions().isEmpty()
            && conditions.stream().anyMatch(each -> !graph.correlatedSides(each, input).isEmpty());
    return isKept
        ? ROWS_PER_HASH_KEY
        : way.rows() * (conditions.size() > way.restrictions().size() ? KEPT_BY_CONDITION : 1);
  }
}
