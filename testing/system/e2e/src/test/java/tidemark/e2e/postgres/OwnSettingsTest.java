package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;

/** Tidemark's settings, asked for among statements that are passed through. */
@SharesCluster
class OwnSettingsTest {
  private static final String LOCAL = "SELECT n FROM item WHERE id = 1";
  private static final String PASSED = "SELECT 'row' FROM item WHERE random() >= 0";
  private static final String WRITE = "UPDATE item SET n = n + 1";
  private static final String LABEL =
      "SELECT current_setting('tidemark.source') || '/' || current_setting('tidemark.snapshot')";

  private static Fronted fronted;
  private RawClient client;
  private String localLabel;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    String schema = "CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 0)";
    fronted = Fronted.start(dir, 20, 2, schema);
    fronted.trustEveryone();
  }

  @BeforeEach
  void readInTheSite() throws Exception {
    client = new RawClient(fronted.port(Fronted.FAR), "app");
    Eventually.expect(
        "a local read", () -> client.run(LOCAL) != null && !told("source").equals("postgres"));
    localLabel = told("source") + "/" + told("snapshot");
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private String told(String name) {
    return Objects.requireNonNull(client.parameters.get("tidemark." + name));
  }

  private List<String> ask(boolean isSimple, String... statements) throws IOException {
    return Groups.ask(client, isSimple, statements);
  }

  private List<String> answers() throws IOException {
    return Groups.answers(client);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLabelsFollowAReadInTheirGroup(boolean isSimple) throws Exception {
    assertEquals(
        List.of(localLabel, localLabel, "row", "postgres/", "", "postgres"),
        ask(
            isSimple,
            LABEL,
            LABEL,
            PASSED,
            LABEL,
            "SHOW tidemark.snapshot",
            "SHOW tidemark.source"));
    assertEquals("postgres/", told("source") + "/" + told("snapshot"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReadBetweenBeginAndCommitLosesTheOldLabel(boolean isSimple) throws Exception {
    ask(isSimple, "BEGIN", PASSED, "COMMIT");
    assertEquals(List.of("postgres/"), ask(isSimple, LABEL));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void askingChangesNoLabel(boolean isSimple) throws Exception {
    assertEquals(List.of("UNLISTEN", localLabel), ask(isSimple, "UNLISTEN *", LABEL));
    assertEquals(localLabel, told("source") + "/" + told("snapshot"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLabelsCoverACommitInTheirGroup(boolean isSimple) throws Exception {
    long before = Long.parseLong(fronted.direct("SELECT pg_current_wal_insert_lsn() - '0/0'"));
    List<String> answers =
        ask(isSimple, "BEGIN", WRITE, "COMMIT", "SHOW tidemark.snapshot", "SHOW tidemark.token");
    assertEquals(5, answers.size(), answers::toString);
    for (String shown : answers.subList(3, 5)) {
      assertTrue(before < Long.parseLong(shown), shown);
      assertTrue(Long.parseLong(shown) <= Long.parseLong(told("token")), shown);
      try (RawClient other =
          new RawClient(fronted.port(Fronted.FAR), "app", "tidemark.token", shown)) {
        assertEquals(client.run(LOCAL), other.run(LOCAL));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void handingInAnOldTokenDoesNotLowerIt(boolean isSimple) throws Exception {
    long token = Long.parseLong(told("token"));
    List<String> answers = ask(isSimple, WRITE, "SET tidemark.token = '1'", "SHOW tidemark.token");
    assertTrue(Long.parseLong(answers.getLast()) >= token, answers::toString);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theSettingsOutlastAFailedTransaction(boolean isSimple) throws Exception {
    ask(isSimple, "SET tidemark.max_staleness = '1500ms'");
    ask(isSimple, "BEGIN", WRITE, "SELECT 1 / (n - n) FROM item");
    assertEquals(List.of("25P02"), ask(isSimple, LABEL));
    assertEquals(
        List.of("ROLLBACK", "1500ms", told("token")),
        ask(isSimple, "ROLLBACK", "SHOW tidemark.max_staleness", "SHOW tidemark.token"));
  }

  @Test
  void theLabelsFollowAnEarlierGroupThatIsUnanswered() throws Exception {
    client.send(query(WRITE), query("SHOW tidemark.token"), query(WRITE));
    answers();
    String committed = told("snapshot");
    assertEquals(List.of(committed), answers());
    answers();
    assertNotEquals(committed, told("snapshot"));
  }

  @Test
  void aSettingsNameMayBeAParameterThatComesAfterAFlush() throws Exception {
    client.send(parse("", PASSED), bind("", ""), execute("", 0), FramedMessage.FLUSH);
    client.until("C");
    client.send(
        parse("", "SELECT current_setting($1)"),
        bind("", "", "tidemark.source"),
        execute("", 0),
        FramedMessage.SYNC);
    assertEquals(List.of("postgres"), answers());
  }

  @Test
  void aTokenCallHasTheSameColumnInPostgresAsInTheSite() throws Exception {
    String call = "SELECT tidemark.use_token($1)";
    FramedMessage describe = FramedMessage.about('D', 'S', "use");
    client.exchange(parse("use", call), describe, FramedMessage.SYNC);
    client.send(bind("", "use", "1"), execute("", 0));
    assertEquals(List.of("1", "UPDATE 1"), ask(false, WRITE));
    List<String> replies = client.run(call.replace("$1", "(1)") + ";" + PASSED + ";" + LABEL);
    assertTrue(replies.getFirst().contains("use_token|"), replies::toString);
    assertEquals("1 row postgres/", RawClient.valuesIn(replies));
  }

  /** A subquery would not do there, and on PostgreSQL 15 it would need an alias. */
  @Test
  void aTokenCallMayStandAfterFrom() throws Exception {
    for (String rest : List.of("", " AS use_token", " WITH ORDINALITY")) {
      assertEquals(List.of("1"), ask(true, "SELECT use_token FROM tidemark.use_token('1')" + rest));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"tidemark.use_token(?)", "set_config('tidemark.token', ?::text, false)"})
  void aTokenMayBeBoundAsANumber(String call) throws Exception {
    long token = Long.parseLong(told("token"));
    try (Session session = fronted.far()) {
      assertEquals(token + "|t", session.read("SELECT " + call + ", random() < 2", token));
    }
  }

  @Test
  void aRoutineThatAsksForThemIsStoredAsWritten() throws Exception {
    ask(
        true,
        PASSED,
        "CREATE FUNCTION f() RETURNS text BEGIN ATOMIC SELECT 1; " + LABEL + "; END",
        LABEL);
    assertEquals("f", fronted.direct("SELECT pg_get_functiondef('f'::regproc) ~ 'set_config'"));
  }
}
