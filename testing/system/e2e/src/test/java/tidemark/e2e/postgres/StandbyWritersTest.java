package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.valuesIn;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.FreePorts;
import tidemark.testkit.Postgres;

/**
 * A session that reads on the site's standby, and then writes, fails only if it missed a commit.
 */
class StandbyWritersTest {
  /** Sites can neither run a query with it nor keep the answer. */
  private static final String ONLY_THERE = " AND random() < 2";

  private static final String FIRST_ROW = "SELECT * FROM mirrored WHERE id = 1" + ONLY_THERE;

  private static Fronted fronted;
  private static Postgres standby;

  private RawClient client;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    int port = FreePorts.one();
    fronted =
        Fronted.start(
            dir,
            Postgres.versions().getLast(),
            "",
            2,
            8,
            """
            CREATE TABLE mirrored (id int PRIMARY KEY, n int, spare int, obsolete int);
            CREATE TABLE left_out (id int PRIMARY KEY, n int);
            INSERT INTO mirrored SELECT generate_series(1, 99), 0;
            INSERT INTO left_out SELECT id, n FROM mirrored;
            CREATE TABLE whole (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
            CREATE TABLE part PARTITION OF whole DEFAULT;
            CREATE TABLE elder (id int PRIMARY KEY, n int);
            CREATE TABLE heir (PRIMARY KEY (id)) INHERITS (elder);
            INSERT INTO whole VALUES (1, 0);
            INSERT INTO heir VALUES (1, 0)
            """,
            "--exclude=left_out",
            "--standby=eu=postgresql://app:secret@127.0.0.1:" + port + "/shop");
    fronted.trustEveryone();
    StandbyTest.configure(
        fronted.server(), "SET hot_standby_feedback = on", "SET autovacuum = off");
    standby = fronted.server().startStandby(port);
    fronted.awaitLocal("SELECT count(*) FROM mirrored");
  }

  @AfterAll
  static void stop() throws IOException {
    standby.close();
    fronted.close();
  }

  @BeforeEach
  void connect() throws Exception {
    client = new RawClient(fronted.port(Fronted.FAR), "app");
    catchUp();
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void aSessionsOwnInsertIsNoCommitThatItsCountHasMissed() throws Exception {
    readOnStandby("SELECT count(*) FROM mirrored WHERE true" + ONLY_THERE);
    assertEquals("", value("INSERT INTO mirrored VALUES (100, 0)"));
    assertEquals("", value("UPDATE mirrored SET n = 1 WHERE id = 100"));
  }

  @Test
  void theRowsThatASessionHasNotFetchedAreNotStale() throws Exception {
    Eventually.expect(
        "the standby to give the first row",
        () -> {
          client.exchange(
              RawClient.parse(
                  "", "SELECT * FROM mirrored WHERE id > 50" + ONLY_THERE + " ORDER BY id"),
              RawClient.bind("", ""),
              FramedMessage.execute("", 1),
              FramedMessage.SYNC);
          return source().equals("standby");
        });
    assertEquals("", value("UPDATE mirrored SET n = 2 WHERE id = 52"));
  }

  @Test
  void aSessionsOwnMigrationIsNoCommitThatItHasMissed() throws Exception {
    readRows("count(spare)", 12);
    assertEquals("", value("ALTER TABLE mirrored DROP spare"));
    assertEquals("", value("DELETE FROM mirrored WHERE id = 98"));
  }

  @Test
  void aMigrationDoesNotLockOutTheCheckOfItsOwnCommit() throws Exception {
    readRows("id, n", 12);
    assertEquals("", value("BEGIN"));
    assertEquals("", value("ALTER TABLE mirrored ALTER n SET DEFAULT 7"));
    assertEquals("", value("UPDATE mirrored SET n = 3 WHERE id = 1"));
    assertEquals("", value("COMMIT"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADD later int", "DROP obsolete"})
  void aLaterMigrationWasNotMissed(String change) throws Exception {
    readOnStandby(FIRST_ROW);
    fronted.closeReads();
    fronted.direct("ALTER TABLE mirrored " + change);
    catchUp();
    assertEquals(
        List.of("C UPDATE 1|", "Z I"), client.run("UPDATE mirrored SET n = 4 WHERE id = 1"));
  }

  @Test
  void aLaterMigrationHidesNoChangeThatWasMissed() throws Exception {
    assertTrue(readBehind(FIRST_ROW, "UPDATE mirrored SET n = n + 10 WHERE id = 1"));
    fronted.closeReads();
    fronted.direct("ALTER TABLE mirrored ADD hiding int");
    catchUp();
    assertEquals("40001", value("UPDATE mirrored SET n = 5 WHERE id = 1"));
  }

  @Test
  void aColumnThatWasAddedBeforeTheReadIsMissed() throws Exception {
    assertTrue(readBehind(FIRST_ROW, "ALTER TABLE mirrored ADD missed int DEFAULT 1"));
    assertEquals("40001", value("DELETE FROM mirrored WHERE id = 1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"part", "whole"})
  void anIncrementOfAPartitionsRowNeedsNoFreshRead(String table) throws Exception {
    var _ =
        readBehind(
            "SELECT n FROM " + table + " WHERE id = 1" + ONLY_THERE, "UPDATE part SET n = n + 10");
    assertEquals("", value("UPDATE " + table + " SET n = n + 1 WHERE id = 1"));
  }

  @ParameterizedTest
  @CsvSource({"part,part", "part,whole", "whole,part", "heir,elder", "elder,heir"})
  void aStaleRowCannotBeSavedUnderAnotherName(String read, String written) throws Exception {
    boolean isStale =
        readBehind(
            "SELECT n FROM " + read + " WHERE id = 1" + ONLY_THERE,
            "UPDATE " + written + " SET n = n + 10");
    assertEquals(isStale ? "40001" : "", value("UPDATE " + written + " SET n = 1 WHERE id = 1"));
  }

  @Test
  void aWriteMayFollowAnyNumberOfReads() throws Exception {
    readRows("id, n", 70);
    assertEquals("", value("UPDATE mirrored SET n = 8 WHERE id = 1"));
  }

  @Test
  void onlyAReadOnlyTransactionReadsUnmirroredTablesOnTheStandby() throws Exception {
    String read = "SELECT n FROM left_out WHERE id = 2";
    assertFalse(readBehind(read, "UPDATE left_out SET n = n + 10"));
    assertEquals("", value("UPDATE left_out SET n = 11 WHERE id = 2"));
    value("BEGIN READ ONLY");
    readOnStandby(read);
  }

  private void readRows(String columns, int rows) throws Exception {
    for (int id = 1; id <= rows; id++) {
      readOnStandby("SELECT %s FROM mirrored WHERE id = %d%s".formatted(columns, id, ONLY_THERE));
    }
  }

  /** Reads go home until the standby has caught up with the last migration. */
  private void readOnStandby(String sql) throws Exception {
    Eventually.expect(
        "the standby to answer " + sql,
        () -> {
          value(sql);
          return source().equals("standby");
        });
  }

  /** Reads while the standby and the site lack a change, and gives whether the answer does too. */
  private boolean readBehind(String read, String change) throws Exception {
    try (Gate gate = fronted.gate()) {
      gate.releaseLog();
      readOnStandby("SELECT id FROM mirrored WHERE id = 2" + ONLY_THERE);
      StandbyTest.run(standby, "SELECT pg_wal_replay_pause()");
      try {
        Eventually.expect(
            "the standby to pause",
            () ->
                StandbyTest.run(standby, "SELECT pg_get_wal_replay_pause_state()")
                    .equals("paused"));
        gate.holdLog();
        fronted.direct(change);
        return !value(read).equals(StandbyTest.run(fronted.server(), read));
      } finally {
        StandbyTest.run(standby, "SELECT pg_wal_replay_resume()");
      }
    }
  }

  private void catchUp() throws Exception {
    assertEquals("", value("SET tidemark.token = '" + fronted.direct(StandbyTest.POSITION) + "'"));
  }

  private String value(String sql) throws IOException {
    return valuesIn(client.run(sql));
  }

  private String source() {
    return client.parameters.get("tidemark.source");
  }
}
