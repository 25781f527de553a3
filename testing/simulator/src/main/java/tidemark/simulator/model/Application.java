package tidemark.simulator.model;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A random schema, and the statements that its clients send. */
public final class Application {
  /** Each transaction but a few counts itself here, which shows in the log when it committed. */
  public static final String RECEIPTS = "receipts";

  private final RandomGenerator random;
  private final List<TableShape> tables = new ArrayList<>();
  private final List<ModelStatement> popularQueries = new ArrayList<>();
  private final long[] queryShapes;
  private final long[] mutationShapes;
  private long definitions;

  public Application(RandomGenerator random) {
    this.random = random;
    ValueType keyType = pick(List.of(ValueType.values()));
    int keyCount = pick(List.of(3, 8, 20, 60));
    for (int i = random.nextInt(1, 4); i > 0; i--) {
      ValueType textType = pick(List.of(ValueType.TEXT, ValueType.LONG_TEXT));
      tables.add(
          new TableShape(
              "t" + i, keyType, textType, keyCount, random.nextBoolean(), random.nextInt(4) == 0));
    }
    queryShapes = random.longs(random.nextInt(2, 10)).toArray();
    mutationShapes = random.longs(random.nextInt(4, 12)).toArray();
    for (int i = random.nextInt(3, 25); i > 0; i--) {
      popularQueries.add(newQuery());
    }
  }

  /** Creates and loads the tables, with some indexes made before their rows and some after. */
  public List<ModelStatement> setUp() {
    List<ModelStatement> statements = new ArrayList<>();
    statements.add(
        Definitions.of(
            "CREATE TABLE " + RECEIPTS + " (id bigint PRIMARY KEY, runs integer)", state -> state));
    for (TableShape table : tables) {
      statements.add(Definitions.create(table));
      statements.add(Definitions.createIndex(table, random));
      statements.add(Mutations.load(table, draft(0), random.nextInt(2, 4 * table.keyCount())));
      if (random.nextBoolean()) {
        statements.add(Definitions.createIndex(table, random));
      }
    }
    return statements;
  }

  /** Runs again without an error, so that a transaction that is applied twice is seen twice. */
  public static ModelStatement receipt(long id) {
    return new ModelStatement(
        "INSERT INTO receipts VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET runs = receipts.runs + 1",
        List.of(List.of(id)),
        false,
        state -> new Effect(state, 1, List.of()));
  }

  public ModelStatement query() {
    return random.nextInt(6) == 0 ? newQuery() : pick(popularQueries);
  }

  public ModelStatement mutation() {
    return Mutations.any(tables, draft(mutationShapes[random.nextInt(mutationShapes.length)]));
  }

  /** Brings back a table that is missing, if there is one. */
  public ModelStatement definition(State now) {
    List<ModelStatement> missing = createMissing(now);
    return missing.isEmpty()
        ? Definitions.any(pick(tables), random, ++definitions)
        : missing.getFirst();
  }

  public List<ModelStatement> createMissing(State now) {
    return tables.stream().filter(table -> !now.has(table)).map(Definitions::create).toList();
  }

  /** A write of one row at most, which cannot fail. */
  public ModelStatement touch() {
    return Mutations.touch(tables.getFirst(), draft(0));
  }

  public ModelStatement pointQuery() {
    return Queries.point(tables.getFirst(), draft(0));
  }

  public List<ModelStatement> readEverything() {
    return tables.stream().map(table -> Queries.everything(table, draft(0))).toList();
  }

  private ModelStatement newQuery() {
    return Queries.any(tables, draft(queryShapes[random.nextInt(queryShapes.length)]));
  }

  private Draft draft(long shapeSeed) {
    return new Draft(shapeSeed, random);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
