package tidemark.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.Informed;

/** With statistics, ordinary queries read about as many rows as they must. */
class InformedWorkTest {
  private static final Hotels SHOP = shop();
  private static final Informed PLANNER = Informed.truly(SHOP.tables);

  /** Customer 1 has half of the 20,000 orders, and each odd order is one of theirs. */
  private static Hotels shop() {
    Hotels shop = new Hotels();
    shop.run(
        """
        CREATE TABLE customers (id int PRIMARY KEY, name text);
        CREATE TABLE orders (id int PRIMARY KEY, customer int, day int, coupon int, note text);
        CREATE INDEX ON orders (customer);
        CREATE INDEX ON orders (day);
        CREATE INDEX ON orders (coupon);
        INSERT INTO customers SELECT g, 'c' || g FROM generate_series(1, 500) g;
        INSERT INTO orders SELECT g, CASE WHEN g % 2 = 1 THEN 1 ELSE 1 + g / 2 % 500 END, g / 10,
          CASE WHEN g % 5000 = 0 THEN g END FROM generate_series(1, 20000) g""");
    return shop;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          20    | 600  | SELECT count(*) FROM orders o JOIN customers c ON c.id = o.customer WHERE c.name = 'c7'
          20    | 600  | SELECT count(*) FROM orders o LEFT JOIN customers c ON c.id = o.customer WHERE c.name = 'c7'
          21    | 30   | SELECT count(*) FROM orders WHERE id = 1 OR id = 12 OR customer = 7
          20    | 80   | SELECT count(*) FROM orders o WHERE EXISTS (SELECT FROM customers c WHERE c.id = o.customer AND c.id = 7)
          21    | 80   | SELECT count(*) FROM orders o WHERE id = 1 OR EXISTS (SELECT FROM customers c WHERE c.id = o.customer AND c.id = 7)
          1     | 10   | SELECT count(*) FROM customers WHERE id + 0 > 0 AND id = 7 AND id + 0 IN (SELECT customer FROM orders)
          2000  | 10   | SELECT max(day) FROM orders WHERE id > 7
          15000 | 10   | SELECT max(coupon) - min(coupon) FROM orders
          0     | 1400 | SELECT max(day) FROM orders WHERE id < 7
          19991 | 20   | SELECT id FROM orders WHERE day > 1999 OR (day = 1999 AND id > 19990) ORDER BY day, id LIMIT 1
          9     | 20   | SELECT id FROM orders ORDER BY day, id DESC LIMIT 1
          9     | 20   | SELECT count(*) FROM orders GROUP BY day ORDER BY day LIMIT 1
          20000 | 10   | SELECT id FROM (SELECT * FROM orders WHERE note IS NULL) o ORDER BY id DESC LIMIT 1
          21    | 30   | SELECT count(*) FROM (SELECT * FROM orders) o WHERE id = 1 OR customer = 7
          2     | 50   | SELECT count(*) FROM orders o, customers c WHERE (c.id = o.customer AND o.id = 1 AND c.name = 'c1') OR (c.id = o.customer AND o.id = 2)
          20    | 30   | SELECT count(*) FROM orders WHERE (NULL::int IS NULL OR day = NULL) AND (7 IS NULL OR customer = 7)
          20    | 30   | SELECT count(*) FROM orders WHERE customer = coalesce(7, customer)
          7     | 100  | SELECT DISTINCT c.id FROM customers c, orders a, orders b, orders d WHERE c.id = 7 AND a.customer = c.id AND b.customer = c.id AND d.customer = c.id
          20    | 600  | SELECT count(DISTINCT d.id) FROM customers c, orders a, orders b, orders d WHERE c.id = 7 AND a.customer = c.id AND b.customer = c.id AND d.customer = c.id
          8000  | 20000 | SELECT DISTINCT count(*) FROM customers c, orders a, orders b, orders d WHERE c.id = 7 AND a.customer = c.id AND b.customer = c.id AND d.customer = c.id
          20    | 30   | SELECT count(*) FROM orders WHERE customer > 6 GROUP BY customer LIMIT 1
          500   | 510  | SELECT count(*) FROM customers a LEFT JOIN orders o ON o.id = a.id
          40    | 70   | SELECT sum(l.n) FROM customers c, LATERAL (SELECT 2 n FROM orders WHERE customer = c.id ORDER BY day DESC LIMIT 20) l WHERE c.id = 7
          1     | 1400 | SELECT id FROM orders WHERE customer = 1 ORDER BY day, id LIMIT 1
          1     | 100  | SELECT count(*) FROM orders WHERE (customer, day) IN (SELECT customer, max(day) FROM orders WHERE customer = 7 GROUP BY customer)
          1     | 20   | SELECT count(*) FROM orders WHERE id = 12 AND (id, day) IN (SELECT id, day FROM orders)
          1     | 100  | SELECT count(*) FROM orders WHERE id IN (12, 19012) AND (customer, day) IN (SELECT customer, max(day) FROM orders GROUP BY customer)
          20000 | 100  | SELECT id FROM orders UNION ALL SELECT id FROM customers ORDER BY id DESC LIMIT 1
          51    | 400  | SELECT id FROM orders UNION ALL SELECT id FROM customers ORDER BY id LIMIT 1 OFFSET 100
          100   | 400  | SELECT id FROM orders UNION SELECT id FROM customers UNION SELECT 0 ORDER BY 1 LIMIT 1 OFFSET 100
          9     | 100  | SELECT id FROM (SELECT id, day FROM orders UNION ALL SELECT id, id FROM customers) u ORDER BY day, id DESC LIMIT 1
          19012 | 1400 | SELECT id FROM orders WHERE customer = 7 ORDER BY day DESC, id LIMIT 1
          """)
  void aQueryReadsLittle(String answer, long mostRows, String sql) {
    Call call = SHOP.call(sql);
    long rows = read(PLANNER.plan(call.shape()), call, answer);
    assertTrue(rows <= mostRows, rows + " rows and ranges");
  }

  @Test
  void theWinnerOfARaceLeadsTheNextUntilItLoses() {
    String sql = "SELECT max(day) FROM orders WHERE id < ";
    Query query = PLANNER.plan(SHOP.call(sql + 7).shape());
    assertTrue(read(query, SHOP.call(sql + 7), "0") > 1000);
    assertTrue(read(query, SHOP.call(sql + 17), "1") < 20);
    assertTrue(read(query, SHOP.call(sql + 19999), "1999") < 1400);
    assertTrue(read(query, SHOP.call(sql + 19999), "1999") < 20);
  }

  @Test
  void anotherNodeCanCheckTheResultOfARival() {
    Hotels shop = shop();
    Informed planner = Informed.truly(shop.tables);
    Call call = shop.call("SELECT max(day) FROM orders WHERE id < 7 AND note IS NULL");
    Query unraced = planner.plan(call.shape());
    Observed won = Observed.of(shop, call, planner.plan(call.shape()));
    Observed result = new Observed(call, won.rows(), won.scanned(), unraced.filters(call));
    assertFalse(result.isHitBy(shop, "UPDATE orders SET day = 5000 WHERE id = 19999"));
    assertFalse(result.isHitBy(shop, "UPDATE orders SET coupon = 1 WHERE id = 3"));
    assertTrue(result.isHitBy(shop, "UPDATE orders SET day = 5000 WHERE id = 3"));
  }

  /** Gives how many ranges and rows it read. */
  private static long read(Query query, Call call, String answer) {
    Counting source = new Counting(SHOP.tables);
    List<List<Object>> rows = query.execute(call, source, new ArrayList<>()).decode();
    assertEquals("[[" + answer + "]]", rows.toString());
    return source.work;
  }
}
