package tidemark.simulator.routed;

import java.util.List;
import tidemark.simulator.postgres.Query;
import tidemark.simulator.postgres.Template;

/** A statement that a client sends, with what it means to the {@link Ledger}. */
record Step(Meaning meaning, String sql, String parameterised, List<Integer> numbers) {
  sealed interface Meaning {}

  record Read(Query.Asked query) implements Meaning {}

  record Write(int number) implements Meaning {}

  record SetTenant(String tenant, boolean isLocal) implements Meaning {}

  /** Lock 0 is none. */
  record Lock(int number) implements Meaning {}

  /** It covers a moment. */
  record HandToken(int moment) implements Meaning {}

  enum Plain implements Meaning {
    SHOW_LOCK,
    BEGIN_SNAPSHOT,
    ALLOW_NO_STALENESS,
    COMMIT,
    ROLLBACK,
    OTHER
  }

  static Step of(Meaning meaning, String sql) {
    return new Step(meaning, sql, sql, List.of());
  }

  static Step of(Meaning meaning, Template template, String table, List<Integer> numbers) {
    return new Step(
        meaning,
        template.fill(table, i -> numbers.get(i).toString()),
        template.fill(table, i -> "$" + (i + 1)),
        numbers.subList(0, template.numberCount()));
  }

  static Step read(Query query, String table, int number) {
    return of(
        new Read(new Query.Asked(query, table, number)), query.template, table, List.of(number));
  }

  @Override
  public String toString() {
    return sql;
  }
}
