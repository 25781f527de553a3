package tidemark.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.sql.plan.Query;

/** Queries that a plain plan would take minutes over read about as many rows as they must. */
class WorkTest {
  private final Hotels database = new Hotels();

  @Test
  void longListsOnACompositeKeyDoNotMultiply() {
    database.run(
        "CREATE TABLE pair (a int, b int, PRIMARY KEY (a, b)); INSERT INTO pair SELECT g, g FROM generate_series(1, 1000) g");
    String sql =
        "SELECT count(*) FROM pair WHERE a IN (%1$s) AND b IN (%1$s)".formatted(list(3000, 1));
    assertWork("1000", 4001, sql);
    assertTrue(Observed.of(database, sql).isHitBy(database, "INSERT INTO pair VALUES (7, 2999)"));
    assertFalse(Observed.of(database, sql).isHitBy(database, "INSERT INTO pair VALUES (7, 3000)"));
  }

  @Test
  void aSpanJumpsOverTheRowsBetweenItsValuesInBothDirections() {
    database.run(
        "CREATE TABLE pair (a int, b int, PRIMARY KEY (a, b)); INSERT INTO pair SELECT a, b FROM generate_series(1, 2) a, generate_series(0, 20000) b");
    String from = "FROM pair WHERE a IN (%s) AND b IN (%s)".formatted(list(100, 1), list(21, 1000));
    assertWork("42,420000", 1000, "SELECT count(*), sum(b) " + from);
    assertWork(
        "2,0;1,20000;1,19000",
        1000,
        "SELECT * " + from + " ORDER BY a DESC, b DESC LIMIT 3 OFFSET 20");
  }

  @Test
  void aSubqueryRunsOnlyForRowsThatPassTheCheapConditions() {
    fillNumbers();
    assertWork(
        "1",
        20_010,
        "SELECT count(*) FROM n a WHERE EXISTS (SELECT 1 FROM n b WHERE b.id + a.id = 10001) AND a.id + 0 = 1");
  }

  @Test
  void aCorrelationThatNoIndexServesIsHashed() {
    fillNumbers();
    assertWork(
        "9001",
        100_000,
        "SELECT count(*) FROM n a WHERE NOT EXISTS (SELECT 1 FROM n b WHERE b.thousand = a.id)");
    assertWork(
        "0",
        200_000,
        """
        SELECT count(*) FROM n a, n b WHERE a.thousand = b.thousand AND EXISTS (
          SELECT 1 FROM n c WHERE b.hundred = c.hundred AND NOT EXISTS (
            SELECT 1 FROM n d WHERE a.thousand = d.thousand))""");
  }

  @Test
  void aSubqueryThatScansWaitsForTheConditionsOfOtherTables() {
    fillNumbers();
    assertWork(
        "1",
        50_000,
        """
        SELECT count(*) FROM n a JOIN n c ON c.id = a.id + 0
        WHERE EXISTS (SELECT 1 FROM n b WHERE b.id + a.id = 10001) AND c.id + 0 = 1""");
  }

  @Test
  void theJoinsOfASubqueryAreHashedOnceForAllRows() {
    fillNumbers();
    assertWork(
        "999",
        150_000,
        """
        SELECT count(*) FROM n a WHERE EXISTS (
          SELECT 1 FROM n c JOIN n b ON c.thousand = b.hundred WHERE b.thousand = a.id)""");
    assertWork(
        "1000",
        150_000,
        """
        SELECT count(*) FROM n a WHERE EXISTS (
          SELECT 1 FROM n b JOIN n c ON c.thousand + 1 = b.id WHERE b.id = a.id AND c.id + 1 >= b.id)""");
  }

  private void fillNumbers() {
    database.run(
        "CREATE TABLE n (id int PRIMARY KEY, hundred int, thousand int); INSERT INTO n SELECT g, g % 100, g % 1000 FROM generate_series(1, 10000) g");
  }

  /** Work is counted in ranges opened and rows read. */
  private void assertWork(String rows, long most, String sql) {
    assertEquals(rows, database.run(sql));
    Counting counting = new Counting(database.tables);
    Call call = database.call(sql);
    ((Query) database.tables.plan(call.shape())).execute(call, counting, new ArrayList<>());
    assertTrue(counting.work <= most, counting.work + " rows and ranges");
  }

  private static String list(int count, int step) {
    return IntStream.range(0, count)
        .mapToObj(i -> Integer.toString(i * step))
        .collect(Collectors.joining(", "));
  }
}
