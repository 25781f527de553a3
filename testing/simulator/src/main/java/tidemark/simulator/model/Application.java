package tidemark.simulator.model;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A random schema, and the statements that its clients send. */
public final class Application {
  /** Each transaction but a few counts itself here, which shows in the log when it committed. */
  public static final String RECEIPTS = "receipts";

  private static final List<ValueType> KEY_TYPES =
      List.copyOf(EnumSet.range(ValueType.INTEGER, ValueType.NUMERIC));
  private static final List<ValueType> FAMILIES_OF_S =
      List.of(ValueType.LONG_TEXT, ValueType.DIGITS_TEXT, ValueType.MOMENT);

  private final RandomGenerator random;
  private final List<TableShape> tables = new ArrayList<>();
  private final List<ModelStatement> popularQueries = new ArrayList<>();
  private final long[] queryShapes;
  private final long[] mutationShapes;
  private long definitions;

  public Application(RandomGenerator random) {
    this.random = random;
    ValueType keyType = pick(KEY_TYPES);
    int keyCount = pick(List.of(3, 8, 20, 60));
    for (int i = random.nextInt(1, 4); i > 0; i--) {
      tables.add(
          new TableShape(
              "t" + i,
              keyType,
              pick(FAMILIES_OF_S),
              keyCount,
              random.nextBoolean(),
              random.nextInt(4) == 0));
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
            "CREATE TABLE " + RECEIPTS + " (id integer PRIMARY KEY, runs integer)",
            state -> state));
    tables.forEach(table -> statements.addAll(build(table)));
    return statements;
  }

  /** Replaces a table by one whose columns may have other types and places. */
  public List<ModelStatement> rebuild() {
    TableShape table = pick(tables);
    List<ModelStatement> statements = build(table);
    statements.addFirst(Definitions.drop(table));
    return statements;
  }

  private List<ModelStatement> build(TableShape table) {
    List<ModelStatement> statements = new ArrayList<>();
    statements.add(Definitions.create(table, random));
    statements.add(Definitions.createIndex(table, random));
    int rowCount = random.nextInt(2, 4 * table.keyCount());
    statements.add(make(random.nextLong(), draft -> Mutations.load(table, draft, rowCount)));
    if (random.nextBoolean()) {
      statements.add(Definitions.createIndex(table, random));
    }
    return statements;
  }

  /** Runs again without an error, so that a transaction that is applied twice is seen twice. */
  public static ModelStatement receipt(long id) {
    return Draft.make(
        0,
        0,
        draft ->
            draft.finish(
                ModelStatement.Kind.WRITE,
                "INSERT INTO receipts VALUES ("
                    + draft.integer(id)
                    + ", 1) ON CONFLICT (id) DO UPDATE SET runs = receipts.runs + 1",
                false,
                _ -> List.of(),
                state -> new Effect(state, 1, List.of())));
  }

  public ModelStatement catalogQuery() {
    TableShape table = pick(tables);
    return make(0, draft -> Definitions.listColumns(table, draft));
  }

  public ModelStatement copy(State seen) {
    return Mutations.copy(pick(tables), random, seen);
  }

  public ModelStatement query() {
    return random.nextInt(6) == 0 ? newQuery() : pick(popularQueries);
  }

  public ModelStatement mutation() {
    return make(
        mutationShapes[random.nextInt(mutationShapes.length)],
        draft -> Mutations.any(tables, draft));
  }

  /** Brings back a table that is missing, if there is one. */
  public ModelStatement definition(State now) {
    List<ModelStatement> missing = createMissing(now);
    return missing.isEmpty()
        ? Definitions.any(pick(tables), random, ++definitions)
        : missing.getFirst();
  }

  public List<ModelStatement> createMissing(State now) {
    return tables.stream()
        .filter(table -> !now.has(table))
        .map(table -> Definitions.create(table, random))
        .toList();
  }

  /** A write of one row at most, which cannot fail. */
  public ModelStatement touch() {
    return make(0, draft -> Mutations.touch(tables.getFirst(), draft));
  }

  public ModelStatement pointQuery() {
    return make(0, draft -> Queries.point(tables.getFirst(), draft));
  }

  public List<ModelStatement> readEverything() {
    return tables.stream()
        .map(table -> make(0, draft -> Queries.everything(table, draft)))
        .toList();
  }

  private ModelStatement newQuery() {
    return make(
        queryShapes[random.nextInt(queryShapes.length)], draft -> Queries.any(tables, draft));
  }

  private ModelStatement make(long shapeSeed, Function<Draft, ModelStatement> recipe) {
    return Draft.make(shapeSeed, random.nextLong(), recipe);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
