package tidemark.e2e.postgres;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.e2e.postgres.Shop.ADD;
import static tidemark.e2e.postgres.Shop.REMOVE;
import static tidemark.e2e.postgres.Shop.ROW;
import static tidemark.e2e.postgres.Shop.ROWS;
import static tidemark.e2e.postgres.Shop.SAVE;
import static tidemark.e2e.postgres.Shop.TOTAL;
import static tidemark.e2e.postgres.Visit.firstErrorIn;
import static tidemark.passthrough.wire.FramedMessage.EXECUTE;
import static tidemark.passthrough.wire.FramedMessage.SYNC;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;

/** Statements that come near a stale row without naming or showing it as its read did. */
class StaleRowsOutOfSightTest extends ShopTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM cart WHERE id = 1 AND total >= 0",
        "SELECT * FROM cart WHERE id = 1 LIMIT 0",
        "SELECT c.* FROM cart c JOIN cart_line l ON l.cart = c.id AND l.total = 9 WHERE c.id = 1",
        "SELECT l.* FROM cart c JOIN cart_line l ON l.cart = c.id WHERE c.id = 1 AND c.total > 0",
        "SELECT l.total FROM cart c, cart_line l WHERE l.cart = c.id AND c.id = 1 AND c.total > 0"
      })
  void aReadThatDoesNotShowTheRowFreesNothing(String read) throws Exception {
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
    try (Visit visit =
        shop.visit("DELETE FROM cart_tag; INSERT INTO cart_tag VALUES (1, 'old', 0)")) {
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

  @Test
  void norDoesALockOfNoRows() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, ADD);
      assertEquals(REFUSED, visit.errorsOf("BEGIN", ROW + " LIMIT 0 FOR UPDATE", SAVE));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " FOR UPDATE"})
  void norDoesOneOfAnotherLateColumn(String lock) throws Exception {
    String columns = IntStream.range(0, 70).mapToObj(", c%d int"::formatted).collect(joining());
    String other = "SELECT c68 FROM wide WHERE id = 1";
    try (Visit visit =
        shop.visit(
            "CREATE TABLE IF NOT EXISTS wide (id int PRIMARY KEY" + columns + ")",
            "DELETE FROM wide; INSERT INTO wide (id, c69) VALUES (1, 0)")) {
      visit.cache(Form.QUERIES, List.of(other));
      visit.readStale("SELECT c69 FROM wide WHERE id = 1", "UPDATE wide SET c69 = 10");
      visit.readFresh(other + lock);
      assertEquals(REFUSED, visit.errorsOf("UPDATE wide SET c69 = 1 WHERE id = 1"));
      visit.readFresh("SELECT * FROM wide WHERE id = 1" + lock);
      assertEquals("", visit.errorsOf("UPDATE wide SET c69 = 11 WHERE id = 1"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM cart WHERE owner = 'o1' ORDER BY id LIMIT 1",
        "SELECT c.*, l.id FROM cart c LEFT JOIN cart_line l ON l.cart = c.id ORDER BY c.id LIMIT 1",
        "SELECT * FROM cart WHERE lower(owner) = 'o1' AND note IS NOT NULL FOR UPDATE",
        "SELECT * FROM (SELECT * FROM cart WHERE id = 1 FOR UPDATE) AS locked",
        "SELECT l.id, c.id, c.total FROM cart_line l JOIN cart c ON c.id = l.cart FOR UPDATE"
      })
  void anyAnswerThatHasTheRowWithItsKeyFreesIt(String read) throws Exception {
    try (Visit visit = shop.visit()) {
      if (!read.contains("FOR UPDATE")) {
        visit.cache(Form.QUERIES, List.of(read));
      }
      visit.readStale(ROWS, "UPDATE cart SET total = 10");
      visit.readFresh(read);
      assertEquals("", visit.errorsOf(SAVE));
      assertEquals(REFUSED, visit.errorsOf("UPDATE cart SET total = 1 WHERE id = 2"));
    }
  }

  @Test
  void norDoesOneThatArrivedTogetherWithTheWrite() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, ADD);
      visit.readFresh(visit.connect(), ROW);
      Visit.handToken(visit.far, shop.fronted.position());
      visit.far.send(RawClient.query(ROW), RawClient.query(SAVE));
      assertEquals("", firstErrorIn(visit.far.until("Z")));
      assertEquals(REFUSED, firstErrorIn(visit.far.until("Z")));
    }
  }

  @Test
  void norDoesAPreparedOneThatTheSessionHasRunBefore() throws Exception {
    FramedMessage read = RawClient.bind("", "row", "1");
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, ADD);
      visit.readFresh(visit.connect(), ROW);
      Visit.handToken(visit.far, shop.fronted.position());
      visit.far.exchange(RawClient.parse("row", "SELECT * FROM cart WHERE id = $1"), SYNC);
      Eventually.expect(
          "the site to answer for another row",
          () -> {
            visit.far.exchange(RawClient.bind("", "row", "2"), EXECUTE, SYNC);
            return Visit.isCached(visit.far);
          });
      visit.far.exchange(RawClient.bind("", "row", "2"), EXECUTE, SYNC);
      visit.far.send(read, EXECUTE, SYNC, RawClient.query(SAVE));
      assertEquals("", firstErrorIn(visit.far.until("Z")));
      assertEquals(REFUSED, firstErrorIn(visit.far.until("Z")));
    }
  }

  @Test
  void aTemporaryViewWithTheTablesNameHidesNoRow() throws Exception {
    String view = "CREATE TEMP VIEW cart AS SELECT id + 10 AS id, total FROM public.cart";
    for (String first : List.of(view, "BEGIN; " + view)) {
      try (Visit visit = shop.visit()) {
        visit.readStale(TOTAL, ADD);
        assertEquals(REFUSED, visit.errorsOf(first, "UPDATE cart SET total = 1 WHERE id = 11"));
      }
    }
  }

  @Test
  void aTriggerCannotGiveANewRowTheValuesThatAReadWronglyFoundNowhere() throws Exception {
    String trigger =
        """
        CREATE OR REPLACE FUNCTION fold() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN NEW.body := lower(NEW.body); RETURN NEW; END $$;
        CREATE OR REPLACE TRIGGER fold BEFORE INSERT ON many FOR EACH ROW EXECUTE FUNCTION fold()""";
    try (Visit visit = shop.visit(trigger)) {
      visit.readStale(
          "SELECT id FROM many WHERE body = 'a'", "INSERT INTO many (id, body) VALUES (1, 'a')");
      assertEquals("", visit.errorsOf("INSERT INTO many (id, body) VALUES (2, 'B')"));
      assertEquals(REFUSED, visit.errorsOf("INSERT INTO many (id, body) VALUES (3, 'A')"));
    }
  }

  @Test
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
