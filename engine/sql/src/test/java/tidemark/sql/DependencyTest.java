package tidemark.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.sql.plan.Mutation;
import tidemark.sql.plan.Query;

/** Results depend on no more than they must, so that writes leave other results alone. */
class DependencyTest {
  private static final String STAY = "hotel_id = 1 AND night BETWEEN '2027-01-02' AND '2027-01-03'";

  private final Hotels hotels = new Hotels();

  @Test
  void aPriceChangeHitsOnlyItsHotelItsNightAndQueriesThatUseThePrice() {
    String prices = "SELECT price FROM nights WHERE " + STAY;
    assertTrue(hits(prices, reprice(1, "2027-01-03")));
    assertFalse(hits(prices, reprice(2, "2027-01-03")));
    assertFalse(hits(prices, reprice(1, "2027-01-04")));
    assertFalse(hits("SELECT rooms FROM nights WHERE " + STAY, reprice(1, "2027-01-03")));
  }

  @Test
  void aRowThatFailsTheFilterBeforeAndAfterHitsNothing() {
    String free = "SELECT price FROM nights WHERE hotel_id = 1 AND rooms > 0";
    assertFalse(hits(free, reprice(1, "2027-01-01")));
    assertTrue(hits(free, "UPDATE nights SET rooms = 1 WHERE rooms = 0"));
  }

  @Test
  void conditionsAndJoinKeysNarrowTheRangesOfSubqueries() {
    String totals = "(SELECT hotel_id, sum(price) total FROM nights GROUP BY hotel_id)";
    assertEquals(
        4, rowsInRanges("WITH t AS " + totals + " SELECT total FROM t WHERE hotel_id = 2"));
    assertEquals(
        5,
        rowsInRanges(
            "SELECT total FROM hotels LEFT JOIN " + totals + " t ON hotel_id = id WHERE id = 2"));
    assertEquals(
        5,
        rowsInRanges(
            "SELECT * FROM (SELECT id FROM hotels UNION SELECT hotel_id FROM nights) u WHERE id = 2"));
    assertEquals(
        4,
        rowsInRanges(
            "SELECT * FROM (SELECT hotel_id, rank() OVER (PARTITION BY hotel_id ORDER BY price) FROM nights) r WHERE hotel_id = 2"));
    assertFalse(hits("SELECT rooms FROM (SELECT * FROM nights) n", reprice(1, "2027-01-03")));
  }

  @Test
  void anEmptyRangeIsHitByAnInsert() {
    assertTrue(hits("SELECT 1 FROM hotels WHERE city = 99", "INSERT INTO hotels VALUES (9, 99)"));
  }

  @Test
  void aLimitInIndexOrderDependsOnlyOnWhatItRead() {
    String last = "SELECT price FROM nights WHERE hotel_id = 1 ORDER BY night DESC LIMIT 2";
    assertFalse(hits(last, reprice(1, "2027-01-02")));
    assertTrue(hits(last, reprice(1, "2027-01-03")));
    assertTrue(hits(last, "INSERT INTO nights VALUES (1, '2028-01-01', 1)"));
  }

  @Test
  void aLeftJoinDependsOnRowsThatItsWhereDiscards() {
    String unbookable =
        "SELECT id FROM hotels LEFT JOIN nights ON hotel_id = id WHERE price IS NULL";
    assertTrue(hits(unbookable, "INSERT INTO nights VALUES (5, '2027-01-01', 1)"));
  }

  @Test
  void aSearchIsDrivenByItsCityAndReadsOneRangeForEachHotel() {
    Call call = hotels.tables.call(Hotels.SEARCH, 10, "2027-01-02", "2027-01-04", 2);
    Query search = (Query) hotels.tables.plan(call.shape());
    List<Scanned> scanned = new ArrayList<>();
    assertEquals(2, search.execute(call, hotels.tables, scanned).count());
    assertEquals(
        List.of(List.of(10L), List.of(1L, 9863L), List.of(2L, 9863L)),
        scanned.stream().map(each -> Keys.decode(each.range().low())).toList());
    assertEquals(scanned.getFirst().range(), search.firstRange(call));
  }

  @Test
  void aValueOfAnotherTypeAndALikePrefixStillNarrowTheRange() {
    hotels.run("CREATE INDEX ON hotels (name)");
    assertEquals(1, rowsInRanges("SELECT 1 FROM hotels WHERE id = 2.0"));
    assertEquals(2, rowsInRanges("SELECT 1 FROM hotels WHERE id > 3.5::float8"));
    assertEquals(2, rowsInRanges("SELECT 1 FROM hotels WHERE name LIKE 'Al%d'"));
    assertEquals(2, rowsInRanges("SELECT 1 FROM hotels WHERE id = ANY ('{1,5}')"));
    String late = "SELECT 1 FROM nights WHERE hotel_id = 1 AND night > timestamp '2027-01-06'";
    assertEquals(1, rowsInRanges(late));
  }

  @Test
  void rangesBeyondTheLimitAreMergedAndStillCoverWhatWasRead() {
    int lookUps = Limits.RANGES_PER_SCAN + 500;
    String query =
        "SELECT count(city) FROM generate_series(1, %d) g LEFT JOIN hotels ON id = g"
            .formatted(lookUps);
    assertEquals(Limits.RANGES_PER_SCAN + 1, Observed.of(hotels, query).scanned().size());
    assertTrue(hits(query, "INSERT INTO hotels VALUES (%d, 1)".formatted(lookUps)));
    assertFalse(hits(query, "INSERT INTO hotels VALUES (%d, 1)".formatted(lookUps + 1)));
  }

  @Test
  void aRewriteSaysWhichRangesItCannotSelect() {
    Call call = hotels.call("UPDATE nights SET price = price / 2 WHERE hotel_id < 3");
    RowRewrite rewrite = ((Mutation) hotels.tables.plan(call.shape())).asRewrite(call);
    int index = hotels.tables.catalog().requireTable("nights").primaryKey().id();
    assertTrue(rewrite.maySelect(KeyRange.prefix(index, Keys.of(2L))));
    assertFalse(rewrite.maySelect(KeyRange.prefix(index, Keys.of(3L))));
  }

  @Test
  void aWriteThatNeedsMoreThanItsRowIsNoRewrite() {
    for (String sql :
        List.of(
            "UPDATE hotels SET id = id + 10",
            "UPDATE hotels SET name = gen_random_uuid()",
            "DELETE FROM hotels WHERE id IN (SELECT hotel_id FROM nights)")) {
      Call call = hotels.call(sql);
      assertNull(((Mutation) hotels.tables.plan(call.shape())).asRewrite(call), sql);
    }
  }

  private boolean hits(String query, String write) {
    return Observed.of(hotels, query).isHitBy(hotels, write);
  }

  private int rowsInRanges(String query) {
    return Observed.of(hotels, query).scanned().stream()
        .mapToInt(each -> hotels.tables.entries(each.range()).size())
        .sum();
  }

  private static String reprice(int hotel, String night) {
    return "UPDATE nights SET price = price + 1 WHERE hotel_id = %d AND night = '%s'"
        .formatted(hotel, night);
  }
}
