package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.log.BulkChange;
import tidemark.log.EarlyFrame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;

/** What the leader tells of commits while the sealer stands still. */
class EarlyFramesTest extends MirrorTest {
  private static final String WHOLE_TABLE = "the whole table";
  private static final String GAP = "a gap";

  private final List<EarlyFrame> frames = new CopyOnWriteArrayList<>();
  private CountDownLatch sealing;

  @BeforeEach
  void serveAndStopSealing() throws Exception {
    configure("autovacuum", "off");
    app.run(
        "CREATE TABLE t (id int PRIMARY KEY, queue int)",
        "CREATE TABLE unwritten (id int PRIMARY KEY)",
        "CREATE INDEX ON t (queue)",
        "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)");
    setUp();
    startHome();
    frames.clear();
    home.sendEarlyTo(
        new EarlyFrame.Outlet() {
          @Override
          public boolean isWanted() {
            return true;
          }

          @Override
          public void accept(EarlyFrame frame) {
            frames.add(frame);
          }
        });
    assertMirrored("SELECT * FROM unwritten");
    // The first seal serves the table, the next describes it, and the last has all that was missed.
    for (int round = 0; round < 3; round++) {
      app.run("UPDATE t SET queue = 3 WHERE id = 3");
      assertMirrored("SELECT * FROM t");
    }
    CountDownLatch resumed = new CountDownLatch(1);
    CountDownLatch stopped = new CountDownLatch(1);
    sealing = resumed;
    closing(resumed::countDown);
    home.beforeStreamCall =
        method -> {
          if (method.equals("poll")) {
            stopped.countDown();
            resumed.await();
          }
        };
    stopped.await();
  }

  /** Commits these statements together, and gives what was told of them. */
  private String told(String sql) throws SQLException {
    app.run("BEGIN", sql);
    int xid = (int) Long.parseLong(app.select("SELECT pg_current_xact_id()"));
    app.run("COMMIT");
    long position = app.position();
    // Its frame, or one after its gap, follows at once. The heartbeats have stopped too.
    app.run("SELECT pg_logical_emit_message(true, 'test', '')");
    long ts = position + home.intake.catalog().origin().walOffset();
    Wait.until("a later frame", () -> frames.getLast().frame().closedTs() > ts + 1);
    for (EarlyFrame frame : frames) {
      if (frame.commits().stream().anyMatch(commit -> commit.xid() == xid)) {
        return String.join(", ", frame.frame().records().stream().map(this::describe).toList());
      }
    }
    return GAP;
  }

  private String describe(LogRecord record) {
    if (!(record instanceof RowChange change)) {
      return WHOLE_TABLE;
    }
    RowChange.IndexKeys keys = change.keys().getLast();
    return queueOf(keys.oldKey()) + " to " + queueOf(keys.newKey());
  }

  private static String queueOf(byte[] key) {
    return key == null
        ? "none"
        : LongStream.range(0, 10)
            .filter(queue -> KeyRange.prefix(1, Keys.of(queue)).contains(key, 0, key.length))
            .mapToObj(Long::toString)
            .findAny()
            .orElseThrow();
  }

  @Test
  void eachChangeStartsFromWhereTheLastLeftItsRowSealedOrNot() throws Exception {
    assertEquals("1 to 5", told("UPDATE t SET queue = 5 WHERE id = 1"));
    assertEquals("5 to 1", told("UPDATE t SET queue = 1 WHERE id = 1"));
    assertEquals("1 to none, none to 1", told("UPDATE t SET id = 4 WHERE id = 1"));
    assertEquals("none to 6", told("INSERT INTO t VALUES (1, 6)"));
    assertEquals("1 to none", told("DELETE FROM t WHERE id = 4"));
    sealing.countDown();
    assertMirrored("SELECT * FROM t ORDER BY id");
    assertEquals("6 to 7", told("UPDATE t SET queue = 7 WHERE id = 1"));
  }

  @Test
  void afterALargeCommitOnlyRowsWrittenSinceAreKnownUntilItIsSealed() throws Exception {
    assertEquals("1 to 5", told("UPDATE t SET queue = 5 WHERE id = 1"));
    assertEquals(
        WHOLE_TABLE,
        told("INSERT INTO t SELECT n, 0 FROM generate_series(10, 999) n; UPDATE t SET queue = 8"));
    assertEquals(WHOLE_TABLE, told("UPDATE t SET queue = 6 WHERE id = 1"));
    assertEquals("6 to 7", told("UPDATE t SET queue = 7 WHERE id = 1"));
    sealing.countDown();
    assertMirrored("SELECT * FROM t ORDER BY id");
    assertEquals("8 to 9", told("UPDATE t SET queue = 9 WHERE id = 2"));
  }

  @Test
  void aLargeTransactionLeavesNoGapThoughItIsTheFirstToWriteItsTable() throws Exception {
    sealing.countDown();
    app.run("BEGIN", "INSERT INTO unwritten SELECT generate_series(1, 15000)");
    // A seal is answered just before its tables are described.
    home.prove();
    home.prove();
    assertEquals(WHOLE_TABLE, told("SELECT 1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT", "UPDATE t SET queue = 5 WHERE id = 1"})
  void noFrameReachesOverAChangeOfTheCatalog(String write) throws Exception {
    app.run("BEGIN", "GRANT SELECT ON t TO PUBLIC", write);
    long before = app.position() + home.intake.catalog().origin().walOffset();
    app.run("COMMIT");
    long after = app.position() + home.intake.catalog().origin().walOffset();
    app.run("UPDATE t SET queue = 6 WHERE id = 2");
    sealing.countDown();
    Wait.until("a later frame", () -> frames.getLast().frame().afterTs() > after);
    long reached = before;
    for (EarlyFrame each : frames) {
      if (each.frame().afterTs() <= reached + 1) {
        reached = Math.max(reached, each.frame().closedTs());
      }
    }
    assertTrue(reached < after, reached + " against " + after);
  }

  @Test
  void everyFrameCountsAsAChangeOfATableWhileAPartitionOfItIsUnpublished() throws Exception {
    sealing.countDown();
    app.run(
        "CREATE TABLE visit (day int PRIMARY KEY) PARTITION BY LIST (day)",
        "CREATE TABLE visit_1 PARTITION OF visit FOR VALUES IN (1)");
    assertMirrored("SELECT * FROM visit");
    // The lock keeps home from publishing it.
    connect("app")
        .run(
            "CREATE TABLE visit_2 PARTITION OF visit FOR VALUES IN (2); COMMIT; BEGIN; LOCK visit_2 IN SHARE UPDATE EXCLUSIVE MODE");
    long ts = app.position() + home.intake.catalog().origin().walOffset();
    Wait.until("a later frame", () -> frames.getLast().frame().afterTs() > ts);
    int index = indexOf("visit");
    assertTrue(
        frames.getLast().frame().records().stream()
            .anyMatch(
                record ->
                    record instanceof BulkChange all && all.reorderedIndexes().contains(index)));
  }
}
