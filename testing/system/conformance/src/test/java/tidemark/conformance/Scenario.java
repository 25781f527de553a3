package tidemark.conformance;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** One seed's story: a few tables, then writes, queries and DDL, on both databases. */
final class Scenario {
  private static final int RESHAPINGS = 3;
  private static final int ROUNDS = 70;

  private final long seed;
  private final Dice dice;
  private final Comparison comparison;
  private final boolean transactions;
  private final Definitions definitions;
  private final List<TableModel> tables = new ArrayList<>();
  private final List<Step> queries = new ArrayList<>();
  private int indexes;
  private boolean diverged;

  Scenario(long seed, Comparison comparison, boolean transactions) {
    this.seed = seed;
    this.comparison = comparison;
    this.transactions = transactions;
    dice = new Dice(seed);
    definitions = new Definitions(dice);
  }

  /** The seeds to run: {@code -Dseed=N} alone, or {@code -Dseeds=COUNT} from there on. */
  static long[] seeds(int usualCount) {
    Long first = Long.getLong("seed");
    long count = Long.getLong("seeds", first == null ? usualCount : 1);
    long start = first == null ? 0 : first;
    return LongStream.range(start, start + count).toArray();
  }

  void play() {
    changeZone();
    for (int i = 0; i < 2; i++) {
      Definitions.Change created = definitions.createTable("t" + i);
      if (run(created.step())) {
        tables.add(created.after());
        dice.repeat(0, 2, () -> change(definitions.createIndex(tables.getLast(), newIndexName())));
        dice.repeat(8, 24, () -> run(new Writes(tables.getLast(), tables, dice).insert()));
      }
    }
    for (int i = 0; i < ROUNDS && !diverged; i++) {
      round();
    }
    reshape();
    for (TableModel table : tables) {
      run(Step.of("select * from " + table.name(), Step.Leeway.ROW_ORDER));
    }
    comparison.run(Step.of("drop table if exists t0, t1"), "seed " + seed);
  }

  private void round() {
    int choice = dice.between(0, 99);
    TableModel table = dice.pick(tables);
    if (choice < 50) {
      queries.add(Queries.over(tables, dice));
      run(queries.getLast());
    } else if (choice < 60) {
      run(Queries.withoutTables(dice));
    } else if (choice < 95) {
      if (transactions && dice.percent(20)) {
        transaction();
      } else {
        run(new Writes(table, tables, dice).any());
      }
      // Earlier answers may be cached, and the write may have changed them.
      dice.some(queries, 2, 4).forEach(this::run);
    } else if (choice < 97) {
      changeZone();
    } else {
      switch (dice.between(0, 5)) {
        case 0 -> run(Step.of("truncate " + table.name()));
        case 1, 2 -> change(definitions.addColumn(table));
        default -> change(definitions.createIndex(table, newIndexName()));
      }
    }
  }

  /** Drops and renames columns of tables that have rows, indexes and checks. */
  private void reshape() {
    for (int i = 0; i < RESHAPINGS && !tables.isEmpty(); i++) {
      TableModel table = dice.pick(tables);
      change(
          dice.percent(50)
              ? definitions.dropColumn(table)
              : definitions.renameColumn(table, "r" + i));
      TableModel after =
          tables.get(tables.stream().map(TableModel::name).toList().indexOf(table.name()));
      run(Step.of("select * from " + after.name(), Step.Leeway.ROW_ORDER));
      dice.repeat(2, 4, () -> run(new Writes(after, tables, dice).any()));
      run(Queries.over(tables, dice));
    }
  }

  private void transaction() {
    comparison.run(Step.of("begin"), "seed " + seed);
    boolean alive = true;
    for (int i = dice.between(1, 4); i > 0 && alive; i--) {
      Step step =
          queries.isEmpty() || dice.percent(60)
              ? new Writes(dice.pick(tables), tables, dice).any()
              : dice.pick(queries);
      // A failure on one side only would abort that side's transaction.
      alive = run(step) && !step.leeway().contains(Step.Leeway.WHETHER_ERROR);
    }
    comparison.run(Step.of(alive && dice.percent(80) ? "commit" : "rollback"), "seed " + seed);
  }

  private void changeZone() {
    run(Step.of("set time zone '" + dice.pick(Samples.ZONES) + "'"));
  }

  private String newIndexName() {
    return "i" + indexes++;
  }

  private boolean change(Definitions.Change change) {
    boolean done = run(change.step());
    if (done) {
      tables.replaceAll(
          table -> table.name().equals(change.after().name()) ? change.after() : table);
    }
    return done;
  }

  /** Runs the step, and says whether it succeeded. */
  private boolean run(Step step) {
    if (diverged) {
      return false;
    }
    if (Boolean.getBoolean("trace")) {
      System.out.println(step.text() + ";");
    }
    Outcome outcome = comparison.run(step, "seed " + seed);
    diverged = outcome == null;
    return outcome instanceof Outcome.Success;
  }
}
