package tidemark.sql;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.sql.catalog.TableStatistics;

/**
 * Seeded statements over two small tables, whose values come from so few choices that joins match,
 * groups form and writes hit what queries read.
 */
final class RandomStatements {
  private static final List<String> NUMBERS = List.of("k", "n", "x", "y");

  private final Random random;

  RandomStatements(long seed) {
    random = new Random(seed);
  }

  /** With no usable index the primary key is a column that no statement mentions. */
  String schema(String table, boolean indexed) {
    String columns = "k int NOT NULL, n int NOT NULL, x smallint, y numeric, s text, d date";
    if (!indexed) {
      return "CREATE TABLE %s (%s, id serial PRIMARY KEY)".formatted(table, columns);
    }
    StringBuilder sql =
        new StringBuilder("CREATE TABLE %s (%s, PRIMARY KEY (k, n))".formatted(table, columns));
    for (String index : List.of("x", "x, y", "y", "s, n", "d", "n, d")) {
      if (random.nextBoolean()) {
        sql.append("; CREATE INDEX ON %s (%s)".formatted(table, index));
      }
    }
    return sql.toString();
  }

  String insert(String table, int k, int n) {
    return "INSERT INTO %s (k, n, x, y, s, d) VALUES (%d, %d, %s, %s, %s, %s)"
        .formatted(table, k, n, stored("x"), stored("y"), stored("s"), stored("d"));
  }

  /** A write to one row, which may not exist. */
  String smallWrite() {
    String table = pick("a", "b");
    int k = random.nextInt(5);
    int n = random.nextInt(4);
    String where = " WHERE k = %d AND n = %d".formatted(k, n);
    String column = pick("x", "y", "s", "d");
    return switch (random.nextInt(5)) {
      case 0, 1 -> insert(table, k, n) + " ON CONFLICT DO NOTHING";
      case 2 -> "DELETE FROM " + table + where;
      default -> "UPDATE %s SET %s = %s%s".formatted(table, column, stored(column), where);
    };
  }

  /** A small write, for a table that has no key on which an insert could conflict. */
  static String unlessPresent(String write) {
    return write.replaceFirst(
        "INTO (\\w) (.*) VALUES \\(((\\d), (\\d).*)\\) ON CONFLICT DO NOTHING",
        "INTO $1 $2 SELECT $3 WHERE (SELECT count(*) FROM $1 WHERE k = $4 AND n = $5) = 0");
  }

  String bulkWrite() {
    String where = " WHERE " + conditions("a");
    return pick(
        "DELETE FROM a" + where,
        "UPDATE a SET x = n - x, y = x / 2.0" + where,
        "UPDATE a SET s = s || k, d = d + 1" + where);
  }

  /** With a total order, every correct plan gives the same rows. */
  String query(boolean totalOrder) {
    boolean joins = random.nextBoolean();
    String from = joins ? "a " + pick("JOIN", "LEFT JOIN") + " b ON " + on() : "a";
    if (joins && random.nextInt(4) == 0) {
      from +=
          " "
              + pick("JOIN", "LEFT JOIN")
              + " a c ON c.k = b."
              + pick("k", "x")
              + " AND "
              + condition("c");
    }
    String where = conditions("a");
    if (joins && random.nextInt(3) == 0) {
      where += " AND " + condition("b");
    }
    if (random.nextInt(5) == 0) {
      where += " AND " + subquery();
    }
    String other = joins ? "b" : "a";
    String first = column("a");
    String keys = pick(first, first + ", " + column(other), "a.k, a.n", first + ", a.k, a.n");
    int width = keys.split(",", -1).length;
    String groupBy = "";
    String list = pick("", "", "DISTINCT ") + keys;
    if (random.nextInt(3) == 0) {
      list = "%s, count(%s), sum(%s.%s)".formatted(keys, column(other), other, number());
      groupBy = " GROUP BY " + keys + pick("", " HAVING count(*) > 1");
    }
    String direction = pick("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST");
    String orderBy =
        IntStream.rangeClosed(1, totalOrder ? width : random.nextInt(width + 1))
            .mapToObj(position -> position + direction)
            .collect(Collectors.joining(", "));
    return "SELECT %s FROM %s WHERE %s%s%s%s"
        .formatted(
            list,
            from,
            where,
            groupBy,
            orderBy.isEmpty() ? "" : " ORDER BY " + orderBy,
            pick("", " LIMIT 1", " LIMIT 3", " LIMIT 2 OFFSET 1"));
  }

  /** What follows the {@code SELECT} of a join that gives many rows more than once. */
  String repetitiveJoin() {
    return "%s p, %s q FROM a %s b ON %s %s a c ON c.k = %s %s b d ON d.n = %s AND %s WHERE %s"
        .formatted(
            pick("a.k", "a.s", "b.x"),
            pick("a.n", "c.d", "d.x"),
            pick("JOIN", "LEFT JOIN"),
            on(),
            pick("JOIN", "LEFT JOIN"),
            pick("a.k", "b.n", "b.x"),
            pick("JOIN", "LEFT JOIN"),
            pick("a.n", "b.k", "c.n"),
            pick("true", "d.k <> b.n", "EXISTS (SELECT FROM a e WHERE e.k = d.k AND e.x = b.x)"),
            pick("true", condition("c"), "c.x IS DISTINCT FROM a.x"));
  }

  /** One of the constructs that combine or rank rows, with a total order. */
  String composedQuery() {
    String rows = "(" + relation() + ") a";
    String other = "(" + relation() + ") b";
    String where = " WHERE " + conditions("a");
    String body =
        switch (random.nextInt(9)) {
          case 8 -> "SELECT a.k, unnest(ARRAY[a.x, a.n]), a.s FROM " + rows + where;
          case 0 -> "SELECT a.k, a.x, a.s FROM " + rows + where;
          case 1 ->
              "SELECT a.k, a.n, b.y FROM a %s %s ON %s%s"
                  .formatted(pick("JOIN", "LEFT JOIN", "RIGHT JOIN"), other, on(), where);
          case 2 ->
              "WITH w AS (%s) SELECT a.k, b.n, b.s FROM w a JOIN w b ON %s%s"
                  .formatted(relation(), on(), where);
          case 3 ->
              "SELECT a.k, a.n, z.y FROM a %s JOIN LATERAL (SELECT b.y FROM b WHERE %s ORDER BY b.k, b.n LIMIT 2) z ON true%s"
                  .formatted(pick("", "LEFT"), on(), where);
          case 4 ->
              "SELECT a.k, b.n, c.x FROM a LEFT JOIN (b JOIN a c ON c.k = b.x AND %s) ON %s%s"
                  .formatted(condition("c"), on(), where);
          case 5 ->
              "SELECT a.k, count(*) FILTER (WHERE %s), string_agg(a.s, ',' ORDER BY a.s) FROM %s%s GROUP BY a.k"
                  .formatted(condition("a"), rows, where);
          case 6 ->
              "SELECT a.k, a.n, (a.k, a.x) IN (SELECT b.n, b.x FROM b WHERE %s) FROM a%s"
                  .formatted(condition("b"), where);
          default ->
              "WITH RECURSIVE r AS (SELECT k, n, x FROM a%s UNION SELECT b.k, b.n, b.x FROM r JOIN b ON b.k = r.x) SELECT * FROM r"
                  .formatted(where);
        };
    return body + " ORDER BY 1, 2, 3";
  }

  /** One of the forms that the planner restates, with a total order. */
  String search() {
    String from = pick("a", "a", "(SELECT * FROM a q WHERE " + conditions("q") + ") a");
    String either = "(%s OR %s AND %s)".formatted(sought("a"), sought("a"), condition("a"));
    String optional =
        "(%s::int IS NULL OR %s) AND a.x = coalesce(%s, a.x)"
            .formatted(stored("x"), sought("a"), pick("NULL", stored("x")));
    String where =
        pick(either, either + " AND " + condition("a"), subquery(), conditions("a"), optional);
    String column = pick("k", "n", "x", "y", "s", "d");
    String direction = pick("", " DESC");
    String tail =
        " ORDER BY a.%s%s, a.k%s, a.n LIMIT 3".formatted(column, direction, pick("", " DESC"));
    String join = "b.%s = a.%s".formatted(number(), number());
    return switch (random.nextInt(9)) {
      case 0 ->
          "SELECT min(a.%s), max(%s) FROM %s WHERE %s".formatted(column, column("a"), from, where);
      case 1 ->
          "SELECT a.%1$s, count(*), max(b.x) FROM %2$s LEFT JOIN b ON %3$s WHERE %4$s GROUP BY 1 ORDER BY 1%5$s LIMIT 3"
              .formatted(column, from, on(), where, direction);
      case 2 ->
          "SELECT a.k, a.n FROM %s WHERE a.%s %s %s OR (a.%2$s = %s AND %s)%s"
              .formatted(
                  from,
                  column,
                  pick("<", ">"),
                  stored(column),
                  stored(column),
                  condition("a"),
                  tail);
      case 3 ->
          "SELECT a.k, a.n FROM %s, b WHERE (%s AND %s AND %s) OR (%2$s AND %s AND %s)%s"
              .formatted(
                  from, join, sought("a"), conditions("b"), sought("a"), conditions("b"), tail);
      case 4 ->
          "SELECT a.k, a.n FROM %s JOIN b ON %s %s JOIN a c ON c.k = b.%s WHERE %s AND %s%s"
              .formatted(
                  from, join, pick("", "LEFT"), number(), sought(pick("a", "b", "c")), where, tail);
      case 7 ->
          "SELECT a.k, a.n FROM %s LEFT JOIN b ON b.k = a.x AND b.n = a.n AND %s WHERE %s%s"
              .formatted(from, conditions("b"), where, tail);
      case 5 ->
          "SELECT a.k, a.n FROM %s WHERE %s OR %s%s".formatted(from, sought("a"), subquery(), tail);
      case 6 ->
          "SELECT a.k, a.n, (SELECT max(%s) FROM b WHERE %s) FROM %s WHERE %s%s"
              .formatted(column("b"), on(), from, where, tail);
      default -> "SELECT a.k, a.n FROM %s WHERE %s%s".formatted(from, where, tail);
    };
  }

  private String sought(String table) {
    String name = pick("k", "k", "n", "x", "y", "s", "d");
    return random.nextInt(4) == 0 ? condition(table) : table + "." + name + " = " + probe(name);
  }

  TableStatistics statistics() {
    int digits = 1 + random.nextInt(6);
    return new TableStatistics(
        Math.powExact(10L, digits),
        Stream.generate(() -> Math.powExact(10L, random.nextInt(digits + 1)))
            .limit(6)
            .map(values -> new TableStatistics.Spread(values, 45 * random.nextInt(3)))
            .toList());
  }

  /** A query with the columns of the tables. */
  private String relation() {
    String all = "SELECT k, n, x, y, s, d FROM ";
    String filtered = all + "b q WHERE " + conditions("q");
    return switch (random.nextInt(6)) {
      case 0 -> filtered;
      case 1 -> filtered + " ORDER BY k, n LIMIT 5";
      case 2 ->
          "%sa %s %s"
              .formatted(all, pick("UNION", "UNION ALL", "EXCEPT", "INTERSECT ALL"), filtered);
      case 3 -> "SELECT k, count(*) n, max(x) x, sum(y) y, s, min(d) d FROM b GROUP BY k, s";
      case 4 ->
          "SELECT DISTINCT ON (k) k, n, x, y, s, d FROM b ORDER BY k, " + pick("n", "x DESC, n");
      default ->
          "SELECT k, n, rank() OVER (PARTITION BY k ORDER BY x) x, sum(y) OVER (PARTITION BY %s) y, s, d FROM b"
              .formatted(pick("k", "s"));
    };
  }

  private String on() {
    String join = "b.%s %s a.%s".formatted(number(), pick("=", "=", "=", "<"), number());
    return join + pick("", " AND " + condition("b"), " AND " + condition("a"), " AND b.n = a.n");
  }

  private String subquery() {
    String inner = " FROM b q WHERE " + condition("q");
    return pick(
        "a.%s %sIN (SELECT q.%s%s)".formatted(number(), pick("", "NOT "), number(), inner),
        "%sEXISTS (SELECT 1%s AND q.%s = a.%s)"
            .formatted(pick("", "NOT "), inner, number(), number()),
        "EXISTS (SELECT 1 FROM b q %s a r ON r.%s = q.%s AND %s WHERE q.%s = a.%s AND r.%s %s a.%s)"
            .formatted(
                pick("JOIN", "LEFT JOIN"),
                number(),
                number(),
                condition("r"),
                number(),
                number(),
                number(),
                pick("=", "<=", "IS DISTINCT FROM"),
                number()),
        "EXISTS (SELECT FROM b q WHERE q.%s > a.%s + 1)".formatted(number(), number()),
        "a.%s >= (SELECT %s(q.%s)%s)".formatted(number(), pick("min", "max"), number(), inner));
  }

  private String conditions(String table) {
    return pick("true", condition(table), condition(table) + " AND " + condition(table));
  }

  private String condition(String table) {
    String name = pick("k", "k", "n", "x", "y", "s", "d");
    String column = table + "." + name;
    return switch (random.nextInt(10)) {
      case 0 -> column + pick(" IS NULL", " IS NOT NULL");
      case 1 ->
          "%s %sIN (%s, %s)".formatted(column, pick("", "", "NOT "), probe(name), probe(name));
      case 2 -> "%s BETWEEN %s AND %s".formatted(column, probe(name), probe(name));
      case 3 ->
          "(%s = %s OR %s)"
              .formatted(column, probe(name), pick(column + " = " + probe(name), table + ".n = 1"));
      case 4 -> table + ".s LIKE " + pick("'a%'", "'ab'", "'%b'", "'a_'", "''");
      case 6 ->
          table
              + pick(
                  ".s ~ '^a.'",
                  ".s LIKE ANY (ARRAY['a_', 'b'])",
                  ".d + interval '1 day' > '2027-01-03'",
                  ".x = ANY (ARRAY[1] || 2)");
      case 5 -> probe(name) + pick(" = ", " < ", " >= ") + column;
      default -> column + pick(" = ", " = ", " < ", " <= ", " > ", " >= ", " <> ") + probe(name);
    };
  }

  /** A value to compare with, often of another type than the column. */
  private String probe(String column) {
    if (column.equals("s") || random.nextInt(3) > 0) {
      return stored(column);
    }
    return column.equals("d")
        ? pick("timestamp", "timestamptz")
            + " '2027-01-0%d %s'".formatted(1 + random.nextInt(4), pick("00:00", "12:00"))
        : random.nextInt(5) + pick(".0", ".5", "::float8", ".5::float8", "::bigint", "e30");
  }

  private String stored(String column) {
    if (random.nextInt(8) == 0) {
      return "NULL";
    }
    return switch (column) {
      case "s" -> pick("''", "'a'", "'ab'", "'abc'", "'b'");
      case "d" -> "'2027-01-0" + (1 + random.nextInt(4)) + "'";
      case "y" -> random.nextInt(4) + pick(".0", ".5");
      default -> Integer.toString(random.nextInt(5));
    };
  }

  private String column(String table) {
    return table + "." + pick("k", "n", "x", "y", "s", "d");
  }

  private String number() {
    return NUMBERS.get(random.nextInt(NUMBERS.size()));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  boolean usually() {
    return random.nextInt(4) > 0;
  }
}
