package tidemark.sql.imprint;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.sql.catalog.Table;
import tidemark.sql.plan.Parsed;
import tidemark.sql.planner.MemoryTables;
import tidemark.sql.planner.Statements;
import tidemark.sql.syntax.Statement;

class AdditionsTest {
  private static final long NOW_MICROS =
      TimeUnit.SECONDS.toMicros(Instant.parse("2030-01-15T12:00:00Z").getEpochSecond());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          UPDATE t SET n = n + 1                                                     | n
          UPDATE t SET n = (t.n - 2 * 3), sum = 1.5 + sum                            | n sum
          UPDATE t SET n = coalesce(n, 0) + -1                                       | n
          UPDATE t SET n = n + sum::int                                              | n
          UPDATE t SET n = n + 1, at = now()                                         | n at
          UPDATE t SET n = n + 1, at = CURRENT_TIMESTAMP                             | n at
          UPDATE t SET n = n + 1, at = '2030-01-15 12:00:01.5+00:00'::timestamptz    | n at
          UPDATE t SET n = n + 1, at = '2030-01-15 11:59:58'                         | n at
          UPDATE t SET n = n + 1, at = '2030-01-15 21:00:00'                         | n at
          INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n | n
          UPDATE t SET n = 5                                                         |
          UPDATE t SET n = 5 - n                                                     |
          UPDATE t SET n = n * 2                                                     |
          UPDATE t SET n = n + 5 - n                                                 |
          UPDATE t SET n = n + NULL                                                  |
          UPDATE t SET n = n + (SELECT 5 - n FROM t)                                 |
          UPDATE t SET n = least(n + 1, 5)                                           |
          UPDATE t SET n = sum + 1                                                   |
          UPDATE t SET n = n + 1, note = 'x'                                         |
          UPDATE t SET n = n + 1, at = '2030-01-15 11:00:00+00'                      |
          UPDATE t SET n = n + 1, at = 'infinity'                                    |
          UPDATE t SET n = n + 1, at = now() + interval '1 hour'                     |
          UPDATE t SET at = now()                                                    |
          INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = excluded.n + 1 |
          DELETE FROM t                                                              |
          """)
  void onlySumsAndStampsBesideThemCount(String sql, String expected) {
    MemoryTables tables = new MemoryTables();
    tables.execute(
        "CREATE TABLE t (id int PRIMARY KEY, n int, sum numeric, at timestamptz, note text)");
    Table table = tables.catalog().requireTable("t");
    Parsed parsed = Statements.simple(sql).getFirst();
    List<Object> values = parsed.literals();

    long columns =
        Additions.columnsOf(
            ((Statement.Plannable) parsed.statement()).shape(),
            values,
            table,
            NOW_MICROS,
            ZoneId.of("Asia/Tokyo"));

    assertEquals(
        expected == null ? "" : expected,
        table
            .visiblePositions()
            .filter(position -> (columns & Table.bit(position)) != 0)
            .mapToObj(position -> table.columns().get(position).name())
            .collect(Collectors.joining(" ")));
  }
}
