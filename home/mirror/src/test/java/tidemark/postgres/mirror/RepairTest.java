package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tidemark.origin.History;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.stream.StreamLimits;

/** The mirror is compared with PostgreSQL, and what differs is put right. */
class RepairTest extends MirrorTest {
  private static final String ALL = "SELECT * FROM t ORDER BY id";

  @Test
  void whatChangesBehindTheStreamsBackIsFoundUnasked() throws Exception {
    serveSmallTable();
    int index = indexOf("t");
    changeSilently("t", "id < 3", "INSERT INTO t VALUES (4, 40)");
    Wait.until("the differences", () -> home.count("postgres_wrong_rows") > 0);
    assertMirrored(ALL);
    assertEquals(index, indexOf("t"));
    assertEquals(3, home.count("postgres_wrong_rows"));
  }

  @Test
  void aVerificationReportsEachTable() throws Exception {
    app.run("CREATE TABLE bag (n int)", "ALTER TABLE bag REPLICA IDENTITY FULL");
    app.run("INSERT INTO bag VALUES (1), (1), (2)");
    serveSmallTable();
    assertMirrored("SELECT count(*) FROM bag");
    assertEquals(List.of("public.bag:0", "public.t:0"), home.verify());
    changeSilently("t", "id = 2", "INSERT INTO t VALUES (4, 40)");
    changeSilently("bag", "ctid = '(0,1)'", "INSERT INTO bag VALUES (3)");
    home.verify();
    assertMirrored(ALL);
    assertMirrored("SELECT n FROM bag ORDER BY n");
    assertEquals(List.of("public.bag:0", "public.t:0"), home.verify());
  }

  /** With no memory for the keys that were seen, each is looked up, and none may be missed. */
  @Test
  void everyKindOfKeyIsFoundAgain() throws Exception {
    app.run("CREATE TYPE mood AS ENUM ('sad', 'it''s ok')");
    app.run(
        """
        CREATE TABLE t (a text COLLATE "en-x-icu", b real, c numeric, d timestamptz, e date,
          f bytea, g char(4), h uuid, i mood, j bool, k float8, l time, m timestamp,
          PRIMARY KEY (a, b, c, d, e, f, g, h, i, j, k, l, m))
        """,
        """
        INSERT INTO t SELECT (ARRAY['é''', 'B\\', ''])[n % 3 + 1], n / 7.0, n / 3.0,
          CASE WHEN n = 1 THEN 'infinity' ELSE now() - n * interval '3 years' END,
          date '0002-01-01' - n, int4send(n), 'a ', gen_random_uuid(), 'it''s ok', n % 2 = 0,
          (ARRAY['-0', 'NaN', '1e-300'])[n % 3 + 1]::float8, '24:00', localtimestamp
        FROM generate_series(1, 1500) n
        """);
    startHome(1, settings(1));
    assertMirrored("SELECT count(*) FROM t");
    assertEquals(List.of("public.t:0"), home.verify());
  }

  @Test
  void aLostSlotCostsOnlyTheRowsThatChanged() throws Exception {
    app.run("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE INDEX ON t (n)");
    app.run("INSERT INTO t SELECT g, g FROM generate_series(1, 60000) g");
    startHome();
    assertMirrored("SELECT count(*) FROM t");
    int index = indexOf("t");
    History history = home.history();
    Client holder = loseTheSlot();
    app.run("UPDATE t SET n = 0 WHERE id % 20 = 0", "DELETE FROM t WHERE id % 20 = 1");
    app.run("INSERT INTO t VALUES (0, 0)");
    assertNull(home.select("SELECT count(*) FROM t"));
    holder.run("COMMIT");
    assertMirrored("SELECT count(*), sum(n) FROM t");
    assertStillMirrored(index, "SELECT count(*), sum(id) FROM t WHERE n = 0");
    assertEquals(history, home.history());
    assertEquals(6_001, home.count("postgres_repaired_rows"));
    assertEquals(0, home.count("postgres_wrong_rows"));
  }

  /** The writer's inserts and deletions go on throughout, and must hide no other. */
  @Test
  void aRepairComparesEveryRow() throws Exception {
    app.run("CREATE TABLE t (id int PRIMARY KEY, n int)");
    app.run("INSERT INTO t SELECT g, g FROM generate_series(1, 30000) g");
    startHome();
    assertMirrored("SELECT count(*) FROM t");
    for (int deleted = 0; deleted < 3; deleted++) {
      Client holder = loseTheSlot();
      long compared = home.count("postgres_compared_rows");
      app.run("UPDATE t SET n = n + 1 WHERE id % 1000 = 0");
      app.run("INSERT INTO t VALUES (40000 + " + deleted + ", 0)");
      app.run("DELETE FROM t WHERE id = 7001 * " + deleted);
      AtomicBoolean isOver = new AtomicBoolean();
      Client writer = connect("app");
      holder.run("COMMIT");
      Wait.until("a new stream", () -> home.status().trouble() == null);
      CompletableFuture<Void> writing =
          inBackground(
              () -> {
                while (!isOver.get()) {
                  writer.run("INSERT INTO t VALUES (0, 0)", "DELETE FROM t WHERE id = 0");
                }
                return true;
              });
      home.awaitServed("SELECT count(*) FROM t");
      long read = home.count("postgres_compared_rows") - compared;
      // Each row once, and perhaps a part of them again for the check that goes on at leisure.
      assertTrue(read >= 29_000 && read < 60_000, read + " rows were compared");
      isOver.set(true);
      writing.join();
      assertEquals(
          app.select("SELECT count(*), sum(n) FROM t"),
          home.select("SELECT count(*), sum(n) FROM t"));
    }
  }

  @Test
  void noChangeHidesAmongTheOldRows() throws Exception {
    app.run(
        "CREATE TYPE mood AS ENUM ('sad', 'ok')",
        "CREATE TABLE moods (id int PRIMARY KEY, m mood)",
        "INSERT INTO moods SELECT g, 'sad' FROM generate_series(1, 3000) g",
        "CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE part1 PARTITION OF parts FOR VALUES FROM (1) TO (2)",
        "CREATE TABLE part2 (id int PRIMARY KEY)",
        "INSERT INTO part2 SELECT generate_series(2, 3000)");
    serveSmallTable();

    app.run("INSERT INTO t SELECT g, g FROM generate_series(10, 3000) g");
    assertMirrored("SELECT count(*) FROM moods, parts");
    Client early = connect("app");
    Thread.sleep(200);
    early.run("BEGIN", "SAVEPOINT s", "UPDATE t SET n = 11 WHERE id IN (1, 2001)");
    app.run("UPDATE t SET n = 22 WHERE id = 2");
    Thread.sleep(200);
    home.prove();
    Client holder = loseTheSlot();
    early.run("COMMIT");
    app.run(
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'glum'",
        "ALTER TABLE parts ATTACH PARTITION part2 FOR VALUES FROM (2) TO (9999)",
        "UPDATE t SET id = 4 WHERE id = 3",
        "VACUUM (FULL, FREEZE) t");
    holder.run("COMMIT");
    assertMirrored(ALL);
    assertMirrored("SELECT * FROM moods ORDER BY id");
    assertMirrored("SELECT * FROM parts ORDER BY id");
  }

  @Test
  void aMostlyChangedTableIsRepairedInBulkWhileWritesGoOn() throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int, kind int)",
        "CREATE INDEX ON t (kind)",
        "INSERT INTO t SELECT g, g, g % 9 FROM generate_series(0, 29999) g");
    startHome();
    assertMirrored("SELECT count(*) FROM t");
    HeldRows held = new HeldRows(home, "t");
    Client holder = loseTheSlot();
    app.run("UPDATE t SET n = n + id % 4, kind = id % 7", "DELETE FROM t WHERE id % 5 = 2");
    AtomicBoolean isOver = new AtomicBoolean();
    Client writer = connect("app");
    CompletableFuture<Void> writing =
        inBackground(
            () -> {
              for (int i = 0; !isOver.get(); i++) {
                writer.run("UPDATE t SET n = n + 1, kind = 8 WHERE id = " + i * 7_919L % 30_000);
              }
              return true;
            });
    holder.run("COMMIT");
    home.awaitServed("SELECT count(*) FROM t");
    isOver.set(true);
    writing.join();
    assertMirrored("SELECT count(*), sum(n * (id % 97)), sum(kind) FROM t");
    held.catchUpAndCompare();
    assertFalse(held.hasDropped());
    assertEquals(0, home.count("postgres_wrong_rows"));
  }

  /** No reader would wait so long for a seal, but a comparison must. */
  @Test
  void aComparisonEndsThoughTheStreamStaysBehind() throws Exception {
    serveSmallTable();
    home.beforeStreamCall = call -> Thread.sleep(call.equals("nextBeat") ? 125 : 0);
    Wait.until("a lag", () -> home.status().lagMillis() > 1_200);

    assertEquals(
        List.of("public.t:0"), assertTimeoutPreemptively(Duration.ofSeconds(90), home::verify));
  }

  /** Large values are left out of updates, which also move rows between keys and partitions. */
  @Test
  void comparisonsAreExactWhileRowsMove() throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int, body text) PARTITION BY HASH (id)",
        "ALTER TABLE t ALTER body SET STORAGE EXTERNAL",
        "CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0)",
        "CREATE TABLE t1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
        "INSERT INTO t SELECT 2 * g, 0, repeat(md5(g::text), 100 + g % 2 * 50) FROM generate_series(0, 2999) g");
    startHome();
    assertMirrored("SELECT count(*) FROM t");
    int index = indexOf("t");
    for (int round = 0; round < 2; round++) {
      Client holder = loseTheSlot();
      app.run("UPDATE t SET body = repeat(md5(body), 100 + id % 3 * 25)");
      app.run("UPDATE t SET id = id # 1 WHERE id / 2 % 3 = 0");
      AtomicBoolean isOver = new AtomicBoolean();
      List<CompletableFuture<Void>> writers = new ArrayList<>();
      for (int i = 0; i < 2; i++) {
        Random random = new Random(2 * round + i);
        Client client = connect("app");
        writers.add(inBackground(() -> churn(client, random, isOver)));
      }
      holder.run("COMMIT");
      home.awaitServed("SELECT count(*) FROM t");
      assertEquals(List.of("public.t:0"), home.verify());
      isOver.set(true);
      writers.forEach(CompletableFuture::join);
      assertStillMirrored(index, "SELECT id, n, left(body, 8) FROM t ORDER BY id");
    }
    assertEquals(0, home.count("postgres_wrong_rows"));
  }

  private static boolean churn(Client client, Random random, AtomicBoolean isOver)
      throws SQLException {
    while (!isOver.get()) {
      int id = 2 * random.nextInt(3_000);
      String change = random.nextBoolean() ? "n = n + 1" : "id = id # 1";
      try {
        client.run("UPDATE t SET %s WHERE id IN (%d, %d)".formatted(change, id, id + 1));
      } catch (SQLException e) {
        assertEquals("40001", e.getSQLState(), "the other writer moved it to another partition");
      }
    }
    return true;
  }

  private MirrorSettings settings(long heldBytes) {
    return new MirrorSettings(
        url(), TableFilter.ALL, new StreamLimits(LIMITS.tableRows(), heldBytes, Long.MAX_VALUE));
  }

  /** Removes some rows, and brings those of an aborted insert to life, with nothing to decode. */
  private void changeSilently(String table, String removed, String insert) throws SQLException {
    Client superuser = connect("tidemark");
    String places =
        superuser.select("SELECT array_agg(ctid)::text FROM %s WHERE %s".formatted(table, removed));
    superuser.run("CREATE EXTENSION IF NOT EXISTS pg_surgery", "BEGIN");
    String place = superuser.select(insert + " RETURNING ctid::text");
    superuser.run(
        "ROLLBACK",
        "SELECT heap_force_freeze('%s', ARRAY['%s'::tid])".formatted(table, place),
        "SELECT heap_force_kill('%s', '%s')".formatted(table, places));
  }
}
