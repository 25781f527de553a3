package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.e2e.postgres.Shop.ADD;
import static tidemark.e2e.postgres.Shop.REMOVE;
import static tidemark.e2e.postgres.Shop.ROW;
import static tidemark.e2e.postgres.Shop.SAVE;
import static tidemark.e2e.postgres.Shop.TOTAL;
import static tidemark.e2e.postgres.Visit.firstErrorIn;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.testkit.KnownBug;

/** Statements that come near a stale row without naming or showing it as its read did. */
class StaleRowsOutOfSightTest extends ShopTest {
  private static final String PASSES = "expected: <40001> but was: <>";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM cart WHERE id = 1 AND total >= 0",
        "SELECT c.* FROM cart c JOIN cart_line l ON l.cart = c.id AND l.total = 9 WHERE c.id = 1"
      })
  void aReadThatDoesNotShowTheRowFreesNothing(String read) throws Exception {
    assertRefusedAfter(read);
  }

  @KnownBug(failsWith = PASSES)
  void norDoesOneThatShowsAllOfAnotherTable() throws Exception {
    assertRefusedAfter(
        "SELECT l.* FROM cart c JOIN cart_line l ON l.cart = c.id WHERE c.id = 1 AND c.total > 0");
  }

  private void assertRefusedAfter(String read) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.cache(Form.QUERIES, List.of(read));
      visit.readStale(TOTAL, ADD);
      visit.readFresh(read);
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {"QUERIES", "PREPARED", "QUERIES_AHEAD"},
      mode = EnumSource.Mode.EXCLUDE)
  void norDoesOneThatIsAnsweredWhileTheWriteWaitsForTheLog(Form form) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.keepsLogHeld = true;
      visit.readStale(ROW, ADD);
      assertEquals(
          REFUSED, firstErrorIn(visit.aheadOfLog(() -> form.send(visit.far, List.of(ROW, SAVE)))));
    }
  }

  @Test
  void aRowThatHasMovedInAnIndexIsStaleAtItsNewPlace() throws Exception {
    try (Visit visit = shop.visit("INSERT INTO cart_tag VALUES (1, 'old', 0)")) {
      visit.keepsLogHeld = true;
      visit.readStale(
          "SELECT * FROM cart_tag WHERE name = 'old'",
          "UPDATE cart_tag SET name = 'new', total = 10");
      assertEquals(
          REFUSED,
          visit.aheadOfLog(
              () -> visit.errorsOf("UPDATE cart_tag SET total = 1 WHERE name = 'new'")));
    }
  }

  @KnownBug(failsWith = PASSES)
  void aKeptCountOfNoneHoldsBackAnInsert() throws Exception {
    try (Visit visit = shop.visit(REMOVE)) {
      visit.readStale(
          "SELECT count(to_tsvector('simple', owner)) FROM cart WHERE owner = 'o1'",
          "INSERT INTO cart (id, owner) VALUES (1, 'o1')");
      assertEquals(REFUSED, visit.errorsOf("INSERT INTO cart (id, owner) VALUES (7, 'o1')"));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"QUERIES", "PREPARED"})
  void aQueryThatPostgresAnswersAgainFreesItsRows(Form form) throws Exception {
    for (String read :
        List.of(
            "SELECT sum(total) FROM cart WHERE id < 3",
            "SELECT sum(total) FROM cart WHERE id = 1",
            Shop.KEPT)) {
      try (Visit visit = shop.visit()) {
        visit.readStale(read, ADD, form);
        assertEquals(REFUSED, visit.errorsOf(SAVE));
        List<String> retry = List.of("BEGIN", "DELETE FROM bag", read, SAVE, "COMMIT");
        assertEquals("", firstErrorIn(form.send(visit.far, retry)), read);
      }
    }
  }
}
