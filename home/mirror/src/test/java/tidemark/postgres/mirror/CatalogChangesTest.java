package tidemark.postgres.mirror;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.Judgements;
import tidemark.postgres.catalog.KeptEntries;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.SystemCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.catalog.Translation;
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.connect.Link;
import tidemark.postgres.stream.Assembler;
import tidemark.postgres.stream.ChangeStream;
import tidemark.postgres.stream.StreamedCommit;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogPatch;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Index;

/** The short cuts by which changes to the catalog are noticed and read, against the long way. */
class CatalogChangesTest extends MirrorTest {
  private static final String CHANGES =
      """
      CREATE SCHEMA s
      CREATE TABLE s.a (id int PRIMARY KEY, v text)
      ALTER TABLE s.a ADD w text COLLATE "C"
      ALTER TABLE s.a RENAME v TO u
      ALTER TABLE s.a ALTER u SET NOT NULL
      CREATE INDEX CONCURRENTLY i ON s.a (u)
      ALTER INDEX s.i RENAME TO j
      DROP INDEX s.j
      GRANT SELECT ON s.a TO PUBLIC
      CREATE POLICY p ON s.a USING (id > 0)
      ALTER POLICY p ON s.a TO app
      UPDATE pg_policy SET polpermissive = false
      DROP POLICY p ON s.a
      ALTER SCHEMA s RENAME TO r
      INSERT INTO r.a SELECT g, '' FROM generate_series(1, 60000) g; ANALYZE r.a
      TRUNCATE r.a
      CREATE TABLE whole (LIKE r.a) PARTITION BY RANGE (id)
      ALTER TABLE whole ATTACH PARTITION r.a DEFAULT
      UPDATE pg_inherits SET inhseqno = 1
      ALTER TABLE whole DETACH PARTITION r.a
      CREATE PUBLICATION tidemark
      ALTER PUBLICATION tidemark ADD TABLE r.a
      ALTER PUBLICATION tidemark DROP TABLE r.a
      CREATE VIEW v AS SELECT 1 AS n
      CREATE OR REPLACE VIEW v AS SELECT 2 AS n
      UPDATE pg_rewrite SET ev_action = ev_action WHERE ev_class = 'v'::regclass
      CREATE MATERIALIZED VIEW m AS SELECT 1 AS n
      GRANT SELECT (n) ON m TO app
      ALTER TABLE r.a ADD CONSTRAINT positive CHECK (id > 0) NOT VALID
      ALTER TABLE r.a VALIDATE CONSTRAINT positive
      CREATE OPERATOR FAMILY family USING btree
      ALTER OPERATOR FAMILY family USING btree ADD OPERATOR 1 < (int, int8)
      ALTER OPERATOR FAMILY family USING btree ADD FUNCTION 1 btint48cmp(int, int8)
      GRANT SET ON PARAMETER work_mem TO app
      UPDATE pg_aggregate SET agginitval = '1' WHERE aggfnoid = 'sum(int2)'::regprocedure
      CREATE TYPE before_wraparound; UPDATE pg_type SET oid = 4294967000 WHERE NOT typisdefined
      CREATE TYPE mood AS ENUM ('sad')
      ALTER TYPE mood ADD VALUE 'glad'
      CREATE DOMAIN length AS numeric
      CREATE DOMAIN r.mood AS int
      ALTER DOMAIN r.mood RENAME TO level
      CREATE FUNCTION f(int, int) RETURNS int RETURN 1
      CREATE OPERATOR === (FUNCTION = f, LEFTARG = int, RIGHTARG = int)
      CREATE FUNCTION first_id(r.a[]) RETURNS int LANGUAGE sql AS 'SELECT $1[1].id'
      ALTER TABLE r.a ADD at time
      DROP FUNCTION first_id
      CREATE CAST (int AS date) WITH INOUT
      CREATE EXTENSION citext
      REVOKE EXECUTE ON FUNCTION upper(text) FROM PUBLIC
      CREATE ROLE passing
      ALTER ROLE passing BYPASSRLS
      ALTER ROLE passing NOBYPASSRLS; ALTER ROLE passing BYPASSRLS
      ALTER ROLE app BYPASSRLS; ALTER ROLE app NOBYPASSRLS
      GRANT app TO passing; REVOKE app FROM passing
      DROP ROLE passing
      DROP TABLE r.a
      """;

  @Test
  void eachIsNoticedAndReadAsAFreshReaderReadsIt() throws Exception {
    makeSmallTable();
    Client superuser = connect("tidemark");
    Link link = closing(Link.open(url()));
    LongAdder fullLooks = new LongAdder();
    CatalogReader reader = new CatalogReader(link, () -> TableFilter.ALL, Definitions.NONE);
    Tripwires tripwires = new Tripwires(reader, fullLooks::increment);
    ServerCatalog catalog = reader.read();
    long untouched = catalog.tables().keySet().iterator().next();
    for (String change : CHANGES.lines().toList()) {
      Fingerprint known = catalog.fingerprint();
      Wait.until(
          "a write to need no full look",
          () -> {
            fullLooks.reset();
            app.run("UPDATE t SET n = 0");
            return tripwires.look(known).hash().equals(known.hash()) && fullLooks.sum() == 0;
          });
      superuser.run(change);
      assertNotEquals(known.hash(), tripwires.look(known).hash(), change);
      ServerCatalog earlier = catalog;
      catalog = reader.read();
      assertEquals(partsOf(CatalogReader.read(link, TableFilter.ALL)), partsOf(catalog), change);
      assertSame(earlier.tables().get(untouched), catalog.tables().get(untouched));
    }
  }

  @Test
  void aReadingByPartsEqualsAWholeOneAfterRandomMigrations() throws Exception {
    stopAutovacuum();
    Link link = closing(Link.open(url()));
    RandomMigrations migrations = new RandomMigrations(connect("tidemark"), 1);
    CatalogReader reader = CatalogReader.withoutZones(link, RandomMigrations.FILTER);
    Tripwires tripwires = new Tripwires(reader, () -> {});
    ServerCatalog catalog = reader.read();
    for (int round = 0; round < 100; round++) {
      List<String> done = migrations.runSome();
      String seen = tripwires.look(catalog.fingerprint()).hash();
      List<Object> whole = lastingPartsOf(readWhole());
      assertTrue(
          whole.equals(lastingPartsOf(catalog)) || !seen.equals(catalog.fingerprint().hash()),
          done::toString);
      catalog = reader.read();
      assertEquals(whole, lastingPartsOf(catalog), done::toString);
    }
  }

  @Test
  void theSitesCatalogByEditsAndByPatchesEqualsAWholeOneAfterRandomMigrations() throws Exception {
    stopAutovacuum();
    RandomMigrations migrations = new RandomMigrations(connect("tidemark"), 3);
    CatalogReader reader = CatalogReader.withoutZones(closing(Link.open(url())), TableFilter.ALL);
    Judgements judgements = new Judgements();
    KeptEntries kept = new KeptEntries();
    IdentityHashMap<TableVerdict, Translation.Stored> stored = new IdentityHashMap<>();
    Catalog edited = Catalog.EMPTY;
    Catalog atSite = Catalog.EMPTY;
    for (int round = 0; round < 60; round++) {
      List<String> done = migrations.runSome();
      ServerCatalog server = reader.read();
      List<TableVerdict> verdicts = judgements.on(server);
      List<Translation.Stored> tables =
          verdicts.stream()
              .filter(Followable.class::isInstance)
              .map(
                  each ->
                      stored.computeIfAbsent(each, _ -> storedAs(stored.size(), (Followable) each)))
              .sorted(Comparator.comparingInt(each -> each.table().primaryKey().id()))
              .toList();
      List<Translation.Stored> served = tables.stream().skip(round % 3).toList();
      Catalog before = edited;
      edited = Translation.catalog(server, verdicts, tables, served, 0, 1, kept);
      byte[] patch = CatalogPatch.between(before, edited);
      atSite = patch == null ? Catalog.decode(edited.encode()) : CatalogPatch.apply(atSite, patch);

      ServerCatalog fresh = readWhole(TableFilter.ALL);
      assertEquals(lastingPartsOf(fresh), lastingPartsOf(server), done::toString);
      Catalog whole =
          Translation.catalog(
              fresh, TableVerdict.on(fresh), tables, served, 0, 1, new KeptEntries());
      for (Catalog each : List.of(edited, atSite)) {
        assertArrayEquals(whole.encode(), each.encode(), done::toString);
        for (int id = 0; id < stored.size(); id++) {
          assertEquals(whole.tableOfIndex(id), each.tableOfIndex(id), done::toString);
        }
        whole.tables().forEach(table -> assertEquals(table, each.table(table.name())));
      }
    }
  }

  private static Translation.Stored storedAs(int id, Followable source) {
    List<Index> key = List.of(Translation.index(id, source.keys().getFirst(), true));
    return new Translation.Stored(source, Translation.table(source, key, _ -> null, List.of()));
  }

  @Test
  void aReadingByPartsIsOfOneMomentWhileMigrationsRun() throws Exception {
    stopAutovacuum();
    RandomMigrations migrations = new RandomMigrations(connect("tidemark"), 2);
    CatalogReader reader =
        CatalogReader.withoutZones(closing(Link.open(url())), RandomMigrations.FILTER);
    for (int round = 0; round < 10; round++) {
      CompletableFuture<Void> work =
          inBackground(
              () -> {
                for (int i = 0; i < 30; i++) {
                  migrations.runSome();
                }
                return null;
              });
      while (!work.isDone()) {
        Map<Long, ServerCatalog.Relation> tables = reader.read().tables();
        assertEquals(
            tables.values().stream()
                .filter(table -> table.parent() != 0)
                .map(table -> List.of(table.parent(), table.oid()))
                .collect(toSet()),
            tables.values().stream()
                .flatMap(
                    table -> table.partitions().stream().map(it -> List.of(table.oid(), it.oid())))
                .collect(toSet()));
      }
      work.join();
      assertEquals(lastingPartsOf(readWhole()), lastingPartsOf(reader.read()));
    }
  }

  /** A statement that fails hides from later readings which command wrote a table's row. */
  private static List<Object> lastingPartsOf(ServerCatalog catalog) {
    List<Object> parts = new ArrayList<>(partsOf(catalog));
    parts.set(0, catalog.tables().toString().replaceAll("writtenFirstBy=-?\\d+", ""));
    return parts;
  }

  private void stopAutovacuum() throws SQLException {
    discardServerAfterwards();
    configure("autovacuum", "off");
  }

  private ServerCatalog readWhole() throws SQLException {
    return readWhole(RandomMigrations.FILTER);
  }

  private ServerCatalog readWhole(TableFilter filter) throws SQLException {
    Link link = Link.open(url());
    try {
      return CatalogReader.read(link, filter);
    } finally {
      link.hangUp();
    }
  }

  @Test
  void neitherAMigrationNorATemporaryTableHasAllColumnsRead() throws Exception {
    stopAutovacuum();
    RandomMigrations.makeBystanders(app, 2_000);
    // A new schema, even that of temporary tables, trips every wire.
    app.run("CREATE TEMP TABLE first ()", "SELECT pg_stat_force_next_flush()");
    Link link = closing(Link.open(url()));
    CatalogReader reader = CatalogReader.withoutZones(link, TableFilter.ALL);
    reader.read();
    long before = columnsRead(link);

    app.run("ALTER TABLE bystander_7 ADD more int", "CREATE TABLE fresh (id int)");
    app.run("CREATE TEMP TABLE own (id int)");
    ServerCatalog catalog = reader.read();

    assertEquals(2_001, catalog.tables().size());
    long read = columnsRead(link) - before;
    assertTrue(read < 6_000, read + " rows");
  }

  /** The table {@code pg_attribute} has seven rows for each bystander. */
  private static long columnsRead(Link link) throws SQLException {
    link.execute("SELECT pg_stat_force_next_flush()");
    return link.one(
        """
        SELECT pg_stat_get_tuples_returned('pg_attribute'::regclass)
          + pg_stat_get_tuples_returned('pg_attribute_relid_attnum_index'::regclass)
          + pg_stat_get_tuples_returned('pg_attribute_relid_attnam_index'::regclass)
        """,
        row -> row.getLong(1));
  }

  @Test
  void theStreamNamesEachCommitThatChangesTheCatalogAndNoOther() throws Exception {
    stopAutovacuum();
    makeSmallTable();
    Client superuser = connect("tidemark");
    superuser.run("CREATE PUBLICATION tidemark FOR TABLE t");
    superuser.select("SELECT pg_create_logical_replication_slot('watched', 'pgoutput')");
    ChangeStream stream =
        closing(
            ChangeStream.open(
                url(), "watched", "watched", 0, new Assembler(LIMITS, _ -> 0, _ -> {})));
    // Nothing is proved until the decoder has been heard.
    assertTrue(nextWrite(stream).followsCatalogChange());

    List<String> changes = new ArrayList<>(CHANGES.lines().toList());
    changes.remove("CREATE PUBLICATION tidemark");
    changes.removeIf(change -> change.contains("CONCURRENTLY") || change.contains("INTO r.a"));
    changes.removeIf(change -> change.contains("INDEX s."));
    changes.add("SAVEPOINT inside; GRANT SELECT ON t TO PUBLIC; RELEASE inside");
    changes.add("UPDATE pg_attrdef SET adbin = adbin; UPDATE pg_am SET amname = amname");
    for (String change : changes) {
      assertEquals(List.of(), nextWrite(stream).catalogWriters(), change);
      superuser.run("BEGIN", change);
      int xid = Integer.parseInt(superuser.select("SELECT pg_current_xact_id()"));
      superuser.run("COMMIT");
      assertEquals(List.of(xid), nextWrite(stream).catalogWriters(), change);
    }

    // The driver would keep to itself the notices that follow a reported setting.
    configure("IntervalStyle", "iso_8601");
    administer("ALTER ROLE app CONNECTION LIMIT 1000");
    assertTrue(nextWrite(stream).followsCatalogChange());
    app.run("BEGIN", "CREATE TABLE undone ()", "ROLLBACK");
    assertEquals(List.of(), nextWrite(stream).catalogWriters());
  }

  private StreamedCommit nextWrite(ChangeStream stream) throws Exception {
    app.run("UPDATE t SET n = n + 1");
    return Objects.requireNonNull(stream.poll(TimeUnit.MINUTES.toNanos(1)));
  }

  @Test
  void anEditOfALargeCatalogThatNothingAnnouncesIsFoundAllTheSame() throws Exception {
    // An analysis would trip a wire.
    discardServerAfterwards();
    configure("autovacuum", "off");
    app.run("CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 1)");
    Link link = closing(Link.open(url()));
    CatalogReader reader = CatalogReader.withoutZones(link, TableFilter.ALL);
    Tripwires tripwires = new Tripwires(reader, () -> {});
    Fingerprint quiet = reader.read().fingerprint();
    assertEquals(quiet.hash(), tripwires.look(quiet).hash());

    connect("tidemark").run("UPDATE pg_attrdef SET adbin = adbin");

    Wait.until("the edit to be found", () -> !tripwires.look(quiet).hash().equals(quiet.hash()));
  }

  @Test
  void anEditOfADictionaryIsFoundAndEndsAllKeptAnswers() throws Exception {
    discardServerAfterwards();
    configure("autovacuum", "off");
    Client superuser = connect("tidemark");
    superuser.run(
        """
        CREATE SCHEMA tidemark_search; GRANT USAGE ON SCHEMA tidemark_search TO PUBLIC;
        CREATE TABLE tidemark_search.files AS SELECT 'english.stop' AS file, 'a' AS checksum;
        CREATE FUNCTION tidemark_search.checksums() RETURNS TABLE (file text, checksum text)
          LANGUAGE sql SECURITY DEFINER AS 'TABLE tidemark_search.files'""");
    CatalogReader reader = CatalogReader.withoutZones(closing(Link.open(url())), TableFilter.ALL);
    Tripwires tripwires = new Tripwires(reader, () -> {});
    ServerCatalog before = reader.read();
    Fingerprint quiet = before.fingerprint();
    assertEquals(quiet.hash(), tripwires.look(quiet).hash());

    superuser.run("UPDATE tidemark_search.files SET checksum = 'b'");

    Wait.until("the edit to be found", () -> !tripwires.look(quiet).hash().equals(quiet.hash()));
    assertNotEquals(before.ground(), reader.read().ground());
  }

  @Test
  void aTemporaryTableCostsNothingForEachRoleOrGuardedTable() throws Exception {
    for (int i = 0; i < 50; i++) {
      app.run("CREATE TABLE t%d (); ALTER TABLE t%1$d ENABLE ROW LEVEL SECURITY".formatted(i));
    }
    // Its scans would otherwise be counted with its next statement.
    app.run("SELECT pg_stat_force_next_flush()");
    Link link = closing(Link.open(url()));
    LongAdder fullLooks = new LongAdder();
    CatalogReader reader = new CatalogReader(link, () -> TableFilter.ALL, Definitions.NONE);
    Tripwires tripwires = new Tripwires(reader, fullLooks::increment);
    Tripwires.Wires wires = new Tripwires.Wires(link.openSibling());
    Fingerprint known = reader.read().fingerprint();
    tripwires.take(wires.glance());
    tripwires.look(known);
    long roleQuestions = roleQuestions(link);
    long policyScans = policyScans(link);
    fullLooks.reset();

    app.run("CREATE TEMP TABLE own ()");
    tripwires.take(wires.glance());
    // This one is taken only after a full look that began later, and left the roles out.
    administer("ALTER ROLE app BYPASSRLS", "ALTER ROLE app NOBYPASSRLS");
    Tripwires.Glance late = wires.glance();
    assertEquals(known.hash(), tripwires.look(known).hash());
    assertEquals(1, fullLooks.sum());
    assertEquals(roleQuestions, roleQuestions(link));
    assertTrue(policyScans(link) - policyScans < 50);
    tripwires.take(late);
    assertNotEquals(known.hash(), tripwires.look(known).hash());
  }

  private static long roleQuestions(Link link) throws SQLException {
    return link.one(
        "SELECT sum(generic_plans + custom_plans) FROM pg_prepared_statements WHERE statement ~ 'to_regrol[e]'",
        row -> row.getLong(1));
  }

  private static long policyScans(Link link) throws SQLException {
    link.execute("SELECT pg_stat_force_next_flush()");
    return link.one(
        "SELECT pg_stat_get_numscans('pg_policy_polrelid_polname_index'::regclass)",
        row -> row.getLong(1));
  }

  @Test
  void eachCatalogIsWatchedUnlessThereIsAReason() throws Exception {
    List<String> unwatched =
        List.of(
            // They are hashed by value, through pg_roles.
            "pg_authid",
            // Queries read these only under their snapshots, and no such answer is kept.
            "pg_(default_acl|description|init_privs|shdepend|shdescription)",
            // Neither a site nor its standby reads what these describe.
            "pg_(largeobject.*|replication_origin|sequence|subscription.*|user_mapping)",
            // These change only plans.
            "pg_statistic.*");
    assertEquals(
        closing(Link.open(url()))
            .list(
                """
                SELECT relname FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace
                  AND relkind = 'r' AND relname !~ ? ORDER BY 1
                """,
                row -> row.getString(1),
                "^(" + String.join("|", unwatched) + ")$"),
        SystemCatalog.ALL.stream().map(SystemCatalog::name).distinct().sorted().toList());
  }

  @Test
  void aDatabaseWithNoTablesIsRead() throws Exception {
    assertEquals(
        List.of(), CatalogReader.read(closing(Link.open(url())), TableFilter.ALL).relations());
  }

  private static List<Object> partsOf(ServerCatalog catalog) {
    return List.of(
        catalog.tables(),
        catalog.views(),
        catalog.unstreamed(),
        catalog.storedQueries(),
        Optional.ofNullable(catalog.publication()),
        catalog.ground().substring(catalog.ground().indexOf(' ')),
        catalog.fingerprint().hash().substring(catalog.fingerprint().hash().indexOf('|')),
        catalog.types(),
        catalog.collations().keySet(),
        catalog.relations(),
        catalog.indexes(),
        catalog.typeNames(),
        catalog.routines(),
        catalog.hasUserCasts(),
        catalog.sources(),
        catalog.plainTypes());
  }
}
