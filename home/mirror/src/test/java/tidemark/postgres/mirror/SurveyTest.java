package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.sql.catalog.Surveyed;
import tidemark.sql.catalog.TableStatistics;
import tidemark.sql.catalog.TableStatistics.Spread;

/** PostgreSQL's statistics, as sites get them. */
class SurveyTest extends MirrorTest {
  @Test
  void onlyATableThatHasChangedMuchGetsNewStatistics() throws Exception {
    app.run(
        "CREATE TABLE a (id int PRIMARY KEY, kind int, gone int)",
        "CREATE TABLE b (id int PRIMARY KEY) PARTITION BY HASH (id)",
        "CREATE TABLE b0 PARTITION OF b FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
        "INSERT INTO a SELECT g, g % 50 FROM generate_series(1, 2000) g",
        "INSERT INTO b SELECT generate_series(1, 2000)",
        "ANALYZE a, b");
    setUp();
    startHome();
    Wait.until("the first figures", () -> rows("a") >= 2000 && rows("b") >= 2000);
    TableStatistics first = statistics("a");
    assertEquals(List.of(new Spread(50, 0), new Spread(0, 100)), first.columns().subList(1, 3));

    app.run(
        "INSERT INTO a SELECT g, g % 70 FROM generate_series(2001, 3000) g",
        "ANALYZE a", "INSERT INTO b SELECT generate_series(2001, 30000)", "ANALYZE b");
    Wait.until("the figures of the table that has grown", () -> rows("b") >= 30_000);
    assertEquals(first, statistics("a"));
  }

  private long rows(String table) {
    return statistics(table).rows();
  }

  private TableStatistics statistics(String name) {
    return Surveyed.tables(home.catalog()).stream()
        .filter(table -> table.name().equals(name))
        .map(table -> table.statistics())
        .findFirst()
        .orElse(TableStatistics.SMALL);
  }
}
