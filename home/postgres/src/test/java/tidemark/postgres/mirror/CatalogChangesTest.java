package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.connect.Link;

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
      DROP POLICY p ON s.a
      ALTER SCHEMA s RENAME TO r
      INSERT INTO r.a SELECT g, '' FROM generate_series(1, 60000) g; ANALYZE r.a
      TRUNCATE r.a
      CREATE TABLE whole (LIKE r.a) PARTITION BY RANGE (id)
      ALTER TABLE whole ATTACH PARTITION r.a DEFAULT
      ALTER TABLE whole DETACH PARTITION r.a
      CREATE PUBLICATION tidemark
      ALTER PUBLICATION tidemark ADD TABLE r.a
      ALTER PUBLICATION tidemark DROP TABLE r.a
      CREATE VIEW v AS SELECT 1 AS n
      CREATE OR REPLACE VIEW v AS SELECT 2 AS n
      CREATE TYPE mood AS ENUM ('sad')
      ALTER TYPE mood ADD VALUE 'glad'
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
    CatalogReader reader = new CatalogReader(link, TableFilter.ALL);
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
  void aDatabaseWithNoTablesIsRead() throws Exception {
    assertEquals(
        List.of(), CatalogReader.read(closing(Link.open(url())), TableFilter.ALL).relations());
  }

  private static List<Object> partsOf(ServerCatalog catalog) {
    return List.of(
        catalog.tables(),
        catalog.views(),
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
