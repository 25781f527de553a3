package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.Link;

/**
 * While migrations never pause, a seal's catalog is later than its rows. No table may be served
 * that the difference could bear on, and the others must stay.
 */
class SteadyMigrationsTest extends MirrorTest {
  private static final String ROW = "SELECT n FROM t WHERE id = 1";

  private int scratchTables;

  @Test
  void noLaterDefinitionMeetsEarlierRows() throws Exception {
    administer("CREATE ROLE guest", "CREATE ROLE staff", "CREATE ROLE chief SUPERUSER");
    makeSmallTable();
    app.run(
        "CREATE SCHEMA front; CREATE TABLE front.t (); CREATE VIEW v AS SELECT n FROM t",
        "CREATE POLICY p ON t USING (n > 0); GRANT SELECT ON t TO staff");
    startHome();
    Client superuser = connect("tidemark");
    assertMirrored(ROW);
    assertEquals("10", readAheadOf(superuser, "CREATE TABLE unrelated (); CREATE ROLE newcomer"));
    assertMirrored(ROW);
    assertEquals(
        "11",
        readAheadOf(
            superuser,
            "CREATE TEMP VIEW own AS SELECT 1; CREATE FUNCTION pg_temp.f() RETURNS int RETURN 1"));
    assertMirrored(ROW);
    assertEquals(
        "12", readAheadOf(superuser, "ALTER ROLE guest PASSWORD 'new'; DROP ROLE newcomer"));
    assertMirrored(ROW);
    for (String migration :
        new String[] {
          "ALTER ROLE chief NOSUPERUSER; ALTER ROLE chief SUPERUSER",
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
    app.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    Wait.until("the table", () -> !sealedValue().equals("passed through"));
    home.prove();
    assertNull(readAheadOf(superuser, "ALTER ROLE staff BYPASSRLS; ALTER ROLE staff NOBYPASSRLS"));
    assertEquals(3, home.count("postgres_copied_rows"));
  }

  /** The heartbeats go on while the sealer is held, so some fall within the policy's life. */
  @Test
  void noSealFallsWithinTheLifeOfAPolicyThatNoLookSaw() throws Exception {
    makeSmallTable();
    app.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    startHome();
    for (boolean isBegunEarly : List.of(false, true)) {
      Wait.until("the table", () -> sealedValue().equals("10"));
      Client migration = connect("app");
      String making = "CREATE POLICY embargo ON t AS RESTRICTIVE USING (false)";
      if (isBegunEarly) {
        migration.run("BEGIN", making);
        app.run("CREATE TABLE cause_of_a_reading ()");
        home.prove();
      }
      assertNoSealBetween(
          migration, isBegunEarly ? "" : "BEGIN;" + making, "DROP POLICY embargo ON t");
    }
  }

  /** The stream has nothing of a partition that was never published. */
  @Test
  void noSealFallsWhileARowIsInAPartitionThatNoLookSaw() throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY LIST (id)",
        "CREATE TABLE lasting PARTITION OF t FOR VALUES IN (1); INSERT INTO t VALUES (1, 10)");
    startHome();
    Wait.until("the table", () -> sealedValue().equals("10"));
    assertNoSealBetween(
        connect("app"),
        "BEGIN; CREATE TABLE brief PARTITION OF t DEFAULT; INSERT INTO t VALUES (2, 0)",
        "DROP TABLE brief");
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void noSealFallsWhileARoleWasOtherwiseThanAnyLookSaw(String countsAreTracked) throws Exception {
    String guest = "guest_" + countsAreTracked;
    String banned = "banned_" + countsAreTracked;
    administer("CREATE ROLE %s SUPERUSER".formatted(guest), "CREATE ROLE " + banned);
    Client superuser = connect("tidemark");
    superuser.run(
        "ALTER DATABASE \"%s\" SET track_counts = %s".formatted(database, countsAreTracked));
    makeSmallTable();
    startHome();
    Wait.until("the table", () -> sealedValue().equals("10"));
    assertNoSealBetween(
        superuser,
        "BEGIN; ALTER ROLE %s NOSUPERUSER".formatted(guest),
        "ALTER ROLE %s SUPERUSER".formatted(guest));
    // A membership can hide a row only through a policy, and see the next test for those.
    if (countsAreTracked.equals("on")) {
      assertNoSealBetween(
          superuser,
          "BEGIN; GRANT %s TO %s".formatted(banned, guest),
          "REVOKE %s FROM %s".formatted(banned, guest));
    }
  }

  @Test
  void aTableWhosePoliciesCannotBeWatchedIsPassedThrough() throws Exception {
    connect("tidemark").run("ALTER DATABASE \"%s\" SET track_counts = off".formatted(database));
    serveSmallTable();
    app.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY");
    assertNull(home.select(ROW));
  }

  /** The sealer is held while a row has another value, from one commit until the next. */
  private void assertNoSealBetween(Client migration, String doing, String undoing) {
    List<String> served = new CopyOnWriteArrayList<>();
    home.beforeStreamCall =
        method -> {
          if (method.equals("nextBeat") && served.isEmpty()) {
            migration.run(doing + "; UPDATE t SET n = -1; COMMIT");
            Thread.sleep(400);
            migration.run(undoing + "; UPDATE t SET n = 10");
          }
          if (method.equals("nextBeat")) {
            served.add(sealedValue());
          }
        };
    Wait.until("those seals", () -> served.size() > 25);
    home.beforeStreamCall = _ -> {};
    assertFalse(served.contains("-1"), served.toString());
  }

  /** A sort does not keep the order of a relation's rows, which its version must not depend on. */
  @Test
  void anUntouchedTableStaysTheSameUnderAnyPlan() throws Exception {
    app.run("CREATE TABLE t (id serial PRIMARY KEY)");
    for (int i = 0; i < 10; i++) {
      app.run("ALTER TABLE t ADD c%d int".formatted(i));
    }
    Link link = closing(Link.open(url()));
    link.execute("SET enable_hashagg = off");
    CatalogReader reader = CatalogReader.withoutZones(link, TableFilter.ALL);
    ServerCatalog.Relation first = reader.read().tables().values().iterator().next();
    for (int i = 0; i < 10; i++) {
      migrateOtherwise(app);
      assertSame(first, reader.read().tables().get(first.oid()));
    }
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
