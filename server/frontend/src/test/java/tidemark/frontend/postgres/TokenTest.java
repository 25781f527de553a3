package tidemark.frontend.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.origin.Read;
import tidemark.results.Source;

class TokenTest extends WireTest {
  private static final String READ = "SELECT name FROM hotels WHERE id = 1";

  @Test
  void labelsArriveAtStartUpAndBeforeTheFirstRow() {
    assertEquals("0", client.parameters.get("tidemark.token"));
    assertEquals("0", client.parameters.get("tidemark.snapshot"));
    backend.source = Source.SITE;
    assertEquals(
        "S(snapshot) S(token) S(source) T(name) D(Ritz) C(SELECT 1) Z(I)",
        client.showLabels().ask(READ));
    assertEquals("T(name) D(Ritz) C(SELECT 1) Z(I)", client.ask(READ));
    assertEquals(backend.lastTs(), client.token());
    assertEquals("site", client.value("SHOW tidemark.source"));
    assertEquals(
        "" + backend.lastTs(), client.value("SELECT current_setting('tidemark.snapshot')"));
  }

  @Test
  void aCommitsLabelPrecedesItsCommandCompleteUnlessThatWasFlushed() {
    client.showLabels();
    assertEquals(
        "S(snapshot) S(token) C(DELETE 1) Z(I)", client.ask("DELETE FROM hotels WHERE id = 1"));
    assertEquals("1 2 C(INSERT 0 1)", client.run(INSERT, "7", "x").flush().send());
    assertEquals("S(snapshot) S(token) Z(I)", client.sync().send());
    assertEquals(backend.lastTs(), client.token());
  }

  @Test
  void everyWayOfHandingInATokenRaisesItAndNoneLowersIt() {
    assertEquals(5, Wire.connect(port, "options", "-c tidemark.token=5").token());
    assertEquals(6, Wire.connect(port, "tidemark.token", "6").token());
    client.ask("SET tidemark.token = '10'");
    assertEquals(10, client.token());
    client.run("SELECT set_config('tidemark.token', $1, false)", "11").sync().send();
    assertEquals(11, client.token());
    client.ask("SELECT 1 /* tidemark.token=12 */");
    client.ask("SET tidemark.token = '3'; /* tidemark.token=4 */ SELECT 1");
    client.ask("SELECT set_config('tidemark.token', NULL, false)");
    assertEquals(12, client.token());
    client.run("/* tidemark.token=13 */ " + BY_ID, "1").sync().send();
    assertEquals(13, backend.reads.getLast().token());
  }

  @Test
  void resetDiscardAndUseTokenClearIt() {
    for (String clear :
        List.of(
            "RESET tidemark.token",
            "DISCARD ALL",
            "SELECT tidemark.use_token('')",
            "SELECT tidemark.use_token(NULL)")) {
      Wire wire = Wire.connect(port, "tidemark.token", "50");
      wire.ask(clear);
      assertEquals(0, wire.token(), clear);
    }
    client.ask("SET tidemark.token = 50; SELECT tidemark.use_token('7')");
    assertEquals(7, client.token());
  }

  /** As PgBouncer does when it gives a client another connection. */
  private Wire moveClientOf(Wire last) {
    Wire next = Wire.connect(port, "tidemark.token", "999999999");
    next.ask("SET application_name='" + last.parameters.get("application_name") + "';");
    return next;
  }

  @Test
  void theReportedNameCarriesTheTokenOnlyAfterUseToken() {
    client.ask("SET application_name = 'shop'; SET tidemark.token = 5");
    assertEquals("shop", client.parameters.get("application_name"));
    client.ask("SELECT tidemark.use_token('7')");

    Wire next = moveClientOf(client);
    assertEquals(7, next.token());
    assertEquals("shop", next.value("SHOW application_name"));
    next.ask(READ);
    assertEquals(backend.lastTs(), moveClientOf(next).token());
  }

  @Test
  void theReportedNameCarriesADemandForAllThatIsSavedUntilAReadHasMetIt() {
    nowNanos = Scheduler.SECONDS;
    client.ask("SELECT tidemark.use_token('')");
    client.ask("SET tidemark.token = '0/0@0.000000'");

    Wire next = moveClientOf(moveClientOf(client));
    next.ask(READ);
    assertEquals(0, backend.reads.getLast().maxStalenessNanos());
    moveClientOf(next).ask(READ);
    assertEquals(Read.MAX_STALENESS_NANOS, backend.reads.getLast().maxStalenessNanos());
  }

  @Test
  void aTokenFromTheFutureFailsOnlyTheReadThatNeedsIt() {
    assertEquals("C(SET) Z(I)", client.ask("SET tidemark.token = '999999999'"));
    assertEquals("E(22023) Z(I)", client.ask(READ));
    client.run("SELECT tidemark.use_token($1)", "").sync().send();
    assertEquals("Ritz", client.value(READ));
  }

  @Test
  void malformedValuesAreRefused() {
    for (String token : List.of("", "abc", "-1", "+1", "1.5", "99999999999999999999")) {
      assertEquals("E(22023) Z(I)", client.ask("SET tidemark.token = '" + token + "'"), token);
    }
    assertEquals("E(22023) Z(I)", client.ask("SET tidemark.max_staleness = '2001ms'"));
    assertEquals("E(55P02) Z(I)", client.ask("SET tidemark.snapshot = '1'"));
    assertEquals("E(42704) Z(I)", client.ask("SET tidemark.tokn = '1'"));
    assertEquals("E(0A000) Z(I)", client.ask("SET work_mem = '1MB'"));
    assertTrue(client.ask("SELECT current_setting('work_mem', true)").endsWith("E(0A000) Z(I)"));
  }

  @Test
  void rollbackUndoesSettingsButNotTheToken() {
    client.ask("BEGIN; SET tidemark.token = 9; SET tidemark.max_staleness = 0; ROLLBACK");
    assertEquals(9, client.token());
    assertEquals("2s", client.value("SHOW tidemark.max_staleness"));
    client.ask("BEGIN; SET LOCAL tidemark.max_staleness = '0.5s'; " + READ + "; COMMIT; " + READ);
    assertEquals(
        List.of(500 * Scheduler.MILLIS, 2 * Scheduler.SECONDS),
        backend.reads.stream().map(Read::maxStalenessNanos).toList());
  }

  @Test
  void pipelinedReadsOverlapAndAnswerInOrder() {
    client.parse("s", BY_ID).sync().send();
    backend.holding = true;
    client.call("s", "1").call("s", "2").sync().call("s", "3").sync().send();
    assertEquals(3, backend.reads.size());
    backend.held.removeLast().run();
    backend.held.removeLast().run();
    assertEquals("", client.receive());
    backend.release();
    assertEquals(
        "2 D(Ritz) C(SELECT 1) 2 D(Savoy) C(SELECT 1) Z(I) 2 D(Adlon) C(SELECT 1) Z(I)",
        client.receive());
    assertEquals(3, backend.reads.size());
  }

  @Test
  void whatTheClientMayAwaitIsSentThoughALaterStatementWaits() {
    backend.holding = true;
    assertEquals("1 Z(I) 2", client.parse("s", BY_ID).sync().call("s", "1").sync().send());
    backend.release();
    client.receive();
    backend.holding = true;
    assertEquals("2", client.bind("", "s", "1").flush().execute("", 0).sync().send());
  }

  @Test
  void anEarlyAnswerBelowTheTokenIsAskedForAgain() {
    client.parse("s", BY_ID).sync().send();
    backend.holding = true;
    client.call("s", "1").call("s", "2").sync().send();
    backend.held.removeLast().run();
    backend.commit("UPDATE hotels SET name = 'new'");
    backend.release();
    assertEquals("2 D(new) C(SELECT 1) 2 D(new) C(SELECT 1) Z(I)", client.receive());
    assertEquals(backend.lastTs(), backend.reads.getLast().token());
  }

  @Test
  void anEarlyAnswerDoesNotStandForATokenThatARestoreLost() {
    backend.commit("UPDATE hotels SET name = 'lost'");
    client.parse("s", BY_ID).sync().send();
    backend.holding = true;
    client.call("s", "1").call("s", "2").sync().send();
    backend.held.removeFirst().run();
    backend.restore();
    backend.release();
    assertEquals("2 D(lost) C(SELECT 1) 2 E(22023) Z(I)", client.receive());
  }

  @Test
  void noReadOvertakesAWrite() {
    backend.holding = true;
    client.query(READ).query("UPDATE hotels SET name = 'new'").query(READ).send();
    assertEquals(1, backend.reads.size());
    backend.release();
    assertTrue(client.receive().endsWith("D(new) C(SELECT 1) Z(I)"));
  }
}
