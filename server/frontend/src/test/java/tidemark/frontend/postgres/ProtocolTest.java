package tidemark.frontend.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;

class ProtocolTest extends WireTest {
  @Test
  void simpleQueryAnswersEachStatement() {
    assertEquals(
        "T(name) D(Ritz) C(SELECT 1) T(two) D(2) C(SELECT 1) Z(I)",
        client.ask("SELECT name FROM hotels WHERE id = 1; SELECT 2 AS two"));
    assertEquals("I Z(I)", client.ask(" -- nothing"));
  }

  @Test
  void aSyntaxErrorAnywhereRunsNothing() {
    assertEquals("E(42601) Z(I)", client.ask("DELETE FROM hotels; SELEC 1"));
    assertEquals(List.of(), backend.writes);
  }

  @Test
  void describesStatementsAndPortals() {
    assertEquals("1 t(23) T(name)", client.parse("s", BY_ID).describe('S', "s").flush().send());
    assertEquals(
        "2 T(name) D(Savoy) C(SELECT 1) Z(I)",
        client.bind("", "s", "2").describe('P', "").execute("", 0).sync().send());
    assertEquals(
        "1 2 n C(INSERT 0 1) Z(I)",
        client
            .parse("", INSERT)
            .bind("", "", "9", "x")
            .describe('P', "")
            .execute("", 0)
            .sync()
            .send());
  }

  @Test
  void anErrorSkipsToSync() {
    assertEquals(
        "1 E(22P02) Z(I) E(26000) Z(I) 1 2 D(Ritz) C(SELECT 1) Z(I)",
        client
            .run(BY_ID, "one")
            .parse("skipped", BY_ID)
            .query("SELECT 1")
            .sync()
            .call("skipped", "1")
            .sync()
            .run(BY_ID, "1")
            .sync()
            .send());
  }

  @Test
  void aRowLimitSuspendsThePortalAfterItsLabel() {
    client.ask("BEGIN");
    client.showLabels().parse("", "SELECT id FROM hotels ORDER BY id").bind("p", "");
    assertEquals("1 2 S(snapshot) S(token) D(1) D(2) s Z(T)", client.execute("p", 2).sync().send());
    assertEquals(
        "D(3) C(SELECT 1) C(SELECT 0) Z(T)", client.execute("p", 2).execute("p", 2).sync().send());
    client.ask("COMMIT");
    assertEquals("E(34000) Z(I)", client.execute("p", 2).sync().send());
    assertEquals(1, backend.reads.size());
  }

  @Test
  void executingAWriteAgainDoesNotRepeatIt() {
    assertEquals(
        "1 2 C(INSERT 0 1) E(55000) Z(I)",
        client.run(INSERT, "4", "x").execute("", 0).sync().send());
    assertEquals("3", hotelCount());
  }

  @Test
  void namesAreCheckedAndFreed() {
    assertEquals("1 E(42P05) Z(I)", client.parse("s", BY_ID).parse("s", BY_ID).sync().send());
    assertEquals("3 1 Z(I)", client.close('S', "s").parse("s", BY_ID).sync().send());
    assertEquals("E(08P01) Z(I)", client.call("s").sync().send());
    assertEquals("C(DEALLOCATE) Z(I)", client.ask("DEALLOCATE s"));
    assertEquals("E(26000) Z(I)", client.ask("DEALLOCATE s"));
  }

  @Test
  void aSharedResultIsShownInEachConnectionsZone() {
    client.ask("CREATE TABLE t (at timestamptz PRIMARY KEY); INSERT INTO t VALUES ('2027-01-01Z')");
    Wire berlin = Wire.connect(port, "TimeZone", "Europe/Berlin");
    for (int hit = 0; hit < 2; hit++) {
      assertEquals("2027-01-01 00:00:00+00", client.value("SELECT at FROM t"));
      assertEquals("2027-01-01 01:00:00+01", berlin.value("SELECT at FROM t"));
    }
  }

  @Test
  void explainAsksTheBackend() {
    assertEquals(
        "T(QUERY PLAN) D(explained) C(EXPLAIN) Z(I)", client.ask("EXPLAIN SELECT * FROM hotels"));
    assertEquals(List.of(), backend.reads);
  }

  @Test
  void aCancelFailsAWaitingRead() {
    backend.holding = true;
    assertEquals("", client.ask("SELECT * FROM hotels"));
    new Wire(port).cancelRequest(client.processId, client.secretKey + 1).send();
    assertEquals("", client.receive());
    new Wire(port).cancelRequest(client.processId, client.secretKey).send();
    assertEquals("E(57014) Z(I)", client.receive());
    backend.release();
    assertEquals("", client.receive());
  }

  @Test
  void aCancelComesTooLateForACommitThatWasSent() {
    backend.holding = true;
    client.ask("DELETE FROM hotels");
    new Wire(port).cancelRequest(client.processId, client.secretKey).send();
    assertEquals("", client.receive());
    backend.release();
    assertEquals("C(DELETE 3) Z(I)", client.receive());
  }

  @Test
  void aCancelledWriteInATransactionIsRolledBackOnceAnswered() {
    backend.holding = true;
    client.ask("BEGIN; DELETE FROM hotels");
    new Wire(port).cancelRequest(client.processId, client.secretKey).send();
    assertEquals("E(57014) Z(E)", client.receive());
    assertEquals("1:STAY_OPEN", backend.parts());
    backend.release();
    assertEquals("1:STAY_OPEN 0:ROLL_BACK", backend.parts());
  }

  @Test
  void theStatementTimeoutFailsAWaitingRead() {
    client.channel.freezeTime();
    client.ask("SET statement_timeout = '1s'");
    backend.holding = true;
    client.ask("SELECT * FROM hotels");
    client.channel.advanceTimeBy(999, TimeUnit.MILLISECONDS);
    assertEquals("", client.receive());
    client.channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    client.channel.runPendingTasks();
    assertEquals("E(57014) Z(I)", client.receive());
  }

  @Test
  void whatPrecedesATerminateStillRuns() {
    backend.holding = true;
    client.query("DELETE FROM hotels").message('X', new ByteWriter()).send();
    backend.release();
    assertEquals("C(DELETE 3) Z(I)", client.receive());
    assertFalse(client.channel.isOpen());
  }

  @Test
  void startUpRefusesWhatItCannotHonour() {
    assertEquals("E(3D000)", new Wire(port).startup("database", "other").send());
    assertEquals("E(0A000)", new Wire(port).startup("client_encoding", "LATIN1").send());
    assertEquals("E(0A000)", new Wire(port).startup("options", "-c nonsense=1").send());
    assertEquals("v R K Z(I)", new Wire(port).startup("_pq_.future", "on").send());
  }
}
