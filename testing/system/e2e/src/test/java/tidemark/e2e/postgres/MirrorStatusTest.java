package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.e2e.AlertsTest;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.harness.StatusPage;

/** PostgreSQL's side of the status page, in a real browser. */
class MirrorStatusTest {
  private static final String MARKUP = "<img src=x id=injected>";
  private static final String ESCAPE = "\033";
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, name text);
      INSERT INTO item VALUES (1, 'one');
      CREATE UNLOGGED TABLE "%s%s[2J" (id int PRIMARY KEY);
      CREATE UNLOGGED TABLE draft (id int PRIMARY KEY);
      """
          .formatted(MARKUP, ESCAPE);

  @Test
  void thePageSaysWhatIsNotServedAndWhatTheSlotCosts(@TempDir Path dir) throws Exception {
    try (StatusPage page = new StatusPage();
        Fronted fronted = Fronted.start(dir, 40, 4, SCHEMA)) {
      page.visit(fronted.cluster(), Fronted.FAR);
      page.await("#problems", "^2 tables are passed through: [^\n]*" + MARKUP + ".*unlogged");
      page.await("#tables", "draft\tpassed through\t[^\n]*unlogged");
      page.await("#mirror tbody", "^following\t[^\t]+\t\\d+ .B\t\\d+ .B\t[^\t]+\t1\t0\t2$");
      try (Session far = fronted.far()) {
        Eventually.expect(
            "a shape that is passed through",
            () ->
                far.read("SELECT id FROM draft") != null
                    && page.text("#queries").contains("draft")
                    && page.text("#summary").matches(".* [1-9]\\d* reads/s in PostgreSQL.*")
                    && page.text("#sites tbody tr").matches("(?s)eu.*\t0%\t.*"));
      }
      page.await("#queries", "FROM draft\\s+Why 100% are not local: [^\t]*draft.*postgres 100%");
      try (Session far = fronted.far()) {
        // It has to stay among the longest waits, however long the reads above went on.
        Eventually.expect(
            "a write among the waits",
            () -> {
              far.write("UPDATE item AS \"" + MARKUP + "\" SET name = 'hush'");
              return page.run("return document.getElementById('waits').textContent")
                  .contains(MARKUP + "\" SET name = ?Main cause: writes outside a transaction");
            });
      }
      assertEquals(0, page.count("#injected"));
      page.assertNothingIsClipped();

      String printed = Programs.run(Programs.tidemark("status", "--dir=" + dir)).requireSuccess();
      assertTrue(printed.contains("2 tables are passed through"), printed);
      assertFalse(printed.contains(ESCAPE));
      assertTrue(
          printed.matches("(?s).*Clients at eu waited .*forward it.*% +\\d+  UPDATE item.*"),
          printed);
      String own = fronted.cluster().get(Fronted.FAR, "/v1/node").body();
      assertFalse(own.contains("no leader"), own);
      assertEquals(
          List.of(),
          AlertsTest.missingFrom(fronted.cluster().get("db-1", "/metrics").body()).stream()
              .filter(AlertsTest::isAboutPostgres)
              .toList());

      try (Session blocker = fronted.admin()) {
        blocker.jdbc().setAutoCommit(false);
        blocker.jdbc().createStatement().execute("LOCK pg_publication_rel IN SHARE MODE");
        fronted.direct("SET ROLE app; CREATE TABLE late (id int PRIMARY KEY)");
        page.await("#problems", "^1 table is being copied: public.late\\.");
      }
      page.await("#problems", "^2 tables are passed through(?!.*being copied)");

      fronted.direct("CREATE MATERIALIZED VIEW best AS TABLE item");
      page.await("#tables", "public.best\tpassed through\tit is a materialized view");

      try (Session open = fronted.admin()) {
        open.jdbc().setAutoCommit(false);
        open.jdbc().createStatement().execute("INSERT INTO item VALUES (2, 'not committed')");
        fronted.direct("ALTER SYSTEM SET max_slot_wal_keep_size = '64MB'");
        fronted.direct("SELECT pg_reload_conf()");
        fronted.direct("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 36000000))");
        page.await("#problems", "slot retains \\d+ MB of WAL, of the 64 MB allowed");
      }

      fronted.direct("ALTER ROLE app NOLOGIN");
      fronted.direct(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'");
      page.await("#problems", "^Home is not following PostgreSQL: [^\n]*not permitted to log in");
      page.await("#nodes", "eu-1\teu\trelay\tpassing through");
      assertEquals(200, fronted.cluster().get(Fronted.FAR, "/readyz").statusCode());
      assertEquals(1, page.count("#problems .critical"), page.text("#problems"));
      page.await("#mirror tbody", "^not following");
    }
  }
}
