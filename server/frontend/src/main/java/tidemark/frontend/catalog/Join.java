package tidemark.frontend.catalog;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@code FROM} and {@code WHERE} of a block, run as nested loops in the order written. Each
 * condition is tested as early as it can be, and an equality is served by a hash table.
 */
final class Join {
  /**
   * One term of an {@code AND}.
   *
   * @param equated the two sides, if it is an equality
   */
  record Condition(Term test, List<Term> equated) {}

  private static final class Level {
    final int source;
    final Relation relation;
    final boolean outer;

    /** Conditions on this level's row alone, tested before the loops start. */
    final List<Term> filters = new ArrayList<>();

    final List<Term> matches = new ArrayList<>();

    /** Conditions of the {@code WHERE}, which also see the null row of an outer join. */
    final List<Term> afterwards = new ArrayList<>();

    /** Empty, or a value of this level's row and the earlier value that it must equal. */
    List<Term> lookUp = List.of();

    boolean lateral;

    Level(int source, Relation relation, boolean outer) {
      this.source = source;
      this.relation = relation;
      this.outer = outer;
    }
  }

  private final List<Level> levels = new ArrayList<>();
  private final BitSet own = new BitSet();
  private final List<Term> preconditions = new ArrayList<>();

  void add(int source, Relation relation, boolean outer) {
    Level level = new Level(source, relation, outer);
    level.lateral = relation.sources().intersects(own);
    levels.add(level);
    own.set(source);
  }

  /** Adds a condition of the last source's {@code ON}. */
  void on(Condition condition) {
    place(levels.getLast(), condition);
  }

  void where(Condition condition) {
    for (Level level : levels.reversed()) {
      if (condition.test().sources().get(level.source)) {
        if (level.outer) {
          level.afterwards.add(condition.test());
        } else {
          place(level, condition);
        }
        return;
      }
    }
    preconditions.add(condition.test());
  }

  /** Each combination of rows, as a copy of {@link Run#rows}. */
  List<@Nullable Object[] @Nullable []> run(Run run) {
    List<@Nullable Object[] @Nullable []> combinations = new ArrayList<>();
    if (!holds(preconditions, run)) {
      return combinations;
    }
    List<Map<Object, List<@Nullable Object[]>>> candidates = new ArrayList<>();
    for (Level level : levels) {
      candidates.add(level.lateral ? Map.of() : candidates(level, run));
      if (!level.lateral && !level.outer && candidates.getLast().isEmpty()) {
        return combinations;
      }
    }
    loop(0, candidates, run, combinations);
    return combinations;
  }

  private void loop(
      int depth,
      List<Map<Object, List<@Nullable Object[]>>> candidates,
      Run run,
      List<@Nullable Object[] @Nullable []> combinations) {
    if (depth == levels.size()) {
      run.charge(run.rows.length);
      combinations.add(run.rows.clone());
      return;
    }
    Level level = levels.get(depth);
    var byKey = level.lateral ? candidates(level, run) : candidates.get(depth);
    boolean matched = false;
    for (@Nullable Object[] row : byKey.getOrDefault(key(level, 1, run), List.of())) {
      run.charge(1);
      run.rows[level.source] = row;
      if (holds(level.matches, run)) {
        matched = true;
        if (holds(level.afterwards, run)) {
          loop(depth + 1, candidates, run, combinations);
        }
      }
    }
    run.rows[level.source] = null;
    if (level.outer && !matched && holds(level.afterwards, run)) {
      loop(depth + 1, candidates, run, combinations);
    }
  }

  private static Map<Object, List<@Nullable Object[]>> candidates(Level level, Run run) {
    Map<Object, List<@Nullable Object[]>> byKey = new HashMap<>();
    for (@Nullable Object[] row : level.relation.rows().apply(run)) {
      run.charge(1);
      run.rows[level.source] = row;
      if (holds(level.filters, run)) {
        byKey.computeIfAbsent(key(level, 0, run), _ -> new ArrayList<>()).add(row);
      }
    }
    return byKey;
  }

  /** Rows that share a key may still differ: the equality itself is among the level's matches. */
  private static Object key(Level level, int side, Run run) {
    Object value = level.lookUp.isEmpty() ? null : level.lookUp.get(side).evaluate(run);
    return value == null ? 0L : Datums.integer(value);
  }

  private void place(Level level, Condition condition) {
    if (readsOnly(level, condition.test())) {
      level.filters.add(condition.test());
      return;
    }
    level.matches.add(condition.test());
    for (List<Term> sides : List.of(condition.equated(), condition.equated().reversed())) {
      if (level.lookUp.isEmpty()
          && sides.size() == 2
          && sides.getFirst().type().isInteger()
          && readsOnly(level, sides.getFirst())
          && !sides.getLast().sources().get(level.source)) {
        level.lookUp = sides;
      }
    }
  }

  private boolean readsOnly(Level level, Term term) {
    return term.sources().stream().allMatch(source -> source == level.source || !own.get(source));
  }

  private static boolean holds(List<Term> conditions, Run run) {
    for (Term condition : conditions) {
      if (!Datums.isTrue(condition.evaluate(run))) {
        return false;
      }
    }
    return true;
  }
}
