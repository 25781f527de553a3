package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.postgres.connect.Link;

/** Changes of which the stream says nothing. */
class SchemaChangesTest extends MirrorTest {
  private static final String ALL = "SELECT * FROM t ORDER BY id";

  @Test
  void noSilentChangeLeavesAnOldAnswer() throws Exception {
    app.run("CREATE TABLE u (id int PRIMARY KEY, n int)", "INSERT INTO u VALUES (9, 9)");
    serveSmallTable();
    for (String change :
        List.of(
            "ALTER TABLE t ALTER n TYPE int USING n + 1",
            "ALTER TABLE t ADD m int DEFAULT 4",
            "ALTER TABLE t DROP n; UPDATE t SET m = id",
            "ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u",
            "TRUNCATE t; INSERT INTO t VALUES (1, 1)",
            "ALTER PUBLICATION tidemark DROP TABLE t; UPDATE t SET n = 2;"
                + " ALTER PUBLICATION tidemark ADD TABLE t",
            "ALTER PUBLICATION tidemark SET (publish = 'insert'); UPDATE t SET n = 3",
            "ALTER PUBLICATION tidemark SET TABLE t WHERE (id > 5); UPDATE t SET n = 4",
            "DROP PUBLICATION tidemark; UPDATE t SET n = 5",
            "DROP TABLE t; CREATE TABLE t (id text PRIMARY KEY); INSERT INTO t VALUES ('a')")) {
      app.run(change);
      assertMirrored(ALL);
    }
  }

  @Test
  void changesThatLeaveTheRowsAloneCostNoCopy() throws Exception {
    serveSmallTable();
    app.run(
        "ALTER TABLE t RENAME n TO m",
        "UPDATE t SET m = 1",
        "ALTER TABLE t ALTER m SET DEFAULT 5",
        "CREATE TEMPORARY TABLE scratch (id int)",
        "VACUUM ANALYZE t");
    assertEquals(app.select("SELECT m FROM t"), home.awaitServed("SELECT m FROM t"));
    int index = indexOf("t");
    app.run(
        "BEGIN; ALTER TABLE t ADD extra int; UPDATE t SET m = 2, extra = 3; ALTER TABLE t DROP extra; COMMIT");
    assertStillMirrored(index, ALL);
    app.run("ALTER TABLE t RENAME TO renamed");
    assertNull(home.select(ALL));
    assertStillMirrored(index, "SELECT * FROM renamed ORDER BY id");
  }

  @Test
  void aTableStaysServedWhileItGainsAnIndex() throws Exception {
    serveSmallTable();
    app.run("CREATE INDEX ON t (n)");
    for (int i = 0; home.catalog().requireTable("t").indexes().size() < 2; i++) {
      app.run("UPDATE t SET n = " + i + " WHERE id = 1");
      assertEquals(app.select(ALL), home.select(ALL));
    }
    assertMirrored("SELECT id FROM t WHERE n >= 0 ORDER BY id");
  }

  @Test
  void publishingBetweenTwoInsertsLosesNeither() throws Exception {
    makeSmallTable();
    app.run(
        "CREATE TABLE u (id int PRIMARY KEY)",
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY");
    startHome();
    assertMirrored("SELECT * FROM u");
    awaitPassedThrough("t", "row-level security");
    home.stop("db-1");
    app.run("ALTER TABLE t DISABLE ROW LEVEL SECURITY");
    Client open = connect("app");
    open.run("BEGIN", "INSERT INTO t VALUES (4, 40)");
    home.start("db-1");
    Wait.until(
        "the copy to wait",
        () -> home.status().tables().getFirst().detail().contains("already writing"));
    open.run("INSERT INTO t VALUES (5, 50)");
    assertNull(home.select(ALL));
    open.run("COMMIT");
    assertMirrored(ALL);
    app.run("UPDATE t SET n = 0");
    assertMirrored(ALL);
  }

  @Test
  void anUnpublishingThatIsOpenOrRolledBackLeavesItsTableServed() throws Exception {
    serveSmallTable();
    int index = indexOf("t");
    Client open = connect("app");
    open.run("BEGIN", "ALTER PUBLICATION tidemark DROP TABLE t");
    app.run("CREATE SCHEMA prompts_a_reading", "UPDATE t SET n = 0");
    assertStillMirrored(index, ALL);
    open.run("ROLLBACK");
    app.run("DROP SCHEMA prompts_a_reading", "UPDATE t SET n = 1");
    assertStillMirrored(index, ALL);
  }

  @Test
  void aRewriteJustBeforeTheCopyStartsItAgain() throws Exception {
    serveSmallTable();
    home.stop("db-1");
    app.run("ALTER TABLE t ALTER n TYPE numeric");
    Client open = connect("app");
    open.run("BEGIN", "ALTER TABLE t ALTER n TYPE numeric USING -n");
    home.start("db-1");
    assertNull(home.select(ALL));
    open.run("COMMIT");
    assertMirrored(ALL);
  }

  @Test
  void aPolicyFailsACopyInsteadOfShorteningIt() throws Exception {
    serveSmallTable();
    app.run(
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        "CREATE POLICY few ON t USING (id = 1)");
    assertNull(home.select(ALL));
    try (Link link = Link.open(url())) {
      assertEquals(
          "42501",
          assertThrows(SQLException.class, () -> link.execute("COPY public.t TO STDOUT"))
              .getSQLState());
    }
  }

  @Test
  void tablesThatCannotBeFollowedAreNeverPublished() throws Exception {
    app.run(
        "CREATE TABLE keyless (n int)",
        "CREATE TABLE nullable (n int UNIQUE)",
        "CREATE TABLE deferred (n int PRIMARY KEY DEFERRABLE)",
        "CREATE UNLOGGED TABLE unlogged (n int PRIMARY KEY)",
        "CREATE TABLE parent (n int PRIMARY KEY)",
        "CREATE TABLE child () INHERITS (parent)",
        "CREATE TABLE computed (n int, m int GENERATED ALWAYS AS (n + 1) STORED); ALTER TABLE computed REPLICA IDENTITY FULL",
        "CREATE TABLE anonymous (n int PRIMARY KEY)",
        "ALTER TABLE anonymous REPLICA IDENTITY NOTHING");
    connect("tidemark")
        .run("CREATE TABLE foreign_owned (n int PRIMARY KEY)", "GRANT ALL ON foreign_owned TO app");
    serveSmallTable();
    assertEquals("t", published());
    Map<String, String> reasons =
        Map.of(
            "keyless", "no primary key",
            "nullable", "no primary key",
            "deferred", "no primary key",
            "unlogged", "unlogged",
            "parent", "inheritance",
            "child", "inheritance",
            "computed", "generated",
            "anonymous", "REPLICA IDENTITY",
            "foreign_owned", "not owned");
    for (Map.Entry<String, String> table : reasons.entrySet()) {
      awaitPassedThrough(table.getKey(), table.getValue());
      app.run(
          "INSERT INTO %1$s VALUES (1); UPDATE %1$s SET n = 2; DELETE FROM %1$s"
              .formatted(table.getKey()));
    }
  }

  @Test
  void aKeyedTableWithAGeneratedColumnAndFullIdentityTakesEveryWrite() throws Exception {
    app.run(
        "CREATE TABLE computed (n int PRIMARY KEY, m int GENERATED ALWAYS AS (n + 1) STORED)",
        "ALTER TABLE computed REPLICA IDENTITY FULL");
    serveSmallTable();
    app.run("INSERT INTO computed VALUES (1), (2)", "UPDATE computed SET n = 3 WHERE n = 1");
    if (leavesIdentitiesAlone()) {
      awaitPassedThrough("computed", "generated");
      assertEquals("t", published());
    } else {
      assertMirrored("SELECT n FROM computed ORDER BY n");
    }
    app.run("UPDATE computed SET n = n + 10", "DELETE FROM computed");
  }

  @Test
  void aKeyedTableWithAGeneratedColumnIsFollowedAndTakesEveryWrite() throws Exception {
    app.run("CREATE TABLE computed (m int GENERATED ALWAYS AS (n + 1) STORED, n int PRIMARY KEY)");
    serveSmallTable();
    for (String write :
        List.of(
            "INSERT INTO computed (n) VALUES (1)",
            "UPDATE computed SET n = 2",
            "DELETE FROM computed")) {
      assertMirrored("SELECT n FROM computed");
      app.run(write);
    }
    assertMirrored("SELECT n FROM computed");
  }

  @Test
  void aTableThatLosesItsKeyTakesUpdatesAgain() throws Exception {
    serveSmallTable();
    app.run("ALTER TABLE t DROP CONSTRAINT t_pkey");
    assertNull(home.select(ALL));
    Wait.until("the table to be unpublished", () -> published().isEmpty());
    app.run("UPDATE t SET n = 0", "ALTER TABLE t ADD PRIMARY KEY (id)");
    assertMirrored(ALL);
  }
}
