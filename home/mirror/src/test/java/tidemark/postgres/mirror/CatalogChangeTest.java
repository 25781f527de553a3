package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogChange;
import tidemark.sql.catalog.CatalogPatch;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.plan.Plan;
import tidemark.sql.planner.Plans;

/** What a change of PostgreSQL's catalog costs the sites. */
class CatalogChangeTest extends MirrorTest {
  private static final Map<String, String> QUERIES =
      Map.of(
          "bare", "SELECT * FROM T",
          "a", "SELECT * FROM \"a\".t",
          "b", "SELECT * FROM b . t",
          "view", "SELECT * FROM public.outer_view",
          "guarded", "SELECT * FROM public.guarded");

  @Test
  void aPatchIsSmallAndAffectsOnlyWhatDependsOnIt() throws Exception {
    app.run(
        "CREATE SCHEMA a; CREATE SCHEMA b; CREATE SCHEMA c",
        "CREATE TABLE a.t (id int PRIMARY KEY); CREATE TABLE b.t (LIKE a.t INCLUDING ALL)",
        "CREATE VIEW inner_view AS TABLE a.t; CREATE VIEW outer_view AS TABLE inner_view",
        "CREATE TABLE guarded (id int PRIMARY KEY); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY p ON guarded USING (id IN (SELECT id FROM b.t))",
        "CREATE MATERIALIZED VIEW frozen AS SELECT 1");
    startHome();
    Wait.until("three tables", () -> home.catalog().tables().size() == 3);
    administer("CREATE ROLE newcomer_" + database.replace(' ', '_'));
    assertAffects("REFRESH MATERIALIZED VIEW frozen");
    assertAffects("ALTER TABLE a.t ADD n int", "bare", "a", "view");
    assertAffects("GRANT SELECT ON b.t TO PUBLIC", "b", "guarded");
    assertAffects("CREATE SEQUENCE c.t", "bare");
    assertAffects("DROP SCHEMA b CASCADE", "b", "guarded");
  }

  @Test
  void aNodeThatRestartsHasEveryPatchThatItStored() throws Exception {
    serveSmallTable();
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < 3; i++) {
        app.run(
            "CREATE VIEW v%d%d AS TABLE t".formatted(round, i),
            "ALTER TABLE t ADD c%d%d int".formatted(round, i));
        home.prove();
      }
      Catalog last = home.catalog();
      home.stop("db-1");
      CompletableFuture<Catalog> reopened = new CompletableFuture<>();
      home.beforeStreamCall = _ -> reopened.complete(home.intake.catalog());
      home.start("db-1");
      assertEquals(last.tables(), reopened.join().tables());
      assertEquals(
          Definitions.of(last).relationsOf("public").keySet(),
          Definitions.of(reopened.join()).relationsOf("public").keySet());
      assertMirrored("SELECT * FROM t ORDER BY id");
    }
  }

  private void assertAffects(String sql, String... names) throws Exception {
    Catalog before = home.catalog();
    app.run(sql);
    home.prove();
    Catalog after = home.catalog();
    byte[] patch = CatalogPatch.between(before, after);
    assertTrue(patch.length < after.encode().length / 3, sql);
    assertArrayEquals(
        after.encode(), CatalogPatch.apply(before, patch).withVersion(after.version()).encode());
    CatalogChange change = CatalogChange.between(before, after);
    assertEquals(
        Set.of(names),
        QUERIES.keySet().stream()
            .filter(
                name ->
                    change.affects(
                        QUERIES.get(name),
                        name.equals("bare") ? List.of("c", "a") : List.of(),
                        "app"))
            .collect(Collectors.toSet()),
        sql);
  }

  @Test
  void aPlanOutlivesColumnsAndIndexesThatItDoesNotUse() throws Exception {
    app.run("CREATE TABLE t (id int PRIMARY KEY, a int, b int, c varchar(5), d int)");
    startHome();
    assertMirrored("SELECT * FROM t");
    assertSurviving("ALTER TABLE t ADD e int DEFAULT 1", "a", "sum", "aliases", "outer");
    assertSurviving("ALTER TABLE t ALTER c TYPE varchar(9)", "a", "sum", "aliases", "outer");
    assertSurviving("ALTER TABLE t ADD x int", "a", "sum", "aliases");
    assertSurviving("ALTER TABLE t DROP x", "a", "sum", "aliases");
    assertSurviving("ALTER TABLE t RENAME b TO old; ALTER TABLE t RENAME d TO b", "a", "outer");
    assertSurviving("ALTER TABLE t DROP old", "a", "sum", "outer");
    assertSurviving("GRANT SELECT ON t TO PUBLIC");
  }

  private void assertSurviving(String sql, String... names) throws Exception {
    Map<String, String> queries =
        Map.of(
            "all", "SELECT * FROM t",
            "json", "SELECT to_json(t) FROM t",
            "a", "SELECT a FROM t WHERE id = 1",
            "sum", "SELECT sum(b) FROM t",
            "aliases", "SELECT r FROM t AS t (p, q, r)",
            "outer", "SELECT (SELECT x FROM t LIMIT 1) FROM (SELECT 1 AS x) one");
    Plans before = new Plans(home.catalog());
    Map<String, Plan> planned = new HashMap<>();
    queries.forEach((name, query) -> planned.put(name, before.plan(new Shape(query, List.of()))));
    app.run(sql);
    home.prove();
    Plans after = new Plans(home.catalog());
    after.inherit(before);
    planned
        .entrySet()
        .removeIf(
            each ->
                !each.getValue()
                    .equals(after.plan(new Shape(queries.get(each.getKey()), List.of()))));
    assertEquals(Set.of(names), planned.keySet(), sql);
  }

  @Test
  void definitionsThatAnEarlierReleaseStoredAreSkipped() {
    byte[] stored =
        new ByteWriter()
            .raw(Catalog.EMPTY.encode())
            .string("shop")
            .varLong(7)
            .varLong(18_0006)
            .string("roles, schemas and so on")
            .toBytes();
    assertEquals(7, Catalog.decode(stored).origin().walOffset());
    assertEquals(Definitions.NONE, Catalog.decode(stored).origin().definitions());
    assertEquals(List.of(), Kept.decode(new ByteWriter().varLong(1).string("a table").toBytes()));
  }
}
