package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.sql.SQLException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/**
 * While migrations never pause, a seal's catalog is later than its rows. No table may be served
 * that the difference could bear on, and the others must stay.
 */
class SteadyMigrationsTest extends MirrorTest {
  private static final String ROW = "SELECT n FROM t WHERE id = 1";

  private int scratchTables;

  @Test
  void noLaterDefinitionMeetsEarlierRows() throws Exception {
    administer("CREATE ROLE guest", "CREATE ROLE staff");
    makeSmallTable();
    app.run(
        "CREATE SCHEMA front; CREATE TABLE front.t (); CREATE VIEW v AS SELECT n FROM t",
        "CREATE POLICY p ON t USING (n > 0); GRANT SELECT ON t TO staff");
    startHome();
    Client superuser = connect("tidemark");
    assertMirrored(ROW);
    assertEquals("10", readAheadOf(superuser, "CREATE TABLE unrelated (); CREATE ROLE newcomer"));
    for (String migration :
        new String[] {
          "CREATE OR REPLACE VIEW v AS SELECT n - 1 AS n FROM t",
          "GRANT USAGE ON SCHEMA front TO guest",
          "GRANT staff TO guest",
          "CREATE ROLE hired IN ROLE staff",
          "ALTER POLICY p ON t USING (n > 1)",
          "GRANT SELECT ON t TO guest; REVOKE SELECT ON t FROM guest",
          "DROP TABLE front.t"
        }) {
      assertNull(readAheadOf(superuser, migration), migration);
      assertMirrored(ROW);
    }
    assertEquals(3, home.count("postgres_copied_rows"));
  }

  /** What the seal gives whose catalog has a migration that its stream has not. */
  private String readAheadOf(Client superuser, String migration) throws Exception {
    String marker = "marker" + scratchTables;
    AtomicBoolean isSteady = new AtomicBoolean();
    AtomicBoolean wasRead = new AtomicBoolean();
    AtomicBoolean isMigrated = new AtomicBoolean();
    CountDownLatch seen = new CountDownLatch(1);
    home.beforeStreamCall =
        method -> {
          if (method.equals("takeMicros") && wasRead.get()) {
            isSteady.set(true);
          } else if (method.equals("nextBeat") && isMigrated.get()) {
            seen.await();
          } else if (method.equals("readChangedCatalog")) {
            wasRead.set(true);
            if (isSteady.get() && !isMigrated.getAndSet(true)) {
              superuser.run(
                  "%s; UPDATE t SET n = n + 1; CREATE TABLE %s ()".formatted(migration, marker));
            }
          } else if (method.equals("look") && !isMigrated.get()) {
            migrateOtherwise(superuser);
          }
        };
    try {
      Wait.until(
          "the seal",
          () ->
              home.catalog()
                  .origin()
                  .definitions()
                  .schemas()
                  .get("public")
                  .relations()
                  .containsKey(marker));
      return home.selectAt(0, ROW);
    } finally {
      home.beforeStreamCall = _ -> {};
      seen.countDown();
    }
  }

  private void migrateOtherwise(Client superuser) throws SQLException {
    superuser.run("CREATE TABLE scratch%d ()".formatted(++scratchTables));
  }
}
