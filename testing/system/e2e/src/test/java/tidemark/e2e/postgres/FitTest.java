package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.harness.Programs;
import tidemark.testkit.Postgres;

/** What {@code postgres check} predicts, with no node running. */
class FitTest {
  private static Postgres server;

  @BeforeAll
  static void start() throws Exception {
    server = Postgres.startLogical(Postgres.versions().getLast());
    execute(
        "postgres",
        "tidemark",
        "ALTER SYSTEM SET shared_preload_libraries = pg_stat_statements",
        "CREATE ROLE app LOGIN REPLICATION PASSWORD 'secret'",
        "CREATE ROLE other LOGIN PASSWORD 'secret'",
        "CREATE DATABASE shop OWNER app",
        "CREATE DATABASE shared OWNER app");
    server.stop();
    server.resume();
  }

  @AfterAll
  static void stop() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  @Test
  void recordedReadsAreWeighedByTheirCalls() throws Exception {
    execute(
        "shop",
        "tidemark",
        "CREATE EXTENSION pg_stat_statements",
        "ALTER ROLE app IN DATABASE shop SET search_path = sales");
    execute(
        "shop",
        "app",
        "CREATE SCHEMA sales",
        "CREATE TABLE item (id int PRIMARY KEY, at timestamptz, parent int REFERENCES item INITIALLY DEFERRED)",
        "CREATE UNLOGGED TABLE scratch (id int PRIMARY KEY)",
        "INSERT INTO item SELECT n, now(), CASE n WHEN 2 THEN 1 END FROM generate_series(1, 40000) n",
        "SELECT count(*) FROM pg_class item",
        "SELECT at FROM item WHERE id = 1",
        "SELECT at FROM item WHERE id = 2",
        "SELECT at FROM item WHERE id = 3",
        "SELECT extract(year FROM at), at + interval '3 days' FROM item WHERE id = 1",
        "SELECT sum(CASE WHEN parent = 1 THEN 1 ELSE 0 END) FROM item WHERE id < 9",
        "SELECT at FROM item WHERE id = ANY (ARRAY[1, 2])",
        "SELECT parent FROM item GROUP BY ROLLUP (parent)",
        "SELECT random() FROM item WHERE id = 1",
        "SELECT id FROM scratch",
        "SELECT id FROM scratch");

    assertCheckSays(
        "shop",
        "and 10 other reads",
        "60.0%  would run in a site",
        "10.0%  would be answered there only when",
        "30.0%  would always go",
        "20.0%  .*scratch.*unlogged",
        "10.0%  .*ROLLUP.*its answers are kept",
        "disk for about [12](\\.\\d)? MB",
        "Nothing is lacking");
  }

  @Test
  void theCheckSaysWhatItCannotSee() throws Exception {
    execute(
        "shared", "app", "CREATE TABLE item (id int PRIMARY KEY)", "GRANT SELECT ON item TO other");
    assertCheckSays("shared", "run CREATE EXTENSION pg_stat_statements", "needs disk");

    execute("shared", "tidemark", "CREATE EXTENSION pg_stat_statements");
    execute("shared", "other", "SELECT id FROM item");
    assertCheckSays("shared", "GRANT pg_read_all_stats TO app;", "No forecast of local reads");

    execute("shared", "tidemark", "GRANT pg_read_all_stats TO app");
    assertCheckSays("shared", "100.0%  would run in a site");

    execute("shared", "tidemark", "REVOKE ALL ON pg_stat_statements FROM PUBLIC");
    assertCheckSays(
        "shared", "No forecast of local reads: .*permission denied", "Nothing is lacking");
  }

  private static void assertCheckSays(String database, String... patterns) throws Exception {
    String url = "postgresql://app:secret@127.0.0.1:" + server.port() + "/" + database;
    String output = Programs.run(Programs.tidemark("postgres", "check", url)).requireSuccess();
    for (String pattern : patterns) {
      assertTrue(Pattern.compile(pattern).matcher(output).find(), pattern + " in " + output);
    }
  }

  private static void execute(String database, String role, String... statements)
      throws SQLException {
    try (Connection connection = Fronted.connect(server.port(), database, role, "secret");
        Statement sql = connection.createStatement()) {
      for (String statement : statements) {
        sql.execute(statement);
      }
    }
  }
}
