package tidemark.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Call;
import tidemark.sql.Hotels;
import tidemark.sql.ResultRows;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Query;

/** What a plan says about itself, and what DDL does to the catalog. */
class PlanTest {
  private final Hotels hotels = new Hotels();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT $1, $2::int FROM hotels WHERE stars = $3 AND name LIKE $4 LIMIT $5 | text int4 int2 text int8
          SELECT 1 FROM nights WHERE night BETWEEN $1 AND $1 + $2::int AND hotel_id = ANY ($3) | date int4 _int4
          INSERT INTO nights VALUES ($1, $2, $3, DEFAULT) | int4 date numeric
          UPDATE nights SET price = price * $1 WHERE $2 AND hotel_id IN ($3, $4) | numeric bool int4 int4
          SELECT id FROM hotels WHERE (id, stars) > ($1, $2) OR $1 IS NULL OR id = $2::int2 | int4 int2
          SELECT id FROM hotels WHERE id + $1 IN (SELECT $1::bigint) | int4
          WITH x AS (SELECT 1 FROM nights WHERE price > $1), y AS (SELECT $1 * 2) SELECT 1 FROM x, y | numeric
          WITH x AS (SELECT $1::timestamptz), y AS (SELECT $1::date) SELECT 1 FROM x, y | timestamptz
          WITH x AS (SELECT 1) SELECT 1 FROM nights WHERE price > $1 AND EXISTS (SELECT 1 FROM x) AND $1 > 0 | numeric
          SELECT 1 FROM nights WHERE (price, hotel_id) > ($1, $2) AND price < $1 + 5 | numeric int4
          SELECT 1 FROM nights WHERE price + $1 IN (SELECT 1) AND price < $1 + 5 | numeric
          SELECT array_agg(hotel_id ORDER BY price - $1), $1 + 5 FROM nights | numeric
          """)
  void parameterTypesAreInferred(String sql, String types) {
    assertEquals(
        types,
        plan(sql).parameterTypes().stream()
            .map(SqlType::catalogName)
            .collect(Collectors.joining(" ")));
  }

  /** PostgreSQL comes to the cast first, and so divides numerics. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH a AS (SELECT $1::numeric) SELECT id / $1, (SELECT * FROM a) FROM hotels",
        "SELECT id FROM hotels WHERE id / $1 IN (SELECT $1::numeric)",
        "SELECT id FROM hotels WHERE (2, id / $1::numeric) = (id / $1, 2)",
        "SELECT count(*) OVER (PARTITION BY id / $1), $1::numeric FROM hotels",
        "SELECT array_agg(id ORDER BY id / $1) FILTER (WHERE id > $1::numeric) FROM hotels"
      })
  void aParameterWhoseTypeDependsOnTheOrderOfItsUsesIsRefused(String sql) {
    assertEquals("42P08", assertThrows(SqlException.class, () -> plan(sql)).state());
  }

  @Test
  void columnsHavePostgresNamesAndTypes() {
    Plan plan =
        plan(
            "SELECT id, id::text, 1::bigint, id + 1, 'a' b, count(*), sum(stars), avg(id),"
                + " CASE WHEN true THEN 1 END FROM hotels GROUP BY id");
    assertEquals(
        "id int4, id text, int8 int8, ?column? int4, b text, count int8, sum int8, avg numeric,"
            + " case int4",
        plan.columns().stream()
            .map(column -> column.name() + " " + column.type().catalogName())
            .collect(Collectors.joining(", ")));
  }

  @Test
  void aQueryKnowsWhatItDependsOnBesidesTables() {
    assertTrue(query("SELECT 1 FROM nights WHERE night > current_date").isVolatile());
    assertTrue(query("SELECT 1 FROM nights WHERE night > $1::timestamptz").usesTimeZone());
    assertTrue(query("SELECT timestamptz '2027-01-01' FROM nights").usesTimeZone());
    Query plain = query("SELECT $1::timestamptz FROM nights WHERE night > '2027-01-01'");
    assertFalse(plain.isVolatile() || plain.usesTimeZone() || plain.locksRows());
    assertTrue(query("SELECT 1 FROM nights FOR UPDATE").locksRows());
  }

  @Test
  void sessionFunctionsRunOnlyWithoutTables() {
    Call call = hotels.call("SELECT pg_catalog.set_config('a', 'b' || 1, false)");
    ResultRows rows =
        ((Query) hotels.tables.plan(call.shape()))
            .executeInSession(call, (name, arguments) -> name + " " + arguments);
    assertEquals(List.of(List.of("SET_CONFIG [a, b1, false]")), rows.decode());
    assertEquals("0A000", hotels.outcome("SELECT version() FROM hotels"));
  }

  @Test
  void aCatalogSurvivesEncoding() {
    hotels.run("ALTER TABLE hotels ADD rate numeric(4, 1) DEFAULT 2.55 CHECK (rate > 0)");
    Catalog catalog = hotels.tables.catalog().withVersion(42);
    Catalog decoded = Catalog.decode(catalog.encode());
    assertEquals(catalog.tables(), decoded.tables());
    assertEquals(List.of(42L, catalog.nextId()), List.of(decoded.version(), decoded.nextId()));
  }

  @Test
  void truncateGivesFreshIndexIdsAndLeavesOtherTablesAlone() {
    Catalog before = hotels.tables.catalog();
    hotels.run("DROP TABLE IF EXISTS nothing");
    assertSame(before, hotels.tables.catalog());
    hotels.run("TRUNCATE hotels");
    Catalog after = hotels.tables.catalog();
    after.requireTable("hotels").indexes().forEach(index -> assertNull(before.index(index.id())));
    assertSame(before.table("nights"), after.table("nights"));
  }

  @Test
  void aLiteralInADefinitionKeepsTheTimeZoneThatItWasWrittenIn() {
    hotels.timeZone = "Asia/Tokyo";
    hotels.run(
        "CREATE TABLE t (id int PRIMARY KEY,"
            + " at timestamptz DEFAULT '2027-01-01 09:00' CHECK (at = '2027-01-01 09:00'))");
    hotels.timeZone = "UTC";
    assertEquals("2027-01-01 00:00:00+00", hotels.run("INSERT INTO t VALUES (1) RETURNING at"));
  }

  private Plan plan(String sql) {
    return hotels.tables.plan(new Shape(sql, List.of()));
  }

  private Query query(String sql) {
    return (Query) plan(sql);
  }
}
