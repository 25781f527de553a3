package tidemark.session.saves;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Targets;
import tidemark.sql.planner.MemoryTables;

class CriteriaTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT * FROM job WHERE id = $1                                | id            | false
          SELECT "job"."tries", rank FROM "job" WHERE "job"."id" = 1 LIMIT 21 | id       | false
          SELECT id FROM job WHERE tries < 3 ORDER BY rank LIMIT 1       | tries rank    | true
          SELECT id, tries AS n FROM job ORDER BY n                      | tries         | false
          SELECT id, rank, tries FROM job ORDER BY 2 DESC                | rank          | false
          SELECT * FROM job ORDER BY 2                                   | id tries rank | false
          SELECT sum(tries) FROM job WHERE id > 1                        | id            | true
          WITH due AS (SELECT id FROM job WHERE rank = 1) SELECT * FROM due | id rank    | true
          SELECT * FROM due_jobs                                         | id tries rank | false
          """)
  void theColumnsThatChooseOrSortRowsAreFound(String sql, String expected, boolean isAbridged) {
    MemoryTables tables = new MemoryTables();
    tables.execute("CREATE TABLE job (id int PRIMARY KEY, tries int, rank int)");
    Table table = tables.catalog().requireTable("job");
    Targets.Target target =
        new Targets.Target(table, 1, "public", "job", null, List.of(1, 2, 3), List.of(), Set.of());

    long columns = Criteria.of(sql).columnsIn(target);

    assertEquals(
        expected,
        table
            .visiblePositions()
            .filter(position -> (columns & Table.bit(position)) != 0)
            .mapToObj(position -> table.columns().get(position).name())
            .collect(Collectors.joining(" ")));
    assertEquals(isAbridged, Criteria.of(sql).isAbridged());
  }
}
