package tidemark.simulator.model;

import static tidemark.simulator.model.TableShape.COLUMNS;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.simulator.model.ModelStatement.Kind;
import tidemark.simulator.model.State.Contents;

/** Makes up statements that change the schema, or ask about it. */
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
      default -> drop(table);
    };
  }

  static ModelStatement drop(TableShape table) {
    return of("DROP TABLE IF EXISTS " + table.name(), state -> state.with(table, null));
  }

  static ModelStatement create(TableShape table, RandomGenerator random) {
    Layout layout = Layout.any(table, random);
    return of(
        table.createSql(layout),
        state ->
            state.has(table) ? state : state.with(table, new Contents(new TreeMap<>(), layout)));
  }

  static ModelStatement createIndex(TableShape table, RandomGenerator random) {
    int index = random.nextInt(INDEXES.size());
    return of(
        "CREATE INDEX IF NOT EXISTS %s_%d ON %s (%s)"
            .formatted(table.name(), index, table.name(), INDEXES.get(index)),
        state -> state.with(table, state.of(table)));
  }

  static ModelStatement of(String sql, UnaryOperator<State> meaning) {
    return ModelStatement.plain(Kind.WRITE, sql, meaning);
  }

  static ModelStatement listColumns(TableShape table, Draft draft) {
    int text = ValueType.TEXT.oid;
    return draft.finish(
        Kind.CATALOG,
        "SELECT column_name::text, data_type::text FROM information_schema.columns"
            + " WHERE table_name = '%s' ORDER BY ordinal_position".formatted(table.name()),
        true,
        _ -> List.of(new Column("column_name", text), new Column("data_type", text)),
        state -> {
          List<List<@Nullable String>> rows = new ArrayList<>();
          if (state.has(table)) {
            Layout layout = state.of(table).layout();
            layout
                .order()
                .forEach(at -> rows.add(List.of(COLUMNS.get(at), state.type(table, at).sql)));
            layout.added().forEach(name -> rows.add(List.of(name, ValueType.INTEGER.sql)));
          }
          return new Effect(state, rows.size(), rows);
        });
  }

  private static ModelStatement addColumn(TableShape table, long serial) {
    return of(
        "ALTER TABLE %s ADD COLUMN c%d integer DEFAULT %d"
            .formatted(table.name(), serial, Layout.ADDED_VALUE),
        state -> {
          Contents contents = state.of(table);
          return state.with(
              table, new Contents(contents.rows(), contents.layout().with("c" + serial)));
        });
  }
}
