package tidemark.sql.join;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import tidemark.sql.Comparison;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Scalar;
import tidemark.sql.join.JoinOrder.Input;

/** A query's relations and the conditions between them. A set of relations is a bit for each. */
public final class JoinGraph {
  final List<Input> inputs;
  final Equalities equalities;

  /** Whether it uses the row of an enclosing query. */
  public final boolean isCorrelated;

  /** A subquery that scans a table for each row waits for all else that may discard the row. */
  final List<Expr> lastConditions = new ArrayList<>();

  private final List<Expr> conditions = new ArrayList<>();
  private final IdentityHashMap<Expr, Long> usedInputs = new IdentityHashMap<>();

  /** For each relation, those that must come before it. */
  private final long[] prerequisites;

  /** For each relation, those that bear on its conditions. */
  private final long[] neighbours;

  /** The conditions are those of {@code WHERE} and of the inner joins. */
  JoinGraph(List<Input> inputs, List<Expr> where) {
    this.inputs = inputs;
    BitSet all = new BitSet();
    BitSet inner = new BitSet();
    BitSet foreign = Expr.slotsOf(where);
    for (Input input : inputs) {
      all.or(input.relation().slots());
      if (input.leftOn() != null) {
        foreign.or(Expr.slotsOf(input.leftOn()));
      } else if (inputs.size() > 1) {
        inner.or(input.relation().slots());
      }
    }
    foreign.andNot(all);
    isCorrelated = !foreign.isEmpty();
    equalities = new Equalities(where, inner, all);
    for (Expr condition : equalities.others) {
      (inputs.size() > 1 && scansForEachRow(condition) ? lastConditions : conditions)
          .add(condition);
    }
    prerequisites = new long[inputs.size()];
    neighbours = new long[inputs.size()];
    for (int i = 0; i < inputs.size(); i++) {
      Input input = inputs.get(i);
      BitSet needed = Expr.slotsOf(input.lateral());
      needed.or(Expr.slotsOf(Objects.requireNonNullElse(input.leftOn(), List.of())));
      prerequisites[i] = inputsAmong(needed) & ~(1L << i);
      neighbours[i] = inputsAmong(equalities.partners(input.relation()));
      for (Expr condition : conditions) {
        neighbours[i] |= (inputsOf(condition) >> i & 1) == 0 ? 0 : inputsOf(condition);
      }
    }
  }

  static boolean scansForEachRow(Expr value) {
    return value instanceof Scalar.Subquery subquery
        ? subquery.isCostly()
        : !(value instanceof Expr.Once)
            && value.operands().stream().anyMatch(JoinGraph::scansForEachRow);
  }

  /** A relation must follow all that it is made from, and that its left join's condition uses. */
  boolean mayFollow(int input, long placed) {
    return (placed >> input & 1) == 0
        && (prerequisites[input] & ~placed) == 0
        && (placed != 0 || inputs.get(input).leftOn() == null);
  }

  /** Those of the placed relations on which {@link #newlyCovered} depends, unless it drives. */
  long neighboursAmong(int input, long placed) {
    return placed & neighbours[input];
  }

  /** The conditions that can be tested once a relation is joined, and not before. */
  List<Expr> newlyCovered(int input, long placed) {
    BitSet placedSlots = new BitSet();
    for (int i = 0; i < inputs.size(); i++) {
      if ((placed >> i & 1) != 0) {
        placedSlots.or(inputs.get(i).relation().slots());
      }
    }
    List<Expr> covered = equalities.joining(inputs.get(input).relation(), placedSlots);
    for (Expr condition : conditions) {
      long lacking = inputsOf(condition) & ~placed;
      if (lacking == 1L << input || (lacking == 0 && placed == 0)) {
        covered.add(condition);
      }
    }
    return covered;
  }

  /** The relations whose columns an expression uses. */
  long inputsOf(Expr expression) {
    return usedInputs.computeIfAbsent(
        expression, _ -> inputsAmong(Expr.slotsOf(List.of(expression))));
  }

  private long inputsAmong(BitSet slots) {
    long used = 0;
    for (int i = 0; i < inputs.size(); i++) {
      used |= inputs.get(i).relation().columnsAmong(slots).isEmpty() ? 0 : 1L << i;
    }
    return used;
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
  List<Expr> correlatedSides(Expr condition, Input input) {
    if (condition instanceof Condition.Compare compare
        && compare.comparison() == Comparison.EQUAL
        && !condition.depends(Expr.ON_CHANCE | Expr.ON_TABLES)) {
      for (List<Expr> sides : List.of(compare.operands(), compare.operands().reversed())) {
        if (inputsOf(sides.getFirst()) != 0
            && input.relation().covers(sides.getFirst())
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
    return !sides.isEmpty() && input.relation().covers(sides.getFirst())
        ? sides
        : correlatedSides(condition, input);
  }

  /** Whether a condition can be tested on an input's row before it is joined. */
  boolean isLocal(Expr condition, Input input) {
    return (inputsOf(condition) & ~bit(input)) == 0;
  }

  private long bit(Input input) {
    int position = 0;
    while (inputs.get(position).relation().firstSlot() != input.relation().firstSlot()) {
      position++;
    }
    return 1L << position;
  }
}
