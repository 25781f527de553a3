package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;

/**
 * A kept answer ends with the writes to the columns and rows that it read, and outlasts the rest.
 */
@SharesCluster
class NarrowedAnswersTest {
  private static final String SCHEMA =
      """
      CREATE TABLE doc (id int PRIMARY KEY, tenant int, kind text, body text, views int, "user" text,
        notes text, found tsquery, size int GENERATED ALWAYS AS (length(body)) STORED)
        WITH (autovacuum_enabled = false);
      ALTER TABLE doc ALTER notes SET STORAGE EXTERNAL;
      CREATE INDEX ON doc (tenant, views); CREATE INDEX ON doc (kind); CREATE INDEX ON doc ("user");
      CREATE TABLE team (tenant int PRIMARY KEY, title text) WITH (autovacuum_enabled = false);
      INSERT INTO team VALUES (0, 'a'), (1, 'b'), (5, 'c');
      CREATE TABLE secret (id int PRIMARY KEY, tenant int, is_shown bool, views int)
        WITH (autovacuum_enabled = false);
      INSERT INTO secret VALUES (1, 1, true, 0), (2, 2, true, 0);
      ALTER TABLE secret ENABLE ROW LEVEL SECURITY;
      CREATE POLICY shown ON secret USING (is_shown AND id <= (SELECT count(*) FROM doc WHERE views = 0));
      CREATE VIEW popular AS SELECT id, views AS hits FROM doc;
      CREATE FUNCTION same(anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $1';
      CREATE FUNCTION fame(d doc) RETURNS int LANGUAGE sql STABLE AS 'SELECT d.views';
      CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql STABLE AS
        'DECLARE n bigint; BEGIN SELECT sum(fame(d)) FROM doc INTO n d; RETURN n; END';
      GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC
      """;

  private static final String ROWS =
      """
      INSERT INTO doc SELECT g, g % 3, 'k' || g % 2, 'w' || g % 4, 0, 'u', repeat('n', 5000), 'a'
      FROM generate_series(1, 9) g
      """;

  /** Each {@code #} becomes a small number, and each {@code @} a condition. */
  private static final List<String> QUERIES =
      """
      SELECT d.id FROM doc d WHERE @
      SELECT d.body FROM doc AS d WHERE @ AND @
      SELECT d.views, d.kind FROM public.doc d WHERE (@ AND @) ORDER BY 1, 2 LIMIT 2
      SELECT count(*) FROM doc d WHERE @
      SELECT md5(notes) FROM doc d WHERE @
      SELECT found FROM doc d WHERE @
      SELECT size FROM doc d WHERE @
      SELECT * FROM doc d WHERE @
      SELECT d.* FROM doc d WHERE @
      SELECT 1, d FROM doc d WHERE @
      SELECT d.fame FROM doc d WHERE @
      SELECT fame(doc) FROM doc WHERE tenant = #
      SELECT doc.id, 1, doc FROM team, doc WHERE doc.tenant = #
      SELECT j FROM doc d, fame(d) j WHERE @
      SELECT e FROM doc d (a, b, c, x, e) WHERE a = #
      SELECT a FROM doc d (a, b, c, x, tenant) WHERE tenant = #
      SELECT j FROM (doc d CROSS JOIN (SELECT) s) j
      SELECT e FROM (doc d CROSS JOIN (SELECT) s) j (a, b, c, x, e)
      SELECT id FROM doc d NATURAL JOIN (SELECT * FROM secret) s
      SELECT t.title, d.body FROM team t LEFT JOIN doc d ON d.tenant = t.tenant WHERE d.kind = 'k#'
      SELECT t.title, d.body FROM team t FULL JOIN doc d USING (tenant) WHERE @
      SELECT d.body FROM team t, doc d WHERE t.tenant = #
      SELECT d.body FROM doc d LEFT JOIN team t ON d.tenant = # AND t.tenant = 1
      SELECT o.body FROM doc d JOIN doc o ON o.id = d.id + 1 WHERE d.tenant = #
      SELECT (SELECT sum(views) FROM doc) FROM doc d WHERE @
      SELECT body FROM doc d UNION ALL SELECT title FROM team WHERE tenant = #
      SELECT body FROM doc d WHERE @ UNION ALL SELECT title FROM team WHERE true AND tenant = #
      SELECT n FROM (SELECT tenant, sum(views) OVER () n FROM doc) d WHERE tenant = #
      SELECT body FROM doc d WHERE EXISTS (SELECT FROM team WHERE true AND tenant = #)
      SELECT body FROM doc d WHERE (SELECT true FROM team WHERE true AND tenant = #)
      SELECT total() FROM doc d WHERE @
      SELECT p.hits FROM doc d, popular p WHERE d.tenant = #
      WITH w AS (SELECT id, body FROM doc d WHERE @) SELECT * FROM w
      WITH w AS (TABLE doc) SELECT md5(w::text) FROM w WHERE tenant = #
      SELECT id FROM secret WHERE id = #
      SELECT s.id FROM secret s, doc d WHERE d.id = #
      """
          .lines()
          .toList();

  private static final List<String> CONDITIONS =
      """
      tenant = #
      d.tenant = #
      d.tenant = $1
      tenant = $1::int8
      d.tenant = '#'
      d.id = #
      kind = 'k#'
      kind = N'k#'
      tenant IN (#, #)
      tenant = ANY ('{#,#}')
      tenant NOT IN (#)
      NOT tenant = #
      tenant = # + 1
      tenant = # IS FALSE
      (tenant = #) = false
      tenant = # OR views > #
      (tenant = # AND true OR body = 'w#')
      true BETWEEN false AND true = (tenant = #)
      1 BETWEEN 0 AND tenant = '0'
      CASE WHEN true AND tenant = # AND true THEN false ELSE true END
      user = 'reader'
      "user" = 'u'
      to_tsvector('simple', body) @@ to_tsquery('simple', 'w#')
      """
          .lines()
          .toList();

  private static final List<String> WRITES =
      """
      UPDATE doc SET views = # WHERE id % 4 = #
      UPDATE doc SET body = 'w#' WHERE id = 1 + #
      UPDATE doc SET body = 'w##' WHERE tenant = #
      UPDATE doc SET tenant = # WHERE id = 1 + # + #
      UPDATE doc SET kind = 'k#' WHERE id = 1 + # + #
      UPDATE doc SET notes = repeat('#', 3000 * #) WHERE id = 1 + #
      UPDATE doc SET found = 'q#' WHERE id = 1 + #
      UPDATE doc SET id = # WHERE id = 1 + # + #
      DELETE FROM doc WHERE id = #
      INSERT INTO doc VALUES (#, #, 'k#', 'w#', #, 'u')
      UPDATE team SET title = 't#' WHERE tenant = #
      UPDATE secret SET is_shown = # > 0, views = # WHERE id = #
      """
          .lines()
          .toList();

  private static final List<String> MIGRATIONS =
      List.of(
          "ALTER TABLE doc DROP IF EXISTS extra, ADD extra int DEFAULT #",
          "ALTER TABLE doc RENAME kind TO x; ALTER TABLE doc RENAME \"user\" TO kind;"
              + " ALTER TABLE doc RENAME x TO \"user\"",
          "DROP INDEX doc_tenant_views_idx; CREATE INDEX ON doc (tenant, views)");

  private static final String COLUMNS = "id, tenant, kind, body, views, \"user\", notes, found";
  private static final int ROUNDS = 80;
  private static final int LIVE_QUERIES = 20;

  private static Fronted fronted;

  private final Random random = new Random();
  private RawClient far;
  private RawClient direct;
  private RawClient owner;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 0, 8, SCHEMA);
    fronted.direct("CREATE ROLE reader LOGIN");
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT count(*) FROM doc, team, secret");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @BeforeEach
  void connect() throws IOException {
    far = new RawClient(fronted.port(Fronted.FAR), "reader");
    direct = new RawClient(fronted.server().port(), "reader");
    owner = new RawClient(fronted.server().port(), "app");
    owner.run("SET synchronous_commit = off; DELETE FROM doc; " + ROWS);
    catchUp();
  }

  @AfterEach
  void disconnect() throws IOException {
    far.close();
    direct.close();
    owner.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT id FROM doc WHERE to_tsvector('simple', body) @@ 'w1' | views = views + 1
          SELECT count(*) FROM doc | views = views + 1
          SELECT a.body FROM doc a JOIN doc b ON a.id = b.tenant | views = views + 1
          SELECT views FROM doc WHERE tenant = $1 AND body ~ 'w' | views = views + 1 WHERE tenant <> 1
          SELECT doc.views FROM doc WHERE (id BETWEEN 0 AND 9 AND doc.tenant IN (1, 7)) \
            | views = views + 1 WHERE tenant <> 1
          SELECT views FROM team t JOIN doc d USING (tenant) WHERE d.tenant = ANY ('{1}') \
            | views = views + 1 WHERE tenant <> 1
          """)
  void anAnswerOutlastsAWriteThatMissesIt(String query, String change) throws Exception {
    String sql = sorted(query);
    Eventually.expect(
        "the answer to be kept",
        () -> {
          ask(far, sql);
          // The first version of each row is in no change of the log.
          owner.run("UPDATE doc SET %s; UPDATE doc SET %1$s".formatted(change));
          catchUp();
          assertEquals(ask(direct, sql), ask(far, sql));
          return wasKept();
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT views FROM doc | views = views + 1 | views = views - 1
          SELECT views FROM doc WHERE id = 9 | views = views + 1 | views = views - 1, body = 'other'
          SELECT id FROM doc WHERE tenant = 7 | tenant = 7 | tenant = 0
          SELECT md5(notes) FROM doc | notes = concat(notes, '.') | notes = left(notes, -1)
          SELECT id FROM doc WHERE id = 19 | id = 19 | id = 9
          """)
  void aVersionThatCameAndWentIsNotKept(String query, String there, String back) throws Exception {
    for (int round = 100; round < 110; round++) {
      String sql = sorted(query) + " LIMIT " + round;
      String update = "UPDATE doc SET %s WHERE id %% 10 = 9";
      askBetween(update.formatted(there), List.of(sql), update.formatted(back));
      catchUp();
      assertEquals(ask(direct, sql), ask(far, sql));
    }
  }

  static IntStream seeds() {
    int first = Integer.getInteger("seed", 0);
    return IntStream.range(first, first + Integer.getInteger("seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSiteAgreesThroughWritesAndMigrations(int seed) throws Exception {
    random.setSeed(seed);
    List<String> queries = new ArrayList<>();
    int kept = 0;
    for (int round = 1; round <= ROUNDS; round++) {
      List<String> fresh = Stream.generate(this::newQuery).limit(4).toList();
      String first = withNumbers(oneOf(WRITES));
      String second = withNumbers(oneOf(WRITES));
      askBetween(first, fresh, round % 2 == 1 ? undoing() + "; COMMIT; " + second : second);
      if (round % 20 == 0) {
        fronted.direct(withNumbers(oneOf(MIGRATIONS)));
      }
      catchUp();
      queries.addAll(fresh);
      queries.subList(0, Math.max(0, queries.size() - LIVE_QUERIES)).clear();
      for (String sql : queries) {
        List<String> expected = ask(direct, sql);
        assertFalse(expected.toString().contains("SERROR"), sql + expected);
        assertEquals(
            expected,
            ask(far, sql),
            "seed %d: %s between %s and %s".formatted(seed, sql, first, second));
        kept += wasKept() ? 1 : 0;
      }
    }
    assertTrue(kept > ROUNDS, "answers that outlasted a write: " + kept);
  }

  /** A Bind takes the snapshot and asks for no seal, so both writes often fall within one. */
  private void askBetween(String first, List<String> queries, String second) throws IOException {
    List<FramedMessage> binding = new ArrayList<>();
    List<FramedMessage> running = new ArrayList<>();
    for (String sql : queries) {
      String portal = "p" + running.size();
      binding.addAll(List.of(RawClient.parse("", sql), RawClient.bind(portal, "", "1")));
      running.add(RawClient.execute(portal, 0));
    }
    binding.add(FramedMessage.of('H', _ -> {}));
    running.add(FramedMessage.SYNC);
    owner.run(first);
    far.send(binding.toArray(FramedMessage[]::new));
    for (int i = 0; i < queries.size(); i++) {
      far.until("2");
    }
    owner.run(second);
    far.exchange(running.toArray(FramedMessage[]::new));
  }

  /** Statements that bring back the rows of this moment. */
  private String undoing() throws IOException {
    String rows = RawClient.valuesIn(owner.run("SELECT quote_nullable(json_agg(doc)) FROM doc"));
    return """
        DELETE FROM doc WHERE id NOT IN (SELECT id FROM json_populate_recordset(NULL::doc, %2$s));
        INSERT INTO doc (%1$s) SELECT %1$s FROM json_populate_recordset(NULL::doc, %2$s)
        ON CONFLICT (id) DO UPDATE SET (%1$s) = (excluded.%3$s)
        """
        .formatted(COLUMNS, rows, COLUMNS.replace(", ", ", excluded."));
  }

  private String newQuery() {
    String query =
        Pattern.compile("@")
            .matcher(oneOf(QUERIES))
            .replaceAll(_ -> Matcher.quoteReplacement(oneOf(CONDITIONS)));
    return sorted(withNumbers(query)) + " LIMIT " + random.nextInt(1_000, 1_000_000);
  }

  /** No site can run that function. */
  private static String sorted(String query) {
    return "SELECT same(md5(q::text)), $2::int FROM (%s) q ORDER BY 1"
        .formatted(query)
        .replace("$2", query.contains("$1") ? "1" : "$1");
  }

  private String withNumbers(String text) {
    return Pattern.compile("#").matcher(text).replaceAll(_ -> "" + random.nextInt(3));
  }

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static List<String> ask(RawClient client, String sql) throws IOException {
    return client.exchange(
        RawClient.parse("", sql),
        RawClient.bind("", "", "1"),
        RawClient.execute("", 0),
        FramedMessage.SYNC);
  }

  private boolean wasKept() {
    return "node".equals(far.parameters.get("tidemark.source"));
  }

  private void catchUp() throws IOException {
    String position = RawClient.valuesIn(owner.run("SELECT pg_current_wal_insert_lsn()"));
    far.run("SET tidemark.token = '" + position + "'");
    far.run("SELECT tenant FROM team");
  }
}
