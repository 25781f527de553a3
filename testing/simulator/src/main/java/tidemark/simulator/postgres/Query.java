package tidemark.simulator.postgres;

import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.simulator.postgres.Table.Column;
import tidemark.simulator.postgres.Table.Row;

/** The application's queries. In their texts, {@code @} is a table and {@code #} a number. */
@SuppressWarnings("ImmutableEnumChecker") // A template does not change.
public enum Query {
  ALL("SELECT * FROM @ ORDER BY id"),
  ONE("SELECT * FROM @ WHERE id = #"),
  ABOVE("SELECT id, v FROM @ WHERE v > # ORDER BY id"),
  JOINED("SELECT a.id, b.v FROM t0 a JOIN @ b ON a.id = b.id WHERE a.v > # ORDER BY 1"),

  /** Sites do not have the function, so they keep PostgreSQL's answer. */
  KEPT("SELECT bit_xor(v) FROM @"),

  /** Its kept answer depends on a setting, too. */
  TENANTS("SELECT mine()"),

  PASSED_THROUGH("SELECT * FROM @ WHERE id = # AND random() >= 0"),
  TENANT("SELECT current_setting('app.tenant', true)");

  public static final int TENANT_COUNT = 3;

  /** One of them, with its blanks filled in. */
  public record Asked(Query query, String table, int number) {
    public Answer on(Contents contents, @Nullable String tenant) {
      Table from = contents.table(table);
      List<Column> pair = from.columns.subList(0, Table.VALUE);
      return switch (query) {
        case ALL -> select(from, from.columns, _ -> true);
        case ONE, PASSED_THROUGH -> select(from, from.columns, row -> row.get(Table.ID) == number);
        case ABOVE -> select(from, pair, row -> row.get(Table.VALUE) > number);
        case JOINED -> {
          Table first = contents.table("t0");
          yield select(
              from,
              pair,
              row -> {
                Row other = first.rows.get(row.get(Table.ID));
                return other != null && other.get(Table.VALUE) > number;
              });
        }
        case KEPT ->
            Answer.of("bit_xor", from.value().type(), fold(from, _ -> true, (a, b) -> a ^ b));
        case TENANTS ->
            Answer.of(
                "mine",
                Answer.BIGINT,
                fold(
                    contents.table("t0"),
                    row -> Integer.toString(row.get(Table.ID) % TENANT_COUNT).equals(tenant),
                    Math::max));
        case TENANT -> Answer.of("current_setting", Answer.TEXT, tenant);
      };
    }

    public boolean reads(String name) {
      return switch (query) {
        case ALL, ONE, ABOVE, KEPT, PASSED_THROUGH -> table.equals(name);
        case JOINED -> table.equals(name) || name.equals("t0");
        case TENANTS -> name.equals("t0");
        case TENANT -> false;
      };
    }

    public boolean readsTenant() {
      return query == TENANT || query == TENANTS;
    }

    /** The same in a transaction that has made some edits. */
    public Answer on(Contents contents, List<Edit> edits, @Nullable String tenant) {
      return on(Commit.overlay(contents, edits), tenant);
    }
  }

  public final Template template;

  Query(String text) {
    template = new Template(text);
  }

  static @Nullable Asked of(String sql) {
    for (Query query : values()) {
      Template.Blanks blanks = query.template.match(sql);
      if (blanks != null) {
        return new Asked(query, blanks.table(), blanks.number(0));
      }
    }
    return null;
  }

  private static Answer select(Table table, List<Column> columns, Predicate<Row> test) {
    return new Answer(
        columns.stream().map(column -> new Answer.Field(column.name(), column.type())).toList(),
        table.rows.values().stream()
            .filter(test)
            .map(
                row ->
                    Answer.row(columns.stream().map(it -> row.values().get(it.number())).toArray()))
            .toList());
  }

  private static @Nullable Integer fold(
      Table table, Predicate<Row> test, BinaryOperator<Integer> by) {
    return table.rows.values().stream()
        .filter(test)
        .map(row -> row.get(Table.VALUE))
        .reduce(by)
        .orElse(null);
  }
}
