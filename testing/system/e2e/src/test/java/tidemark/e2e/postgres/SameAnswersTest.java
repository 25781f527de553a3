package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.copyData;
import static tidemark.e2e.postgres.RawClient.copyDone;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;
import static tidemark.passthrough.wire.FramedMessage.FLUSH;
import static tidemark.passthrough.wire.FramedMessage.SYNC;
import static tidemark.passthrough.wire.FramedMessage.about;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;

/**
 * Has one conversation with PostgreSQL and again with a far site, and demands the same bytes. The
 * pool has two connections, and strangers take both whenever the session lets go of its own.
 */
@SharesCluster
class SameAnswersTest {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, name text NOT NULL CHECK (name <> 'bad'));
      CREATE SEQUENCE counter;
      CREATE FUNCTION enter(tenant text) RETURNS text LANGUAGE plpgsql AS $$
        BEGIN
          RAISE NOTICE 'entering %', tenant USING HINT = 'a hint', DETAIL = 'a detail';
          RETURN set_config('app.tenant', tenant, false);
        END $$;
      CREATE FUNCTION hold() RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_lock(7)';
      CREATE FUNCTION outer_enter() RETURNS text RETURN enter('inner');
      CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'no'; END$$;
      CREATE TABLE closed (id int);
      CREATE TRIGGER refuse BEFORE INSERT ON closed EXECUTE FUNCTION refuse();
      """;

  private static final String FRESH_ROWS =
      "DELETE FROM item; INSERT INTO item VALUES (1, 'one'), (2, 'two'), (3, 'three');"
          + " ALTER SEQUENCE counter RESTART";

  private static final List<String> STATEMENTS =
      List.of(
          "SELECT * FROM item ORDER BY id",
          "SELECT name FROM item WHERE id = 2",
          "SELECT count(*) FROM item",
          "SELECT 1",
          "SELECT 1 / (id - 2) FROM item WHERE id = 2",
          "SELECT 1 / (n - 2) FROM generate_series(1, 3) AS n",
          "SELECT nothing FROM item",
          "SELEC",
          "",
          "UPDATE item SET name = name || '+' WHERE id = 2",
          "INSERT INTO item VALUES (4, 'four') RETURNING *",
          "INSERT INTO item VALUES (5, 'bad')",
          "DELETE FROM item WHERE id = 4",
          "BEGIN",
          "BEGIN READ ONLY",
          "BEGIN ISOLATION LEVEL REPEATABLE READ",
          "COMMIT",
          "COMMIT",
          "ROLLBACK",
          "ROLLBACK",
          "SAVEPOINT s",
          "ROLLBACK TO s",
          "SET TimeZone = 'Asia/Tokyo'",
          "SET LOCAL TimeZone = 'Europe/Paris'",
          "SET work_mem = '5MB'",
          "SET statement_timeout = 60000",
          "SET application_name = 'other'",
          "SET search_path = nowhere",
          "RESET search_path",
          "SET TimeZone TO DEFAULT",
          "SET LOCAL statement_timeout TO DEFAULT",
          "RESET app.tenant",
          "RESET ALL",
          "SHOW TimeZone",
          "SHOW work_mem",
          "SHOW statement_timeout",
          "SHOW transaction_isolation",
          "SELECT enter('acme')",
          "RELEASE s",
          "SAVEPOINT t; SET LOCAL app.tenant = 'inner'",
          "ROLLBACK TO t",
          "DECLARE k NO SCROLL CURSOR WITH HOLD FOR SELECT id + 0 AS n FROM item ORDER BY id",
          "FETCH 2 FROM k",
          "FETCH 1 FROM k",
          "CLOSE k",
          "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
          "SET LOCAL app.tenant = 'it''s'",
          "SET app.tenant TO Other",
          "SELECT set_config('app.tenant', 'local', true)",
          "SELECT set_config('app.tenant', 'for good', false)",
          "SET LOCAL search_path = 'No where', public",
          "SHOW search_path",
          "SELECT coalesce(current_setting('app.tenant', true), '')",
          "DEALLOCATE a",
          "DEALLOCATE ALL",
          "DISCARD ALL",
          "COPY (SELECT * FROM item ORDER BY id) TO STDOUT");

  /** One side of a comparison. */
  private interface Conversation {
    void have(Talk talk) throws Exception;
  }

  private record Talk(RawClient client, List<String> heard, boolean isFronted) {
    void say(FramedMessage... messages) throws IOException {
      heard.addAll(client.exchange(messages));
      for (int i = 0; isFronted && i < 2; i++) {
        try (RawClient stranger = new RawClient(fronted.port("db-1"), "app")) {
          List<String> seen = stranger.run(STRANGERS_VIEW);
          assertTrue(seen.stream().anyMatch(line -> line.endsWith("clean")), seen::toString);
        }
      }
    }

    void run(String... texts) throws IOException {
      for (String sql : texts) {
        say(query(sql));
      }
    }

    void await(String types, FramedMessage... messages) throws IOException {
      client.send(messages);
      heard.addAll(client.until(types));
    }
  }

  private static final String STRANGERS_VIEW =
      """
      SELECT CASE WHEN current_setting('work_mem') = '4MB' AND current_user = 'app'
        AND coalesce(current_setting('app.tenant', true), '') = ''
        AND NOT EXISTS (SELECT FROM pg_prepared_statements) AND to_regclass('pg_temp.item') IS NULL
        THEN 'clean' END
      """;

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 2, 2, SCHEMA);
    // The raw client knows no SCRAM.
    Path rules = fronted.server().data().resolve("pg_hba.conf");
    Files.writeString(rules, "host shop app 127.0.0.1/32 password\n" + Files.readString(rules));
    fronted.direct("SELECT pg_reload_conf()");
    fronted.direct("CREATE ROLE clerk; GRANT clerk TO app");
    fronted.awaitLocal("SELECT count(*) FROM item");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static void same(Conversation conversation) throws Exception {
    List<String> direct = hear(conversation, fronted.server().port());
    List<String> far = hear(conversation, fronted.port(Fronted.FAR));
    int agreed = Arrays.mismatch(direct.toArray(), far.toArray());
    if (agreed >= 0) {
      fail(
          "after%s\n  ~~ PostgreSQL said%s\n  ~~ and Tidemark%s"
              .formatted(
                  some(direct, agreed - 25, agreed),
                  some(direct, agreed, agreed + 3),
                  some(far, agreed, agreed + 3)));
    }
  }

  private static String some(List<String> lines, int from, int to) {
    return lines.subList(Math.max(0, from), Math.min(lines.size(), to)).stream()
        .map(line -> "\n  ~ " + line.substring(0, Math.min(line.length(), 200)))
        .collect(Collectors.joining());
  }

  private static List<String> hear(Conversation conversation, int port) throws Exception {
    try (RawClient client = new RawClient(port, "app", "application_name", "test")) {
      List<String> heard = new ArrayList<>();
      client.parameters.forEach(
          (name, value) -> {
            if (!name.startsWith("tidemark.")) {
              heard.add(name + "=" + value);
            }
          });
      client.run(FRESH_ROWS);
      conversation.have(new Talk(client, heard, port != fronted.server().port()));
      client.run("ROLLBACK");
      client.run("DISCARD ALL");
      return heard;
    }
  }

  @Test
  void errorsAndNoticesKeepEveryField() throws Exception {
    same(
        talk ->
            talk.run(
                "INSERT INTO item VALUES (1, 'again')",
                "INSERT INTO item VALUES (9, 'bad')",
                "SELECT enter('é')",
                "SELECT id FROM item WHERE",
                "SELECT 1; SELECT 1 / 0; SELECT 2"));
  }

  @Test
  void settingsFollowTheSessionFromConnectionToConnection() throws Exception {
    same(
        talk ->
            talk.run(
                "SET work_mem = '7MB'",
                "SELECT enter('it''s é')",
                "SELECT set_config('app.user', '5', false)",
                "SET DateStyle = German",
                "SET ROLE clerk",
                "SELECT current_user, current_setting('work_mem'), current_setting('app.tenant'),"
                    + " current_setting('app.user'), date '2020-02-01'",
                "SELECT * FROM item",
                "RESET ROLE; DISCARD PLANS",
                "SELECT outer_enter()",
                "SELECT current_setting('app.tenant'), enter('é')",
                "SET client_encoding = LATIN1",
                "SELECT current_setting('app.tenant'), chr(233)",
                "BEGIN; SET work_mem = '9MB'; ROLLBACK",
                "SHOW work_mem",
                "DISCARD ALL",
                "SELECT current_user, current_setting('work_mem')"));
  }

  @Test
  void whatCannotMovePinsTheConnectionUntilItIsGone() throws Exception {
    same(
        talk -> {
          talk.client().makesTables = true;
          talk.run(
              "CREATE TEMP TABLE item (other text)",
              "SELECT * FROM item",
              "DROP TABLE item",
              "SELECT * FROM item ORDER BY id",
              "DECLARE c CURSOR WITH HOLD FOR SELECT id FROM item ORDER BY id",
              "FETCH 2 FROM c",
              "FETCH 2 FROM c",
              "CLOSE c",
              "PREPARE p(int) AS SELECT $1 + 1",
              "EXECUTE p(4)",
              "DEALLOCATE p",
              "SELECT hold()",
              "SELECT pg_advisory_unlock(7)",
              "LISTEN news",
              "NOTIFY news, 'from me'");
          fronted.direct("NOTIFY news, 'from another'");
          talk.await("A");
          talk.run("UNLISTEN news");
          Eventually.expect(
              "the connection to be given back",
              () ->
                  fronted.cluster().metric("db-1", "tidemark_pool_connections{state=\"lent\"}")
                      == 0);
        });
  }

  @Test
  void preparedStatementsAndPortalsOutliveTheirConnections() throws Exception {
    same(
        talk -> {
          talk.say(
              parse("w", "UPDATE item SET name = $1 WHERE id = 1"), about('D', 'S', "w"), SYNC);
          talk.say(parse("r", "SELECT * FROM item WHERE id >= $1 ORDER BY id"), SYNC);
          talk.say(parse("", "SELECT md5($1)"), SYNC);
          talk.say(bind("", "", "x"), execute("", 0), SYNC);
          talk.say(
              bind("", "w", "new"), execute("", 0), SYNC, bind("", "r", "1"), execute("", 0), SYNC);
          talk.say(parse("w", "SELECT 1"), SYNC);
          talk.run("BEGIN");
          talk.say(bind("p", "r", "1"), execute("p", 2), SYNC);
          talk.say(execute("p", 2), about('C', 'P', "p"), SYNC);
          talk.run("COMMIT", "EXECUTE r(3)", "DEALLOCATE w");
          talk.say(bind("", "w", "gone"), execute("", 0), SYNC);
          talk.await(
              "Tn", parse("f", "DELETE FROM item WHERE id = $1"), about('D', 'S', "f"), FLUSH);
          talk.say(bind("", "f", "3"), execute("", 0), SYNC);
        });
  }

  @Test
  void aStatementWhoseColumnsChangeFailsInsteadOfMisleading() throws Exception {
    same(
        talk -> {
          talk.client().makesTables = true;
          talk.run("CREATE TABLE wide AS SELECT 1 AS a");
          talk.say(parse("s", "SELECT * FROM wide"), about('D', 'S', "s"), SYNC);
          talk.run("ALTER TABLE wide ADD b int", "BEGIN");
          talk.say(bind("", "s"), execute("", 0), SYNC);
          talk.run("SELECT 1", "ROLLBACK");
          talk.say(bind("", "s"), execute("", 0), SYNC);
          talk.run("DROP TABLE wide");
        });
  }

  @Test
  void aSessionThatAsksForItsLastValueGetsItsOwn() throws Exception {
    same(
        talk -> {
          // Only this earns a reservation. An earlier session's connection may fill half the pool.
          talk.client().run("SELECT nextval('counter')");
          talk.client().run("SELECT lastval()");
          talk.run("SELECT nextval('counter'), lastval()");
          for (int i = 0; i < 3; i++) {
            talk.run(
                "INSERT INTO item VALUES (10 + nextval('counter'), 'new')", "SELECT lastval()");
          }
        });
  }

  @Test
  void copyRunsBothWaysInBothProtocols() throws Exception {
    String many =
        IntStream.range(10, 60_000)
            .mapToObj(id -> id + "\t" + "x".repeat(100) + "\n")
            .collect(Collectors.joining());
    same(
        talk -> {
          talk.await("G", query("COPY item FROM STDIN"));
          talk.await("Z", copyData(many), copyData("7\tse"), copyData("ven\n"), copyDone());
          talk.run(
              "COPY (SELECT * FROM item ORDER BY id) TO STDOUT", "DELETE FROM item WHERE id > 7");
          talk.await("G", parse("", "COPY item FROM STDIN"), bind("", ""), execute("", 0), SYNC);
          talk.say(copyData("8\teight\n"), copyDone(), SYNC);
          talk.await("G", query("COPY item FROM STDIN"));
          talk.await("Z", copyData("1\tagain\n"), copyData(many), copyDone());
          talk.await("G", parse("", "COPY item FROM STDIN"), bind("", ""), execute("", 0), SYNC);
          talk.say(FramedMessage.of('f', out -> FramedMessage.put(out, "changed my mind")), SYNC);
          talk.await("Z", query("COPY closed FROM STDIN"), copyData("1\n"), copyDone());
          talk.run("SELECT * FROM item ORDER BY id");
        });
  }

  @Test
  void messagesLongerThanTheWindowCrossWhole() throws Exception {
    String value = "0123456789".repeat(600_000);
    same(
        talk -> {
          talk.say(parse("", "SELECT $1 || md5($1)"), bind("", "", value), execute("", 0), SYNC);
          talk.run("SELECT md5('" + value + "')");
        });
  }

  /** The same, and that PostgreSQL hears nothing of it the second time. */
  private static void sameInTheSite(Conversation conversation) throws Exception {
    same(conversation);
    fronted.awaitLocal("SELECT count(*) FROM item");
    try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "app")) {
      double before = loans();
      conversation.have(new Talk(client, new ArrayList<>(), false));
      assertEquals(before, loans());
    }
  }

  private static double loans() throws Exception {
    return fronted.cluster().metric("db-1", "tidemark_pool_loans_total");
  }

  private static String declare(String name, String query) {
    return "DECLARE " + name + " NO SCROLL CURSOR WITH HOLD FOR " + query;
  }

  @Test
  void aHeldCursorStaysInTheSite() throws Exception {
    sameInTheSite(
        talk -> {
          talk.run(
              declare("\"_c 1\"", "SELECT * FROM item WHERE id > 0 ORDER BY id"),
              "FETCH FORWARD 2 FROM \"_c 1\"",
              "BEGIN; FETCH 2 IN \"_c 1\"; ROLLBACK",
              "FETCH FORWARD ALL FROM \"_c 1\"",
              "CLOSE \"_c 1\";");
          talk.say(
              parse("", declare("c", "SELECT name FROM item WHERE id = $1")),
              bind("", "", "2"),
              about('D', 'P', ""),
              execute("", 0),
              SYNC);
          talk.say(about('D', 'P', "c"), SYNC);
          talk.say(
              parse("", "FETCH FORWARD 100 FROM c"),
              bind("", ""),
              about('D', 'P', ""),
              execute("", 0),
              SYNC);
          talk.run("CLOSE c");
        });
  }

  @Test
  void aCursorFollowsItsSessionToPostgres() throws Exception {
    String query =
        "SELECT id, name || ' it''s é\\' AS \"a\"\"b\", 1.5::numeric(4, 2), NULL::varchar(9), ARRAY[id] FROM item";
    for (String next :
        List.of(
            "DELETE FROM item",
            "FETCH BACKWARD 1 FROM c",
            "CLOSE ALL",
            declare("c", "SELECT 1"),
            "BEGIN; SELECT 1 / 0",
            "SELECT name FROM pg_cursors")) {
      for (int fetched : new int[] {1, 9}) {
        same(
            talk -> {
              talk.client().makesTables = true;
              talk.run(declare("c", query + " ORDER BY id"), "FETCH " + fetched + " FROM c");
              talk.run(next, "ROLLBACK", "FETCH 1 FROM c", "FETCH ALL FROM c", "CLOSE c");
            });
      }
    }
    same(
        talk -> {
          talk.client().makesTables = true;
          talk.run(declare("c", query + " WHERE id = 0"));
          talk.say(parse("", "SELECT version()"), SYNC);
          talk.say(execute("c", 0), about('C', 'P', "c"), SYNC);
          talk.run("FETCH c");
        });
  }

  @Test
  void settingsAndSavepointsOfATransactionThatOnlyReadsStayInTheSite() throws Exception {
    sameInTheSite(
        talk -> {
          talk.run(
              "SET search_path TO \"$user\", 'A, b', Public",
              "SHOW search_path",
              "START TRANSACTION; SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
              "SET LOCAL app.tenant = 7; SET LOCAL statement_timeout = '9s'",
              "SET TIME ZONE 'Asia/Tokyo'",
              "SAVEPOINT a",
              "SELECT count(*) FROM item",
              "ROLLBACK TO SAVEPOINT a",
              "RELEASE SAVEPOINT a");
          talk.say(
              parse("", "SELECT set_config('app.who', $1, TRUE)"),
              bind("", "", "é'"),
              execute("", 0),
              SYNC);
          talk.run("SHOW app.who", "COMMIT", "SHOW TimeZone", "SHOW statement_timeout");
        });
    // Only PostgreSQL knows to what a custom setting returns.
    same(talk -> talk.run("BEGIN", "SET LOCAL app.tenant = 7", "COMMIT", "SHOW app.tenant"));
  }

  @Test
  void whatTheSiteDidInATransactionIsThereWhenItGoesToPostgres() throws Exception {
    String all =
        "SELECT current_setting('app.a'), current_setting('app.b'), current_setting('search_path'), pg_sleep(0)";
    for (String end : List.of("COMMIT", "ROLLBACK", "ROLLBACK TO a; COMMIT")) {
      same(
          talk ->
              talk.run(
                  "BEGIN",
                  "SET LOCAL app.a = 'é\\'",
                  "SAVEPOINT a",
                  "SELECT set_config('app.b', 'b', false)",
                  "SET LOCAL search_path = 'X y', public",
                  "SELECT count(*) FROM item",
                  all,
                  end,
                  all,
                  "SHOW app.b",
                  "BEGIN",
                  "SELECT count(*) FROM item",
                  "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
                  "ROLLBACK",
                  "SET plpgsql.variable_conflict = error",
                  "SET app.a = 1, 2",
                  "SET app.a = 007",
                  "SHOW app.a"));
    }
  }

  @Test
  void aFixedTimeZoneIsSetInTheSite() throws Exception {
    sameInTheSite(
        talk -> {
          for (String offset : List.of("+00:00", "-03:30", "+14:00", "-00:30")) {
            talk.run(
                "SET client_min_messages TO warning;SET TIME ZONE INTERVAL '"
                    + offset
                    + "' HOUR TO MINUTE;",
                "SHOW TimeZone");
          }
        });
  }

  @Test
  void aSearchPathIsSpeltAsPostgresSpellsIt() throws Exception {
    String words = fronted.direct("SELECT word FROM pg_get_keywords()");
    same(
        talk -> {
          for (String word : (words + ";a$b;é;9;1a;a\"b;").split(";", -1)) {
            talk.heard.addAll(
                talk.client.run("SET search_path = '" + word + "'; SHOW search_path"));
          }
        });
  }

  @Test
  void aWriteThatIsDescribedFirstFollowsItsMigrations() throws Exception {
    FramedMessage[] describe = {
      parse("", "UPDATE retyped SET n = $1 RETURNING n"), about('D', 'S', ""), SYNC
    };
    FramedMessage[] use = {bind("", "", "5"), execute("", 0), SYNC};
    fronted.direct(
        "CREATE TABLE retyped (n int); INSERT INTO retyped VALUES (1); ALTER TABLE retyped OWNER TO app");
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app");
        RawClient direct = new RawClient(fronted.server().port(), "app")) {
      for (String type : List.of("varchar", "text")) {
        for (FramedMessage[] group : List.of(describe, describe, use)) {
          assertEquals(direct.exchange(group), far.exchange(group));
        }
        far.run("BEGIN; ALTER TABLE retyped ALTER n TYPE " + type);
        List<String> inside = far.exchange(describe);
        far.run("COMMIT");
        assertEquals(direct.exchange(describe).subList(0, 3), inside.subList(0, 3));
      }
    }
  }

  @Test
  void aQueryThatIsDescribedFirstCrossesOnce() throws Exception {
    FramedMessage[] describe = {
      parse("", "SELECT n FROM described WHERE n = $1 AND random() < 2"), about('D', 'S', ""), SYNC
    };
    fronted.direct("CREATE TABLE described (n int); ALTER TABLE described OWNER TO app");
    try (RawClient far = new RawClient(fronted.port(Fronted.FAR), "app");
        RawClient direct = new RawClient(fronted.server().port(), "app")) {
      for (String type : List.of("varchar", "text")) {
        Eventually.expect(
            "the site to describe it",
            () -> {
              double before = loans();
              assertEquals(direct.exchange(describe), far.exchange(describe));
              return loans() == before;
            });
        assertEquals(
            direct.exchange(bind("", "", "5"), execute("", 0), SYNC),
            far.exchange(bind("", "", "5"), execute("", 0), SYNC));
        far.run("BEGIN; ALTER TABLE described ALTER n TYPE " + type);
        List<String> inside = far.exchange(describe);
        far.run("COMMIT");
        assertEquals(direct.exchange(describe).subList(0, 3), inside.subList(0, 3));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void randomConversationsAgree(long seed) throws Exception {
    int rounds = Integer.getInteger("tidemark.rounds", 1);
    for (int round = 0; round < rounds; round++) {
      long roundSeed = seed + 1_000L * round;
      same(
          talk -> {
            Random random = new Random(roundSeed);
            for (int step = 0; step < 100; step++) {
              List<FramedMessage> pipeline = new ArrayList<>();
              for (int groups = 1 + random.nextInt(5) / 3; groups > 0; groups--) {
                addGroup(random, pipeline);
              }
              talk.heard.add(
                  pipeline.stream()
                      .map(it -> new String(it.bytes(), StandardCharsets.ISO_8859_1))
                      .map(it -> it.charAt(0) + it.substring(5).replaceAll("[^ -~]+", " "))
                      .collect(Collectors.joining(" / ", "> ", "")));
              talk.say(pipeline.toArray(FramedMessage[]::new));
            }
          });
    }
  }

  private static void addGroup(Random random, List<FramedMessage> pipeline) {
    Supplier<String> sql = () -> STATEMENTS.get(random.nextInt(STATEMENTS.size()));
    if (random.nextInt(3) == 0) {
      pipeline.add(query(random.nextInt(4) == 0 ? sql.get() + "; " + sql.get() : sql.get()));
      return;
    }
    for (int parts = 1 + random.nextInt(4) / 2; parts > 0; parts--) {
      String name = List.of("a", "b", "c").get(random.nextInt(3));
      switch (random.nextInt(7)) {
        case 0 -> pipeline.addAll(List.of(about('C', 'S', name), parse(name, sql.get())));
        case 1 -> pipeline.addAll(List.of(parse(name, sql.get()), about('D', 'S', name)));
        case 2, 3 -> pipeline.addAll(List.of(bind("", name), execute("", 0)));
        default ->
            pipeline.addAll(
                List.of(
                    parse("", sql.get()),
                    bind("", ""),
                    about('D', 'P', ""),
                    execute("", random.nextInt(5) / 3)));
      }
    }
    pipeline.add(SYNC);
  }
}
