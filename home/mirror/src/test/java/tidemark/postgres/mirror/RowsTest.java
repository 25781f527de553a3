package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.log.Frame;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.stream.StreamLimits;

/** What the stream says of rows, and what it leaves out. */
class RowsTest extends MirrorTest {
  static final String LARGE =
      "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 400) g)";

  @Test
  void rangesOfLabelsAreFollowed() throws Exception {
    app.run(
        "CREATE TYPE day AS ENUM ('', 'monday', 'friday')",
        "CREATE TYPE dayrange AS RANGE (subtype = day)",
        "CREATE TABLE t (id int PRIMARY KEY, one dayrange, some_days daymultirange, many daymultirange[])");
    startHome();
    assertMirrored("SELECT id FROM t");
    int index = indexOf("t");
    app.run(
        """
        INSERT INTO t VALUES (1, '[monday,friday]', '{[monday,friday]}', '{"{(,monday)}",NULL}'),
          (2, 'empty', '{}', '{}'), (3, '["",)', '{["",""],[friday,)}', '{{"{}"}}')
        """);
    assertStillMirrored(index, "SELECT id FROM t ORDER BY id");
    assertEquals(0, home.count("postgres_restarts"));
  }

  @Test
  void followsInsertsUpdatesAndDeletesInEveryIndex() throws Exception {
    app.run(
        "CREATE TABLE t (id bigint PRIMARY KEY, city text, price numeric(8, 2), open boolean)",
        "CREATE INDEX ON t (city, price)",
        "INSERT INTO t SELECT g, 'c' || g % 7, g * 1.5, g % 2 = 0 FROM generate_series(1, 500) g");
    startHome();
    assertMirrored("SELECT * FROM t ORDER BY id");
    assertEquals(2, home.catalog().requireTable("t").indexes().size());
    int index = indexOf("t");
    app.run(
        "INSERT INTO t VALUES (0, 'ünï', NULL, NULL)",
        "UPDATE t SET city = 'c1' WHERE id % 5 = 0 AND id > 0",
        "UPDATE t SET id = id + 1000 WHERE id < 50",
        "DELETE FROM t WHERE id BETWEEN 100 AND 200",
        "BEGIN; INSERT INTO t VALUES (2000, 'c1', 1, true); DELETE FROM t WHERE id = 2000; COMMIT");
    assertStillMirrored(index, "SELECT * FROM t ORDER BY id");
    for (int city = 0; city < 7; city++) {
      assertStillMirrored(index, "SELECT * FROM t WHERE city = 'c" + city + "' ORDER BY id");
    }
  }

  @Test
  void aTokenBetweenTwoSealsStandsForTheLaterOne() throws Exception {
    serveSmallTable();
    for (int i = 0; i < 50; i++) {
      app.run("SET synchronous_commit = off", "UPDATE t SET n = " + i);
      long token = home.catalog().origin().token(app.position());
      assertTrue(home.prove() >= token);
      assertEquals(i + ";" + i + ";" + i, home.selectAt(token, "SELECT n FROM t"));
    }
  }

  @Test
  void takesUnchangedLargeValuesFromTheOldRow() throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int, body text)",
        "INSERT INTO t SELECT g, 0, g || " + LARGE + " FROM generate_series(1, 3) g",
        "CREATE TABLE long_key (id text PRIMARY KEY, n int)",
        "ALTER TABLE long_key ALTER id SET STORAGE EXTERNAL",
        "INSERT INTO long_key VALUES (repeat('k', 2500), 0)");
    startHome();
    assertMirrored("SELECT * FROM t, long_key ORDER BY 1");
    int index = indexOf("t");
    int keyIndex = indexOf("long_key");
    app.run(
        "UPDATE t SET n = 1",
        "BEGIN; UPDATE t SET id = 7 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; COMMIT",
        "UPDATE long_key SET n = 5");
    assertStillMirrored(index, "SELECT * FROM t ORDER BY id");
    assertStillMirrored(keyIndex, "SELECT * FROM long_key");
  }

  @Test
  void anUpdateBesideLongValuesNeitherStoresNorLogsThem() throws Exception {
    String all = "SELECT * FROM t ORDER BY id";
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int, a text, b text)",
        "CREATE INDEX ON t (n)",
        "INSERT INTO t SELECT g, 0, g || %1$s, -g || %1$s FROM generate_series(1, 9) g"
            .formatted(LARGE));
    startHome();
    assertMirrored(all);
    int index = indexOf("t");
    long startTs = home.prove();
    app.run("UPDATE t SET n = id");
    long countedTs = home.prove();
    String counted = app.select(all);
    Frame log = home.ask((database, reply) -> database.readLog(startTs, 1 << 20, reply));
    assertTrue(log.closedTs() >= countedTs && log.encoded().length < 2_000);
    for (String change :
        List.of(
            "UPDATE t SET a = 'new' || a WHERE id = 1; UPDATE t SET n = 10 WHERE id = 1",
            "UPDATE t SET n = 11 WHERE id = 2; UPDATE t SET b = NULL WHERE id = 2",
            "UPDATE t SET n = 12 WHERE id = 3; UPDATE t SET id = 30 WHERE id = 3",
            "DELETE FROM t WHERE id = 4; UPDATE t SET id = 4 WHERE id = 5",
            "ALTER TABLE t DROP a, ADD m int DEFAULT 1; UPDATE t SET n = -n WHERE id > 6",
            "UPDATE t SET n = 2 * n")) {
      app.run(change);
      assertStillMirrored(index, all);
      assertStillMirrored(index, "SELECT * FROM t WHERE n > -100 ORDER BY n");
    }
    assertEquals(counted, home.selectAt(countedTs, all));
  }

  @Test
  void followsPartitionsWhoseColumnsAreInAnotherOrder() throws Exception {
    app.run(
        "CREATE TABLE t (id int, note text, n int, PRIMARY KEY (id)) PARTITION BY RANGE (id)",
        "CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100) PARTITION BY HASH (id)",
        "CREATE TABLE low0 PARTITION OF low FOR VALUES WITH (MODULUS 2, REMAINDER 0)",
        "CREATE TABLE low1 PARTITION OF low FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
        "CREATE TABLE high (gone int, n int, note text, id int NOT NULL)",
        "ALTER TABLE high DROP gone",
        "ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (100) TO (1000)",
        "INSERT INTO t SELECT g, 'x' || g, -g FROM generate_series(90, 110) g");
    startHome();
    String all = "SELECT * FROM t ORDER BY id";
    assertMirrored(all);
    int index = indexOf("t");
    app.run("UPDATE t SET id = id + 100 WHERE id < 95", "UPDATE high SET note = 'y'");
    assertStillMirrored(index, all);
    for (String silent :
        List.of(
            "TRUNCATE low0",
            "ALTER TABLE t DETACH PARTITION high",
            "ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (100) TO (1000)",
            "DROP TABLE low1")) {
      app.run(silent);
      assertMirrored(all);
    }
  }

  @Test
  void aUniqueIndexServesAsAKey() throws Exception {
    app.run(
        "CREATE TABLE t (a int NOT NULL, b text NOT NULL, n int, UNIQUE (b, a))",
        "CREATE TABLE whole (a int NOT NULL UNIQUE, n int)",
        "ALTER TABLE whole REPLICA IDENTITY FULL",
        "INSERT INTO t VALUES (1, 'x', 0), (2, 'x', 0)",
        "INSERT INTO whole VALUES (1, 0), (2, 0)");
    setUp("t");
    startHome();
    String all = "SELECT * FROM t, whole ORDER BY 1, 4";
    assertMirrored(all);
    int index = indexOf("t");
    app.run("UPDATE t SET a = a + 10", "DELETE FROM t WHERE a = 11", "UPDATE whole SET a = -a");
    assertStillMirrored(index, all);

    app.run("ALTER TABLE t DROP CONSTRAINT t_b_a_key, ADD PRIMARY KEY (a)");
    assertMirrored(all);
    app.run("UPDATE t SET n = 3");
    assertMirrored(all);
  }

  @Test
  void aValueThatCannotBeHeldSuspendsOnlyItsTable() throws Exception {
    app.run("CREATE TABLE odd (id int PRIMARY KEY, body text)");
    serveSmallTable();
    assertMirrored("SELECT * FROM odd");
    int index = indexOf("t");
    app.run("BEGIN; INSERT INTO odd VALUES (1, repeat('x', 9000000)); UPDATE t SET n = 0; COMMIT");
    assertNull(home.select("SELECT id FROM odd"));
    awaitPassedThrough("odd", "larger than");
    assertStillMirrored(index, "SELECT * FROM t ORDER BY id");
    app.run("UPDATE odd SET body = 'small'");
    assertMirrored("SELECT * FROM odd");
  }

  @Test
  void aStreamedTransactionShowsOnlyWhatItCommits() throws Exception {
    serveSmallTable();
    int index = indexOf("t");
    String summary = "SELECT count(*), sum(n), max(id) FROM t";
    String insert = "INSERT INTO t SELECT g, g FROM generate_series(%d, %d) g";
    Client aborted = connect("app");
    Client large = connect("app");
    aborted.run("BEGIN", insert.formatted(500_000, 550_000));
    large.run(
        "BEGIN",
        insert.formatted(10, 250_000),
        "SAVEPOINT s",
        "UPDATE t SET n = 0 WHERE id < 50000 AND id > 3");
    app.run("UPDATE t SET n = 7 WHERE id = 1");
    assertStillMirrored(index, summary);
    aborted.run("ROLLBACK");
    large.run("ROLLBACK TO s", "DELETE FROM t WHERE id = 2", "COMMIT");
    assertStillMirrored(index, summary);
    app.run("UPDATE t SET n = 1 WHERE id % 1000 = 0");
    assertStillMirrored(index, summary);
  }

  @Test
  void aHugeTransactionIsShedAndItsTableCopiedAgain() throws Exception {
    makeSmallTable();
    app.run("CREATE TABLE big AS SELECT g id, 0 n FROM generate_series(1, 60000) g");
    app.run("ALTER TABLE big ADD PRIMARY KEY (id)");
    startHome(
        1,
        new MirrorSettings(
            url(), TableFilter.ALL, new StreamLimits(5_000, 64 << 20, Long.MAX_VALUE)));
    assertMirrored("SELECT count(*) FROM big, t");
    int index = indexOf("t");
    Client large = connect("app");
    large.run("BEGIN", "UPDATE big SET n = 1", "UPDATE t SET n = 0");
    Wait.until("the table to be unpublished", () -> published().equals("t"));
    large.run("UPDATE big SET n = 2 WHERE id < 10", "COMMIT");
    assertStillMirrored(index, "SELECT * FROM t ORDER BY id");
    assertMirrored("SELECT sum(n) FROM big");
  }

  @Test
  void mirrorsOnlyWhatIsIncludedInAnySchema() throws Exception {
    makeSmallTable();
    app.run(
        "CREATE SCHEMA \"Sa les\"",
        "CREATE TABLE \"Sa les\".t (\"o\"\"d?d\" int PRIMARY KEY)",
        "CREATE TABLE \"Sa les\".audit (id int PRIMARY KEY)",
        "CREATE TABLE other (id int PRIMARY KEY)",
        "INSERT INTO \"Sa les\".t VALUES (5)");
    TableFilter filter = new TableFilter(List.of("t", "Sa les.*"), List.of("aud*"));
    startHome(1, new MirrorSettings(url(), filter, LIMITS));
    Wait.until("both tables", () -> home.status().count(MirrorStatus.State.SERVED) == 2);
    assertMirrored("SELECT * FROM t ORDER BY id");
    awaitPassedThrough("other", "excluded");
    assertEquals("t;t", published());
    assertEquals(4, home.count("postgres_copied_rows"));
  }
}
