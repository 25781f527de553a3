package tidemark.e2e.postgres;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.valuesIn;
import static tidemark.e2e.postgres.Shop.ADD;
import static tidemark.e2e.postgres.Shop.ADD_ROW;
import static tidemark.e2e.postgres.Shop.KEPT;
import static tidemark.e2e.postgres.Shop.RAISE;
import static tidemark.e2e.postgres.Shop.ROW;
import static tidemark.e2e.postgres.Shop.ROWS;
import static tidemark.e2e.postgres.Shop.SAVE;
import static tidemark.e2e.postgres.Shop.TOTAL;
import static tidemark.e2e.postgres.Shop.UPSERT;
import static tidemark.e2e.postgres.Visit.errorsOf;
import static tidemark.e2e.postgres.Visit.firstErrorIn;
import static tidemark.e2e.postgres.Visit.isCached;

import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.testkit.KnownBug;

/** Whose reads a write answers for, and which commits a read has not missed. */
class StaleSavesInPoolsTest extends ShopTest {
  private static final String NEW_TOTAL = "SELECT total FROM cart WHERE id = 9";
  private static final String SAVE_AGAIN = "UPDATE cart SET total = 2 WHERE id = 1";

  @Override
  int roundTripMillis() {
    return 60;
  }

  @ParameterizedTest
  @EnumSource
  void anotherConnectionCannotReplaceAValueThatAReadByKeyHasMissed(Form form) throws Exception {
    String putBack = "UPDATE cart SET total = 0, note = 'mine' WHERE id = 1";
    String withKey = "UPDATE cart SET id = 1, total = 1 WHERE id = 1";
    for (List<String> save :
        List.of(
            List.of(SAVE), List.of(putBack), List.of(withKey), List.of("BEGIN", SAVE, "COMMIT"))) {
      for (boolean isLogHeld : List.of(false, true)) {
        try (Visit visit = shop.visit()) {
          RawClient mate = visit.connect();
          visit.keepsLogHeld = isLogHeld;
          visit.readStale(ROW, ADD, form);
          visit.assertNamesTheMissedCommit(visit.aheadOfLog(() -> form.send(mate, save)));
          assertEquals("10", visit.atHome(TOTAL));
        }
      }
    }
  }

  /** The site scans the table for the last, and may for any. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id IN (%s) ORDER BY id",
        "id IN (%s) AND name > '' ORDER BY name",
        "(id IN (%s) OR total < 0)"
      })
  void aReadOfManyKeysProtectsEach(String clauses) throws Exception {
    String keys = IntStream.range(1, 40).mapToObj(String::valueOf).collect(joining(","));
    try (Visit visit =
        shop.visit("DELETE FROM cart_tag; INSERT INTO cart_tag VALUES (1, 'a', 0)")) {
      RawClient mate = visit.connect();
      visit.keepsLogHeld = true;
      visit.readStale(
          "SELECT * FROM cart_tag WHERE " + clauses.formatted(keys),
          "UPDATE cart_tag SET total = 10");
      assertEquals(
          REFUSED,
          visit.aheadOfLog(() -> errorsOf(mate, "UPDATE cart_tag SET total = 1 WHERE id = 1")));
    }
  }

  @Test
  void anUpdateOfAnotherColumnDoesNotClearTheWay() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient mate = visit.connect();
      visit.readStale(ROW, ADD);
      assertEquals("", errorsOf(mate, "UPDATE cart SET note = 'mine' WHERE id = 1"));
      assertEquals(REFUSED, errorsOf(mate, SAVE));
    }
  }

  /** Each sets a column of the row with a key. */
  static List<String> spellings() {
    return List.of(
        "UPDATE cart SET (%s, owner) = (1, '') WHERE id = %d",
        "UPDATE ONLY public.cart AS c SET %s = 1 WHERE c.id = %d RETURNING *",
        "UPDATE cart SET %s = 1, updated_at = CURRENT_TIMESTAMP(3) WHERE id = %d",
        "UPDATE cart SET %s = 1 WHERE id IN (3, %d)",
        "UPDATE cart SET %s = 1 WHERE id >= %d AND id < 9",
        "UPDATE cart SET %s = 1 WHERE id IN (" + "77, ".repeat(40) + "%d)",
        "UPDATE cart SET %s = 1, owner = '" + "x".repeat(70_000) + "' WHERE id = %d",
        "UPDATE cart SET %s = 1 FROM (VALUES (%d)) AS given (key) WHERE id = key",
        "WITH saved AS (UPDATE cart SET %s = 1 WHERE id = %d RETURNING id) TABLE saved",
        "UPDATE basket SET %s_now = 1 WHERE number = %d",
        "INSERT INTO cart (id) VALUES (%2$d) ON CONFLICT (id) DO UPDATE SET %1$s = 1");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("spellings")
  void anUpdateByKeyIsJudgedAlikeInAnySpelling(String spelling) throws Exception {
    String view =
        "CREATE OR REPLACE VIEW basket AS SELECT id AS number, total AS total_now, version AS version_now FROM cart";
    for (boolean isLogHeld : List.of(false, true)) {
      try (Visit visit = shop.visit(view)) {
        RawClient mate = visit.connect();
        visit.keepsLogHeld = isLogHeld;
        visit.readStale(ROW, "UPDATE cart SET total = 10 WHERE id = 1");
        visit.assertNamesTheMissedCommit(
            visit.aheadOfLog(() -> mate.run(spelling.formatted("total", 1))));
        assertEquals("", errorsOf(mate, spelling.formatted("total", 2)), "another row");
        assertEquals("", errorsOf(mate, spelling.formatted("version", 1)), "another column");
        assertEquals("10", visit.atHome(TOTAL));
      }
    }
  }

  @KnownBug(failsWith = "the upsert of the new row")
  void anUpsertOnAnotherConnectionDoesNotReplaceARowThatTheReadLacked() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient mate = visit.connect();
      visit.readStale(NEW_TOTAL, ADD_ROW);
      assertEquals(REFUSED, errorsOf(mate, UPSERT.formatted(9, "1")), "the upsert of the new row");
    }
  }

  @Test
  void theSameSaveOnAnotherConnectionIsRefusedAgainUntilThatReadsTheRow() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient mate = visit.connect();
      visit.readStale(ROW, ADD);
      assertEquals(REFUSED, errorsOf(mate, SAVE));
      assertEquals(REFUSED, errorsOf(mate, SAVE));
      assertEquals("10", valuesIn(mate.run(TOTAL)));
      assertEquals("", errorsOf(mate, SAVE));
    }
  }

  @KnownBug(failsWith = "the save through the partition")
  void anotherConnectionIsRefusedThoughItNamesThePartition() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient mate = visit.connect();
      visit.readStale("SELECT total FROM shelf WHERE id = 1", "UPDATE shelf SET total = 10");
      assertEquals(
          REFUSED,
          errorsOf(mate, "UPDATE low SET total = 1 WHERE id = 1"),
          "the save through the partition");
    }
  }

  @Test
  void aRetryMayReadOnOneConnectionAndSaveOnAnother() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient mate = visit.connect();
      visit.readStale(TOTAL, ADD);
      assertEquals(REFUSED, errorsOf(mate, SAVE));
      assertEquals("10", valuesIn(visit.far.run(TOTAL)));
      Eventually.expect(
          "the retry to pass",
          () -> errorsOf(mate, "UPDATE cart SET total = 11 WHERE id = 1").isEmpty());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        RAISE,
        "UPDATE ONLY cart SET total = total + 1 WHERE id = 1",
        "UPDATE cart SET total = total + 1, updated_at = CURRENT_TIMESTAMP(3) WHERE id = 1",
        "UPDATE cart SET note = 'mine' WHERE id = 1",
        "UPDATE cart SET total = 1 WHERE id = 2",
        SAVE + " AND version = 1"
      })
  void anotherConnectionMayWriteWhatReplacesNoMissedValue(String write) throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient mate = visit.connect();
      visit.readStale(ROW, ADD);
      assertEquals("", errorsOf(mate, write));
    }
  }

  @Test
  void aConnectionThatHasReadTheRowSinceAnswersOnlyForItsOwnRead() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient mate = visit.connect();
      visit.readStale(ROW, ADD);
      assertEquals("10", visit.readFresh(mate, TOTAL));
      assertEquals("", errorsOf(mate, SAVE));
    }
  }

  @Test
  void anotherRoleDoesNotAnswerForARead() throws Exception {
    String stranger = shop.newRole();
    try (Visit visit = shop.visit()) {
      RawClient other = visit.connect(stranger);
      visit.readStale(ROW, ADD);
      assertEquals("", errorsOf(other, SAVE));
    }
  }

  @Test
  void aBlindWriterGetsThroughBesideAWatcherWhoseReadsAreAllStale() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient mate = visit.connect();
      String errors = REFUSED;
      for (int turn = 0; turn < 4 && errors.equals(REFUSED); turn++) {
        visit.readStale(TOTAL, ADD);
        errors = errorsOf(mate, SAVE);
      }
      assertEquals("", errors);
    }
  }

  @Test
  void aRowsOnlyWriterIsNotRefusedForThoseWhoWatchIt() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient writer = visit.connect();
      visit.cache(Form.QUERIES, List.of(ROW));
      for (int turn = 1; turn <= 6; turn++) {
        writer.send(
            RawClient.query(
                "UPDATE cart SET total = %d, note = 'mine' WHERE id = 1".formatted(turn % 2)));
        visit.far.run(ROW);
        assertEquals("", firstErrorIn(writer.until("Z")));
      }
    }
  }

  @Test
  void aWritersOwnCommitDoesNotCountAgainstItThoughAWatcherHasMissedThat() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient writer = visit.connect();
      visit.cache(Form.QUERIES, List.of(TOTAL));
      visit.atHome("BEGIN; " + ROW + " FOR UPDATE");
      Future<String> first = writer.runAside(SAVE);
      visit.awaitBlocked();
      visit.gate.holdProofs();
      assertEquals("0", valuesIn(visit.far.run(TOTAL)));
      visit.atHome("COMMIT");
      assertEquals("", first.get());
      visit.gate.releaseProofs();
      assertEquals("", errorsOf(writer, SAVE_AGAIN));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {TOTAL, KEPT})
  void aPoolsOwnNextWriteIsNotOneThatItsReadHasMissed(String read) throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient mate = visit.connect();
      readWithoutProof(visit, read);
      assertEquals("", visit.aheadOfLog(() -> errorsOf(mate, SAVE)));
      assertEquals("", visit.errorsOf(SAVE_AGAIN));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT * FROM cart WHERE id = 1 | UPDATE cart SET total = total + 1 WHERE id = 1 | UPDATE cart SET note = 'seen' WHERE id = 1
          SELECT count(*) FROM cart WHERE total = 0 | UPDATE cart SET total = 1 WHERE id = 1 | DELETE FROM cart WHERE id = 1
          SELECT count(*) FROM cart WHERE total = 0 | INSERT INTO cart (id, total) VALUES (4, 0) | DELETE FROM cart
          SELECT * FROM many | INSERT INTO many SELECT generate_series(1, 5000) | UPDATE many SET n = 1 WHERE id = 1
          """)
  void aConnectionsOwnLaterCommitIsNoneThatItMissed(String read, String first, String second)
      throws Exception {
    try (Visit visit = shop.visit()) {
      readWithoutProof(visit, read);
      assertEquals("", visit.aheadOfLog(() -> visit.errorsOf(first)));
      assertEquals("", visit.errorsOf(second));
    }
  }

  @Test
  void aPoolsOwnNextWriteByAFunctionIsNotOneThatItsReadHasMissed() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient mate = visit.connect();
      readWithoutProof(visit, TOTAL);
      assertEquals("", visit.aheadOfLog(() -> errorsOf(mate, "SELECT cart_set(1, 1)")));
      assertEquals("", visit.errorsOf(SAVE_AGAIN));
    }
  }

  /** Leaves the site with no position that came after the read. */
  private static void readWithoutProof(Visit visit, String read) throws Exception {
    visit.cache(Form.QUERIES, List.of(read));
    visit.gate.holdLog().holdProofs();
    assertEquals("", visit.errorsOf(read));
    assertTrue(isCached(visit.far));
  }

  @Test
  void aRaceThatADirectConnectionWouldLoseTooIsLeftAlone() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.cache(Form.QUERIES, List.of(TOTAL));
      assertEquals("", visit.errorsOf("BEGIN", TOTAL));
      assertTrue(isCached(visit.far));
      shop.fronted.closeReads();
      visit.atHome(ADD);
      visit.gate.releaseLog();
      assertEquals("", visit.errorsOf(SAVE, "COMMIT"));
    }
  }

  @Test
  void aLaterCommitThatSharesASealWithAMissedOneIsNotMissed() throws Exception {
    try (Visit visit = shop.visit()) {
      String old = visit.atHome(ROWS);
      visit.cache(Form.QUERIES, List.of(ROWS));
      try (AutoCloseable _ = visit.stopStream()) {
        visit.atHome(ADD);
        assertEquals(old, valuesIn(visit.far.run(ROWS)));
        assertEquals("", visit.errorsOf("UPDATE cart_lot SET net = 1"));
        visit.atHome("UPDATE cart SET total = total + 10");
      }
      visit.gate.releaseLog();
      assertEquals("", visit.errorsOf("UPDATE cart SET total = 1 WHERE id = 2"));
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }

  @Test
  void aRetrySeesTheMissedCommitOnAnyConnectionOfItsRole() throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient mate = visit.connect();
      visit.keepsLogHeld = true;
      visit.readStaleInTransaction(TOTAL, ADD, Form.QUERIES);
      assertEquals(REFUSED, visit.aheadOfLog(() -> visit.errorsOf(SAVE, "ROLLBACK")));
      assertEquals("10", valuesIn(mate.run("BEGIN; " + TOTAL)));
      assertEquals("", errorsOf(mate, SAVE + "; COMMIT"));
    }
  }

  @Test
  void afterARefusalOnlyTheReadsOfItsRowGoHome() throws Exception {
    String otherRow = "SELECT total FROM cart WHERE id = 2";
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, ADD);
      visit.cache(Form.QUERIES, List.of(TOTAL, otherRow));
      assertEquals(REFUSED, visit.errorsOf(SAVE));

      visit.far.run(otherRow);
      assertEquals("node", visit.far.parameters.get("tidemark.source"));
      visit.far.run("SELECT id, total FROM cart WHERE id < 2");
      assertEquals("home", visit.far.parameters.get("tidemark.source"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TOTAL,
        KEPT,
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; " + TOTAL + "; COMMIT"
      })
  void aRetryIsFreshThoughTheRowHasChangedAgain(String read) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(read, ADD);
      visit.cache(Form.QUERIES, List.of(read));
      assertEquals(REFUSED, visit.errorsOf(SAVE));
      visit.commitUnseen(ADD);
      assertEquals(visit.atHome(read), valuesIn(visit.far.run(read)));
      assertEquals("", visit.errorsOf("UPDATE cart SET total = 21 WHERE id = 1"));
    }
  }
}
