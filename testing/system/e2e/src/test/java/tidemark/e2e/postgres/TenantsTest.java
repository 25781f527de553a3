package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;

/** However a session chooses its tenant, the site shows it the rows that PostgreSQL would. */
@SharesCluster
class TenantsTest {
  private static final String READ = "SELECT tenant FROM doc";
  private static final String SCHEMA =
      """
      CREATE TABLE doc (id int PRIMARY KEY, tenant text);
      INSERT INTO doc VALUES (1, 'a'), (2, 'b'), (3, 'c');
      ALTER TABLE doc ENABLE ROW LEVEL SECURITY;
      CREATE POLICY own ON doc USING (tenant = current_setting('app.tenantId', true));
      CREATE TABLE visit (id serial PRIMARY KEY);
      CREATE TABLE cold1 (id int PRIMARY KEY); INSERT INTO cold1 VALUES (1);
      CREATE TABLE cold2 (id int PRIMARY KEY); INSERT INTO cold2 VALUES (1);
      CREATE TABLE cold3 (id int PRIMARY KEY); INSERT INTO cold3 VALUES (1);
      GRANT ALL ON doc, visit, visit_id_seq, cold1, cold2, cold3 TO PUBLIC;
      """;

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 200, 4, SCHEMA);
    fronted.direct("CREATE ROLE guest LOGIN");
    fronted.trustEveryone();
    try (RawClient client = far("app.tenantId", "a")) {
      awaitLocal(client, READ);
    }
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static RawClient far(String... options) throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), "guest", options);
  }

  private static RawClient direct(String... options) throws IOException {
    return new RawClient(fronted.server().port(), "guest", options);
  }

  private static void awaitLocal(RawClient client, String sql) throws InterruptedException {
    Eventually.expect(
        "the site to answer " + sql,
        () -> client.run(sql).getFirst().startsWith("T") && isLocal(client));
  }

  private static boolean isLocal(RawClient client) {
    return !"postgres".equals(client.parameters.get("tidemark.source"));
  }

  /** Has a session see a change that was made straight in PostgreSQL. */
  private static void change(String sql, RawClient... clients) throws Exception {
    fronted.direct(sql);
    for (RawClient client : clients) {
      client.run("SET tidemark.max_staleness = 0");
    }
  }

  /** The values and SQLSTATEs that a group is answered with. */
  private static List<String> answers(RawClient client) throws IOException {
    List<String> answers = new ArrayList<>();
    for (FramedMessage reply = client.read(); reply.type() != 'Z'; reply = client.read()) {
      if (reply.type() == 'D' || reply.type() == 'E') {
        answers.add(reply.type() == 'D' ? reply.values().getFirst() : reply.field('C'));
      }
    }
    return answers;
  }

  private static List<String> ask(RawClient client, String... statements) throws IOException {
    List<String> answers = new ArrayList<>();
    for (String sql : statements) {
      client.send(RawClient.query(sql));
      answers.addAll(answers(client));
    }
    return answers;
  }

  private static void sendGroup(RawClient client, List<List<String>> groups) throws IOException {
    List<FramedMessage> messages = new ArrayList<>();
    for (List<String> group : groups) {
      group.forEach(sql -> messages.addAll(List.of(parse("", sql), bind("", ""), execute("", 0))));
      messages.add(FramedMessage.SYNC);
    }
    client.send(messages.toArray(FramedMessage[]::new));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET \"app.tenantId\" = 'b'",
        "SET LOCAL app.\"tenantId\" = 'b'",
        "SET \"App\".\"TENANTID\" TO b",
        "SELECT set_config('APP.tenantId', 'b', true)",
        "SET \"app.tenantId\" = 'b'; RESET app.tenantId"
      })
  void aSettingIsTheSameInAnyCase(String change) throws IOException {
    String[] program = {
      "BEGIN",
      "SET \"app.tenantId\" = 'a'",
      "INSERT INTO visit DEFAULT VALUES",
      "COMMIT",
      "BEGIN",
      change,
      READ,
      "COMMIT",
      READ,
      "SELECT current_setting('app.tenantid') WHERE random() >= 0"
    };
    try (RawClient expected = direct();
        RawClient client = far()) {
      assertEquals(ask(expected, program), ask(client, program));
    }
  }

  @Test
  void aQuotedSettingStillKeepsReadsInTheSite() throws IOException {
    try (RawClient client = far()) {
      assertEquals(List.of("b"), ask(client, "SET \"app.tenantId\" = 'b'", READ));
      assertTrue(isLocal(client));
    }
  }

  @Test
  void aLetterThatOnlyUnicodeFoldsNamesAnotherSetting() throws IOException {
    // The Kelvin sign, whose lower case in Unicode is the letter k.
    String[] program = {
      "SET app.kind = 'a'", "SELECT set_config('app.\u212Aind', 'b', false)", "SHOW app.kind"
    };
    try (RawClient expected = direct();
        RawClient client = far()) {
      assertEquals(ask(expected, program), ask(client, program));
    }
  }

  @Test
  void aReadAheadIsNotAnsweredForATenantWhoseSetWasRolledBack() throws Exception {
    assertTrue(timesOutOn("cold1") || timesOutOn("cold2") || timesOutOn("cold3"));
  }

  /** Gives false if the table's rows, which are a round trip away, beat the timeout. */
  private static boolean timesOutOn(String table) throws Exception {
    try (RawClient client = far("app.tenantId", "b")) {
      awaitLocal(client, READ);
      ask(client, "SET app.tenantId = 'a'", READ, "SET statement_timeout = '1ms'");
      sendGroup(
          client,
          List.of(
              List.of("SET app.tenantId = 'b'", "SELECT sum(id) FROM " + table), List.of(READ)));
      if (!answers(client).equals(List.of("57014"))) {
        return false;
      }
      assertNotEquals(List.of("b"), answers(client));
      return true;
    }
  }

  @Test
  void aWithdrawnSetConfigChoosesNoTenant() throws Exception {
    String function = "FUNCTION set_config(text, text, boolean)";
    try (RawClient client = far("app.tenantId", "a")) {
      change("REVOKE EXECUTE ON " + function + " FROM PUBLIC", client);
      assertEquals(List.of("42501"), ask(client, "SELECT set_config('app.tenantId', 'b', false)"));
      assertEquals(List.of("a"), ask(client, "SHOW app.tenantId"));
    } finally {
      fronted.direct("GRANT EXECUTE ON " + function + " TO PUBLIC");
    }
  }

  @Test
  void theDatabasesOwnFunctionsRunBesideTidemarksToo() throws Exception {
    try (RawClient client = far("search_path", "mine,pg_catalog,public")) {
      change(
          """
          CREATE SCHEMA mine; GRANT USAGE ON SCHEMA mine TO PUBLIC;
          CREATE FUNCTION mine.set_config(text, text, boolean) RETURNS text RETURN 'mine';
          CREATE FUNCTION mine.upper(text) RETURNS text RETURN 'mine too';
          """,
          client);
      assertEquals(
          List.of("mine", "mine too"),
          ask(
              client,
              "SELECT set_config('app.tenantId', 'b', false)",
              "SELECT upper(current_setting('tidemark.source'))"));
    } finally {
      fronted.direct("DROP SCHEMA mine CASCADE");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP OWNED BY acme; DROP ROLE acme; CREATE ROLE acme; GRANT SELECT ON theirs TO acme",
        "ALTER ROLE acme RENAME TO former; ALTER ROLE globex RENAME TO acme"
      })
  void aSessionGetsNoRightsOfAnotherRoleThatTakesItsRolesName(String change) throws Exception {
    String read = "SELECT id FROM theirs";
    fronted.direct(
        """
        CREATE ROLE acme ROLE guest; CREATE ROLE globex;
        CREATE TABLE theirs (id int PRIMARY KEY); INSERT INTO theirs VALUES (1);
        GRANT SELECT ON theirs TO globex; ALTER TABLE theirs OWNER TO app;
        """);
    fronted.awaitLocal(read);
    try (RawClient client = far()) {
      assertEquals(List.of("42501"), ask(client, "SET ROLE acme", read));
      fronted.direct(change + "; INSERT INTO theirs VALUES (2)");
      // A read that meets a new catalog is passed through, so this lets the site have it first.
      try (Session owner = fronted.far()) {
        Eventually.expect(
            "the change to reach the site",
            () ->
                owner.read("SELECT max(id) FROM theirs").equals("2")
                    && owner.source().equals("node"));
      }
      assertFalse(givesRows(client, read));
    } finally {
      fronted.direct("DROP TABLE theirs; DROP ROLE IF EXISTS acme, former, globex");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT tenant FROM doc | SELECT id, random() FROM of_two
          SHOW role | SELECT id, random() FROM of_two
          SHOW role | LOCK of_two IN ACCESS SHARE MODE; TABLE of_two
          SAVEPOINT s; SET LOCAL ROLE kept | ROLLBACK TO s; TABLE of_two
          """)
  void aLocalRoleKeepsItsRightsWhenItsTransactionLeavesTheSite(String inSite, String passed)
      throws Exception {
    fronted.direct(
        """
        CREATE ROLE one ROLE guest; CREATE ROLE two ROLE guest; CREATE ROLE kept ROLE guest;
        CREATE TABLE of_two (id int PRIMARY KEY); INSERT INTO of_two VALUES (1);
        GRANT SELECT ON of_two TO two; ALTER TABLE of_two OWNER TO app;
        """);
    fronted.awaitLocal("SELECT id FROM of_two");
    try (RawClient client = far("app.tenantId", "a")) {
      Eventually.expect(
          "the site to follow the change of role",
          () ->
              !ask(client, "ROLLBACK", READ, "BEGIN", "SET LOCAL ROLE one", inSite).isEmpty()
                  && isLocal(client)
                  && fronted
                      .direct(
                          "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction' AND usename = 'guest'")
                      .equals("0"));
      fronted.direct("ALTER ROLE one RENAME TO other; ALTER ROLE two RENAME TO one");
      assertFalse(givesRows(client, passed), "the second tenant's row");
    } finally {
      fronted.direct("DROP TABLE of_two; DROP ROLE IF EXISTS one, two, other, kept");
    }
  }

  @Test
  void aLocalRoleLeavesTheIsolationLevelOpen() throws Exception {
    fronted.direct("CREATE ROLE \"Odd 'one\" ROLE guest");
    try (RawClient client = far()) {
      client.run("SET tidemark.max_staleness = 0");
      assertEquals(
          List.of("Odd 'one repeatable read"),
          ask(
              client,
              "BEGIN",
              "SET LOCAL ROLE \"Odd 'one\"",
              "LOCK doc IN ACCESS SHARE MODE",
              "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
              "SELECT current_user || ' ' || current_setting('transaction_isolation')",
              "COMMIT"));
    }
  }

  /** An error may end the session. */
  private static boolean givesRows(RawClient client, String sql) throws IOException {
    client.send(RawClient.query(sql));
    return client.until("DE").getLast().startsWith("D");
  }

  @Test
  void aZeroByteInASettingsValueIsRefused() throws IOException {
    try (RawClient client = far("app.tenantId", "a")) {
      client.send(
          parse("", "SELECT set_config('app.tenantId', $1, false)"),
          bind("", "", "b\0c"),
          execute("", 0),
          FramedMessage.SYNC);
      assertEquals(List.of("22021"), answers(client));
      assertEquals(List.of("a"), ask(client, READ));
    }
  }

  @Test
  void theLastStartUpOptionOfANameWins() throws IOException {
    String[] options = {"options", "-c app.tenantid=a -c App.TenantId=c -c app.tenantid=b"};
    try (RawClient expected = direct(options);
        RawClient client = far(options)) {
      assertEquals(ask(expected, READ), ask(client, READ));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"-c user=app", "-c Database=postgres", "-c options=-capp.tenantid=b"})
  void aStartUpOptionCannotPassForAPartOfTheLogin(String option) {
    String expected = assertThrows(IOException.class, () -> direct("options", option)).getMessage();
    String got = assertThrows(IOException.class, () -> far("options", option)).getMessage();
    assertEquals(expected.substring(0, 5), got.substring(0, 5));
  }

  @Test
  void aRoleSeesOnlyItsOwnStatementsUnlessItMayReadAllStatistics() throws Exception {
    fronted.direct("CREATE ROLE watcher LOGIN IN ROLE pg_monitor");
    try (RawClient client = far()) {
      awaitLocal(client, "SELECT count(*) AS merger_here FROM visit");
      ask(client, "SELECT random() AS merger_at_home");
    }
    for (String role : List.of("guest", "watcher", "tidemark")) {
      Eventually.expect(role + " to see both", () -> mergersSeenBy(role).equals("2"));
    }
    assertEquals("0", mergersSeenBy("app"));
  }

  private static String mergersSeenBy(String role) throws IOException {
    try (RawClient client = new RawClient(fronted.port(Fronted.FAR), role)) {
      return RawClient.valuesIn(
          client.run("SELECT count(*) FROM tidemark.queries WHERE query LIKE '%merger%'"));
    }
  }

  @Test
  void nobodySeesAValueOfAStatement() throws Exception {
    try (RawClient client = far()) {
      ask(
          client,
          "SELECT id FROM visit WHERE id::text = U&'secret_1'",
          "ALTER ROLE guest SET app.key = secret_2",
          "SELECT current_setting('app.secret_3') AS last_one FROM visit");
      String shown = "SELECT query || ' ' || why_not_local FROM tidemark.queries";
      Eventually.expect("the figures", () -> ask(client, shown).toString().contains("last_one"));
      String all = ask(client, shown).toString();
      assertFalse(all.contains("secret_"), all);
    }
  }
}
