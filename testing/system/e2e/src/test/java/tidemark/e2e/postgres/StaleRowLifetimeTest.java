package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.valuesIn;
import static tidemark.e2e.postgres.Shop.ADD;
import static tidemark.e2e.postgres.Shop.ADD_LINE;
import static tidemark.e2e.postgres.Shop.LINES;
import static tidemark.e2e.postgres.Shop.POLL;
import static tidemark.e2e.postgres.Shop.RAISE;
import static tidemark.e2e.postgres.Shop.REMOVE;
import static tidemark.e2e.postgres.Shop.ROW;
import static tidemark.e2e.postgres.Shop.SAVE;
import static tidemark.e2e.postgres.Shop.TAKE;
import static tidemark.e2e.postgres.Shop.TOTAL;
import static tidemark.e2e.postgres.Visit.errorsOf;
import static tidemark.e2e.postgres.Visit.firstErrorIn;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.KnownBug;

/** For how long a row stays stale for its connection, and which reads end that. */
class StaleRowLifetimeTest extends ShopTest {
  private static final String PUT_BACK = "UPDATE cart SET total = 0, note = 'mine' WHERE id = 1";
  private static final String ALL_OF_MANY = "SELECT * FROM many ORDER BY id";
  private static final String ONE_OF_MANY = "SELECT n FROM many WHERE id = ";
  private static final String SAVE_ONE_OF_MANY = "UPDATE many SET n = 1 WHERE id = ";

  private static String many(int rows, int width) {
    return "INSERT INTO many SELECT g, g, 0, repeat('x', %d) FROM generate_series(1, %d) g"
        .formatted(width, rows);
  }

  @ParameterizedTest
  @EnumSource
  void aSaveAfterAReadOutsideAnyTransactionIsRefusedAndItsRetryPasses(Form form) throws Exception {
    for (List<String> save : List.of(List.of(SAVE), List.of("BEGIN", SAVE, "COMMIT"))) {
      for (boolean isLogHeld : List.of(false, true)) {
        try (Visit visit = shop.visit()) {
          visit.keepsLogHeld = isLogHeld;
          visit.readStale(TOTAL, ADD, form);
          visit.assertNamesTheMissedCommit(visit.aheadOfLog(() -> form.send(visit.far, save)));
          visit.far.run("ROLLBACK");
          assertEquals("10", visit.atHome(TOTAL));
          assertEquals("10", valuesIn(visit.far.run(TOTAL)));
          assertEquals("", firstErrorIn(form.send(visit.far, save)), "the retry of " + save);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT id FROM cart WHERE id = 9 | INSERT INTO cart (id) VALUES (9) | UPDATE cart SET total = 1 WHERE id = 9
          SELECT * FROM cart ORDER BY id | INSERT INTO cart (id) VALUES (9) | UPDATE cart SET total = 1 WHERE id = 9
          SELECT * FROM cart ORDER BY id | INSERT INTO cart (id) VALUES (9) | SELECT cart_set(9, 1)
          SELECT id FROM cart WHERE upper(owner) = 'X' | INSERT INTO cart VALUES (8, 'x') | INSERT INTO cart VALUES (9, 'x')
          SELECT id FROM cart WHERE upper(owner) = 'X' ORDER BY id LIMIT 1 | INSERT INTO cart VALUES (8, 'x') | INSERT INTO cart VALUES (9, 'x')
          SELECT count(*) FROM cart_line | INSERT INTO cart_line VALUES (3, 1, 5) | DELETE FROM cart_line
          SELECT total FROM cart WHERE owner = 'o1' LIMIT 1 | UPDATE cart SET total = 10 | SELECT cart_set(1, 1)
          SELECT total FROM cart WHERE id = 1 | UPDATE cart SET total = 10 | UPDATE cart_view SET total = 0 WHERE id = 1
          SELECT total FROM cart WHERE id = 1 | UPDATE cart SET total = 10 | DELETE FROM cart WHERE id = 1
          SELECT coalesce(total, 0) FROM cart WHERE id = 1 | UPDATE cart SET total = 10 | UPDATE cart SET total = 1 WHERE id = 1
          SELECT * FROM cart WHERE id = 1 | UPDATE cart SET total = 10 | UPDATE cart SET note = 'seen' WHERE id = 1
          SELECT * FROM cart c LEFT JOIN cart_line l ON l.cart = c.id ORDER BY c.id, l.id | UPDATE cart SET total = 10; UPDATE cart_line SET total = 7 | UPDATE cart_line SET total = 5 WHERE id = 1
          """)
  void neitherAnotherWriteNorARefusalFreesARow(String read, String change, String write)
      throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(read, change);
      assertEquals("", visit.errorsOf("UPDATE cart_lot SET net = 1"));
      for (int sent = 0; sent < 5; sent++) {
        assertEquals(REFUSED, visit.errorsOf(write));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "SELECT tidemark.use_token('0')",
        "BEGIN; ROLLBACK",
        LINES,
        "SELECT * FROM cart WHERE id = 2",
        "SELECT owner FROM cart WHERE id = 1",
        "SELECT 1 FROM cart WHERE id = 1 AND total >= 0",
        "SELECT count(total) FROM cart",
        "SELECT * FROM cart WHERE id IN (1, 2) ORDER BY id DESC LIMIT 1",
        "SELECT * FROM cart WHERE id IN (1, 2) ORDER BY id DESC LIMIT 1 FOR SHARE",
        RAISE
      })
  void aStatementThatDoesNotShowTheMissedValueFreesNothing(String other) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, ADD);
      visit.readFresh(other);
      assertEquals(REFUSED, visit.errorsOf(SAVE));
      visit.readFresh(other);
      assertEquals(REFUSED, visit.errorsOf(SAVE), "sent again");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ROW,
        ROW + " FOR SHARE",
        "SELECT * FROM cart ORDER BY id",
        "SELECT * FROM cart WHERE owner = 'o1'"
      })
  void aFreshReadOfTheRowFreesItForAnyValue(String reread) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(ROW, ADD);
      visit.readFresh(reread);
      assertEquals("", visit.errorsOf(PUT_BACK));
    }
  }

  @Test
  void aSecondReadThatIsStaleTooFreesNothing() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.keepsLogHeld = true;
      visit.readStale(TOTAL, ADD);
      assertEquals("0", valuesIn(visit.far.run(TOTAL)));
      visit.gate.releaseLog();
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }

  @Test
  void aSecondReadFreesNothingUntilTheTransactionOfTheFirstHasEnded() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStaleInTransaction(TOTAL, ADD, Form.QUERIES);
      assertEquals("10", visit.readFresh(TOTAL));
      assertEquals(REFUSED, visit.errorsOf(SAVE, "ROLLBACK"));
      assertEquals("", visit.errorsOf(TOTAL, SAVE));
    }
  }

  @Test
  void theReadOfAnEarlierTransactionCounts() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStaleInTransaction(LINES, "DELETE FROM cart_line WHERE id = 2", Form.QUERIES);
      assertEquals(
          REFUSED, visit.errorsOf("COMMIT", "INSERT INTO cart_line VALUES (nextval('ids'), 1, 5)"));
    }
  }

  @Test
  void aRowIsStaleForTenSecondsOrForAsLongAsItsTransactionLasts() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient patient = visit.connect();
      visit.cache(Form.QUERIES, List.of(TOTAL));
      visit.commitUnseen(ADD);
      assertEquals("0", valuesIn(patient.run("BEGIN; " + TOTAL)));
      long startNanos = System.nanoTime();
      assertEquals("0", valuesIn(visit.far.run(TOTAL)));
      visit.gate.releaseLog();

      Eventually.expect("the row to be free", () -> visit.errorsOf(SAVE).isEmpty());
      assertTrue(System.nanoTime() - startNanos >= Duration.ofSeconds(10).toNanos());
      assertEquals(REFUSED, errorsOf(patient, SAVE));
    }
  }

  @Test
  void theFirstReadAfterATokenCounts() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.cache(Form.QUERIES, List.of(ROW));
      assertEquals(
          "", visit.errorsOf("SELECT tidemark.use_token('%d')".formatted(shop.fronted.position())));
      visit.miss(ROW, ADD, () -> visit.far.run(ROW));
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }

  @Test
  void aRepeatedCallCountsAfterThousandsOfOtherReads() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.cache(Form.PREPARED, List.of(TOTAL, LINES));
      visit.far.exchange(
          RawClient.parse("total", TOTAL.replace("= 1", "= $1")), FramedMessage.SYNC);
      for (int i = 0; i < 3; i++) {
        callTotal(visit, "2");
      }
      visit.miss(TOTAL, ADD, () -> callTotal(visit, "1"));
      for (int i = 0; i < 10; i++) {
        visit.far.run("SELECT 1 FROM cart_line;".repeat(2_000));
      }
      assertEquals(REFUSED, visit.errorsOf(SAVE));
      assertEquals("", visit.errorsOf("UPDATE cart_line SET total = 1"));
    }
  }

  private static List<String> callTotal(Visit visit, String id) throws IOException {
    return visit.far.exchange(
        RawClient.bind("", "total", id), FramedMessage.EXECUTE, FramedMessage.SYNC);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE cart_line SET total = 1", "UPDATE cart SET total = 1 WHERE id = 2"})
  void aReadAfterItsTransactionsFirstWriteCounts(String write) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.cache(Form.QUERIES, List.of(TOTAL));
      assertEquals("", visit.errorsOf("BEGIN", write));
      Eventually.expect(
          "the site to answer", () -> visit.errorsOf(TOTAL).isEmpty() && Visit.isCached(visit.far));
      shop.fronted.closeReads();
      visit.miss(TOTAL, ADD, () -> visit.far.run(TOTAL));
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }

  @Test
  void aReadAfterThousandsInItsTransactionCounts() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.cache(Form.QUERIES, List.of(TOTAL, LINES));
      assertEquals("", visit.errorsOf("BEGIN", "SELECT 1 FROM cart_line;".repeat(2_200)));
      visit.miss(TOTAL, ADD, () -> visit.far.run(TOTAL));
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }

  @Test
  void aReadThroughACursorCounts() throws Exception {
    List<String> fetch =
        List.of("DECLARE c NO SCROLL CURSOR WITH HOLD FOR " + ROW, "FETCH ALL c", "CLOSE c");
    try (Visit visit = shop.visit()) {
      visit.cache(Form.QUERIES, List.of(ROW));
      visit.miss(ROW, ADD, () -> Form.QUERIES.send(visit.far, fetch));
      assertEquals("", visit.errorsOf("UPDATE cart SET total = 1 WHERE id = 2"));
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        POLL,
        POLL + " ORDER BY id LIMIT 1",
        POLL + " ORDER BY owner",
        POLL + " AND owner = 'o1'",
        POLL + " AND id = 1",
        POLL + " AND id IN (1, 2)",
        POLL + " AND id IN (1, 2) ORDER BY id LIMIT 1",
        "SELECT * FROM cart WHERE total < 5 ORDER BY owner",
        "SELECT * FROM cart WHERE total < 5 AND owner = 'o1'",
        "SELECT owner, total FROM cart WHERE note = ''",
        "SELECT owner, total FROM cart WHERE note = '' ORDER BY id LIMIT 1",
        "SELECT * FROM cart WHERE id = (SELECT min(id) FROM cart WHERE note = '')"
      })
  void aPollThatNoLongerShowsTheRowDoesNotFreeIt(String poll) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(poll, TAKE);
      for (String write :
          List.of(SAVE, SAVE, SAVE, REMOVE, "UPDATE cart SET total = 1 WHERE owner = 'o1'")) {
        visit.readFresh(poll);
        assertEquals(REFUSED, visit.errorsOf(write), write);
      }
      assertEquals(
          "", visit.errorsOf("UPDATE cart SET total = 1 WHERE owner = 'o2'"), "another row");
      assertEquals(
          "", visit.errorsOf("BEGIN", ROW + " FOR UPDATE", SAVE, "COMMIT"), "a retry that locks");
    }
  }

  @KnownBug(failsWith = "the save of the row that has left")
  void norDoesOneThatHadMissedThousandsOfRows() throws Exception {
    String poll = "SELECT id, n FROM many WHERE n = 0 ORDER BY id";
    try (Visit visit = shop.visit(many(3_000, 0))) {
      visit.readStale(poll, "UPDATE many SET n = 10");
      visit.readFresh(poll);
      assertEquals(
          REFUSED, visit.errorsOf(SAVE_ONE_OF_MANY + 1), "the save of the row that has left");
    }
  }

  @Test
  void aWorkerThatHasPolledAgainCanClaimAndAddJobs() throws Exception {
    String claim =
        "UPDATE cart SET note = 'mine' WHERE id = (SELECT id FROM cart WHERE note = '' LIMIT 1 FOR UPDATE SKIP LOCKED)";
    try (Visit visit = shop.visit()) {
      visit.readStale(POLL, TAKE);
      assertEquals("", visit.errorsOf("UPDATE cart SET note = 'mine' WHERE id = 1 AND note = ''"));
      visit.readFresh(POLL);
      assertEquals("", visit.errorsOf(claim));
      assertEquals("", visit.errorsOf("INSERT INTO cart (id, total) VALUES (nextval('ids'), 1)"));
    }
  }

  @Test
  void anInsertAfterAStaleSumCommits() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale("SELECT sum(total) FROM cart_line", ADD_LINE);
      assertEquals("", visit.errorsOf("INSERT INTO cart_line VALUES (nextval('ids'), 1, 5)"));
    }
  }

  @Test
  void theSameQueryUnderAnotherSettingFreesNothing() throws Exception {
    String read = "SELECT * FROM cart WHERE id = extract(hour from updated_at) + 1";
    try (Visit visit = shop.visit()) {
      visit.readStale(read, "UPDATE cart SET total = 10 WHERE id = 1");
      assertEquals("", visit.errorsOf("SET TimeZone = 'Asia/Kathmandu'"));
      assertEquals("", visit.readFresh(read));
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " FOR SHARE"})
  void aReadOfANamesakeInAnotherSchemaFreesNothing(String lock) throws Exception {
    String namesake = "SELECT * FROM other.cart WHERE id = 1";
    try (Visit visit =
        shop.visit(
            "CREATE SCHEMA IF NOT EXISTS other",
            "CREATE TABLE IF NOT EXISTS other.cart (LIKE cart INCLUDING ALL)")) {
      visit.cache(Form.QUERIES, List.of(namesake));
      visit.readStale(ROW, ADD);
      visit.readFresh(namesake + lock);
      assertEquals("", visit.errorsOf("SET search_path = other"));
      visit.readFresh(ROW + lock);
      assertEquals(REFUSED, visit.errorsOf("RESET search_path", SAVE));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ROW,
        ROW + " AND owner = 'o1'",
        "SELECT total FROM cart WHERE owner = 'o1'",
        "SELECT id, total FROM cart WHERE owner = 'o1'"
      })
  void aRetryThatFindsTheRowGoneCanMakeItAgain(String read) throws Exception {
    String upsert =
        "INSERT INTO cart (id, owner) VALUES (1, 'o1') ON CONFLICT (id) DO UPDATE SET total = 1";
    for (String lock : List.of("", " FOR UPDATE")) {
      try (Visit visit = shop.visit()) {
        visit.readStale(read, REMOVE);
        assertEquals(REFUSED, visit.errorsOf(upsert));
        assertEquals("", visit.errorsOf(read + lock, upsert), "the retry" + lock);
      }
    }
  }

  @ParameterizedTest
  // Of two Queries in a row, a site cannot tell whether the second waited for the first's answer.
  @EnumSource(names = "QUERIES_AHEAD", mode = EnumSource.Mode.EXCLUDE)
  void aReadFreesARowOnlyForWritesThatAreSentAfterItsAnswer(Form form) throws Exception {
    for (List<String> whole :
        List.of(List.of(ROW, SAVE), List.of("BEGIN", ROW + " FOR UPDATE", SAVE, "COMMIT"))) {
      try (Visit visit = shop.visit()) {
        visit.readStale(ROW, ADD);
        assertEquals(REFUSED, visit.errorsOf(SAVE));
        boolean awaitsAnswer = form == Form.QUERIES || form == Form.PREPARED;
        assertEquals(
            awaitsAnswer ? "" : REFUSED,
            firstErrorIn(form.send(visit.far, whole)),
            whole.toString());
        assertEquals("", visit.errorsOf("ROLLBACK", ROW, SAVE), "a retry that waits for its read");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {REMOVE, "UPDATE cart SET total = 1 WHERE owner = 'o1'", SAVE})
  void aRepeatThatIsJudgedWhileAWriteIsUnderWayFreesNothingForThatWrite(String write)
      throws Exception {
    try (Visit visit = shop.visit()) {
      readStaleAndCatchUp(visit);
      visit.far.send(RawClient.query(ROW), RawClient.query(write));
      assertEquals("", firstErrorIn(visit.far.until("Z")));
      assertEquals(REFUSED, firstErrorIn(visit.far.until("Z")));
      assertEquals("10", visit.atHome(TOTAL));
      assertEquals("", visit.errorsOf(ROW, write), "a retry that waits for its read");
    }
  }

  @Test
  void norDoesOneThatIsJudgedWhileTheWriteWaitsItsTurn() throws Exception {
    try (Visit visit = shop.visit()) {
      readStaleAndCatchUp(visit);
      visit.atHome("BEGIN; " + LINES + " FOR UPDATE");
      // The site keeps back this SHOW, and all behind it, until the lock has been granted.
      visit.far.send(
          Stream.of(ROW, LINES + " FOR UPDATE", "SHOW tidemark.token", REMOVE)
              .map(RawClient::query)
              .toArray(FramedMessage[]::new));
      visit.awaitBlocked();
      shop.fronted.closeReads();
      visit.atHome("COMMIT");
      for (int ahead = 0; ahead < 3; ahead++) {
        assertEquals("", firstErrorIn(visit.far.until("Z")));
      }
      assertEquals(REFUSED, firstErrorIn(visit.far.until("Z")));
      assertEquals("10", visit.atHome(TOTAL));
    }
  }

  /** The row is marked, and the site will answer the same read rightly from its own memory. */
  private static void readStaleAndCatchUp(Visit visit) throws Exception {
    visit.readStale(ROW, ADD);
    visit.cache(Form.QUERIES, List.of(ROW));
    Visit.handToken(visit.far, visit.gate.releaseLog());
  }

  @Test
  void aRowStaysStaleForAWriteThatWaitsForALockBeyondTheTenSeconds() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient clock = visit.connect();
      visit.cache(Form.QUERIES, List.of(TOTAL, LINES));
      visit.commitUnseen(ADD + "; UPDATE cart_line SET total = 7");
      assertEquals("0", valuesIn(visit.far.run(TOTAL)));
      assertEquals("", errorsOf(clock, LINES));
      visit.gate.releaseLog();
      visit.atHome("BEGIN; LOCK cart IN SHARE MODE");
      visit.far.send(RawClient.query(REMOVE));
      visit.awaitBlocked();
      String saveLines = "UPDATE cart_line SET total = 1";
      Eventually.expect("a later read to expire", () -> errorsOf(clock, saveLines).isEmpty());
      // The site lets go of expired reads once a second.
      visit.atHome("SELECT pg_sleep(1.5); COMMIT");
      assertEquals(REFUSED, firstErrorIn(visit.far.until("Z")));
      assertEquals("10", visit.atHome(TOTAL));
    }
  }

  @Test
  void aPageThatPostgresShowsAgainFreesItsRows() throws Exception {
    String page = "SELECT * FROM cart ORDER BY id LIMIT 2";
    try (Visit visit = shop.visit()) {
      visit.readStale(page, ADD);
      assertEquals("", visit.errorsOf(page + " FOR SHARE", SAVE));
    }
  }

  @ParameterizedTest
  @CsvSource({"600, 0, 600", "800, 1500, 3", "3000, 1500, 3"})
  void eachStaleRowOfALongListIsFreedByItself(int rows, int width, int changed) throws Exception {
    try (Visit visit = shop.visit(many(rows, width))) {
      visit.readStale(ALL_OF_MANY, "UPDATE many SET n = n + 10 WHERE id <= " + changed);
      saveTwoWithRetries(visit);
      assertEquals(REFUSED, visit.errorsOf(LINES, ONE_OF_MANY + 99, SAVE_ONE_OF_MANY + 3));
      assertEquals("", visit.errorsOf(ALL_OF_MANY, SAVE_ONE_OF_MANY + 3));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {70, 700})
  void eachRowThatHasLeftALongListStaysStale(int lost) throws Exception {
    String poll = "SELECT id, n FROM many WHERE n = 0 ORDER BY id";
    try (Visit visit = shop.visit(many(800, 0))) {
      visit.readStale(poll, "UPDATE many SET n = 10 WHERE id <= " + lost);
      visit.readFresh(poll);
      assertEquals("", visit.errorsOf(SAVE_ONE_OF_MANY + 800));
      saveTwoWithRetries(visit);
      assertEquals(REFUSED, visit.errorsOf(poll, SAVE_ONE_OF_MANY + lost));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "code"})
  void eachOfManyStaleReadsIsFreedByItself(String column) throws Exception {
    List<String> reads =
        IntStream.rangeClosed(1, 80)
            .mapToObj(id -> "SELECT n FROM many WHERE %s = %d".formatted(column, id))
            .toList();
    String all = String.join(";", reads);
    try (Visit visit = shop.visit(many(100, 0))) {
      visit.cache(Form.QUERIES, reads);
      visit.miss(all, "UPDATE many SET n = n + 10", () -> visit.far.run(all));
      assertEquals("", visit.errorsOf(SAVE_ONE_OF_MANY + 100));
      saveTwoWithRetries(visit);
      assertEquals(
          REFUSED, visit.errorsOf((ONE_OF_MANY + "99;").repeat(70), SAVE_ONE_OF_MANY + 80));
    }
  }

  @Test
  void aTableOfWhichThousandsOfRowsWereMissedIsFreedOnlyByReadingThem() throws Exception {
    try (Visit visit = shop.visit(many(3_000, 0))) {
      visit.readStale(ALL_OF_MANY, "UPDATE many SET n = n + 10");
      List<String> replies = visit.far.run(SAVE_ONE_OF_MANY + 1);
      visit.assertNamesTheMissedCommit(replies);
      assertTrue(Refusal.in(replies).isOfWholeTable());
      assertEquals(REFUSED, visit.errorsOf(LINES, ONE_OF_MANY + 99, SAVE_ONE_OF_MANY + 2));
      assertEquals("", visit.errorsOf(SAVE), "another table");
      assertEquals("", visit.errorsOf(ALL_OF_MANY, SAVE_ONE_OF_MANY + 1, SAVE_ONE_OF_MANY + 2));
    }
  }

  private static void saveTwoWithRetries(Visit visit) throws IOException {
    for (int id = 1; id < 3; id++) {
      assertEquals(REFUSED, visit.errorsOf(SAVE_ONE_OF_MANY + id));
      assertEquals("", visit.errorsOf(ONE_OF_MANY + id, SAVE_ONE_OF_MANY + id));
    }
  }

  @Test
  void aLaterRequestOnTheConnectionIsNotBlamed() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(ROW, ADD);
      for (String write :
          List.of(
              "UPDATE cart SET total = 0 WHERE id = 2",
              "UPDATE cart SET total = 0 WHERE owner = 'o3'",
              "INSERT INTO cart (id, total) VALUES (7, 0)",
              "UPDATE cart SET total = total + 1, updated_at = '%s' WHERE id = 1"
                  .formatted(visit.atHome("SELECT now()")),
              "UPDATE cart SET total = 1, version = 2 WHERE id = 1 AND version = 1",
              "VACUUM cart",
              "BEGIN",
              ROW + " FOR UPDATE",
              "UPDATE cart SET total = 12 WHERE id = 1",
              "COMMIT")) {
        assertEquals("", visit.errorsOf(write), write);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ROW + " FOR UPDATE NOWAIT",
        ROW + " LIMIT 1 FOR UPDATE SKIP LOCKED",
        ROW + " for no key update of cart skip locked /* job */",
        "SELECT * FROM cart WHERE owner = 'o1' LIMIT 21 FOR UPDATE",
        "SELECT * FROM cart WHERE owner = 'o1' LIMIT 21 FOR UPDATE NOWAIT"
      })
  void aLockingReadThatIsSureToShowTheRowFreesIt(String lock) throws Exception {
    for (Form form : List.of(Form.QUERIES, Form.PREPARED)) {
      try (Visit visit = shop.visit()) {
        visit.readStale(ROW, ADD);
        assertEquals(
            "",
            firstErrorIn(form.send(visit.far, List.of("BEGIN", lock, SAVE, "COMMIT"))),
            form.name());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ROW + " FOR UPDATE SKIP LOCKED",
        "SELECT * FROM cart WHERE id IN (1, 2) FOR UPDATE SKIP LOCKED",
        "SELECT * FROM cart WHERE owner = 'o1' LIMIT 21 FOR UPDATE SKIP LOCKED",
        "SELECT * FROM cart ORDER BY id DESC LIMIT 2 FOR UPDATE"
      })
  void aLockingReadThatHasPassedOverTheRowFreesNothing(String lock) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(ROW, ADD);
      visit.atHome("BEGIN; " + ROW + " FOR UPDATE");
      assertEquals("", visit.errorsOf(lock));
      visit.atHome("COMMIT");
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }
}
