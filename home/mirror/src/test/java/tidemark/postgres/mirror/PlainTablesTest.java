package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.postgres.admin.Installation;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.Link;
import tidemark.testkit.KnownBug;

/** Extensions can change a table's rows unseen. A superuser does here by hand what they do. */
class PlainTablesTest extends MirrorTest {
  private static final String ALL = "SELECT * FROM t ORDER BY id";

  private static final String OTHER_ROWS =
      "CREATE TABLE other (id int PRIMARY KEY, n int); INSERT INTO other VALUES (1, 11), (4, 44);";

  /** It exchanges the files of {@code t} and {@code other}, and those of their indexes. */
  private static final String SWAP =
      """
      LOCK t, other;
      UPDATE pg_class c SET relfilenode = o.relfilenode
      FROM pg_class o, (VALUES ('t', 'other'), ('t_pkey', 'other_pkey')) pair (one, two)
      WHERE (c.relname, o.relname) IN ((one, two), (two, one));
      DROP TABLE other
      """;

  private static String tie(String table, String catalog, String object) {
    return "INSERT INTO pg_depend SELECT 'pg_class'::regclass, '%s'::regclass, 0, tableoid, oid, 0, 'n' FROM %s WHERE %s"
        .formatted(table, catalog, object);
  }

  @Test
  void onlyAPlainTableIsMirrored() throws Exception {
    Client superuser = connect("tidemark");
    superuser.run(
        "CREATE ACCESS METHOD pile TYPE TABLE HANDLER heap_tableam_handler",
        "CREATE SCHEMA works AUTHORIZATION app; ALTER EXTENSION plpgsql ADD SCHEMA works");
    app.run(
        "CREATE TABLE piled (id int PRIMARY KEY) USING pile",
        "CREATE TABLE member (id int PRIMARY KEY)",
        "CREATE TABLE works.scratch (id int PRIMARY KEY)",
        "CREATE TABLE derived (id int PRIMARY KEY)",
        "CREATE TABLE mixed (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE mixed_old PARTITION OF mixed DEFAULT USING pile");
    makeSmallTable();
    superuser.run(
        "ALTER EXTENSION plpgsql ADD TABLE member", tie("derived", "pg_class", "relname = 't'"));
    startHome();
    assertMirrored(ALL);
    assertEquals("t", published());
    awaitPassedThrough("piled", "it has the access method pile");
    awaitPassedThrough("member", "it is managed by the extension plpgsql");
    awaitPassedThrough("derived", "it has been tied by an extension to table public.t");
    awaitPassedThrough("mixed", "its partition public.mixed_old has the access method pile");

    // The temporary table stands for the word that an extension sends of its change.
    superuser.run(tie("t", "pg_extension", "extname = 'plpgsql'") + "; CREATE TEMP TABLE word ()");
    assertNull(home.select(ALL));
    awaitPassedThrough("t", "it is managed by the extension plpgsql");
  }

  @Test
  void whatPostgresItselfTiesToATableLeavesItPlain() throws Exception {
    app.run(
        "CREATE EXTENSION citext; CREATE EXTENSION pg_trgm; CREATE COLLATION own FROM \"C\"",
        "CREATE TYPE pair AS (id int, n int); CREATE TABLE typed OF pair (PRIMARY KEY (id))",
        """
        CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, mail citext,
          name text COLLATE own, n serial, twice int GENERATED ALWAYS AS (n * 2) STORED)
          PARTITION BY RANGE (id)
        """,
        "CREATE TABLE rest PARTITION OF t DEFAULT; CREATE INDEX ON t USING gin (name gin_trgm_ops)",
        "ALTER TABLE typed ADD FOREIGN KEY (n) REFERENCES t; INSERT INTO t (name) VALUES ('a')");
    startHome();
    assertMirrored("SELECT id, n FROM t");
    assertMirrored("SELECT count(*) FROM typed");
  }

  @Test
  void aNewFileWithOtherRowsIsCompared() throws Exception {
    Client superuser = connect("tidemark");
    serveSmallTable();
    int index = indexOf("t");
    awaitHorizon();
    superuser.run(OTHER_ROWS + SWAP);
    assertMirrored(ALL);

    // These rows are old, but so is their file.
    app.run(OTHER_ROWS + "UPDATE other SET n = 0");
    awaitHorizon();
    superuser.run(SWAP);
    assertMirrored(ALL);
    assertEquals(index, indexOf("t"));

    home.stop("db-1");
    app.run("TRUNCATE t");
    superuser.run(OTHER_ROWS + SWAP);
    home.start("db-1");
    assertMirrored(ALL);

    superuser.run("TRUNCATE t;" + OTHER_ROWS + SWAP);
    assertMirrored(ALL);
    superuser.run("TRUNCATE t; INSERT INTO t VALUES (5);" + OTHER_ROWS + "TRUNCATE other;" + SWAP);
    assertMirrored(ALL);
    superuser.run("TRUNCATE t; INSERT INTO t VALUES (6), (7);" + OTHER_ROWS + SWAP);
    assertMirrored(ALL);
    assertEquals(0, home.count("postgres_wrong_rows"));
  }

  @KnownBug(failsWith = "the mirror still has the row")
  void aRowThatAnExtensionRemovesFromItsPageIsGone() throws Exception {
    Client superuser = connect("tidemark");
    superuser.run("CREATE EXTENSION pg_surgery");
    serveSmallTable();
    // The background comparison may chance to find one of them in time, but not each.
    for (int row = 1; row <= 3; row++) {
      superuser.run("SELECT heap_force_kill('t'::regclass, ARRAY['(0,%d)'::tid])".formatted(row));
      assertEquals(app.select(ALL), home.awaitServed(ALL), "the mirror still has the row");
    }
  }

  @Test
  void anOrdinaryTruncationKeepsItsTablesServed() throws Exception {
    app.run(OTHER_ROWS);
    serveSmallTable();
    assertMirrored("SELECT count(*) FROM other");
    app.run("TRUNCATE t; INSERT INTO t VALUES (5)");
    assertEquals("5,null", home.select(ALL));
    app.run("BEGIN; SAVEPOINT inside; TRUNCATE other, t; COMMIT");
    assertEquals("", home.select(ALL));
  }

  @Test
  void aSealDoesNotWaitForTheLockOfEachTruncatedTable() throws Exception {
    List<String> names = IntStream.range(0, 20).mapToObj(i -> "loaded_" + i).toList();
    for (String name : names) {
      app.run("CREATE TABLE %s (id int PRIMARY KEY)".formatted(name));
    }
    serveSmallTable();
    for (String name : names) {
      assertMirrored("SELECT count(*) FROM " + name);
    }
    home.stop("db-1");
    String all = String.join(", ", names);
    Client loader = connect("app");
    loader.run("TRUNCATE " + all, "BEGIN", "LOCK " + all);
    home.start("db-1");
    CompletableFuture<Void> sealed = inBackground(() -> home.awaitServed(ALL));
    Set<String> awaited = new HashSet<>();
    while (!sealed.isDone()) {
      awaited.add(app.select("SELECT min(relation::int8) FROM pg_locks WHERE NOT granted"));
    }
    sealed.get();
    assertTrue(awaited.size() < names.size() / 2, awaited::toString);
    loader.run("INSERT INTO loaded_19 VALUES (1)", "COMMIT");
    assertMirrored("SELECT * FROM loaded_19");
  }

  @Test
  void aTableIsUnpublishedAsItGetsAnotherAccessMethod() throws Exception {
    connect("tidemark").run("CREATE ACCESS METHOD pile TYPE TABLE HANDLER heap_tableam_handler");
    makeSmallTable();
    setUp();
    app.run(HarmTest.cleared("ALTER TABLE t SET ACCESS METHOD heap"));
    assertEquals("t", published());
    app.run(HarmTest.cleared("ALTER TABLE t SET ACCESS METHOD pile"));
    assertEquals("", published());
  }

  @Test
  void aTableIsUnpublishedBeforeItBecomesAHypertable() throws Exception {
    makeSmallTable();
    app.run(
        "CREATE TABLE \"Empty\" (id int PRIMARY KEY)",
        """
        CREATE FUNCTION create_hypertable(relation regclass, dimension name) RETURNS void AS $$BEGIN
          ASSERT NOT EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = relation), 'published';
        END$$ LANGUAGE plpgsql
        """);
    for (String call :
        List.of(
            "SELECT create_hypertable('t', 'id')",
            "SELECT * FROM public.CREATE_HYPERTABLE('public.t'::regclass, 'id')",
            "SELECT create_hypertable(dimension => 'id', relation => 't')",
            "DO $$BEGIN PERFORM create_hypertable('t', 'id'); END$$")) {
      setUp();
      app.run(HarmTest.cleared(call));
      assertEquals("Empty", published(), call);
    }
    setUp();
    app.run(HarmTest.cleared("SELECT create_hypertable(('\"Em' || 'pty\"')::regclass, 'id')"));
    assertEquals("t", published());
  }

  @Test
  void setupGoesOnPastATableThatRefuses() throws Exception {
    makeSmallTable();
    app.run(
        "CREATE TABLE stubborn (id int PRIMARY KEY); CREATE TABLE last (id int PRIMARY KEY)",
        """
        CREATE FUNCTION refuse() RETURNS event_trigger AS $$BEGIN
          IF EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = 'public.stubborn'::regclass)
          THEN RAISE insufficient_privilege USING MESSAGE = 'not this one'; END IF;
        END$$ LANGUAGE plpgsql
        """);
    connect("tidemark")
        .run("CREATE EVENT TRIGGER refuse ON ddl_command_end EXECUTE FUNCTION refuse()");
    List<String> report = new ArrayList<>();
    Installation.setUp(closing(Link.open(url())), TableFilter.ALL, report::add);
    assertEquals("last;t", published());
    assertTrue(
        report.contains("could not publish public.stubborn: ERROR: not this one"),
        report::toString);
  }
}
