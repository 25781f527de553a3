package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import tidemark.postgres.admin.Installation;
import tidemark.postgres.admin.Requirements;
import tidemark.postgres.admin.Requirements.Lack;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.KnownBug;

class InstallationTest extends MirrorTest {
  @Test
  void removalLeavesNothingBehind() throws Exception {
    app.run("CREATE TABLE joined (a int NOT NULL UNIQUE)");
    makeSmallTable();
    String traces =
        "SELECT (SELECT count(*) FROM pg_publication), (SELECT count(*) FROM pg_replication_slots),"
            + " relreplident FROM pg_class WHERE relname = 'joined'";
    Link link = closing(Link.open(url()));
    assertEquals(List.of(), Requirements.all(link, url(), TableFilter.ALL));
    assertEquals("0,0,d", app.select(traces));
    Installation.setUp(link, TableFilter.ALL, _ -> {});
    boolean isLeftAlone = leavesIdentitiesAlone();
    assertEquals(isLeftAlone ? "t" : "joined;t", published());
    List<String> again = new ArrayList<>();
    Installation.setUp(link, TableFilter.ALL, again::add);
    assertEquals(List.of(), again);
    startHome();
    assertMirrored(isLeftAlone ? "SELECT * FROM t" : "SELECT * FROM t, joined");
    assertEquals(isLeftAlone ? "1,1,d" : "1,1,f", app.select(traces));
    home.close();
    Installation.remove(link, _ -> {});
    assertEquals("0,0,d", app.select(traces));
    Installation.remove(link, again::add);
    assertEquals(List.of(), again);
  }

  @Test
  void aRemovalGivesHomeTimeToComeBackAfterARestart() throws Exception {
    discardServerAfterwards();
    serveSmallTable();
    home.close();
    server.stop();
    server.resume();
    Installation.remove(closing(Link.open(url())), _ -> {});
    assertEquals(
        "true", connect("app").select("SELECT now() - pg_postmaster_start_time() >= '10 s'"));
  }

  @Test
  void followsOverTlsAndChecksTheServersName() throws Exception {
    discardServerAfterwards();
    Path certificate = server.data().resolve("server.crt");
    Path key = server.data().resolve("server.key");
    String make =
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -out server.crt -keyout server.key";
    assertEquals(
        0,
        new ProcessBuilder(make.split(" ", -1))
            .directory(server.data().toFile())
            .start()
            .waitFor());
    Files.setOwner(key, Files.getOwner(server.data()));
    PostgresUrl plain = url();
    Function<String, PostgresUrl> at =
        host ->
            new PostgresUrl(
                List.of(new PostgresUrl.Host(host, server.port())),
                database,
                plain.user(),
                plain.password().text(),
                Map.of("sslmode", "verify-full", "sslrootcert", certificate.toString()),
                plain.primaryChoice(),
                plain.machine());
    assertThrows(SQLException.class, () -> Link.open(at.apply("localhost")));
    configure("ssl", "on");
    assertThrows(SQLException.class, () -> Link.open(at.apply("127.0.0.1")));
    makeSmallTable();
    startHome(1, new MirrorSettings(at.apply("localhost"), TableFilter.ALL, LIMITS));
    assertMirrored("SELECT count(*) FROM t");
    app.run("INSERT INTO t SELECT g, g FROM generate_series(10, 50000) g");
    assertStillMirrored(indexOf("t"), "SELECT sum(n) FROM t");
    assertEquals(
        "true",
        app.select(
            "SELECT bool_and(ssl) FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE application_name LIKE 'tidemark%'"));
  }

  @Test
  void eachRemedyMendsWhatIsLacking() throws Exception {
    discardServerAfterwards();
    administer(
        "ALTER ROLE app NOREPLICATION", "ALTER DATABASE \"" + database + "\" OWNER TO tidemark");
    connect("tidemark")
        .run(
            "REVOKE SELECT ON pg_proc FROM PUBLIC",
            "DO $$BEGIN EXECUTE (SELECT 'REVOKE EXECUTE ON FUNCTION ' || string_agg(oid::regprocedure::text, ',') || ' FROM PUBLIC' FROM pg_proc WHERE proname = 'pg_logical_emit_message'); END$$",
            "CREATE ROLE keeper; CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO keeper");
    Link link = closing(Link.open(url()));
    // Until the catalog can be read, the rest cannot be judged.
    for (int expected : new int[] {3, 2}) {
      List<Lack> lacks = Requirements.all(link, url(), TableFilter.ALL);
      assertEquals(expected, lacks.size(), lacks.toString());
      for (Lack lack : lacks) {
        connect("tidemark").run(lack.remedy().split("; ", -1));
      }
    }
    assertEquals(List.of(), Requirements.all(link, url(), TableFilter.ALL));
    startHome();
    assertMirrored("SELECT * FROM t");
  }

  @Test
  void aListOfPluginsThatLacksOursIsFoundThoughTheRoleCannotReadIt() throws Exception {
    String known = "SELECT count(*) FROM pg_settings WHERE name = 'output_plugin_libraries'";
    assumeTrue(connect("tidemark").select(known).equals("1"), "this release has no such list");
    discardServerAfterwards();
    configure("output_plugin_libraries", "test_decoding");
    List<Lack> lacks = Requirements.all(closing(Link.open(url())), url(), TableFilter.ALL);
    assertEquals(
        List.of("add pgoutput to output_plugin_libraries, and reload"),
        lacks.stream().map(Lack::remedy).toList());
  }

  @Test
  void aCheckBesideAnOpenWriteEndsAndLeavesNoSlot() throws Exception {
    makeSmallTable();
    connect("app").run("BEGIN", "UPDATE t SET n = 0");
    assertEquals(List.of(), Requirements.all(closing(Link.open(url())), url(), TableFilter.ALL));
    assertEquals("0", app.select("SELECT count(*) FROM pg_replication_slots"));
  }

  @Test
  void aScanOfOursStartsAtTheFirstRowThoughAnotherHasStoppedMidway() throws Exception {
    discardServerAfterwards();
    administer("ALTER SYSTEM SET shared_buffers = '2MB'");
    server.stop();
    server.resume();
    app = connect("app");
    app.run("CREATE TABLE wide AS SELECT g AS id FROM generate_series(1, 200000) g");
    String first = "SELECT id FROM public.wide LIMIT 1";
    app.select("SELECT id FROM wide OFFSET 100000 LIMIT 1");
    assertNotEquals("1", app.select(first), "PostgreSQL no longer joins scans");
    assertEquals("1", closing(Link.open(url())).one(first, row -> row.getString(1)));
  }

  @Test
  void eachManagedServiceIsToldItsOwnRemedies() throws Exception {
    discardServerAfterwards();
    administer("ALTER ROLE app NOREPLICATION", "ALTER SYSTEM SET wal_level = replica");
    server.stop();
    server.resume();
    // Aurora refuses these until wal_level is logical.
    connect("tidemark")
        .run("REVOKE EXECUTE ON FUNCTION pg_current_wal_lsn(), pg_control_system() FROM PUBLIC");
    Map<String, String> remedies =
        Map.of(
            "rds_superuser", "rds.logical_replication to 1 in its DB parameter.*rds_replication",
            "cloudsqlsuperuser", "cloudsql.logical_decoding to on.*ALTER ROLE",
            "azure_pg_admin", "wal_level to logical in its server parameters.*ALTER ROLE",
            "neon_superuser", "enable logical replication.*made in Neon's console",
            "supabase_admin", "wal_level to logical in the project's.*ALTER ROLE");
    Link link = closing(Link.open(url()));
    for (Map.Entry<String, String> service : remedies.entrySet()) {
      administer("CREATE ROLE " + service.getKey());
      String lacks = Requirements.all(link, url(), TableFilter.ALL).toString();
      assertTrue(lacks.matches(".*" + service.getValue() + ".*"), lacks);
      assertFalse(lacks.contains("ALTER SYSTEM"), lacks);
      administer("DROP ROLE " + service.getKey());
    }
  }

  @Test
  void whereTheServerCannotLimitTheSlotHomeDoes() throws Exception {
    discardServerAfterwards();
    administer("CREATE ROLE azure_pg_admin");
    configure("max_slot_wal_keep_size", "-1");
    configure("max_wal_size", "32MB");
    serveSmallTable();
    Link link = closing(Link.open(url()));
    assertEquals(List.of(), Requirements.all(link, url(), TableFilter.ALL));
    String note = Requirements.slotLimit(link).orElseThrow().toString();
    assertTrue(note.contains("filling the disk") && note.contains("server parameters"), note);

    Client holder = connect("app");
    holder.run("BEGIN", "UPDATE t SET n = 0");
    Wait.until(
        "the slot to be given up",
        () -> {
          app.run("SELECT pg_logical_emit_message(false, 'filler', '')");
          administer("SELECT pg_switch_wal()");
          Thread.sleep(50);
          return home.count("postgres_restarts") > 0;
        });
    holder.run("COMMIT");
    assertMirrored("SELECT * FROM t ORDER BY id");
  }

  @Test
  void aLockedTableMakesNobodyQueueAndHoldsUpNoOther() throws Exception {
    app.run(
        "CREATE TABLE joined (a int NOT NULL UNIQUE)", "CREATE TABLE locked (a int PRIMARY KEY)");
    Client holder = connect("app");
    holder.run("BEGIN", "SELECT FROM joined", "LOCK locked IN SHARE UPDATE EXCLUSIVE MODE");
    setUp();
    serveSmallTable();
    app.run("SET lock_timeout = 500");
    for (int i = 0; i < 200; i++) {
      app.run("INSERT INTO joined VALUES (%1$d); INSERT INTO locked VALUES (%1$d)".formatted(i));
    }
    holder.run("COMMIT");
    setUp("joined");
    assertMirrored("SELECT count(*) FROM joined JOIN locked USING (a)");
  }

  @Test
  void nothingThatWeDoToATableMakesItsMigrationsFail() throws Exception {
    app.run(
        "CREATE TABLE t (a int NOT NULL, b int); CREATE UNIQUE INDEX old ON t (a)",
        "CREATE TABLE swapped (a int NOT NULL UNIQUE); CREATE TABLE keyless (a int)",
        "INSERT INTO t VALUES (1); INSERT INTO swapped VALUES (1); INSERT INTO keyless VALUES (1)");
    setUp();
    app.run(
        "CREATE UNIQUE INDEX CONCURRENTLY new ON t (a)",
        "DROP INDEX CONCURRENTLY old",
        "UPDATE t SET b = 1",
        "ALTER TABLE t ALTER a DROP NOT NULL; UPDATE t SET a = NULL",
        "ALTER TABLE swapped DROP CONSTRAINT swapped_a_key, ADD PRIMARY KEY (a); DELETE FROM swapped",
        "ALTER TABLE keyless ADD b int GENERATED ALWAYS AS (a) STORED; UPDATE keyless SET a = 2");
    startHome();
    assertMirrored("SELECT * FROM swapped");
    awaitPassedThrough("keyless", "generated column");
  }

  @Test
  void anIndexThatAnEarlierReleaseMadeTheIdentityIsGivenBack() throws Exception {
    app.run(
        "CREATE TABLE t (a int NOT NULL UNIQUE); ALTER TABLE t REPLICA IDENTITY USING INDEX t_a_key",
        "CREATE PUBLICATION tidemark FOR TABLE t",
        "CREATE PUBLICATION tidemark_identities FOR TABLE t WITH (publish = '')");
    setUp();
    assertEquals(
        leavesIdentitiesAlone() ? "d" : "f",
        app.select("SELECT relreplident FROM pg_class WHERE relname = 't'"));
    app.run("ALTER TABLE t ALTER a DROP NOT NULL; DELETE FROM t");
  }

  @Test
  void anIdentityOnWhichAnotherPublicationReliesIsNotTakenAway() throws Exception {
    app.run("CREATE TABLE t (a int); INSERT INTO t VALUES (1)");
    setUp("t");
    app.run("CREATE PUBLICATION own FOR TABLE t");
    Installation.remove(closing(Link.open(url())), _ -> {});
    app.run("UPDATE t SET a = 2");
    assertEquals("own", app.select("SELECT pubname FROM pg_publication"));
  }

  @Test
  void makingTheSlotHoldsUpNoIndex() throws Exception {
    makeSmallTable();
    app.run("CREATE TABLE other (id int PRIMARY KEY)");
    setUp();
    Client holder = connect("app");
    holder.run("BEGIN", "INSERT INTO other VALUES (1)");
    startHome();
    String waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    Wait.until("the slot to wait", () -> app.select(waiting).equals("1"));
    app.run("SET lock_timeout = '20s'", "CREATE INDEX CONCURRENTLY ON t (n)");
    home.stop("db-1");
    Wait.until("the slot to be given up", () -> app.select(waiting).equals("0"));
    home.start("db-1");
    holder.run("COMMIT");
    assertMirrored("SELECT * FROM t, other ORDER BY t.id");
  }

  @KnownBug(failsWith = "the slot waits")
  void anOpenWriteInAnotherDatabaseDelaysNoStart() throws Exception {
    makeSmallTable();
    Client holder = closing(new Client(server.port(), "postgres", "tidemark"));
    holder.run("BEGIN", "CREATE TABLE unrelated ()");
    startHome();
    String waiting =
        "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'";
    Wait.until(
        "the slot", () -> app.select(waiting).equals("1") || home.status().trouble() == null);
    assertEquals("0", app.select(waiting), "the slot waits");
  }

  @Test
  void rightsAreThoseThatPostgresGives() throws Exception {
    discardServerAfterwards();
    makeSmallTable();
    administer(
        "CREATE ROLE readers; CREATE ROLE member IN ROLE readers; CREATE ROLE far IN ROLE member",
        "CREATE ROLE aloof NOINHERIT IN ROLE readers; CREATE ROLE auditor IN ROLE pg_read_all_data");
    app.run(
        "GRANT SELECT ON t TO readers",
        "CREATE TABLE open (id int); GRANT SELECT ON open TO PUBLIC",
        "CREATE TABLE closed (id int); REVOKE ALL ON closed FROM app",
        "CREATE TABLE owners (id int); GRANT SELECT ON owners TO pg_database_owner; REVOKE ALL ON owners FROM app");
    assertRightsArePostgres();
    administer("ALTER ROLE app NOINHERIT");
    assertRightsArePostgres();
  }

  private void assertRightsArePostgres() throws SQLException {
    ServerCatalog catalog = CatalogReader.read(closing(Link.open(url())), TableFilter.ALL);
    for (ServerCatalog.Role role : catalog.roles().values()) {
      for (ServerCatalog.Relation table : catalog.tables().values()) {
        assertEquals(
            app.select(
                "SELECT has_table_privilege(%d, %d, 'SELECT')".formatted(role.oid(), table.oid())),
            String.valueOf(catalog.rights(role.oid()).mayRead(table)),
            role.name() + " on " + table.name());
      }
    }
  }
}
