package tidemark.builtin.database;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.builtin.database.Sql.part;
import static tidemark.builtin.database.Sql.state;
import static tidemark.builtin.database.Sql.step;
import static tidemark.builtin.database.Sql.whole;
import static tidemark.origin.Write.Ending.COMMIT;
import static tidemark.origin.Write.Ending.STAY_OPEN;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.builtin.database.commit.Turns;
import tidemark.core.Keys;
import tidemark.core.Scheduler;
import tidemark.log.BulkChange;
import tidemark.log.LogRecord;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.results.Fill;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.StoreLimits;

class BulkCommitsTest {
  private static final int ROWS = 10_000;

  private final SimulatedReplicas db =
      new SimulatedReplicas(
          2, 2, new StoreLimits(600, 2_000, 8_192, 8 << 20, 60_000_000, 64 << 20));
  private final List<LogRecord> log = new ArrayList<>();

  @BeforeEach
  void load() {
    db.run("CREATE TABLE t (id int PRIMARY KEY, n int, code int)");
    assertEquals("ok", state(db.write(whole(rows(IntStream.range(0, ROWS))))));
    db.world.runFor(Scheduler.SECONDS);
    db.database().follow(frame -> log.addAll(frame.records()));
    db.workerNanos = 50 * Scheduler.MILLIS;
  }

  private static Write.Step rows(IntStream ids) {
    return Sql.copy(
        "INSERT INTO t VALUES ($1, 0, $2)", ids.mapToObj(id -> new Object[] {id, id}).toList());
  }

  /** Increments rows, one at a time, until the answer comes. Gives each one's wait. */
  private List<Long> raceWith(Answer<WriteOutcome> large) {
    List<Long> waitsNanos = new ArrayList<>();
    for (int i = 0; !large.isDone(); i++) {
      assertTrue(i < 5_000, "the large statement starved");
      long startNanos = db.world.nowNanos();
      db.run("UPDATE t SET n = n + 1 WHERE id = $1", i * 37 % ROWS);
      waitsNanos.add(db.world.nowNanos() - startNanos);
    }
    assertEquals("ok", state(large.value));
    return waitsNanos;
  }

  @Test
  void aRewriteNeitherStartsAgainNorDelaysSmallWritesToItsRows() {
    List<Long> waitsNanos = raceWith(db.send(whole(step("UPDATE t SET n = n + 1000"))));
    assertTrue(waitsNanos.size() > 20, waitsNanos::toString);
    assertTrue(Collections.max(waitsNanos) < 3 * Scheduler.MILLIS, waitsNanos::toString);
    assertEquals(
        String.valueOf(1000L * ROWS + waitsNanos.size()), db.select("SELECT sum(n) FROM t"));
    assertEquals(0, db.leader.metrics.value("tidemark_db_retries_total"));
    assertNotNull(onlyBulkChange().statement());
  }

  @Test
  void rewritesOfTheSameRowsTakeTurnsAndOnlyTheyWait() {
    List<Answer<WriteOutcome>> rewrites = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      rewrites.add(db.send(whole(step("UPDATE t SET n = n + 1 WHERE id < 2500"))));
    }
    db.world.runFor(2 * db.workerNanos);
    long elsewhere = db.run("UPDATE t SET n = n + 1 WHERE id >= 2500");
    rewrites.forEach(rewrite -> assertEquals("ok", state(db.await(rewrite).value)));
    assertTrue(rewrites.stream().filter(rewrite -> rewrite.value.label() > elsewhere).count() >= 2);
    assertEquals("132500", db.select("SELECT sum(n) FROM t"));
    assertEquals(0, db.leader.metrics.value("tidemark_db_retries_total"));
  }

  @Test
  void aStatementThatChangesFewOfTheRowsDoesNotWaitItsTurn() {
    List<Answer<WriteOutcome>> rewrites = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      rewrites.add(db.send(whole(step("UPDATE t SET n = n + 1"))));
    }
    db.world.runFor(2 * db.workerNanos);
    long few = db.run("UPDATE t SET n = n + 1 WHERE code % 10 = 0");
    rewrites.forEach(rewrite -> assertEquals("ok", state(db.await(rewrite).value)));
    assertTrue(rewrites.stream().filter(rewrite -> rewrite.value.label() > few).count() >= 6);
    assertEquals("121000", db.select("SELECT sum(n) FROM t"));
  }

  @Test
  void rewritesBeyondThoseThatMayWaitAreRefusedWhole() {
    List<Answer<WriteOutcome>> rewrites = new ArrayList<>();
    for (int i = 0; i < Turns.MAX_WAITING + 10; i++) {
      rewrites.add(db.send(whole(step("UPDATE t SET n = n + 1 WHERE id < 2500"))));
    }
    Map<String, Long> states =
        rewrites.stream()
            .collect(groupingBy(rewrite -> state(db.await(rewrite).value), counting()));
    assertEquals(Set.of("ok", "53000"), states.keySet());
    assertTrue(states.get("ok") > Turns.MAX_WAITING);
    assertEquals(String.valueOf(2500 * states.get("ok")), db.select("SELECT sum(n) FROM t"));
  }

  @Test
  void aRewriteThatFailsOnALateRowChangesNothing() {
    assertEquals("22012", state(db.write(whole(step("UPDATE t SET n = 1 + 1 / (9999 - id)")))));
    assertEquals("0", db.select("SELECT sum(n) FROM t"));
  }

  @Test
  void aRewriteBeyondTheLimitIsRefusedWhole() {
    db.run("ALTER TABLE t ADD COLUMN note text");
    assertEquals(
        "54000", state(db.write(whole(step("UPDATE t SET note = $1", "x".repeat(1_000))))));
    assertEquals("0", db.select("SELECT count(note) FROM t"));
  }

  @Test
  void aRewriteBetweenBeginAndCommitWinsUnlessItsCountWouldChange() {
    UUID first = new UUID(1, 1);
    db.write(part(first, 0, STAY_OPEN, step("UPDATE t SET n = n + 1000")));
    int increments = raceWith(db.send(part(first, 1, COMMIT))).size();
    assertEquals(String.valueOf(1000L * ROWS + increments), db.select("SELECT sum(n) FROM t"));
    UUID second = new UUID(2, 2);
    db.write(part(second, 0, STAY_OPEN, step("UPDATE t SET n = 0")));
    db.run("DELETE FROM t WHERE id = 1");
    assertEquals("40001", state(db.write(part(second, 1, COMMIT))));
  }

  @Test
  void anyOtherStatementWinsByItsSecondRun() {
    int increments =
        raceWith(db.send(whole(step("UPDATE t SET n = n + 1000 RETURNING id")))).size();
    assertEquals(String.valueOf(1000L * ROWS + increments), db.select("SELECT sum(n) FROM t"));
    assertEquals(1, db.leader.metrics.value("tidemark_db_retries_total"));
  }

  @Test
  void anIndexBuildLosesNoConcurrentWrite() {
    int increments = raceWith(db.send(whole(step("CREATE INDEX by_n ON t (n)")))).size();
    assertEquals(String.valueOf(increments), db.select("SELECT count(*) FROM t WHERE n = 1"));
    assertEquals(
        String.valueOf(ROWS - increments), db.select("SELECT count(*) FROM t WHERE n = 0"));
  }

  @Test
  void aUniqueIndexIsCheckedAndNullsDiffer() {
    db.run("UPDATE t SET code = 5 WHERE id = 9000");
    assertEquals("23505", state(db.write(whole(step("CREATE UNIQUE INDEX by_code ON t (code)")))));
    db.run("UPDATE t SET code = NULL WHERE code = 5");
    db.run("CREATE UNIQUE INDEX by_code ON t (code)");
    assertEquals("23505", state(db.write(whole(step("UPDATE t SET code = 6 WHERE id = 5")))));
  }

  @Test
  void interleavedLoadsConflictOnlyOnEqualKeys() {
    UUID even = new UUID(1, 1);
    UUID odd = new UUID(2, 2);
    UUID clashing = new UUID(3, 3);
    db.write(part(even, 0, STAY_OPEN, rows(IntStream.range(ROWS, ROWS + 3_000).map(i -> 2 * i))));
    db.write(
        part(odd, 0, STAY_OPEN, rows(IntStream.range(ROWS, ROWS + 3_000).map(i -> 2 * i + 1))));
    db.write(part(clashing, 0, STAY_OPEN, rows(IntStream.rangeClosed(ROWS, 2 * ROWS))));
    assertEquals("ok", state(db.write(part(even, 1, COMMIT))));
    assertEquals("ok", state(db.write(part(odd, 1, COMMIT))));
    assertEquals("40001", state(db.write(part(clashing, 1, COMMIT))));
    assertEquals("16000", db.select("SELECT count(*) FROM t"));
  }

  @Test
  void aLoadFindsALoneDuplicateInStorageOrAmongItsOwnRows() {
    db.run("CREATE UNIQUE INDEX by_code ON t (code)");
    db.run("INSERT INTO t VALUES (12000, 0, -1), (-1, 0, 15000)");
    assertEquals("23505", state(db.write(whole(rows(IntStream.rangeClosed(ROWS, 12_000))))));
    assertEquals("23505", state(db.write(whole(rows(IntStream.range(12_001, 16_000))))));
    assertEquals(
        "23505",
        state(db.write(whole(rows(IntStream.range(0, 2_001).map(i -> 20_000 + i % 2_000))))));
    assertEquals("ok", state(db.write(whole(rows(IntStream.range(12_001, 15_000))))));
  }

  @Test
  void rangesLeaveOutTheGapAndTwoStatementsAreNotReplayable() {
    db.write(
        whole(
            step("UPDATE t SET n = 1 WHERE id < 1500"),
            step("UPDATE t SET n = 1 WHERE id >= 8500")));
    BulkChange bulk = onlyBulkChange();
    assertNull(bulk.statement());
    assertEquals(List.of(), bulk.reorderedIndexes());
    assertEquals(Table.bit(1), bulk.changedColumns());
    for (long id = 0; id < ROWS; id++) {
      byte[] key = Keys.of(id);
      assertEquals(
          id < 1500 || id >= 8500, bulk.ranges().stream().anyMatch(range -> range.contains(key)));
    }
  }

  @Test
  void aCrashWhileFoldingKeepsTheCommitAndWhatReplacedItsRows() {
    db.folderNanos = 40 * Scheduler.MILLIS;
    db.run("UPDATE t SET n = 1");
    db.run("UPDATE t SET n = 100 WHERE id = 9999");
    db.run("DELETE FROM t WHERE id = 9998");
    assertEquals(1, db.leader.metrics.value("tidemark_db_unfolded_runs"));
    db.leader.flush();
    db.leader.crash();
    db.settle();
    assertEquals("9999,10098", db.select("SELECT count(*), sum(n) FROM t"));
    db.world.runFor(3 * Scheduler.SECONDS);
    assertEquals(0, db.leader.metrics.value("tidemark_db_unfolded_runs"));
    assertEquals("9999,10098", db.select("SELECT count(*), sum(n) FROM t"));
  }

  @Test
  void aTransactionBeyondTheLimitIsRefusedWhole() {
    assertEquals("54000", state(db.write(whole(rows(IntStream.range(ROWS, 40 * ROWS))))));
    assertEquals("ok", state(db.write(whole(rows(IntStream.range(ROWS, 3 * ROWS))))));
  }

  @Test
  void pinnedReadsSeeEachSideOfABulkCommitUntilForgotten() {
    long first = db.run("UPDATE t SET n = 1 WHERE id = 1");
    long second = db.run("UPDATE t SET n = 2 WHERE id = 1");
    long bulk = db.run("UPDATE t SET n = n + 1");
    long last = db.run("DELETE FROM t WHERE id = 1");
    db.run("DROP TABLE t");
    String sum = "SELECT sum(n) FROM t";
    assertEquals("0", db.selectAt(first - 1, sum));
    assertEquals("1", db.selectAt(second - 1, sum));
    assertEquals("2", db.selectAt(bulk - 1, sum));
    assertEquals("10002", db.selectAt(bulk, sum));
    assertEquals("9999", db.selectAt(last, sum));
    db.world.runFor(31 * Scheduler.SECONDS);
    assertEquals(
        "40001",
        db.<Fill>await(reply -> db.database().read(Sql.call(sum), last, reply)).error.state());
  }

  private BulkChange onlyBulkChange() {
    List<LogRecord> bulks = log.stream().filter(BulkChange.class::isInstance).toList();
    assertEquals(1, bulks.size());
    return (BulkChange) bulks.getFirst();
  }
}
