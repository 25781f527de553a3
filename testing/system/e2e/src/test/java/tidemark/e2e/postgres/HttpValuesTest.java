package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;

/** What is sent to {@code /v1/query} reaches PostgreSQL as it was sent, or is refused. */
@SharesCluster
class HttpValuesTest {
  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            20,
            4,
            """
            CREATE DOMAIN document AS jsonb; CREATE TYPE mood AS ENUM ('good');
            CREATE TABLE doc (id serial PRIMARY KEY, body jsonb, own document, note text,
              tags text[], bodies jsonb[], codes char(2)[], moods mood[]);
            CREATE TABLE event (at date, ats date[], tags text[], id serial PRIMARY KEY)
            """);
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static String post(String login, String body) throws Exception {
    String basic = Base64.getEncoder().encodeToString(login.getBytes(StandardCharsets.UTF_8));
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(fronted.cluster().url(Fronted.FAR, "/v1/query"))
                  .header("Authorization", "Basic " + basic)
                  .POST(HttpRequest.BodyPublishers.ofString(body))
                  .build(),
              HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    }
  }

  private static void assertAnswer(String start, String body) throws Exception {
    String response = post("app:secret", body);
    assertTrue(response.startsWith(start), response);
  }

  private static String insertion(String column, String value) {
    return "{\"sql\": \"INSERT INTO doc (%s) VALUES ($1)\", \"params\": [%s]}"
        .formatted(column, value);
  }

  @ParameterizedTest
  @ValueSource(strings = {"time_zone", "token", "max_staleness"})
  void aZeroByteAddsNoParameterToTheLogin(String field) throws Exception {
    assertAnswer(
        "400 {\"code\":\"22021\"",
        "{\"sql\": \"SHOW app.tenant\", \"%s\": \"UTC\\u0000app.tenant\\u0000b\"}"
            .formatted(field));
  }

  @Test
  void aResultThatCannotBeShownDoesNotPassOffAViewsWriteAsFailed() throws Exception {
    String views =
        """
        CREATE TABLE claim (id serial PRIMARY KEY); \
        CREATE FUNCTION claim() RETURNS text LANGUAGE sql AS 'INSERT INTO claim DEFAULT VALUES RETURNING chr(233)'; \
        CREATE VIEW claimed AS SELECT claim(); CREATE VIEW plain AS SELECT chr(233) WHERE random() < 2\
        """;
    assertAnswer("200 ", "{\"sql\": \"%s\"}".formatted(views));
    String read = "{\"sql\": \"SET client_encoding = LATIN1; SELECT * FROM %s\"}";
    assertAnswer("504 {\"code\":\"08007\"", read.formatted("claimed"));
    Eventually.expect(
        "a plain error for a read",
        () -> post("app:secret", read.formatted("plain")).startsWith("400 "));
  }

  @Test
  void anErrorAfterACommitDoesNotPassTheRequestOffAsUndone() throws Exception {
    String request = "{\"sql\": \"BEGIN; %s; %s; %s\"}";
    String write = "INSERT INTO doc (note) VALUES ('partly')";
    String failure = "SELECT 1 / 0";
    assertAnswer("400 {\"code\":\"22012\"", request.formatted(write, failure, "COMMIT"));
    assertAnswer("504 {\"code\":\"08007\"", request.formatted(write, "COMMIT", failure));
    assertEquals("1", fronted.direct("SELECT count(*) FROM doc WHERE note = 'partly'"));
  }

  @Test
  void aZeroByteInAUserNameLogsNobodyIn() throws Exception {
    String response = post("app\0replication\0database:secret", "{\"sql\": \"IDENTIFY_SYSTEM\"}");
    assertTrue(response.startsWith("401 "), response);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          body | []                     | []
          body | [1, ["a"], null]       | [1, ["a"], null]
          own  | []                     | []
          note | ["a"]                  | ["a"]
          codes | ["PT"]                | {PT}
          moods | ["good"]              | {good}
          bodies | [{}]                 | {"{}"}
          tags | []                     | {}
          tags | ["a b", null, "NULL"]  | {"a b",NULL,"NULL"}
          """)
  void anArrayIsStoredAsItsColumnHasThem(String column, String value, String stored)
      throws Exception {
    assertAnswer("200 ", insertion(column, value));
    assertEquals(
        stored,
        fronted.direct("SELECT %s::text FROM doc ORDER BY id DESC LIMIT 1".formatted(column)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          note | 0.0000001       | 0.0000001
          note | -0.0            | -0.0
          note | -0              | -0
          note | 1e2             | 1e2
          note | {"a":0.0000001} | {"a":0.0000001}
          tags | [-0.0,1e2]      | {-0.0,1e2}
          """)
  void aNumberKeepsItsSpelling(String column, String value, String stored) throws Exception {
    anArrayIsStoredAsItsColumnHasThem(column, value, stored);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "{\"sql\": \"SELECT 1\"} {}", "{\"sql\": \"SELECT 1\", \"params\": [1"})
  void aBodyThatIsNotOneValueIsRefused(String body) throws Exception {
    assertAnswer("400 {\"code\":\"08P01\"", body);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          body   | {"a": "cut \\ud83d"}
          body   | [{"a": "cut \\ud83d"}]
          """)
  void aValueThatWouldChangeIsRefused(String column, String value) throws Exception {
    assertAnswer("400 {\"code\":\"22", insertion(column, value));
  }

  @Test
  void aValueIsNotCutToATypeThatItsColumnHasJustLeft() throws Exception {
    String insert =
        """
        {"sql": "INSERT INTO event VALUES ($1, $2, $3)",
         "params": ["2027-01-07 12:34:56", ["2027-01-07 12:34:56"], []]}""";
    fronted.awaitLocal("SELECT count(*) FROM event");
    assertAnswer("200 ", insert);
    assertAnswer("200 ", insert);
    fronted.gate().holdLog();
    try {
      fronted.direct(
          "DELETE FROM event; ALTER TABLE event ALTER at TYPE timestamp, ALTER ats TYPE timestamp[]");
      assertAnswer("200 ", insert);
    } finally {
      fronted.cluster().fault("heal");
    }
    assertEquals("12:34:56|12:34:56", fronted.direct("SELECT at::time, ats[1]::time FROM event"));
  }

  @Test
  void resultsOfManyShortRowsDoNotEndTheCache() throws Exception {
    String query = "{\"sql\": \"SELECT FROM (SELECT generate_series(1, 8000000), random()) g\"}";
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      // A client that holds too much may be disconnected.
      clients.invokeAll(
          Collections.<Callable<Integer>>nCopies(3, () -> post("app:secret", query).length()));
    }
    assertAnswer("200 ", "{\"sql\": \"SELECT 1\"}");
  }

  @Test
  void theValuesOfABinaryCursorAreNotReadAsText() throws Exception {
    assertAnswer(
        "200 {\"columns\":[\"ok\"],\"rows\":[[\"\\\\x01\"]]",
        "{\"sql\": \"DECLARE c BINARY CURSOR FOR SELECT true AS ok; FETCH ALL FROM c\"}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET client_encoding = 'LATIN1'",
        "/* first */ SET LOCAL NAMES 'LATIN1'",
        "SELECT set_config('Client_Encoding', 'LATIN1', true)"
      })
  void textInAnotherEncodingIsAnError(String change) throws Exception {
    assertAnswer("200 ", "{\"sql\": \"SELECT $$; %s$$\"}".formatted(change));
    assertAnswer("400 {\"code\":\"22021\"", "{\"sql\": \"%s; SELECT chr(233)\"}".formatted(change));
  }
}
