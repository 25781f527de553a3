package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tidemark.sql.catalog.Index;

/** A table keeps its rows through changes of its definition, and they are still right. */
class AlterationsTest extends MirrorTest {
  private static final String ALL = "SELECT * FROM t ORDER BY id";

  /** The very next read is served, and rightly, and no row has been copied. */
  private void assertUnnoticed(String... statements) throws Exception {
    long copied = home.count("postgres_copied_rows");
    app.run(statements);
    assertEquals(app.select(ALL), home.select(ALL), statements[0]);
    assertEquals(copied, home.count("postgres_copied_rows"), statements[0]);
  }

  /** All of them fall within one seal. */
  private void whileStopped(String... statements) throws Exception {
    home.stop("db-1");
    app.run(statements);
    home.start("db-1");
  }

  @Test
  void harmlessChangesCopyNothing() throws Exception {
    administer("DO $$BEGIN CREATE ROLE heir; GRANT heir TO app; EXCEPTION WHEN others THEN END$$");
    app.run("CREATE TYPE mood AS ENUM ('sad', 'glad')", "GRANT CREATE ON SCHEMA public TO heir");
    serveSmallTable();
    int index = indexOf("t");
    for (String change :
        List.of(
            "ALTER TABLE t ADD note varchar(5)",
            "ALTER TABLE t ADD m int NOT NULL DEFAULT 4; UPDATE t SET m = 5 WHERE id = 1",
            "UPDATE t SET n = 0 WHERE id = 2; ALTER TABLE t ADD price numeric DEFAULT 1.50",
            "ALTER TABLE t ALTER m SET DEFAULT 6; INSERT INTO t VALUES (4)",
            "ALTER TABLE t ALTER note TYPE varchar(9); UPDATE t SET note = '123456789' WHERE id = 1",
            "ALTER TABLE t ALTER note TYPE text; UPDATE t SET note = '1234567890' WHERE id = 4",
            "ALTER TABLE t ADD feeling mood DEFAULT 'sad'",
            "ALTER TYPE mood ADD VALUE 'calm' BEFORE 'glad'",
            "UPDATE t SET feeling = 'calm' WHERE id = 1",
            "UPDATE t SET n = 1 WHERE id = 1; ALTER TABLE t DROP n, ADD n text DEFAULT 'new';"
                + " UPDATE t SET n = 'newer' WHERE id = 2",
            "ALTER TABLE t RENAME n TO old; ALTER TABLE t ADD n int; INSERT INTO t (id) VALUES (5)",
            "ALTER TABLE t DROP m, DROP price; DELETE FROM t WHERE id = 4",
            "ALTER TABLE t OWNER TO heir")) {
      assertUnnoticed(change);
    }
    whileStopped("ALTER TABLE t ADD last int DEFAULT 7", "UPDATE t SET last = 8 WHERE id = 1");
    assertUnnoticed("UPDATE t SET n = 3 WHERE id = 3");
    assertEquals(index, indexOf("t"));
  }

  @Test
  void aNewFileAloneChangesNothing() throws Exception {
    serveSmallTable();
    assertUnnoticed("VACUUM FULL t", "UPDATE t SET n = 0 WHERE id = 1");
    assertUnnoticed("CLUSTER t USING t_pkey");

    assertUnnoticed("ALTER TABLE t ADD k int DEFAULT 5");
    awaitHorizon();
    assertUnnoticed("VACUUM FULL t");
  }

  @Test
  void aTimestampGainsAZoneAsItDoesInPostgres() throws Exception {
    String all = "SELECT id, extract(epoch FROM made)::int8 FROM t ORDER BY made, id";
    serveSmallTable();
    app.run("ALTER TABLE t ADD made timestamp DEFAULT '2020-01-01'", "CREATE INDEX ON t (made)");
    app.run("UPDATE t SET made = '2021-06-01 12:00' WHERE id = 1");
    assertMirrored(all);
    int index = indexOf("t");

    app.run(
        "SET TimeZone = 'UTC'; UPDATE t SET n = 1; ALTER TABLE t ALTER made TYPE timestamptz;"
            + " INSERT INTO t VALUES (4, 4, '2019-01-01 00:00+05')");
    assertEquals(app.select(all), home.select(all));

    awaitHorizon();
    app.run("SET TimeZone = 'Asia/Tokyo'; ALTER TABLE t ALTER made TYPE timestamp");
    assertMirrored(all);
    assertEquals(index, indexOf("t"));
  }

  @Test
  void whatOnlyLooksHarmlessIsPutRightUnderTheSameIndex() throws Exception {
    app.run("CREATE TYPE mood AS ENUM ('sad', 'glad')");
    serveSmallTable();
    int index = indexOf("t");
    for (String change :
        List.of(
            "ALTER TABLE t RENAME n TO m; UPDATE t SET m = 1 WHERE id = 1;"
                + " ALTER TABLE t DROP m, ADD m int DEFAULT 2; UPDATE t SET m = 3 WHERE id = 2",
            "ALTER TABLE t ADD chance int DEFAULT random() * 1000",
            "ALTER TABLE t ADD k int DEFAULT 5; CLUSTER t USING t_pkey",
            "ALTER TABLE t ALTER m TYPE bigint USING m + 1",
            "ALTER TABLE t ADD feeling mood DEFAULT 'sad'; UPDATE t SET feeling = 'glad' WHERE id = 1;"
                + " ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'",
            "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'")) {
      awaitHorizon();
      app.run(change);
      assertMirrored(ALL);
    }
    whileStopped(
        "ALTER TYPE mood ADD VALUE 'x'",
        "UPDATE t SET feeling = 'x' WHERE id = 2",
        "ALTER TYPE mood RENAME VALUE 'x' TO 'y'",
        "ALTER TYPE mood ADD VALUE 'x'");
    assertMirrored(ALL);
    assertEquals(index, indexOf("t"));
    assertEquals(0, home.count("postgres_wrong_rows"));
  }

  @Test
  void anIndexIsBuiltFromTheStoredRowsWhileTheyChange() throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT g, g FROM generate_series(1, 30000) g");
    startHome();
    assertMirrored("SELECT count(*) FROM t");
    int index = indexOf("t");
    long copied = home.count("postgres_copied_rows");
    AtomicBoolean isOver = new AtomicBoolean();
    Client writer = connect("app");
    CompletableFuture<Void> writing =
        inBackground(
            () -> {
              for (int i = 0; !isOver.get(); i++) {
                writer.run("UPDATE t SET n = n + 1 WHERE id % 1000 = " + i % 1000);
              }
              return null;
            });
    app.run("ALTER TABLE t ADD m int DEFAULT 7; CREATE INDEX by_m ON t (m, n)");
    Wait.until("the index", () -> home.catalog().requireTable("t").indexes().size() == 2);
    isOver.set(true);
    writing.join();
    assertStillMirrored(index, "SELECT id, n FROM t WHERE m = 7 AND n > 0 ORDER BY n, id");
    assertUnnoticed("DROP INDEX by_m");
    assertEquals(1, home.catalog().requireTable("t").indexes().size());
    assertEquals(copied, home.count("postgres_copied_rows"));
  }

  @Test
  void aTruncatedTableIsServedAtOnce() throws Exception {
    serveSmallTable();
    assertUnnoticed("INSERT INTO t VALUES (4, 4); TRUNCATE t; INSERT INTO t VALUES (2, 2)");
    assertUnnoticed("BEGIN; SAVEPOINT s; TRUNCATE t; ROLLBACK TO s; INSERT INTO t VALUES (3); END");
    assertUnnoticed("TRUNCATE t");
  }

  @Test
  void aNewPartitionIsServedFromTheStart() throws Exception {
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id)",
        "CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (0) TO (10)",
        "INSERT INTO t VALUES (1, 1)");
    startHome();
    assertMirrored(ALL);
    int index = indexOf("t");
    assertUnnoticed("CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (10) TO (20)");
    Wait.until("the partition to be published", () -> published().contains("t1"));
    assertUnnoticed("UPDATE t SET n = 2");
    assertUnnoticed("INSERT INTO t VALUES (11, 11)");
    app.run(
        "CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (20) TO (30); INSERT INTO t VALUES (21)");
    assertMirrored(ALL);
    assertEquals(index, indexOf("t"));
  }

  @Test
  void aPartitionsRowsGoAtOnceAndAreDeletedLater() throws Exception {
    app.run("CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id)");
    for (int i = 0; i < 4; i++) {
      app.run(
          "CREATE TABLE t%d PARTITION OF t FOR VALUES FROM (%d) TO (%d)"
              .formatted(i, 1_000 * i, 1_000 * (i + 1)));
    }
    app.run("CREATE INDEX ON t (n)", "INSERT INTO t SELECT g, g FROM generate_series(0, 3999) g");
    startHome();
    assertMirrored(ALL);
    int index = indexOf("t");
    assertUnnoticed("UPDATE t SET n = 0 WHERE id = 5; DROP TABLE t0");
    assertUnnoticed("TRUNCATE t1; INSERT INTO t VALUES (1999, 1999)");
    app.run("ALTER TABLE t DETACH PARTITION t2 CONCURRENTLY");
    assertStillMirrored(index, ALL);
    whileStopped();
    Wait.until("the purge", () -> home.catalog().requireTable("t").goneParts().isEmpty());
    assertStillMirrored(index, ALL);
    assertStillMirrored(index, "SELECT id FROM t WHERE n >= 0 ORDER BY n");
  }

  @Test
  void anIndexThatNobodyReadsIsBuiltOnlyOnceItIs() throws Exception {
    app.run(
        "CREATE TABLE t AS SELECT g id, g % 1000 a, g % 999 b FROM generate_series(1, 50001) g",
        "ALTER TABLE t ADD PRIMARY KEY (id); CREATE INDEX by_a ON t (a); CREATE INDEX by_b ON t (b)",
        "ANALYZE t",
        "SET enable_seqscan = off");
    readAndCount("SELECT count((SELECT a FROM t WHERE id = g)) FROM generate_series(1, 100000) g");
    readAndCount("SELECT count(*) FROM t WHERE a = 5");
    startHome();
    assertMirrored("SELECT * FROM t WHERE id = 1");
    int index = indexOf("t");
    assertEquals(List.of("t_pkey", "by_a"), indexes());
    app.run("UPDATE t SET b = 5 WHERE id < 10");
    readAndCount("SELECT count(*) FROM t WHERE b = 5");
    Wait.until("the index", () -> indexes().contains("by_b"));
    assertStillMirrored(index, "SELECT count(*), sum(id) FROM t WHERE b = 5");
  }

  private void readAndCount(String sql) throws Exception {
    app.run(sql, "SELECT pg_stat_force_next_flush()", "SELECT 1");
  }

  private List<String> indexes() {
    return home.catalog().requireTable("t").indexes().stream().map(Index::name).toList();
  }
}
