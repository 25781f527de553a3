package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.Jsonb;
import tidemark.core.SqlException;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Delta;
import tidemark.store.intake.RowKey;

/** Trouble with one table costs no other, and ends with its cause. */
class OutagesTest extends MirrorTest {
  private static final String ALL = "SELECT * FROM t ORDER BY id";
  private static final String CLICKS = "SELECT id FROM event WHERE payload ->> 'kind' = 'click'";

  @Test
  void deeplyNestedJsonIsIndexed() throws Exception {
    serveEvents();
    int index = indexOf("event");
    app.run(
        "INSERT INTO event VALUES (2, ('{\"kind\": \"click\", \"a\": ' || repeat('[', 3000) || '\"]\"' || repeat(']', 3000) || '}')::jsonb)");
    assertStillMirrored(index, CLICKS + " ORDER BY id");
    assertEquals(0, home.count("postgres_restarts"));
  }

  @Test
  void aRowThatCannotBeIndexedCostsOnlyItsTable() throws Exception {
    serveEvents();
    Table table = home.catalog().requireTable("event");
    Object[] values = {1L, new Jsonb("{\"kind\": ")};
    Delta damage = new Delta(table.withIndexes(List.of(table.primaryKey())));
    damage.put(new RowKey(table.key(table.primaryKey(), values)), MirroredTable.encode(values));
    home.intake.copy(damage);
    int index = indexOf("t");
    app.run("DELETE FROM event; UPDATE t SET n = 0");
    assertStillMirrored(index, ALL);
    assertMirrored(CLICKS);
    assertEquals(0, home.count("postgres_restarts"));
  }

  @Test
  void aLockedTableTakesOutOnlyItsOwnViewsUntilItIsFree() throws Exception {
    app.run(
        "CREATE TABLE import (id int PRIMARY KEY); CREATE VIEW imported AS TABLE import",
        "CREATE TABLE guarded (id int PRIMARY KEY); CREATE POLICY p ON guarded USING (id > 0)",
        "CREATE VIEW unrelated AS TABLE guarded");
    serveSmallTable();
    assertMirrored("SELECT * FROM guarded");
    Client job = connect("app");
    job.run("BEGIN", "LOCK import");
    app.run("ALTER TABLE t ADD more int");
    home.prove();
    Wait.until("the other view", () -> entry("unrelated") instanceof Definitions.View);
    assertInstanceOf(Definitions.Mirrored.class, entry("guarded"));
    job.run("COMMIT");
    Wait.until("its own view", () -> entry("imported") instanceof Definitions.View);
  }

  @Test
  void aRestoreIsNoticedAlthoughNobodyWrites() throws Exception {
    discardServerAfterwards();
    serveSmallTable();
    server.stop();
    server.saveDisk();
    server.resume();
    connect("app").run("DELETE FROM t");
    assertEquals("", home.select(ALL));
    home.stop("db-1");
    server.crash();
    server.restoreDisk();
    server.resume();
    administer("CREATE TABLE elsewhere AS SELECT generate_series(1, 100000)");
    app = connect("app");
    home.start("db-1");
    assertMirrored(ALL);
  }

  /** The pool needs the catalog to make tokens, and so to pass anything through. */
  @Test
  void aHomeThatCannotSealStartsAllTheSameAndProvesNothing() throws Exception {
    discardServerAfterwards();
    serveSmallTable();
    home.stop("db-1");
    administer("ALTER ROLE app NOREPLICATION");
    home.start("db-1");
    Wait.until("the catalog", () -> home.catalog().origin() != null);
    assertThrows(SqlException.class, () -> home.<Long>ask((store, reply) -> store.prove(reply)));
  }

  private void serveEvents() throws Exception {
    app.run(
        "CREATE TABLE event (id int PRIMARY KEY, payload jsonb)",
        "CREATE INDEX ON event ((payload ->> 'kind'))",
        "INSERT INTO event VALUES (1, '{\"kind\": \"click\"}')");
    serveSmallTable();
    assertMirrored(CLICKS);
  }

  private Definitions.Entry entry(String name) {
    return home.catalog().origin().definitions().schemas().get("public").relations().get(name);
  }
}
