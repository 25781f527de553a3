package tidemark.simulator.model;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import tidemark.simulator.model.State.Contents;

/** Makes up statements that change the schema. */
final class Definitions {
  private static final List<String> INDEXES = List.of("ref", "ref, a", "a", "b, s", "s", "k, b");

  private Definitions() {}

  static ModelStatement any(TableShape table, RandomGenerator random, long serial) {
    return switch (random.nextInt(9)) {
      case 0, 1, 2 -> createIndex(table, random);
      case 3, 4 ->
          of(
              "DROP INDEX IF EXISTS " + table.name() + "_" + random.nextInt(INDEXES.size()),
              state -> state);
      case 5, 6 -> addColumn(table, serial);
      case 7 -> of("TRUNCATE " + table.name(), state -> state.withRows(table, List.of()));
      default -> of("DROP TABLE IF EXISTS " + table.name(), state -> state.with(table, null));
    };
  }

  static ModelStatement create(TableShape table) {
    return of(
        table.createSql(),
        state ->
            state.has(table) ? state : state.with(table, new Contents(new TreeMap<>(), List.of())));
  }

  static ModelStatement createIndex(TableShape table, RandomGenerator random) {
    int index = random.nextInt(INDEXES.size());
    return of(
        "CREATE INDEX IF NOT EXISTS %s_%d ON %s (%s)"
            .formatted(table.name(), index, table.name(), INDEXES.get(index)),
        state -> state.with(table, state.of(table)));
  }

  static ModelStatement of(String sql, UnaryOperator<State> meaning) {
    return new ModelStatement(
        sql,
        List.of(List.of()),
        false,
        state -> new Effect(meaning.apply(state), Effect.UNCOUNTED, List.of()));
  }

  private static ModelStatement addColumn(TableShape table, long serial) {
    return of(
        "ALTER TABLE %s ADD COLUMN c%d integer DEFAULT %d".formatted(table.name(), serial, serial),
        state -> {
          List<Long> defaults = new ArrayList<>(state.of(table).addedDefaults());
          defaults.add(serial);
          return state.with(table, new Contents(state.of(table).rows(), defaults));
        });
  }
}
