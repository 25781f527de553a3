package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tidemark.core.Jsonb;
import tidemark.core.SqlException;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.CopiedRows;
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
    home.intake.copy(new CopiedRows(damage));
    int index = indexOf("t");
    app.run("DELETE FROM event; UPDATE t SET n = 0");
    assertStillMirrored(index, ALL);
    assertMirrored(CLICKS);
    assertEquals(0, home.count("postgres_restarts"));
  }

  @Test
  void aHugeRowOrMessageIsNeverHeldInMemory() throws Exception {
    app.run("CREATE TABLE blob (id int PRIMARY KEY, body text)");
    serveSmallTable();
    assertMirrored("SELECT id FROM blob");
    int index = indexOf("t");

    app.run(
        "BEGIN",
        "INSERT INTO blob VALUES (1, repeat('x', 200000000))",
        "SELECT pg_logical_emit_message(true, 'other', repeat('x', 40000000))",
        "UPDATE t SET n = 0",
        "COMMIT");
    awaitPassedThrough("blob", "larger than 8 MB");
    assertStillMirrored(index, ALL);
    app.run("DELETE FROM blob");
    assertMirrored("SELECT id FROM blob");
    assertEquals(0, home.count("postgres_restarts"));
    assertEquals(List.of(), allocatorsOf(200_000_000));
  }

  /** PostgreSQL takes seconds, and gigabytes, to find that out each time. */
  @Test
  void aRowThatPostgresCannotSendIsTriedOnce() throws Exception {
    serveSmallTable();
    home.stop("db-1");
    home.start("db-1");
    assertMirrored(ALL);
    AtomicBoolean hasFailed = new AtomicBoolean();
    home.beforeStreamCall =
        method -> {
          if (method.equals("poll") && !hasFailed.getAndSet(true)) {
            throw new SQLException("string buffer exceeds maximum allowed length", "54000");
          }
        };
    Wait.until("a new slot", () -> home.count("postgres_restarts") == 1);
    assertMirrored(ALL);
  }

  /** The threads that read from PostgreSQL, and have allocated so much in their lives. */
  private static List<String> allocatorsOf(long bytes) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("postgres-(stream|copier).*"))
        .filter(thread -> threads.getThreadAllocatedBytes(thread.threadId()) >= bytes)
        .map(Thread::getName)
        .toList();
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

  @Test
  void aRepairGoesOnWhileOtherPartitionsChange() throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id)",
        "CREATE TABLE large PARTITION OF t FOR VALUES FROM (100) TO (MAXVALUE)",
        "CREATE TABLE small PARTITION OF t FOR VALUES FROM (0) TO (10)",
        "INSERT INTO t SELECT g, g FROM generate_series(100, 10099) g");
    startHome();
    assertMirrored(ALL);
    for (String change :
        List.of(
            "VACUUM FULL small",
            "TRUNCATE small; INSERT INTO t VALUES (2, 2), (3, 3)",
            "CREATE TABLE fresh PARTITION OF t FOR VALUES FROM (10) TO (20);"
                + " ALTER PUBLICATION tidemark ADD TABLE fresh; INSERT INTO t VALUES (11, 0)",
            "ALTER TABLE t DETACH PARTITION fresh")) {
      Client holder = loseTheSlot();
      app.run(
          "DELETE FROM small; INSERT INTO t VALUES (1, 1), (2, 0); UPDATE t SET n = n + 1 WHERE id % 999 = 0");
      long compared = home.count("postgres_compared_rows");
      AtomicBoolean isChanged = new AtomicBoolean();
      Client migration = connect("app");
      home.beforeStreamCall =
          method -> {
            if (home.count("postgres_compared_rows") - compared >= 10_000
                && method.equals("nextBeat")
                && !isChanged.getAndSet(true)) {
              migration.run(change);
            }
          };
      holder.run("COMMIT");
      Wait.until("the change", isChanged::get);
      home.awaitServed("SELECT count(*) FROM t");
      assertTrue(home.count("postgres_compared_rows") - compared < 15_000, change);
      assertMirrored(ALL);
    }
    assertTrue(home.verify().contains("public.t:0"));
    assertEquals(0, home.count("postgres_wrong_rows"));
  }

  /** As the last test shows, a comparison goes on through such changes. */
  @Test
  void aTableWhoseCopiesItsPartitionsCutShortIsFilledByAComparison() throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id)",
        "CREATE TABLE large PARTITION OF t FOR VALUES FROM (100) TO (MAXVALUE)",
        "CREATE TABLE small PARTITION OF t FOR VALUES FROM (0) TO (10)",
        "CREATE INDEX ON t (n)",
        "INSERT INTO t SELECT g, g FROM generate_series(100, 10099) g");
    setUp();
    Client writer = connect("app");
    writer.run("BEGIN", "LOCK large IN ROW EXCLUSIVE MODE");
    startHome();
    for (int i = 0; i < 3; i++) {
      Wait.until("a reading", () -> String.valueOf(home.status()).contains(EarlierWriters.WAITING));
      app.run("TRUNCATE small; INSERT INTO t VALUES (1, %d)".formatted(i));
      home.prove();
    }
    writer.run("UPDATE t SET n = 0 WHERE id = 100", "DELETE FROM t WHERE id = 101", "COMMIT");
    assertMirrored(ALL);
    assertEquals(
        0, home.count("postgres_copied_rows"), "it was left to a copy, which starts again");
    assertTrue(home.verify().contains("public.t:0"));
    assertEquals(0, home.count("postgres_wrong_rows"));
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
