package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.valuesIn;
import static tidemark.e2e.postgres.Shop.ADD;
import static tidemark.e2e.postgres.Shop.KEPT;
import static tidemark.e2e.postgres.Shop.RAISE;
import static tidemark.e2e.postgres.Shop.REMOVE;
import static tidemark.e2e.postgres.Shop.ROW;
import static tidemark.e2e.postgres.Shop.SAVE;
import static tidemark.e2e.postgres.Shop.TAKE;
import static tidemark.e2e.postgres.Shop.TOTAL;
import static tidemark.e2e.postgres.Shop.UPSERT;
import static tidemark.e2e.postgres.Visit.firstErrorIn;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;

/** When the error for a stale save comes, what it says, and what it leaves of the session. */
class RefusedSavesTest extends ShopTest {
  @ParameterizedTest
  @EnumSource(names = {"QUERIES", "PREPARED"})
  void theErrorComesAtTheWriteAndFailsItsTransaction(Form form) throws Exception {
    for (boolean isLogHeld : List.of(false, true)) {
      try (Visit visit = shop.visit()) {
        visit.keepsLogHeld = isLogHeld;
        visit.readStaleInTransaction(TOTAL, ADD, form);

        assertIsRefusedWithNoTag(
            visit.aheadOfLog(() -> form.send(visit.far, List.of(SAVE + " RETURNING total"))));
        assertEquals('E', visit.far.status);
        assertTrue(visit.errorsOf(TOTAL).contains("25P02"));
        assertEquals(List.of("C ROLLBACK|", "Z I"), visit.far.run("COMMIT"));
        assertEquals("10", visit.atHome(TOTAL));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"QUERIES", "PREPARED", "QUERIES_AHEAD"})
  void aTransactionGoesOnFromItsSavepoint(Form form) throws Exception {
    List<String> writes =
        List.of("UPDATE cart_line SET total = 1", "SAVEPOINT a", SAVE, "ROLLBACK TO a", RAISE);
    try (Visit visit = shop.visit()) {
      visit.readStaleInTransaction(TOTAL, ADD, form);
      assertEquals(REFUSED, valuesIn(visit.finish(writes, form)));
      assertEquals("11 1", visit.atHome(TOTAL + "; SELECT max(total) FROM cart_line"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aWriteThatCommitsByItselfGetsNoTag(Form form) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, ADD);
      assertIsRefusedWithNoTag(form.send(visit.far, List.of(SAVE + " RETURNING total")));
      assertEquals('I', visit.far.status);
    }
  }

  private static void assertIsRefusedWithNoTag(List<String> replies) {
    assertEquals(REFUSED, firstErrorIn(replies));
    assertEquals(List.of(), replies.stream().filter(line -> line.startsWith("C ")).toList());
  }

  @Test
  void theDetailNamesTheTableTheKeyAndTheCommit() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale("SELECT * FROM setting", "UPDATE setting SET total = 10");
      List<String> replies = visit.far.run("DELETE FROM setting");
      visit.assertNamesTheMissedCommit(replies);
      Refusal refusal = Refusal.in(replies);
      assertEquals(
          new Refusal("public.setting", "(tenant, name)=(1, a)", false, refusal.missedTs()),
          refusal);
    }
  }

  @Test
  void aRoleThatMayNotReadTheKeyIsRefusedButNotToldIt() throws Exception {
    shop.fronted.direct(
        "CREATE ROLE teller LOGIN; GRANT SELECT (owner, total), UPDATE (total) ON cart TO teller");
    shop.visit().close();
    try (Visit visit = new Visit(shop.fronted, "teller")) {
      visit.readStale("SELECT total FROM cart WHERE owner = 'o1'", ADD);
      assertEquals(
          "", Refusal.in(visit.far.run("UPDATE cart SET total = 1 WHERE owner = 'o1'")).row());
      assertEquals(
          "",
          visit.errorsOf(
              "SELECT total FROM cart WHERE owner = 'o1'",
              "UPDATE cart SET total = 11 WHERE owner = 'o1'"));
    }
  }

  @Test
  void aRefusalIsCountedByStatementAndByTableAndIsShownInTheStatus() throws Exception {
    String count =
        "SELECT refused_saves FROM tidemark.queries WHERE query = 'UPDATE tagged SET tags = ?'";
    try (Visit visit = shop.visit()) {
      visit.readStale("SELECT tags FROM tagged", "UPDATE tagged SET tags = 'n=>15'");
      assertEquals(REFUSED, visit.errorsOf("UPDATE tagged SET tags = 'n=>6'"));

      assertEquals("1", valuesIn(visit.far.run(count)));
      DevCluster cluster = shop.fronted.cluster();
      assertEquals(
          1,
          cluster.metric(Fronted.FAR, "tidemark_stale_overwrites_total{table=\"public.tagged\"}"));
      Eventually.expect(
          "the status to name the table",
          () -> cluster.get("db-1", "/v1/cluster").body().contains("such as one to public.tagged"));
    }
  }

  @Test
  void aRefusalOfWhichTheClientDoesNotHearFreesNothing() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(ROW, ADD);
      List<String> failing = List.of("SELECT 1 / floor(random())::int", SAVE);
      assertEquals("22012", valuesIn(Form.ONE_PIPELINE.send(visit.far, failing)));
      assertEquals(REFUSED, visit.errorsOf("UPDATE cart SET note = 'empty' WHERE id = 1"));
    }
  }

  @Test
  void aSaveWithLargeParametersIsRefused() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(ROW, ADD);
      visit.assertNamesTheMissedCommit(
          visit.far.exchange(
              RawClient.parse("", "UPDATE cart SET total = $1, note = $2 WHERE id = 1"),
              RawClient.bind("", "", "0", "x".repeat(300_000)),
              FramedMessage.EXECUTE,
              FramedMessage.SYNC));
    }
  }

  @Test
  void aSaveInATransactionThatOnlyAFlushKeepsOpenIsRefused() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.cache(Form.PREPARED, List.of(TOTAL));
      visit.miss(
          TOTAL,
          ADD,
          () -> {
            visit.far.send(Form.extended(List.of(TOTAL), FramedMessage.FLUSH));
            return visit.far.until("CE");
          });
      assertEquals(REFUSED, valuesIn(Form.PREPARED.send(visit.far, List.of(SAVE))));
      assertEquals('I', visit.far.status);
      assertEquals("10", visit.atHome(TOTAL));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, SELECT 1", "false, BEGIN", "true, SELECT 1", "true, BEGIN"})
  void aCopyThatBringsARowBackIsRefusedAndKeepsItsSession(boolean isExtended, String first)
      throws Exception {
    String copy = "COPY cart (id) FROM STDIN";
    try (Visit visit = shop.visit()) {
      visit.readStale(ROW, REMOVE);
      assertEquals("", visit.errorsOf(first));
      visit.far.send(
          isExtended
              ? Form.extended(List.of(copy), FramedMessage.SYNC)
              : new FramedMessage[] {RawClient.query(copy)});
      assertEquals("", firstErrorIn(visit.far.until("GZ")));
      visit.far.send(RawClient.copyData("1\n"), RawClient.copyDone());
      if (isExtended) {
        visit.far.send(FramedMessage.SYNC);
      }
      visit.assertNamesTheMissedCommit(visit.far.until("Z"));
      assertEquals("", valuesIn(Form.QUERIES.send(visit.far, List.of("COMMIT", ROW))));
    }
  }

  @Test
  void aFunctionThatIsCalledByItsIdIsRefused() throws Exception {
    byte[] one = {0, 0, 0, 1, '1'};
    try (Visit visit = shop.visit()) {
      int id = Integer.parseInt(visit.atHome("SELECT 'cart_set'::regproc::oid"));
      visit.readStaleInTransaction(TOTAL, ADD, Form.QUERIES);
      visit.far.send(
          FramedMessage.of(
              'F', out -> out.bigEndian(id, 4).bigEndian(2, 4).raw(one).raw(one).bigEndian(0, 2)));
      visit.assertNamesTheMissedCommit(visit.far.until("Z"));
    }
  }

  @Test
  void aProcedureThatCommitsFailsBesideAnyStaleRowAndOnlyThen() throws Exception {
    String procedure =
        "CREATE OR REPLACE PROCEDURE settle() LANGUAGE plpgsql AS $$ BEGIN "
            + SAVE
            + "; COMMIT; END $$";
    try (Visit visit = shop.visit(procedure)) {
      visit.readStale(TOTAL, ADD);
      assertEquals(REFUSED, visit.errorsOf("CALL settle()"));
      assertEquals("10", visit.atHome(TOTAL));
      assertEquals("", visit.errorsOf(TOTAL, "CALL settle()"));
      assertEquals("1", visit.atHome(TOTAL));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"PREPARED", "ONE_QUERY"})
  void aRowThatComesToMeetTheWritesConditionAgainIsStillStale(Form form) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStaleInTransaction(ROW, TAKE, form);
      assertEquals("", visit.errorsOf(SAVE + " AND note = ''"));
      visit.atHome("UPDATE cart SET note = ''");
      visit.assertNamesTheMissedCommit(visit.finish(List.of(SAVE + " AND note = ''"), form));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMMIT; SELECT 1",
        "COMMIT AND CHAIN",
        "END; BEGIN; SELECT nothing FROM cart",
        "COMMIT; SELEC"
      })
  void aQueryThatGoesOnAfterItsCommitIsAnsweredAsOnADirectConnection(String rest) throws Exception {
    String query = "UPDATE cart SET total = total + 1; " + rest;
    try (Visit visit = shop.visit()) {
      visit.readStaleInTransaction(TOTAL, ADD, Form.QUERIES);
      List<String> through = visit.far.run(query);
      visit.far.run("ROLLBACK");
      visit.atHome("BEGIN");
      assertEquals(visit.home.run(query), through);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"LOCK cart", "LOCK cart_view", "DO 'BEGIN LOCK cart; END'"})
  void aTransactionThatLocksTheTableIsJudgedLikeAnyOther(String lock) throws Exception {
    for (String change : List.of("SELECT 1", ADD)) {
      try (Visit visit = shop.visit()) {
        visit.keepsLogHeld = true;
        visit.readStale(KEPT, change);
        assertEquals(
            change.equals(ADD) ? REFUSED : "",
            visit.aheadOfLog(() -> visit.errorsOf("BEGIN", lock, SAVE, "COMMIT")));
      }
    }
  }

  @Test
  void anothersDeletionOfAStaleRowIsNotTakenForTheWritesOwn() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, ADD);
      visit.commitUnseen(REMOVE);
      assertEquals("", visit.aheadOfLog(() -> visit.errorsOf("SELECT cart_set(2, 1)")));
    }
  }

  @Test
  void aRowWhoseDeletionWasMissedCannotBeSavedIfAnotherHasJustMadeItAgain() throws Exception {
    writeToARowThatIsMadeAgain(SAVE);
  }

  @Test
  void aRowWhoseDeletionWasMissedCannotBeDeletedIfAnotherHasJustMadeItAgain() throws Exception {
    writeToARowThatIsMadeAgain(REMOVE);
  }

  private void writeToARowThatIsMadeAgain(String write) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, REMOVE);
      visit.commitUnseen("INSERT INTO cart (id, total) VALUES (1, 10)");
      assertEquals(REFUSED, visit.aheadOfLog(() -> visit.errorsOf(write)));
    }
  }

  @Test
  void aStaleRowThatTheLogShowsToBeGoneRefusesNoWriteToAnother() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, ADD);
      visit.atHome(REMOVE);
      visit.gate.releaseLog();
      assertEquals("", visit.errorsOf("SELECT cart_set(2, 1)"));
      assertEquals(REFUSED, visit.errorsOf(UPSERT.formatted(1, "1")));
    }
  }

  @Test
  void whileTheMirrorStandsStillOnlyAWriteToWhatWasJustReadIsTurnedAway() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.cache(Form.QUERIES, List.of(TOTAL));
      try (AutoCloseable _ = visit.stopStream()) {
        visit.atHome(ADD);
        assertEquals("0", valuesIn(visit.far.run(TOTAL)));
        assertEquals("", visit.errorsOf("UPDATE cart SET total = 1 WHERE id = 2"));
        assertEquals("53000", visit.errorsOf(SAVE));
      }
      assertEquals("10", visit.atHome(TOTAL));
    }
  }
}
