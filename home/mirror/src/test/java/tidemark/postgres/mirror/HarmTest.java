package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tidemark.postgres.admin.Clearance;
import tidemark.postgres.admin.Installation;
import tidemark.postgres.admin.Requirements;
import tidemark.postgres.admin.Requirements.Lack;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.KnownBug;

/** What Tidemark does in the user's database must break nothing there, and give nobody a right. */
class HarmTest extends MirrorTest {
  private static final String IDENTITY = "SELECT relreplident FROM pg_class WHERE relname = 'bag'";

  @Test
  void ourStatementsInAMigrationRunNoOperatorFromTheSearchPath() throws Exception {
    makeSmallTable();
    app.run(
        "CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE w (id int NOT NULL)",
        "CREATE UNIQUE INDEX only_key ON w (id); ALTER TABLE w REPLICA IDENTITY USING INDEX only_key",
        "CREATE SCHEMA trap");
    setUp();
    for (String type : List.of("oid", "name", "text", "\"char\"", "int2", "int4", "regclass")) {
      app.run(
          "CREATE FUNCTION trap.f(%1$s, %1$s) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RAISE ''trapped''; END'"
              .formatted(type));
      for (String operator : List.of("=", "<>", ">=", "<", "-")) {
        app.run(
            "CREATE OPERATOR trap.%2$s (FUNCTION = trap.f, LEFTARG = %1$s, RIGHTARG = %1$s)"
                .formatted(type, operator));
      }
    }
    Client migrator = connect("app");
    migrator.run("SET search_path = trap, public, pg_catalog");
    migrator.run(
        cleared("ALTER TABLE t ADD n2 int, DROP n"), cleared("ALTER TABLE t SET UNLOGGED"));
    migrator.run(cleared("ALTER TABLE u DROP CONSTRAINT u_pkey"));
    migrator.run(Clearance.of("DROP INDEX CONCURRENTLY only_key").insertions().getFirst().sql());
    assertEquals("", published());
  }

  @Test
  void onlyTheRightsOfItsOwnerUnpublishATable() throws Exception {
    administer(
        "CREATE ROLE keeper ROLE app",
        "CREATE ROLE member LOGIN NOINHERIT PASSWORD '%s' IN ROLE keeper".formatted(PASSWORD));
    makeSmallTable();
    connect("tidemark").run("ALTER TABLE t OWNER TO keeper");
    setUp();
    // An earlier release's function is replaced.
    app.run(
        "CREATE OR REPLACE FUNCTION tidemark_migrations.tidemark_unpublish(t regclass) RETURNS void LANGUAGE sql AS ''");
    setUp();
    Client member = connect("member");
    String call = "SELECT tidemark_migrations.tidemark_unpublish('t')";
    assertEquals("42501", assertThrows(SQLException.class, () -> member.run(call)).getSQLState());
    member.run("SET ROLE keeper", cleared("ALTER TABLE t SET UNLOGGED"));
  }

  @Test
  void anIdentityOfOursKeepsNoTableFromBecomingUnlogged() throws Exception {
    assumeFalse(leavesIdentitiesAlone());
    app.run(
        "CREATE TABLE bag (n int); CREATE TABLE other (n int); CREATE TABLE old (n int)",
        "ALTER TABLE old REPLICA IDENTITY FULL",
        "CREATE PUBLICATION tidemark_full_identities FOR TABLE old WITH (publish = '')");
    setUp();
    assertEquals("bag;old;other", published());
    app.run(cleared("ALTER TABLE bag SET UNLOGGED"), cleared("ALTER TABLE old SET UNLOGGED"));
    app.run("ALTER PUBLICATION tidemark DROP TABLE other; ALTER TABLE other SET UNLOGGED");
    Installation.remove(closing(Link.open(url())), _ -> {});
    assertEquals(
        "0,0,0",
        app.select(
            """
            SELECT (SELECT count(*) FROM pg_class WHERE relreplident = 'f'),
              (SELECT count(*) FROM pg_attribute WHERE attrelid >= 16384 AND attacl IS NOT NULL),
              (SELECT count(*) FROM pg_publication)
            """));
  }

  @Test
  void anIdentityOnWhichARowFilterReliesStays() throws Exception {
    assumeFalse(leavesIdentitiesAlone());
    app.run("CREATE TABLE bag (id int, region text); INSERT INTO bag VALUES (1, 'eu')");
    setUp();
    app.run(
        "ALTER TABLE bag ADD PRIMARY KEY (id)",
        "CREATE PUBLICATION own FOR TABLE bag WHERE (region = 'eu')");
    Installation.remove(closing(Link.open(url())), _ -> {});
    app.run("UPDATE bag SET region = 'eu'");
    assertEquals("f", app.select(IDENTITY));
  }

  @Test
  void aKeyMayMoveToAGeneratedColumn() throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (2 * id) STORED)",
        "INSERT INTO t VALUES (1, 0)");
    setUp();
    app.run(
        cleared(
            "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (twice); UPDATE t SET n = 1"));
  }

  @Test
  void anAppendOnlyTableThatIsJustBeingPublishedMayBecomeUnlogged() throws Exception {
    setUp();
    makeSmallTable();
    app.run("REVOKE UPDATE, DELETE, TRUNCATE ON t FROM app");
    if (Integer.parseInt(app.select("SHOW server_version_num")) >= 17_0000) {
      app.run("REVOKE MAINTAIN ON t FROM app");
    }
    makeUnloggedWhileItIsPublished();
  }

  @Test
  void aTableThatIsJustBeingPublishedMayBecomeUnlogged() throws Exception {
    setUp();
    makeSmallTable();
    makeUnloggedWhileItIsPublished();
  }

  private void makeUnloggedWhileItIsPublished() throws Exception {
    app.run("BEGIN", "ALTER PUBLICATION tidemark ADD TABLE t");
    CompletableFuture<Void> migration =
        inBackground(connect("app"), cleared("ALTER TABLE t SET UNLOGGED"));
    awaitWaiter();
    app.run("COMMIT");
    migration.join();
  }

  @Test
  void aTableWithoutItsKeyTakesUpdatesWhileAnIndexIsBuilt() throws Exception {
    app.run("CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 0)");
    serveSmallTable();
    Client build = connect("app");
    // It takes the lock that a concurrent build holds, in the moment that the key goes.
    Client migration = connect("app");
    migration.run("BEGIN", "ALTER TABLE t DROP CONSTRAINT t_pkey");
    CompletableFuture<Void> locking =
        inBackground(build, "BEGIN", "LOCK t IN SHARE UPDATE EXCLUSIVE MODE");
    awaitWaiter();
    migration.run("COMMIT");
    locking.join();
    Wait.forValue("updates to be taken", () -> app.select("UPDATE t SET n = 0 RETURNING n"));
    for (int i = 0; i < 30; i++) {
      app.run("UPDATE t SET n = n + 1", "UPDATE other SET n = n + 1");
      assertNull(home.select("SELECT * FROM other"));
      Thread.sleep(50);
    }
    build.run("COMMIT");
    assertMirrored("SELECT * FROM other");
    app.run("UPDATE t SET n = 0");
  }

  @Test
  void everyOptionOfThePublicationIsPutBack() throws Exception {
    assumeTrue(leavesIdentitiesAlone());
    serveSmallTable();
    app.run("ALTER PUBLICATION tidemark SET (publish_generated_columns = none)");
    assertMirrored("SELECT * FROM t ORDER BY id");
    assertEquals("s", app.select("SELECT pubgencols FROM pg_publication"));
  }

  @Test
  void thePublicationIsKeptByARoleThatCannotDropItsSlot() throws Exception {
    unpublishWithAnOvergrownSlotAndNoRight();
  }

  @Test
  void aRoleThatLosesReplicationWhileItIsFollowingLeavesNoSlot() throws Exception {
    discardServerAfterwards();
    administer("CREATE ROLE staff ROLE app");
    serveSmallTable();
    administer("REVOKE staff FROM app");
    assertMirrored("SELECT * FROM t ORDER BY id");
    administer("ALTER ROLE app NOREPLICATION");
    Wait.until("the slot to go", () -> app.select("SELECT 1 FROM pg_replication_slots").isEmpty());
    awaitTrouble("sender");
    app.run("UPDATE t SET n = n + 1");
    assertNull(home.select("SELECT * FROM t"));
    administer("ALTER ROLE app REPLICATION");
    assertMirrored("SELECT * FROM t ORDER BY id");
    assertEquals(1, home.count("postgres_restarts"));
  }

  @Test
  void aRemovalGoesOnPastWhatItMayNotUndo() throws Exception {
    assumeFalse(leavesIdentitiesAlone());
    app.run("CREATE TABLE a (n int); CREATE TABLE b (n int); CREATE TABLE c (n int)");
    setUp();
    Link link = closing(Link.open(url()));
    Client superuser = connect("tidemark");
    String marked =
        """
        SELECT relname, relreplident FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
        WHERE c.oid >= 16384 AND attacl IS NOT NULL ORDER BY 1
        """;
    // The identities must stay for as long as the publication does, and so must their marks.
    superuser.run("ALTER PUBLICATION tidemark OWNER TO tidemark");
    assertThrows(SQLException.class, () -> Installation.remove(link, _ -> {}));
    assertEquals("a,f;b,f;c,f", app.select(marked));
    superuser.run(
        "ALTER PUBLICATION tidemark OWNER TO app",
        "ALTER TABLE a OWNER TO tidemark",
        "ALTER TABLE b OWNER TO tidemark, REPLICA IDENTITY NOTHING; GRANT SELECT ON b TO app");
    String why =
        assertThrows(SQLException.class, () -> Installation.remove(link, _ -> {})).getMessage();
    assertEquals("a,f;b,n", app.select(marked));
    assertTrue(why.contains("public.a") && why.contains("public.b"), why);
    assertTrue(Installation.remove(closing(Link.open(superusersUrl())), _ -> {}));
    assertEquals("", app.select(marked));
  }

  @Test
  void aRoleThatLosesReplicationWhileHomeIsDownLeavesItsSlot() throws Exception {
    unpublishWithAnOvergrownSlotAndNoRight();
    assertEquals("1", slots());
  }

  @Test
  void aNodeWhoseMirrorHasStoppedStillDropsAnOvergrownSlot() throws Exception {
    serveWithoutALimitOnSlots();
    home.standAside("db-1");
    overgrowSlot();
    Wait.until("the slot to go", () -> slots().equals("0"));
  }

  @Test
  void anUnlimitedSlotStaysWhileNoHomeNodeRuns() throws Exception {
    serveWithoutALimitOnSlots();
    home.stop("db-1");
    overgrowSlot();
    administer("CHECKPOINT");
    assertEquals("1", slots());
  }

  private String slots() throws SQLException {
    return app.select("SELECT count(*) FROM pg_replication_slots");
  }

  @KnownBug(failsWith = "part of a publication")
  void aTableMayBecomeUnloggedOverADirectConnection() throws Exception {
    serveSmallTable();
    app.run("ALTER TABLE t SET UNLOGGED");
  }

  private void serveWithoutALimitOnSlots() throws Exception {
    discardServerAfterwards();
    configure("max_slot_wal_keep_size", "-1");
    configure("max_wal_size", "32MB");
    serveSmallTable();
  }

  private void overgrowSlot() throws SQLException {
    for (int i = 0; i < 18; i++) {
      administer("SELECT pg_logical_emit_message(false, 'filler', '')", "SELECT pg_switch_wal()");
    }
  }

  private void unpublishWithAnOvergrownSlotAndNoRight() throws Exception {
    serveWithoutALimitOnSlots();
    home.stop("db-1");
    administer("ALTER ROLE app NOREPLICATION");
    overgrowSlot();
    app.run("ALTER TABLE t DROP CONSTRAINT t_pkey");
    home.start("db-1");
    Wait.until("the table to be unpublished", () -> published().isEmpty());
  }

  @Test
  void aPublicationThatIsWidenedIsNoticedAtOnce() throws Exception {
    serveSmallTable();
    connect("tidemark").run("CREATE SCHEMA s", "ALTER PUBLICATION tidemark ADD TABLES IN SCHEMA s");
    awaitTrouble("covers whole schemas");
  }

  @Test
  void noSlotIsLeftWhenAnotherDatabaseTakesTheName() throws Exception {
    serveSmallTable();
    home.stop("db-1");
    app.close();
    String name = '"' + database + '"';
    Wait.forValue(
        "the database to be left",
        () -> {
          administer("ALTER DATABASE " + name + " RENAME TO former");
          return true;
        });
    administer("CREATE DATABASE " + name + " OWNER app");
    app = connect("app");
    app.run("CREATE TABLE t (id int PRIMARY KEY)");
    home.start("db-1");
    assertMirrored("SELECT count(*) FROM t");
    assertEquals(database, app.select("SELECT database FROM pg_replication_slots"));
  }

  /** Beside the mirror's ten, one posts the node's claim, and one reads statistics now and then. */
  @Test
  void manyCopiesShareAFewConnections() throws Exception {
    for (int i = 0; i < 100; i++) {
      app.run(
          "CREATE TABLE t%d AS SELECT generate_series(1, 500) id; ALTER TABLE t%1$d ADD PRIMARY KEY (id)"
              .formatted(i));
    }
    startHome();
    Wait.until(
        "the copies",
        () -> {
          String open =
              app.select(
                  "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'tidemark%' AND datname = current_database()");
          assertTrue(Integer.parseInt(open) <= 12, open);
          return home.status().count(MirrorStatus.State.SERVED) == 100;
        });
  }

  @Test
  void aCheckPassesOnlyWhereSetupWill() throws Exception {
    administer(
        "CREATE ROLE second ROLE app", "ALTER DATABASE \"" + database + "\" OWNER TO tidemark");
    Client superuser = connect("tidemark");
    superuser.run(
        "CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO second",
        "CREATE PUBLICATION tidemark; ALTER PUBLICATION tidemark OWNER TO app",
        "REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC");
    Link link = closing(Link.open(url()));
    List<Lack> lacks = Requirements.all(link, url(), TableFilter.ALL);
    assertEquals(2, lacks.size(), lacks.toString());
    for (Lack lack : lacks) {
      superuser.run(lack.remedy());
    }
    assertEquals(List.of(), Requirements.all(link, url(), TableFilter.ALL));
    setUp();
    assertEquals("t", published());
  }

  @Test
  void aSuperusersSetupLeavesThePublicationToTheRoleThatCanBeHomes() throws Exception {
    makeSmallTable();
    Link link = closing(Link.open(superusersUrl()));
    assertEquals("app", Installation.setUpForHome(link, TableFilter.ALL, _ -> {}));
    assertEquals(List.of(), Requirements.all(closing(Link.open(url())), url(), TableFilter.ALL));
    assertEquals("t", published());
  }

  @Test
  void aSuperusersSetupLeavesNothingToARoleThatOwnsOnlySomeTables() throws Exception {
    makeSmallTable();
    Link link = closing(Link.open(superusersUrl()));
    link.execute("CREATE TABLE public.others (id int PRIMARY KEY)");
    assertEquals(
        link.one("SELECT current_user", row -> row.getString(1)),
        Installation.setUpForHome(link, TableFilter.ALL, _ -> {}));
    assertEquals("others;t", published());
  }

  /** A dump that named the owner could not be restored where there is no such role. */
  @Test
  void theMarkOfAnIdentityNamesNoOwnerAndOutlastsTheOwnersGrants() throws Exception {
    app.run("CREATE TABLE t (a int)");
    setUp("t");
    assertEquals(
        "0",
        app.select(
            "SELECT count(*) FROM pg_attribute, aclexplode(attacl) WHERE grantee = 'app'::regrole"));
    app.run("REVOKE ALL ON t FROM app", "GRANT ALL ON t TO app");
    Installation.remove(closing(Link.open(url())), _ -> {});
    assertEquals(
        leavesIdentitiesAlone() ? "f" : "d",
        app.select("SELECT relreplident FROM pg_class WHERE relname = 't'"));
  }

  @Test
  void aRemedyHandsOverAllThatASuperusersSetupHasMade() throws Exception {
    makeSmallTable();
    Installation.setUp(closing(Link.open(superusersUrl())), TableFilter.ALL, _ -> {});
    Link link = closing(Link.open(url()));
    List<Lack> lacks = Requirements.all(link, url(), TableFilter.ALL);
    assertFalse(lacks.isEmpty());
    for (Lack lack : lacks) {
      connect("tidemark").run(lack.remedy());
    }
    List<String> steps = new ArrayList<>();
    assertTrue(Installation.remove(link, steps::add), steps.toString());
  }

  private PostgresUrl superusersUrl() {
    PostgresUrl own = url();
    return new PostgresUrl(
        own.hosts(),
        database,
        "tidemark",
        PASSWORD,
        own.parameters(),
        own.primaryChoice(),
        own.machine());
  }

  private void awaitWaiter() throws SQLException {
    Client watcher = connect("app");
    Wait.until(
        "a wait for the lock",
        () ->
            !watcher
                .select(
                    "SELECT 1 FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE NOT granted AND application_name <> 'tidemark'")
                .isEmpty());
  }

  /** As the pool sends it. */
  static String cleared(String sql) {
    StringBuilder text = new StringBuilder(sql);
    Clearance.of(sql)
        .insertions()
        .reversed()
        .forEach(each -> text.insert(each.offset(), each.text()));
    return text.toString();
  }
}
