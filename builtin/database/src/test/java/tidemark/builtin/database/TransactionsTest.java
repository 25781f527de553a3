package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.builtin.database.Sql.part;
import static tidemark.builtin.database.Sql.state;
import static tidemark.builtin.database.Sql.step;
import static tidemark.builtin.database.Sql.whole;
import static tidemark.origin.Write.Ending.COMMIT;
import static tidemark.origin.Write.Ending.ROLL_BACK;
import static tidemark.origin.Write.Ending.STAY_OPEN;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.Scheduler;
import tidemark.core.SqlState;
import tidemark.log.Frame;
import tidemark.origin.Database;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.results.Fill;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.Shape;
import tidemark.sql.plan.Signature;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.StoreLimits;
import tidemark.testkit.KnownBug;

class TransactionsTest {
  private final SimulatedReplicas db = new SimulatedReplicas(1, 2, StoreLimits.DEFAULT);
  private final UUID id = new UUID(1, 1);

  @BeforeEach
  void createTable() {
    db.run("CREATE TABLE t (id int PRIMARY KEY, n int, note text)");
    db.run("INSERT INTO t VALUES (1, 0, 'a'), (2, 0, 'b')");
  }

  @Test
  void aHotRowNeverConflictsAndSharesBatches() {
    List<Frame> frames = new ArrayList<>();
    db.database().follow(frames::add);
    List<Answer<WriteOutcome>> answers =
        IntStream.range(0, 1_000)
            .mapToObj(_ -> db.send(whole(step("UPDATE t SET n = n + 1 WHERE id = 1"))))
            .toList();
    assertEquals(
        1_000, answers.stream().map(answer -> db.await(answer).value.label()).distinct().count());
    assertEquals("1000", db.select("SELECT n FROM t WHERE id = 1"));
    assertTrue(frames.size() < 5);
    assertEquals(1_002, db.leader.metrics.value("tidemark_db_commits_total"));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3 4 3 5, 2", "3 4 2, 2", "2 3, 0"})
  void aLoadThatFailsSaysInWhichRow(String ids, int failing) {
    List<Object[]> rows =
        Arrays.stream(ids.split(" ", -1)).map(key -> new Object[] {Long.valueOf(key)}).toList();
    WriteOutcome outcome =
        db.await(db.send(whole(Sql.copy("INSERT INTO t (id) VALUES ($1)", rows)))).value;
    ByteWriter sent = new ByteWriter();
    outcome.writeTo(sent);
    WriteOutcome received = WriteOutcome.readFrom(new ByteReader(sent.toBytes()));
    assertEquals("23505", state(received));
    assertEquals(OptionalInt.of(failing), received.error().argumentRow());
  }

  @Test
  void nothingShowsBeforeItIsDurable() {
    db.isLogStuck = true;
    long closedTs = db.database().closedTs();
    Answer<WriteOutcome> insert = db.send(whole(step("INSERT INTO t VALUES (3, 0, 'c')")));
    Answer<WriteOutcome> duplicate = db.send(whole(step("INSERT INTO t VALUES (3, 0, 'c')")));
    Answer<WriteOutcome> noChange = db.send(whole(step("DELETE FROM t WHERE id = 4")));
    Answer<Long> proof = new Answer<>();
    db.database().prove(proof);
    db.world.runFor(Scheduler.SECONDS);
    assertFalse(insert.isDone() || duplicate.isDone() || noChange.isDone() || proof.isDone());
    assertEquals("2", db.select("SELECT count(*) FROM t"));
    assertEquals(closedTs, db.database().closedTs());
    assertEquals(Database.UNAVAILABLE, db.await(insert).error.state());
    assertEquals(Database.UNAVAILABLE, db.await(proof).error.state());
  }

  @Test
  void aRepeatGetsTheFirstOutcomeAfterFailoverAndRestart() {
    Write increment = whole(step("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n"));
    Write failing = whole(step("INSERT INTO t VALUES (2, 0, 'again')"));
    long issuedTs = db.database().closedTs();
    long label =
        db.<WriteOutcome>get(reply -> db.database().write(increment, issuedTs, reply)).label();
    assertEquals("23505", state(db.get(reply -> db.database().write(failing, issuedTs, reply))));
    db.run("DELETE FROM t WHERE id = 2");
    db.members.getLast().flush();
    db.members.getLast().crash();
    db.elect(db.members.getLast());
    db.settle();
    WriteOutcome repeat = db.get(reply -> db.database().write(increment, issuedTs, reply));
    assertEquals(label, repeat.label());
    assertEquals("1", Sql.text(repeat.results().getFirst().rows()));
    assertEquals("23505", state(db.get(reply -> db.database().write(failing, issuedTs, reply))));
    assertEquals("1,1", db.select("SELECT id, n FROM t"));
  }

  @Test
  void aRepeatGetsTheFirstOutcomeAfterARestore() {
    Write increment = whole(step("UPDATE t SET n = n + 1 WHERE id = 1"));
    long issuedTs = db.database().closedTs();
    long label =
        db.<WriteOutcome>get(reply -> db.database().write(increment, issuedTs, reply)).label();
    db.restoreFrom(db.leader.storage);
    Write unrecorded = whole(step("DELETE FROM t"));
    assertEquals(
        "08007",
        db.<WriteOutcome>await(reply -> db.database().write(unrecorded, issuedTs, reply))
            .error
            .state());
    assertEquals(
        label,
        db.<WriteOutcome>get(reply -> db.database().write(increment, issuedTs, reply)).label());
    assertEquals("1", db.select("SELECT n FROM t WHERE id = 1"));
  }

  @Test
  void aClockThatJumpsAYearAndBackNeitherRepeatsAWriteNorStopsExpiry() {
    Write increment = whole(step("UPDATE t SET n = n + 1 WHERE id = 1"));
    long issuedTs = db.database().closedTs();
    db.<WriteOutcome>get(reply -> db.database().write(increment, issuedTs, reply));
    db.clockErrorMicros = 365L * 86_400_000_000L;
    db.settle();
    db.clockErrorMicros = 0;
    db.leader.crash();
    db.settle();
    Answer<WriteOutcome> repeat =
        db.await(reply -> db.database().write(increment, issuedTs, reply));
    assertEquals(SqlState.OUTCOME_UNKNOWN, repeat.error.state());
    long label = db.run("UPDATE t SET n = n + 10 WHERE id = 1");
    assertEquals("11", db.select("SELECT n FROM t WHERE id = 1"));
    db.world.runFor(8 * Scheduler.SECONDS);
    assertEquals(7, (db.database().closedTs() - label) / 1e6, 0.1);
  }

  @Test
  void aWriteThatArrivesAfterItsSiteHasGivenItUpDoesNotUndoTheNext() {
    Write late = whole(step("UPDATE t SET n = 1 WHERE id = 1"));
    long issuedTs = db.database().closedTs();
    db.world.runFor(4_100 * Scheduler.MILLIS);
    db.run("UPDATE t SET n = 2 WHERE id = 1");
    db.<WriteOutcome>await(reply -> db.database().write(late, issuedTs, reply));
    assertEquals("2", db.select("SELECT n FROM t WHERE id = 1"));
  }

  @Test
  void aTokenThatWasNeverIssuedIsRefused() {
    long token = db.database().closedTs() + 60_000_000;
    Write write = new Write(id, 0, token, List.of(), List.of(step("DELETE FROM t")), COMMIT);
    assertEquals("22023", state(db.write(write)));
    assertEquals("2", db.select("SELECT count(*) FROM t"));
  }

  @Test
  void writeSkewIsCaughtAndTheLabelShowsItsCause() {
    UUID other = new UUID(2, 2);
    db.write(
        part(
            id,
            0,
            STAY_OPEN,
            step("SELECT sum(n) FROM t"),
            step("UPDATE t SET n = 1 WHERE id = 1")));
    db.write(
        part(
            other,
            0,
            STAY_OPEN,
            step("SELECT sum(n) FROM t"),
            step("UPDATE t SET n = 1 WHERE id = 2")));
    long winner = db.write(part(id, 1, COMMIT)).label();
    WriteOutcome loser = db.write(part(other, 1, COMMIT));
    assertEquals("40001", state(loser));
    assertTrue(loser.label() >= winner);
  }

  @Test
  void anEarlierReadConflictsOnlyWithWhatItUsed() {
    List<Write.EarlierRead> reads = List.of(readOf("SELECT note FROM t WHERE id >= 2"));
    List<Write.Step> steps = List.of(step("UPDATE t SET n = 5 WHERE id = 1"));
    db.run("UPDATE t SET n = 9 WHERE id = 2");
    db.elect(db.members.getLast());
    db.settle();
    assertEquals("ok", state(db.write(new Write(id, 0, 0, reads, steps, COMMIT))));
    db.run("INSERT INTO t VALUES (3, 0, 'phantom')");
    assertEquals("40001", state(db.write(new Write(new UUID(2, 2), 0, 0, reads, steps, COMMIT))));
  }

  /** Each query may rightly give row 2, but home's own run of it stops at row 1, or gives none. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM t WHERE id < 5 AND note <> 'taken' LIMIT 1",
        "SELECT id FROM t WHERE id IN (1, 2) AND note <> 'taken' LIMIT 1",
        "SELECT id FROM t WHERE id = 1 UNION ALL SELECT id FROM t WHERE id = 2 AND note <> 'taken' LIMIT 1",
        "SELECT id FROM t WHERE id = 2 AND note <> 'taken' AND gen_random_uuid()::text < '00000001'"
      })
  void anEarlierReadIsCheckedOnTheRowsThatItsClientGot(String query) {
    String rowTwo = "SELECT id FROM t WHERE id = 2";
    assertEquals("ok", writeAfter(readOf(query, rowTwo), "INSERT INTO t VALUES (7, 0, 'free')"));
    assertEquals(
        "40001", writeAfter(readOf(query, rowTwo), "UPDATE t SET note = 'taken' WHERE id = 2"));
  }

  @ParameterizedTest
  @CsvSource({"true, ok", "gen_random_uuid() IS NOT NULL, 40001"})
  void aReadInPagesDependsOnRowsBeyondItsLimitOnlyByChance(String condition, String outcome) {
    Call call = Sql.call("SELECT id FROM t WHERE %s ORDER BY id LIMIT 1".formatted(condition));
    Write.EarlierRead read = Write.EarlierRead.inPages(call, db.database().closedTs());
    assertEquals(outcome, writeAfter(read, "INSERT INTO t VALUES (7, 0, 'later')"));
  }

  private Write.EarlierRead readOf(String query) {
    return readOf(query, query);
  }

  private Write.EarlierRead readOf(String query, String queryOfItsRows) {
    Answer<Fill> fill = new Answer<>();
    db.database().read(Sql.call(queryOfItsRows), 0, fill);
    ResultRows rows = db.await(fill).value.rows();
    return new Write.EarlierRead(Sql.call(query), db.database().closedTs(), rows);
  }

  private String writeAfterReading(String query, String... meanwhile) {
    return writeAfter(readOf(query), meanwhile);
  }

  private String writeAfter(Write.EarlierRead read, String... meanwhile) {
    List<Write.EarlierRead> reads = List.of(read);
    List.of(meanwhile).forEach(db::run);
    List<Write.Step> steps = List.of(step("UPDATE t SET n = n + 1 WHERE id = 1"));
    return state(db.write(new Write(UUID.randomUUID(), 0, 0, reads, steps, COMMIT)));
  }

  @Test
  void anEarlierReadOutlivesChangesToTablesThatItDoesNotName() {
    String create = "CREATE TABLE u (id int PRIMARY KEY)";
    String ofT = "SELECT note FROM t WHERE id = 2";
    assertEquals("ok", writeAfterReading(ofT, create, "DROP TABLE u", create));
    assertEquals(
        "40001", writeAfterReading(ofT, "UPDATE t SET note = 'new'", "CREATE INDEX ON u (id)"));
    assertEquals("40001", writeAfterReading("SELECT id FROM u", "TRUNCATE u"));
    assertEquals("40001", writeAfterReading("SELECT id FROM u LIMIT 0", "DROP TABLE u", create));
  }

  @Test
  void aStepThatWasBoundUnderOtherTypesDoesNotRunAndALaterPartStaysOpen() {
    db.run("CREATE TABLE u (id int PRIMARY KEY)");
    Shape insert = new Shape("INSERT INTO u VALUES ($1)", List.of());
    Shape signed = Signature.sign(insert, new Plans(db.database().catalog()).plan(insert));
    Write.Step stale =
        new Write.Step(new Call(signed, Rows.encode(new Object[] {7L}), "UTC", 0), List.of());
    db.run("DROP TABLE u");
    db.run("CREATE TABLE u (id text PRIMARY KEY)");
    Write.Step next = step("INSERT INTO u VALUES ('b')");
    assertTrue(Signature.isMismatch(db.write(Sql.whole(next, stale)).error()));
    db.write(Sql.part(id, 0, Write.Ending.STAY_OPEN, step("INSERT INTO u VALUES ('a')")));
    assertTrue(Signature.isMismatch(db.write(Sql.part(id, 1, COMMIT, next, stale)).error()));
    WriteOutcome end = db.write(Sql.part(id, 2, COMMIT, step("SELECT id FROM u")));
    assertEquals(List.of(List.of("a"), List.of("b")), end.results().getFirst().rows().decode());
  }

  @Test
  void anOpenTransactionEndsWithRollbackFailoverOrIdleness() {
    List<Runnable> endings =
        List.of(
            () -> db.elect(db.members.getLast()), () -> db.world.runFor(62 * Scheduler.SECONDS));
    for (Runnable ending : endings) {
      UUID transaction = UUID.randomUUID();
      db.write(part(transaction, 0, STAY_OPEN, step("DELETE FROM t")));
      ending.run();
      db.settle();
      assertEquals("40001", state(db.write(part(transaction, 1, COMMIT))));
    }
    db.write(part(id, 0, STAY_OPEN, step("DELETE FROM t")));
    assertEquals("ok", state(db.write(part(id, 1, ROLL_BACK))));
    assertEquals("2", db.select("SELECT count(*) FROM t"));
  }

  @Test
  void tenThousandPartsCommitAmongOtherWritesAndSchemaChanges() {
    for (int i = 0; i < 10_000; i++) {
      assertEquals(
          "ok",
          state(
              db.write(part(id, i, STAY_OPEN, step("INSERT INTO t VALUES ($1, 1, 'x')", 10 + i)))));
      if (i % 2_500 == 3) {
        db.run("CREATE TABLE other" + i + " (id int PRIMARY KEY)");
        db.run("INSERT INTO t VALUES ($1, 0, 'y')", -i);
      }
    }
    assertEquals("ok", state(db.write(part(id, 10_000, COMMIT))));
    assertEquals("10000,10006", db.select("SELECT sum(n), count(*) FROM t"));
  }

  @Test
  void aChangeToItsTableEndsAnOpenTransaction() {
    db.write(part(id, 0, STAY_OPEN, step("INSERT INTO t VALUES (3, 0, 'c')")));
    db.run("CREATE INDEX by_n ON t (n)");
    assertEquals("40001", state(db.write(part(id, 1, COMMIT))));
  }

  @Test
  void droppingATableEndsATransactionThatNamedItButReadNothing() {
    db.run("CREATE TABLE other (id int PRIMARY KEY)");
    db.write(
        part(
            id,
            0,
            STAY_OPEN,
            step("SELECT * FROM other WHERE id BETWEEN 2 AND 1"),
            step("DELETE FROM t")));
    db.run("DROP TABLE other");
    assertEquals("40001", state(db.write(part(id, 1, COMMIT))));
  }

  @Test
  void sequencesLeaveNoGapForARetryAndNeverRepeat() {
    db.run("CREATE TABLE s (id serial PRIMARY KEY, n int)");
    db.write(
        whole(
            Sql.copy("INSERT INTO s (n) VALUES ($1)", Collections.nCopies(500, new Object[] {1}))));
    assertEquals("1,500", db.select("SELECT min(id), max(id) FROM s"));
    db.write(part(id, 0, STAY_OPEN, step("INSERT INTO s (n) VALUES (1) RETURNING id")));
    db.elect(db.members.getLast());
    db.settle();
    db.run("INSERT INTO s (n) VALUES (2)");
    assertEquals("502", db.select("SELECT max(id) FROM s"));
  }

  @Test
  void aSequenceThatIsSetStaysSoUnderTheNextLeader() {
    db.run("CREATE TABLE s (id serial PRIMARY KEY, n int)");
    db.run("INSERT INTO s VALUES (70, 0)");
    db.run("ALTER TABLE s RENAME TO moved");
    db.run("SELECT setval('s_id_seq', max(id)) FROM moved");
    db.elect(db.members.getLast());
    db.settle();
    db.run("INSERT INTO moved (n) VALUES (1)");
    db.write(
        whole(
            step("SELECT setval('s_id_seq', 5, false)"),
            Sql.copy(
                "INSERT INTO moved (n) VALUES ($1)", Collections.nCopies(50, new Object[] {2}))));
    db.run("INSERT INTO moved (n) VALUES (3)");
    assertEquals(
        "0,70,70;1,71,71;2,5,54;3,55,55",
        db.select("SELECT n, min(id), max(id) FROM moved GROUP BY n ORDER BY n"));
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "5000, false", "5000, true"})
  void aNewSequenceOwesNothingToOneThatWasRolledBack(int rows, boolean failsOver) {
    Write.Step load =
        Sql.copy("INSERT INTO s (n) VALUES ($1)", Collections.nCopies(rows, new Object[] {1}));
    for (String sql :
        List.of("CREATE TABLE s (id serial PRIMARY KEY, n int)", "TRUNCATE s RESTART IDENTITY")) {
      assertEquals("22012", state(db.write(whole(step(sql), load, step("SELECT 1 / 0")))));
      maybeFailOver(failsOver);
      assertEquals("ok", state(db.write(whole(step(sql), load))));
      maybeFailOver(failsOver);
      db.run("INSERT INTO s (n) VALUES (2)");
      assertEquals("1," + (rows + 1), db.select("SELECT min(id), max(id) FROM s"));
    }
  }

  private void maybeFailOver(boolean isWanted) {
    if (isWanted) {
      db.elect(db.members.get(1 - db.members.indexOf(db.leader)));
      db.settle();
    }
  }

  @Test
  void aNewSequenceOwesNothingToOneThatIsStillOpen() {
    db.write(
        part(
            id,
            0,
            STAY_OPEN,
            step("CREATE TABLE lost (id bigserial PRIMARY KEY, n int)"),
            step("SELECT setval('lost_id_seq', 5000000000)")));
    UUID other = new UUID(2, 2);
    db.write(part(other, 0, STAY_OPEN, step("CREATE TABLE s (id serial PRIMARY KEY, n int)")));
    db.write(part(other, 1, STAY_OPEN, step("INSERT INTO s (n) VALUES (1)")));
    db.write(part(id, 1, STAY_OPEN, step("INSERT INTO lost (n) VALUES (1)")));
    db.write(part(other, 2, STAY_OPEN, step("ALTER TABLE s ADD COLUMN more int")));
    db.write(part(other, 3, COMMIT, step("INSERT INTO s (n) VALUES (2)")));
    db.run("INSERT INTO s (n) VALUES (3)");
    assertEquals("1,1;2,2;3,3", db.select("SELECT id, n FROM s ORDER BY id"));
  }

  @KnownBug(failsWith = "but was: <21000>")
  void aSubqueryThatAConstantMakesNeedlessFailsNoWrite() {
    assertEquals(
        "ok",
        state(db.write(whole(step("DELETE FROM t WHERE id = (SELECT id FROM t) AND false")))));
  }

  @Test
  void aTransactionSeesItsOwnSchemaChanges() {
    WriteOutcome outcome =
        db.write(
            whole(
                step("UPDATE t SET n = 7 WHERE id = 1"),
                step("CREATE UNIQUE INDEX by_n ON t (n)"),
                step("CREATE TABLE gone (id int PRIMARY KEY)"),
                step("INSERT INTO gone VALUES (1)"),
                step("DROP TABLE gone"),
                step("INSERT INTO t VALUES (3, 8, 'c')")));
    assertEquals("ok", state(outcome));
    assertEquals(outcome.label(), db.database().catalog().version());
    assertEquals("1;3", db.select("SELECT id FROM t WHERE n >= 7 ORDER BY n"));
  }
}
