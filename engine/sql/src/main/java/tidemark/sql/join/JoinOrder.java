package tidemark.sql.join;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;
import tidemark.sql.join.Joiner.Step;

/**
 * Chooses the order of a query's relations and the way into each. From each promising driver it
 * adds one relation at a time, keeping the few cheapest ways to have joined so many. Its guesses
 * depend on the catalog alone, so every node makes the same choice.
 */
public final class JoinOrder {
  /** A query that costs more has a table that no index or hash key narrows to a few rows. */
  public static final double COST_OF_SCAN = 10_000;

  private static final int DRIVERS_TRIED = 12;

  /** Divided by the number of relations, how many partial orders are kept. */
  private static final int SEARCH_EFFORT = 48;

  private static final double COST_OF_SORTING_A_ROW = 0.5;

  /**
   * Rows that meet the conditions are seldom spread evenly, so a scan reads more than its share.
   */
  private static final double PESSIMISM = 3;

  /**
   * A relation of the query.
   *
   * @param derivation null for a table
   * @param lateral the columns of other relations that its rows are made from
   * @param leftOn the conditions of its {@code LEFT JOIN}, or null if its join is an inner one
   */
  public record Input(
      Relation relation,
      @Nullable Derivation derivation,
      List<Expr> lateral,
      @Nullable List<Expr> leftOn) {
    public Input(Relation table) {
      this(table, null, List.of());
    }

    public Input(Relation relation, @Nullable Derivation derivation, List<Expr> lateral) {
      this(relation, derivation, lateral, null);
    }

    public Input leftJoined(List<Expr> on) {
      return new Input(relation, derivation, lateral, on);
    }

    /** The relations that have its columns. */
    List<Relation> members() {
      return derivation instanceof NestedJoin nested
          ? nested.inputs().stream().flatMap(each -> each.members().stream()).toList()
          : List.of(relation);
    }
  }

  /** Some relations in an order. */
  private record Path(@Nullable Path before, Step last, long placed, double cost) {
    List<Step> steps() {
      List<Step> steps = before == null ? new ArrayList<>() : before.steps();
      steps.add(last);
      return steps;
    }
  }

  /** The best order that starts with one driver. */
  public record Choice(List<Step> steps, double cost) {
    Step driver() {
      return steps.getFirst();
    }
  }

  public final JoinGraph graph;
  private final Goal goal;
  private final Map<Integer, Joiner> joiners = new HashMap<>();
  private final List<Choice> choices = new ArrayList<>();
  private final double rows;

  /** For a query. The conditions are those of {@code WHERE} and of the inner joins. */
  public static JoinOrder of(JoinContext context, List<Input> inputs, List<Expr> where, Goal goal) {
    Restatement restated = new Restatement(inputs, where);
    return new JoinOrder(context, new JoinGraph(restated.inputs, restated.where), goal, false);
  }

  /** For the rows that a statement changes, which it may have to find again from a log. */
  public static JoinOrder ofChanged(JoinContext context, Relation table, List<Expr> where) {
    return new JoinOrder(context, new JoinGraph(List.of(new Input(table)), where), Goal.ALL, true);
  }

  private JoinOrder(JoinContext context, JoinGraph graph, Goal goal, boolean isPlain) {
    this.graph = graph;
    this.goal = goal;
    List<Integer> drivers = new ArrayList<>();
    for (int i = 0; i < graph.inputs.size(); i++) {
      joiners.put(i, new Joiner(context, graph, i, isPlain));
      if (graph.mayFollow(i, 0)) {
        drivers.add(i);
      }
    }
    rows = complete(cheapest(drivers, Goal.ALL, 1).getFirst(), 1).last.rowsOut();
    double share = Math.min(1, PESSIMISM * goal.rows() / rows);
    for (Step driver : cheapest(drivers, goal, share)) {
      Path path = complete(driver, Math.max(1, SEARCH_EFFORT / graph.inputs.size()));
      boolean sorts = driver.orderedTerms() < goal.order().size();
      double sorting = sorts ? COST_OF_SORTING_A_ROW * path.last.rowsOut() : 0;
      choices.add(new Choice(path.steps(), path.cost + sorting));
    }
    choices.sort(Comparator.comparingDouble(Choice::cost));
  }

  public Choice best() {
    return choices.getFirst();
  }

  /** Offers those orders too that would be the best if the guesses were far out. */
  Choice choose(Decisions decisions) {
    List<Choice> options =
        choices.stream().filter(each -> each.equals(best()) || mayWin(each.driver())).toList();
    return options.get(decisions.pick(options.stream().map(Choice::cost).toList()));
  }

  private boolean mayWin(Step driver) {
    boolean stopsEarly =
        Double.isFinite(goal.rows()) && (goal.order().isEmpty() || driver.orderedTerms() > 0);
    return !graph.isCorrelated
        && (!goal.isBinding() || driver.orderedTerms() >= best().driver().orderedTerms())
        && (stopsEarly
            || driver.way() == null
            || !driver.way().restrictions().isEmpty()
            || !driver.link().conditions().isEmpty());
  }

  boolean isOrdered(Choice choice) {
    return !goal.order().isEmpty() && choice.driver().orderedTerms() == goal.order().size();
  }

  public Derivation.Estimate estimate() {
    Choice best = choices.getFirst();
    return new Derivation.Estimate(best.cost, rows, best.driver().orderedTerms());
  }

  private List<Step> cheapest(List<Integer> drivers, Goal wanted, double share) {
    return drivers.stream()
        .flatMap(driver -> joiner(driver).driving(wanted, share).stream())
        .sorted(Comparator.comparingDouble(step -> promise(step.cost(), step)))
        .limit(DRIVERS_TRIED)
        .toList();
  }

  /** Each row that has been joined so far will cost at least a look-up more. */
  private static double promise(double cost, Step last) {
    return cost + Ways.COST_OF_RANGE * last.rowsOut();
  }

  private Path complete(Step driver, int width) {
    List<Path> paths = List.of(new Path(null, driver, 1L << driver.position(), driver.cost()));
    for (int size = 1; size < graph.inputs.size(); size++) {
      Map<Long, Path> longer = new LinkedHashMap<>();
      for (Path path : paths) {
        for (int next = 0; next < graph.inputs.size(); next++) {
          if (graph.mayFollow(next, path.placed)) {
            Step step = joiner(next).following(path.placed, path.last);
            Path added = new Path(path, step, path.placed | 1L << next, path.cost + step.cost());
            longer.merge(added.placed, added, (a, b) -> b.cost < a.cost ? b : a);
          }
        }
      }
      paths =
          longer.values().stream()
              .sorted(Comparator.comparingDouble(path -> promise(path.cost, path.last)))
              .limit(width)
              .toList();
    }
    return paths.getFirst();
  }

  private Joiner joiner(int input) {
    return Objects.requireNonNull(joiners.get(input));
  }
}
