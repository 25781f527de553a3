package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/**
 * Compares dates and timestamps of all kinds around changes of offset, while results are kept
 * through writes. A skipped time equals the same instant as a later one does. PostgreSQL's planner
 * takes that to be impossible, and its answer then depends on its plan. So it is asked with the
 * casts spelled out, which is how it defines these comparisons.
 */
class SkippedTimesTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int QUERIES = Integer.getInteger("queries", 150);
  private static final int ROWS = 30;

  private record Zone(String name, String gap, String overlap) {}

  /** They skip an hour, a midnight, half an hour and a whole day. */
  private static final List<Zone> ZONES =
      List.of(
          new Zone("America/New_York", "2024-03-10T02:00", "2024-11-03T01:00"),
          new Zone("America/Sao_Paulo", "2018-11-04T00:00", "2019-02-16T23:00"),
          new Zone("Australia/Lord_Howe", "2024-10-06T02:00", "2024-04-07T01:30"),
          new Zone("Pacific/Apia", "2011-12-30T00:00", "2011-12-31T00:00"));

  private static final String SCHEMA =
      """
      CREATE TABLE bare (id int PRIMARY KEY, ts timestamp, tz timestamptz, d date);
      CREATE TABLE indexed (LIKE bare INCLUDING ALL);
      INSERT INTO indexed SELECT 1000 + g, t, t, t
        FROM generate_series(1, 1000) g, LATERAL (SELECT timestamp '2000-01-01' + g * interval '1 day') q (t);
      CREATE INDEX ON indexed (ts); CREATE INDEX ON indexed (tz); CREATE INDEX ON indexed (d);
      ANALYZE;
      """;

  /** Takes two tables, a column of each, two constants and an operator. Operands are in braces. */
  private static final List<String> FORMS =
      """
      SELECT sum(id) FROM %1$s WHERE {%3$s} %7$s {%5$s}
      SELECT sum(id) FROM %1$s WHERE {%3$s} BETWEEN {%5$s} AND {%6$s}
      SELECT sum(id) FROM %1$s WHERE {%3$s} = {%5$s} OR {%3$s} = {%6$s}
      SELECT sum(id) FROM %1$s WHERE {%3$s} IN ({%5$s}, {%6$s})
      SELECT min(%3$s), max(%3$s) FROM %1$s WHERE {%3$s} %7$s {%5$s}
      SELECT %3$s, id FROM %1$s WHERE {%3$s} %7$s {%5$s} ORDER BY 1, 2 LIMIT 3
      SELECT sum(id) FROM %1$s WHERE {%3$s} IN (SELECT {%4$s} FROM %2$s)
      SELECT sum(id) FROM %1$s x WHERE NOT EXISTS (SELECT 1 FROM %2$s y WHERE {y.%4$s} = {x.%3$s})
      SELECT sum(x.id + y.id) FROM %1$s x JOIN %2$s y ON {x.%3$s} = {y.%4$s}
      SELECT sum(x.id), count(y.id) FROM %1$s x LEFT JOIN %2$s y ON {x.%3$s} = {y.%4$s}
      SELECT sum(y.id) FROM %1$s x JOIN %2$s y ON {x.%3$s} %7$s {y.%4$s} WHERE x.id = 1
      SELECT sum(x.id + y.id) FROM %1$s x JOIN %2$s y ON {x.%3$s} = {y.%4$s} WHERE {x.%3$s} = {%5$s}
      SELECT sum(z.id) FROM bare x JOIN %2$s y ON {x.%3$s} = {y.%4$s} JOIN %1$s z ON {z.%3$s} = {y.%4$s}
      SELECT sum(n) FROM (SELECT %3$s v, count(*) n FROM %1$s GROUP BY 1) x JOIN %2$s y ON {x.v} = {y.%4$s}
      SELECT sum(id) FROM %1$s x LEFT JOIN (SELECT DISTINCT %4$s v FROM %2$s) y ON {y.v} = {x.%3$s}
      """
          .lines()
          .toList();

  private static final Pattern OPERAND = Pattern.compile("\\{([^}]*)}");

  private final SplittableRandom random = new SplittableRandom(SEED);

  @Test
  void skippedTimesAreComparedAsInstants(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 2, 8, SCHEMA);
        Session direct = fronted.admin();
        Session far = fronted.far()) {
      for (Zone zone : ZONES) {
        run(direct, "SET TIME ZONE '" + zone.name + "'");
        run(far, "SET TIME ZONE '" + zone.name + "'");
        for (int id = 0; id < ROWS; id++) {
          run(direct, write("bare", id, zone) + write("indexed", id, zone));
        }
        List<String> asked = new ArrayList<>();
        for (int i = 0; i < QUERIES; i++) {
          if (i % 5 == 0) {
            run(direct, write(table(), random.nextInt(ROWS), zone));
            run(
                far,
                "SET tidemark.token = '" + direct.read("SELECT pg_current_wal_insert_lsn()") + "'");
          }
          asked.add(query(zone));
          compare(asked.getLast(), direct, far);
          compare(pick(asked), direct, far);
        }
      }
    }
  }

  private static void compare(String query, Session direct, Session far) throws Exception {
    Matcher operands = OPERAND.matcher(query);
    String sql = operands.replaceAll("$1");
    String expected = direct.read(operands.replaceAll("($1)::timestamptz"));
    Eventually.expect(
        "the site to run " + sql,
        () -> {
          String actual = far.read(sql);
          boolean isLocal = !far.source().equals("postgres");
          if (isLocal) {
            assertEquals(expected, actual, sql + " with seed " + SEED);
          }
          return isLocal;
        });
  }

  /** Each of its comparisons has a {@code timestamptz} on one side. */
  private String query(Zone zone) {
    String form = pick(FORMS);
    String other = pick(List.of("ts", "d"));
    boolean isFirstZoned = random.nextBoolean();
    return form.formatted(
        table(),
        table(),
        isFirstZoned ? "tz" : other,
        isFirstZoned ? other : "tz",
        constant(isFirstZoned, zone),
        constant(isFirstZoned, zone),
        pick(List.of("=", "<", "<=", ">", ">=")));
  }

  private String constant(boolean isLocal, Zone zone) {
    return "%s '%s'"
        .formatted(isLocal ? pick(List.of("date", "timestamp")) : "timestamptz", time(zone));
  }

  private String write(String table, int id, Zone zone) {
    return """
    INSERT INTO %s VALUES (%d, '%s', timestamptz '%s' - interval '%d h', '%s')
    ON CONFLICT (id) DO UPDATE SET ts = excluded.ts, tz = excluded.tz, d = excluded.d;
    """
        .formatted(table, id, time(zone), time(zone), random.nextInt(2), time(zone));
  }

  private LocalDateTime time(Zone zone) {
    return LocalDateTime.parse(pick(List.of(zone.gap, zone.overlap)))
        .plusMinutes(30L * random.nextInt(-2, 5));
  }

  private String table() {
    return pick(List.of("bare", "indexed"));
  }

  private static void run(Session session, String sql) throws Exception {
    try (var statement = session.jdbc().createStatement()) {
      statement.execute(sql);
    }
  }

  private <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
