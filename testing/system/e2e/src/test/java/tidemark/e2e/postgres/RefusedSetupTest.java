package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/** Settings that would do harm, or not do what they say. */
class RefusedSetupTest {
  private static final String EVENTS =
      """
      CREATE SCHEMA big;
      CREATE TABLE big.events (id int PRIMARY KEY) PARTITION BY RANGE (id);
      CREATE TABLE big.events_2025_01 PARTITION OF big.events FOR VALUES FROM (0) TO (10);
      CREATE MATERIALIZED VIEW big.summary AS SELECT 1""";
  private static final String LATER_PARTITION =
      "CREATE TABLE big.events_2026_01 PARTITION OF big.events FOR VALUES FROM (10) TO (20)";
  private static final String PUBLISHED =
      "SELECT coalesce(string_agg(prrelid::regclass::text, ',' ORDER BY prrelid), '') FROM pg_publication_rel";

  @TempDir Path dir;

  @Test
  void aServerWhoseSlotCouldFillItsDiskIsRefusedUnlessThatIsAccepted() throws Exception {
    try (Postgres server = start("ALTER SYSTEM SET max_slot_wal_keep_size = -1")) {
      server.stop();
      server.resume();
      assertAllRefuse(server, "TIDEMARK_UNBOUNDED_SLOT=1");
      ProcessBuilder setup = Programs.tidemark("postgres", "setup", Machines.url(server));
      setup.environment().put("TIDEMARK_UNBOUNDED_SLOT", "1");
      assertTrue(Programs.run(setup).requireSuccess().contains("filling the disk"));
    }
  }

  @Test
  void aPatternThatNamesPartitionsIsRefusedUnlessItNamesTheirTableToo() throws Exception {
    try (Postgres server = start(EVENTS, LATER_PARTITION)) {
      String words = "names the partition big.events_2026_01";
      assertAllRefuse(server, words, "--exclude=big.events_2026_*");
      assertAllRefuse(server, words, "--include=events_2026_*");
      String checked =
          Programs.run(
                  Programs.tidemark(
                      "postgres",
                      "check",
                      Machines.url(server),
                      "--exclude=events*,summary,evnets"))
              .requireSuccess();
      assertEquals(
          List.of("warning: --exclude evnets matches no table"),
          checked
              .lines()
              .filter(line -> line.startsWith("warning"))
              .map(line -> line.replaceFirst("\\. .*", ""))
              .toList());
    }
  }

  @Test
  void aRunningHomeReportsAPatternThatMatchesNothingAndLeavesOutATableOnceItMatchesAPartition()
      throws Exception {
    try (Postgres server = start(EVENTS);
        Machines machines = new Machines(dir, "db-1");
        Session direct = Machines.direct(server)) {
      machines.startHome(
          1, "db-1", server, "db-1=" + machines.address(1), "exclude = big.events_2026_*");
      machines.await(1, "/v1/cluster", "--exclude big.events_2026_* matches no table");
      Eventually.expect(
          "the table to be published", () -> direct.read(PUBLISHED).contains("events"));

      direct.jdbc().createStatement().execute(LATER_PARTITION);
      machines.await(1, "/v1/cluster", "names the partition big.events_2026_01");
      machines.await(1, "/v1/cluster", "1 table is excluded: big.events");
      Eventually.expect("the table to be left out", () -> direct.read(PUBLISHED).equals("t"));
      assertFalse(machines.get(1, "/v1/cluster").contains("matches no table"));
    }
  }

  private void assertAllRefuse(Postgres server, String words, String... flags) throws Exception {
    String url = Machines.url(server);
    for (List<String> command :
        List.of(
            List.of("postgres", "check", url),
            List.of("postgres", "setup", url),
            List.of("dev", "--dir=" + dir, "--postgres=" + url))) {
      List<String> arguments = new ArrayList<>(command);
      arguments.addAll(List.of(flags));
      Programs.Outcome result = Programs.run(Programs.tidemark(arguments));
      assertNotEquals(0, result.exitCode(), result.output());
      assertTrue(result.output().contains(words), result.output());
    }
    try (Session direct = Machines.direct(server)) {
      assertEquals("0", direct.read("SELECT count(*) FROM pg_publication"));
    }
  }

  private static Postgres start(String... statements) throws Exception {
    Postgres server = Postgres.startLogical(Postgres.versions().getLast());
    Machines.prepare(server);
    try (Session direct = Machines.direct(server)) {
      for (String sql : statements) {
        direct.jdbc().createStatement().execute(sql);
      }
    } catch (SQLException e) {
      server.close();
      throw e;
    }
    return server;
  }
}
