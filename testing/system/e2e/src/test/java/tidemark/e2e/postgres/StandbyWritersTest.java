package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.e2e.postgres.RawClient.valuesIn;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.FreePorts;
import tidemark.testkit.KnownBug;
import tidemark.testkit.Postgres;

/**
 * A session that reads on the site's standby, and then writes, fails only if it missed a commit.
 */
class StandbyWritersTest {
  private static final String SEARCH =
      "to_tsvector('simple', n::text) @@ to_tsquery('simple', '0')";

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
            CREATE TABLE mirrored (id int PRIMARY KEY, n int);
            CREATE TABLE left_out (id int PRIMARY KEY, n int, spare int, obsolete int);
            INSERT INTO mirrored SELECT generate_series(1, 99), 0;
            INSERT INTO left_out TABLE mirrored;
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
  void itsOwnInsertIsNoCommitThatItsCountHasMissed() throws Exception {
    readOnStandby("SELECT count(*) FROM left_out");
    assertEquals("", value("INSERT INTO left_out VALUES (100, 0)"));
    assertEquals("", value("UPDATE left_out SET n = 1 WHERE id = 1"));
  }

  @Test
  void norAreTheRowsThatItHasNotFetched() throws Exception {
    Eventually.expect(
        "the standby to give the first row",
        () -> {
          client.exchange(
              RawClient.parse("", "SELECT * FROM left_out WHERE id > 50 ORDER BY id"),
              RawClient.bind("", ""),
              FramedMessage.execute("", 1),
              FramedMessage.SYNC);
          return source().equals("standby");
        });
    assertEquals("", value("UPDATE left_out SET n = 2 WHERE id = 51"));
  }

  @Test
  void norIsItsOwnMigration() throws Exception {
    readRows("count(spare)", 12);
    assertEquals("", value("ALTER TABLE left_out DROP spare"));
    assertEquals("", value("DELETE FROM left_out WHERE id = 98"));
  }

  @Test
  void aMigrationDoesNotLockOutTheCheckOfItsOwnCommit() throws Exception {
    readRows("id, n", 12);
    assertEquals("", value("BEGIN"));
    assertEquals("", value("ALTER TABLE left_out ALTER n SET DEFAULT 7"));
    assertEquals("", value("UPDATE left_out SET n = 3 WHERE id = 1"));
    assertEquals("", value("COMMIT"));
  }

  @Test
  void aColumnThatIsAddedLaterWasNotMissed() throws Exception {
    AtomicInteger columns = new AtomicInteger();
    // Any news of the catalog just after the read, even of statistics, leaves that unproved.
    Eventually.expect(
        "a write after a later migration",
        () -> {
          disconnect();
          connect();
          readRows("*", 1);
          awaitLogPastReads();
          fronted.direct(
              "ALTER TABLE left_out ADD later_%d int".formatted(columns.incrementAndGet()));
          catchUp();
          return value("UPDATE left_out SET n = 4 WHERE id = 1").isEmpty();
        });
  }

  @Test
  void butItHidesNoChangeThatWas() throws Exception {
    readMissing("UPDATE left_out SET n = n + 10 WHERE id = 1");
    awaitLogPastReads();
    fronted.direct("ALTER TABLE left_out ADD hiding int");
    catchUp();
    assertEquals("40001", value("UPDATE left_out SET n = 5 WHERE id = 1"));
  }

  @KnownBug(failsWith = "but was: <40001>")
  void anIncrementOfAPartitionsRowNeedsNoFreshRead() throws Exception {
    readMissing("SELECT n FROM part WHERE id = 1 AND random() < 2", "UPDATE part SET n = n + 10");
    assertEquals("", value("UPDATE part SET n = n + 1 WHERE id = 1"));
  }

  @ParameterizedTest
  @CsvSource({"part,part", "part,whole", "heir,elder", "elder,heir"})
  void norDoesAnotherNameOfTheSameRow(String read, String written) throws Exception {
    readMissing(
        "SELECT n FROM " + read + " WHERE id = 1 AND random() < 2",
        "UPDATE " + written + " SET n = n + 10");
    assertEquals("40001", value("UPDATE " + written + " SET n = 1 WHERE id = 1"));
  }

  @Test
  void aColumnThatWasAddedBeforeTheReadIsMissed() throws Exception {
    readMissing("ALTER TABLE left_out ADD missed_# int DEFAULT 1");
    awaitLogPastReads();
    assertEquals("40001", value("DELETE FROM left_out WHERE id = 1"));
  }

  @KnownBug(failsWith = "40001")
  void aColumnThatIsDroppedLaterWasNotMissed() throws Exception {
    fronted.direct("ALTER TABLE left_out ADD IF NOT EXISTS obsolete int");
    readRows("id, obsolete", 1);
    awaitLogPastReads();
    fronted.direct("ALTER TABLE left_out DROP obsolete");
    catchUp();
    assertEquals("", value("UPDATE left_out SET n = 6 WHERE id = 1"));
  }

  @Test
  void itsFirstWriteMayFollowDozensOfOldReads() throws Exception {
    readRows("id, n", 24);
    outliveReads();
    assertEquals("", value("UPDATE left_out SET n = 7 WHERE id = 99"));
  }

  @KnownBug(failsWith = "40001")
  void orAnyNumberOfThem() throws Exception {
    readRows("id, n", 70);
    outliveReads();
    assertEquals("", value("UPDATE left_out SET n = 8 WHERE id = 99"));
  }

  @Test
  void onceItHasWrittenItReadsUnmirroredTablesAtHome() throws Exception {
    String read = "SELECT n FROM left_out WHERE id = 2";
    value("SELECT pg_is_in_recovery()");
    readOnStandby(read);
    assertEquals("", value("INSERT INTO mirrored VALUES (100, 0)"));
    for (int i = 0; i < 5; i++) {
      readOnStandby("SELECT count(*) FROM mirrored WHERE random() < 2 AND " + SEARCH);
      assertEquals("0", value(read));
      assertEquals("postgres", source());
    }
    value("BEGIN READ ONLY");
    readOnStandby(read);
  }

  private void readRows(String columns, int rows) throws Exception {
    for (int id = 1; id <= rows; id++) {
      readOnStandby("SELECT %s FROM left_out WHERE id = %d".formatted(columns, id));
    }
  }

  /** On a busy machine, any one try may go home. */
  private void readOnStandby(String sql) throws Exception {
    Eventually.expect(
        "the standby to answer " + sql,
        () -> {
          value(sql);
          return source().equals("standby");
        });
  }

  /** A {@code #} in the change stands for the number of the try. */
  private void readMissing(String change) throws Exception {
    readMissing("SELECT * FROM left_out WHERE id = 1", change);
  }

  private void readMissing(String read, String change) throws Exception {
    AtomicInteger tries = new AtomicInteger();
    Eventually.expect(
        "a stale read from the standby",
        () -> {
          catchUp();
          readOnStandby("SELECT id FROM left_out WHERE id = 2");
          StandbyTest.run(standby, "SELECT pg_wal_replay_pause(), pg_sleep(0.1)");
          try {
            fronted.direct(change.replace("#", "" + tries.incrementAndGet()));
            return !value(read).equals(StandbyTest.run(fronted.server(), read));
          } finally {
            StandbyTest.run(standby, "SELECT pg_wal_replay_resume()");
          }
        });
  }

  /** For 5 s a session keeps any number of reads. */
  private void outliveReads() throws Exception {
    Thread.sleep(5_000);
    awaitLogPastReads();
  }

  /** A session looks at the log twice a second, and shows no sign of it. */
  private void awaitLogPastReads() throws Exception {
    catchUp();
    Thread.sleep(2_000);
    catchUp();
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
