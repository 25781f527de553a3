package tidemark.frontend.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Read;
import tidemark.origin.Write;

class TransactionTest extends WireTest {
  private static final String READ = "SELECT name FROM hotels WHERE id = 1";
  private static final String WRITE = "INSERT INTO hotels VALUES (4, 'Plaza')";

  @Test
  void aTransactionThatOnlyReadsStaysOnTheNode() {
    assertEquals("C(BEGIN) Z(T)", client.ask("BEGIN"));
    assertEquals("Ritz", client.value(READ));
    assertEquals("C(COMMIT) Z(I)", client.ask("COMMIT"));
    assertEquals("", backend.parts());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN", "BEGIN; SELECT 1", "BEGIN; " + READ})
  void aWriteAfterAFreezeWaitsForHomesTime(String before) {
    long homeMicros = backend.nowMicros();
    backend.frozenMicros = 5_000_000;
    client.ask(before);
    backend.releaseAll(client::receive);
    client.ask(WRITE);
    backend.releaseAll(client::receive);
    assertEquals(homeMicros, backend.writes.getFirst().steps().getFirst().call().nowMicros());
  }

  @Test
  void aWriteThatGoesHomeWithAReadAfterAFreezeWaitsForHomesTime() {
    long homeMicros = backend.nowMicros();
    backend.frozenMicros = 5_000_000;
    client.ask("SELECT 1; " + READ + "; " + WRITE);
    backend.releaseAll(client::receive);
    assertEquals("2:COMMIT", backend.parts());
    assertEquals(homeMicros, backend.writes.getFirst().steps().getLast().call().nowMicros());
  }

  /** Home would answer the second write with the outcome of the first, and never run it. */
  @Test
  void twoRunsFromOneSnapshotOfMemoryShareNoTransactionId() {
    for (int id = 4; id < 6; id++) {
      Wire.connect(port(1, 1L << 30, new SplittableRandom(7)))
          .ask("INSERT INTO hotels VALUES (" + id + ", 'Plaza')");
      nowNanos++;
    }
    assertEquals(2, backend.writes.stream().map(Write::transaction).distinct().count());
  }

  @Test
  void withoutThatTimeNothingThatNeedsItRuns() {
    backend.frozenMicros = 5_000_000;
    backend.cutOff = true;
    assertEquals("E(53000) Z(I)", client.ask(WRITE));
    assertEquals("E(72000) Z(I)", client.ask("SELECT now()"));
    assertEquals("E(72000) Z(I)", client.ask("SELECT now() FROM hotels"));
    assertEquals("E(72000) Z(I)", client.ask(READ + "; " + WRITE));
    assertEquals("C(BEGIN) C(COMMIT) Z(I)", client.ask("BEGIN; COMMIT"));
    assertEquals("Ritz", client.value(READ));
    assertEquals("1", client.value("SELECT 1"));
    assertEquals("", backend.parts());
  }

  @Test
  void aWholeMessageIsOneWriteWithItsReadsAsSteps() {
    client.ask(
        "BEGIN; " + READ + "; SET TimeZone = 'Asia/Tokyo'; " + WRITE + "; SHOW TimeZone; COMMIT");
    assertEquals("2:COMMIT", backend.parts());
    assertEquals(List.of(), backend.reads);
    assertEquals(List.of(), backend.writes.getFirst().earlierReads());
    assertEquals("Asia/Tokyo", backend.writes.getFirst().steps().getLast().call().timeZone());
  }

  @Test
  void noWriteIsForeseenThroughAStatementThatAQueryHasClosed() {
    client.query("BEGIN").parse("", WRITE).sync().send();
    String transcript = client.query(READ).call("").sync().query("COMMIT").send();
    assertTrue(transcript.endsWith("E(26000) Z(E) C(ROLLBACK) Z(I)"), transcript);
    assertEquals("", backend.parts());
  }

  @Test
  void anExplainMayFollowAWriteInOneMessage() {
    assertEquals(
        "C(INSERT 0 1) T(QUERY PLAN) D(explained) C(EXPLAIN) Z(I)",
        client.ask(WRITE + "; EXPLAIN " + READ));
    assertEquals("1:COMMIT", backend.parts());
  }

  @Test
  void aPipelineIsOneWriteHoweverItsBytesArrive() {
    assertEquals(
        "1 2 D(Ritz) C(SELECT 1) 1 2 C(INSERT 0 1) 2 C(INSERT 0 1) Z(I)",
        client.run(BY_ID, "1").run(INSERT, "4", "a").call("", "5", "b").sync().sendByteByByte());
    assertEquals("3:COMMIT", backend.parts());
    assertEquals(List.of(), backend.reads);
  }

  @Test
  void anExplicitTransactionIsWholeAcrossTheSyncsThatHaveArrived() {
    client.run("BEGIN").sync().run(WRITE).sync().query(READ).run("COMMIT").sync().send();
    assertEquals("2:COMMIT", backend.parts());
  }

  @Test
  void aTransactionStaysWholeWhileItWaitsForACatalog() {
    backend.freezeCatalog();
    backend.commit("CREATE TABLE fresh (id int PRIMARY KEY)");
    backend.holding = true;
    client.ask(READ + "; INSERT INTO fresh VALUES (1)");
    backend.releaseAll(client::receive);
    backend.holding = true;
    client.run(READ).run(WRITE).sync().send();
    backend.releaseAll(client::receive);
    assertEquals("2:COMMIT 2:COMMIT", backend.parts());
    assertEquals(List.of(), backend.reads);
  }

  @Test
  void aStatementsWaitsShareOneAllowance() {
    backend.behind = true;
    assertEquals("T(name) D(Ritz) C(SELECT 1) Z(I)", askWithSlowCatalog(READ, 2));
    assertEquals(2 * Scheduler.SECONDS, backend.lastWaitedNanos);
    assertEquals("C(INSERT 0 1) Z(I)", askWithSlowCatalog(WRITE, 3));
    assertEquals(3 * Scheduler.SECONDS, backend.lastWaitedNanos);
    assertEquals("E(53000) Z(I)", askWithSlowCatalog("DELETE FROM hotels", 4));
    assertEquals("1:COMMIT", backend.parts());
  }

  private String askWithSlowCatalog(String sql, long seconds) {
    backend.holding = true;
    client.ask(sql);
    nowNanos += seconds * Scheduler.SECONDS;
    backend.release();
    return client.receive();
  }

  @Test
  void eachTransactionOfAMessageIsItsOwnWrite() {
    assertEquals(
        "C(BEGIN) C(INSERT 0 1) C(COMMIT) C(DELETE 4) E(22012) Z(I)",
        client.ask("BEGIN; " + WRITE + "; COMMIT; DELETE FROM hotels; SELECT 1 / 0"));
    assertEquals("1:COMMIT 1:STAY_OPEN 0:ROLL_BACK", backend.parts());
    assertEquals("4", hotelCount());
  }

  @Test
  void aMessageThatWillFailLaterKeepsThePipelineFromCommitting() {
    assertEquals(
        "1 2 C(INSERT 0 1) E(22P02) Z(I)",
        client.run(INSERT, "4", "a").call("", "five", "b").sync().send());
    assertEquals("3", hotelCount());
  }

  @Test
  void aStepsErrorComesInItsPlace() {
    assertEquals(
        "1 2 C(INSERT 0 1) 2 E(23505) Z(I)",
        client.run(INSERT, "4", "a").call("", "1", "b").call("", "6", "c").sync().send());
    assertEquals("3:COMMIT", backend.parts());
    assertEquals(backend.lastTs(), client.token());
  }

  @Test
  void earlierReadsGoWithTheFirstWriteAndLaterOnesGoHome() {
    client.ask("BEGIN");
    client.ask(READ);
    long label = client.token();
    client.ask(WRITE);
    assertEquals("4", client.value("SELECT count(*) FROM hotels"));
    assertEquals("home", client.parameters.get("tidemark.source"));
    client.ask("COMMIT");
    assertEquals("1:STAY_OPEN 1:STAY_OPEN 0:COMMIT", backend.parts());
    assertEquals(
        List.of(label),
        backend.writes.stream()
            .flatMap(write -> write.earlierReads().stream())
            .map(Write.EarlierRead::label)
            .toList());
  }

  @Test
  void aConflictEndsTheTransactionAndRaisesTheToken() {
    client.ask("BEGIN; " + WRITE);
    backend.commit("UPDATE hotels SET name = 'cause'");
    backend.conflicts = true;
    assertEquals("E(40001) Z(I)", client.ask("COMMIT"));
    assertEquals(backend.lastTs(), client.token());
  }

  @Test
  void aFailedTransactionRefusesAllButItsEnd() {
    assertEquals(
        "C(BEGIN) C(INSERT 0 1) E(23505) Z(E)", client.ask("BEGIN; " + WRITE + "; " + WRITE));
    assertEquals("E(25P02) Z(E)", client.ask("SELECT 1"));
    assertEquals("C(ROLLBACK) Z(I)", client.ask("COMMIT"));
    assertEquals("N(25P01) C(COMMIT) Z(I)", client.ask("COMMIT"));
    assertEquals("3", hotelCount());
  }

  @Test
  void onlyACommitCanHaveAnUnknownOutcome() {
    backend.writeFailure = new SqlException(SqlState.OUTCOME_UNKNOWN, "lost");
    assertEquals("E(08007) Z(I)", client.ask(WRITE));
    assertEquals("C(BEGIN) E(53000) Z(E)", client.ask("BEGIN; " + WRITE));
  }

  @Test
  void aDroppedConnectionRollsBack() {
    client.ask("BEGIN; " + WRITE);
    var _ = client.channel.close();
    assertEquals("1:STAY_OPEN 0:ROLL_BACK", backend.parts());
  }

  @Test
  void repeatableReadPinsTheFirstLabel() {
    client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ; " + READ);
    client.ask(READ);
    assertEquals(List.of(0L, client.token()), backend.reads.stream().map(Read::pinnedTs).toList());
    backend.commit(WRITE);
    assertEquals(
        "E(40001) Z(E)", client.ask("/* tidemark.token=" + (client.token() + 1) + " */" + READ));
    client.ask("ROLLBACK; " + READ);
    assertEquals(0, backend.reads.getLast().pinnedTs());
  }

  @Test
  void theTokenForAllThatIsSavedIsNewerThanAnEarlierSnapshot() {
    String all = "SET tidemark.token = '0/0@0.000000'";
    nowNanos++;
    client.ask(all);
    client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ");
    assertEquals(client.ask(READ), client.ask(READ));
    backend.commit(WRITE);
    nowNanos++;
    assertEquals("C(SET) E(40001) Z(E)", client.ask(all + "; " + READ));
  }

  @Test
  void aSnapshotDoesNotOutliveItsHistory() {
    client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ; " + READ);
    backend.setBack();
    assertEquals("E(40001) Z(E)", client.ask(READ));
  }

  @Test
  void modesComeFromTheSessionAndAreFixedByTheFirstQuery() {
    client.ask(
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY");
    assertEquals("serializable", client.value("SHOW TRANSACTION ISOLATION LEVEL"));
    assertEquals("E(25006) Z(I)", client.ask(WRITE));
    client.ask("BEGIN; " + READ);
    assertEquals("E(25001) Z(E)", client.ask("SET TRANSACTION READ WRITE"));
    assertEquals(
        "C(ROLLBACK) C(BEGIN) C(INSERT 0 1) Z(T)",
        client.ask("ROLLBACK; BEGIN READ WRITE; " + WRITE));
  }

  @Test
  void deallocateFixesTheIsolationLevelAsAQueryDoes() {
    assertEquals(
        "C(DEALLOCATE ALL) E(25001) Z(I)",
        client.ask("DEALLOCATE ALL; BEGIN ISOLATION LEVEL REPEATABLE READ"));
    client.ask("DEALLOCATE ALL");
    assertEquals("C(BEGIN) Z(T)", client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ"));
  }

  @Test
  void forUpdateGoesHome() {
    client.ask("BEGIN; " + READ + " FOR UPDATE");
    assertEquals("1:STAY_OPEN", backend.parts());
  }

  @Test
  void statementsSeeTheirTransactionsOwnDefinitions() {
    assertEquals(
        "C(CREATE TABLE) C(INSERT 0 1) T(day) D(2027-03-01) C(SELECT 1) Z(I)",
        client.ask(
            "CREATE TABLE t (day date PRIMARY KEY); INSERT INTO t VALUES ('2027-03-01'); SELECT * FROM t"));
    assertEquals("3:COMMIT", backend.parts());
    client.ask("BEGIN; ALTER TABLE t ADD COLUMN note text");
    assertEquals(
        "1 t T(day,note) Z(T)",
        client.parse("", "SELECT * FROM t").describe('S', "").sync().send());
    client.ask("ROLLBACK");
    assertEquals("E(42703) Z(I)", client.ask("SELECT note FROM t"));
  }

  @Test
  void aPlanningErrorIsConfirmedOnAFreshCatalog() {
    backend.freezeCatalog();
    backend.commit("CREATE TABLE fresh (id int PRIMARY KEY)");
    assertEquals("C(INSERT 0 1) Z(I)", client.ask("INSERT INTO fresh VALUES (1)"));
    assertEquals("E(42P01) Z(I)", client.ask("SELECT * FROM missing"));
  }

  @Test
  void rowsOfANewerCatalogNeverComeUnderTheOldDescription() {
    String all = "SELECT * FROM hotels WHERE id = 1";
    client.parse("s", all).describe('S', "s").sync().send();
    backend.freezeCatalog();
    backend.commit("ALTER TABLE hotels ADD COLUMN stars int DEFAULT 3");
    assertEquals("T(id,name,stars) D(1,Ritz,3) C(SELECT 1) Z(I)", Wire.connect(port).ask(all));
    assertEquals("2 E(0A000) Z(I)", client.call("s").sync().send());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "COMMIT"})
  void aPortalEndsWithItsTransaction(String end) {
    client.parse("s", WRITE).sync().send();
    for (String begin : List.of("BEGIN", "SELECT 1")) {
      String answers = client.run(begin).bind("p", "s").run(end).execute("p", 0).sync().send();
      assertTrue(answers.endsWith("C(" + end + ") E(34000) Z(I)"), answers);
    }
    client.run("BEGIN").bind("p", "s").sync().query(end + "; BEGIN").send();
    assertEquals("E(34000) Z(E)", client.execute("p", 0).sync().send());
    assertEquals("", backend.parts());
  }

  @Test
  void theWaitBehindAWriteThatHomeNeverAnsweredCounts() {
    backend.holding = true;
    backend.writeFailure = new SqlException(SqlState.OVERLOADED, "not sent");
    client.query(WRITE).query("BEGIN; ROLLBACK").query(WRITE).send();
    nowNanos += 3 * Scheduler.SECONDS;
    client.query(WRITE).send();
    nowNanos += Scheduler.SECONDS;
    backend.held.removeFirst().run();
    assertEquals("E(53000) Z(I) C(BEGIN) C(ROLLBACK) Z(I) E(53000) Z(I)", client.receive());
    assertEquals(Scheduler.SECONDS, backend.lastWaitedNanos);
    backend.release();
    client.receive();
    nowNanos += 9 * Scheduler.SECONDS;
    backend.writeFailure = null;
    assertEquals("C(INSERT 0 1) Z(I)", client.ask(WRITE));
    assertEquals(0, backend.lastWaitedNanos);
  }

  @Test
  void theWaitBehindWritesThatHomeAnswersDoesNot() {
    backend.holding = true;
    for (int id = 4; id < 14; id++) {
      client.run(INSERT, "" + id, "a").sync();
    }
    client.send();
    backend.releaseAll(
        () -> {
          nowNanos += Scheduler.SECONDS;
          client.receive();
        });
    assertEquals("13", hotelCount());
  }
}
