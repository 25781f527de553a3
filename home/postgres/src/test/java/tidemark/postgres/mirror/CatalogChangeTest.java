package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogChange;
import tidemark.sql.catalog.CatalogPatch;
import tidemark.sql.catalog.Definitions;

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

  private void assertAffects(String sql, String... names) throws Exception {
    Catalog before = home.catalog();
    app.run(sql);
    home.prove();
    Catalog after = home.catalog();
    byte[] patch = CatalogPatch.between(before, after);
    assertTrue(patch.length < after.encode().length / 3, sql);
    assertArrayEquals(
        after.encode(), CatalogPatch.apply(before, patch).withVersion(after.version()).encode());
    CatalogChange change = new CatalogChange(before, after);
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
