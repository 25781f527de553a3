package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static tidemark.e2e.postgres.Groups.answers;
import static tidemark.e2e.postgres.Groups.last;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.ByteWriter;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.Postgres;

/** A cancel or a timeout stops a write wherever it has got to, and stops nothing else. */
@SharesCluster
class CancelsTest {
  private static final String COUNT = "SELECT count(*) FROM file";
  private static final String LONG = "x".repeat(24_000_000);
  private static final String WAITS = "INSERT INTO file SELECT %s FROM pg_advisory_xact_lock(1)";

  private static Fronted fronted;
  private RawClient client;
  private Session holder;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            Postgres.versions().getLast(),
            "",
            40,
            2,
            "CREATE UNLOGGED TABLE file (body text)",
            "--site-nodes=eu=2");
    fronted.trustEveryone();
  }

  @BeforeEach
  void connect() throws Exception {
    fronted.direct("TRUNCATE file");
    client = new RawClient(fronted.port(Fronted.FAR), "app");
    holder = fronted.admin();
    holder.read("SELECT pg_advisory_lock(1)");
  }

  @AfterEach
  void disconnect() throws Exception {
    client.close();
    holder.close();
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private void requireCancelled() throws Exception {
    assertEquals(List.of("57014"), answers(client));
    holder.read("SELECT pg_advisory_unlock_all()");
    if (client.status == 'E') {
      last(client, "ROLLBACK");
    }
    assertEquals("0", last(client, COUNT + ", pg_sleep(0.5)"));
  }

  /** They are more than the sockets hold, so the cache has sent some on when the cancel comes. */
  private void cancelBeforeTheEndOf(boolean isInTransaction, FramedMessage... messages)
      throws Exception {
    if (isInTransaction) {
      last(client, "BEGIN; INSERT INTO file VALUES ('first')");
    }
    ByteWriter all = new ByteWriter();
    Arrays.stream(messages).forEach(message -> all.raw(message.bytes()));
    byte[] bytes = all.toBytes();
    client.send(Arrays.copyOf(bytes, bytes.length - 100));
    client.cancel();
    client.send(Arrays.copyOfRange(bytes, bytes.length - 100, bytes.length));
    requireCancelled();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteWhoseValueIsStillOnItsWayIsCancelled(boolean isInTransaction) throws Exception {
    cancelBeforeTheEndOf(
        isInTransaction,
        parse("", "INSERT INTO file VALUES ($1)"),
        bind("", "", LONG),
        execute("", 0),
        FramedMessage.SYNC);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongTextThatIsStillOnItsWayIsCancelled(boolean isInTransaction) throws Exception {
    cancelBeforeTheEndOf(isInTransaction, query(WAITS.formatted("'" + LONG + "'")));
  }

  @Test
  void aCancelActsAtAnyCacheOfTheSite() throws Exception {
    client.send(query(WAITS.formatted("'a'")));
    Eventually.expect(
        "the write to wait",
        () -> fronted.direct("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("1"));
    client.cancelAt(fronted.port("eu-2"));
    requireCancelled();
  }

  @Test
  void aCancelThatComesTooLateStopsNothingElse() throws Exception {
    last(client, "BEGIN; INSERT INTO file VALUES ('first')");
    for (int i = 0; i < 20; i++) {
      last(client, "SAVEPOINT mine");
      client.send(query("SELECT random()"));
      client.cancel();
      answers(client);
      assertEquals("ROLLBACK", last(client, "ROLLBACK TO mine"));
      assertEquals("1", last(client, COUNT + ", pg_sleep(0.12)"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancelWhileNothingRunsStopsNothing(boolean hasBegunGroup) throws Exception {
    if (hasBegunGroup) {
      client.send(
          parse("", "INSERT INTO file VALUES ('first')"),
          bind("", ""),
          execute("", 0),
          FramedMessage.FLUSH);
      client.until("C");
    }
    client.send(FramedMessage.about('C', 'S', "old"), parse("", "INSERT INTO file VALUES ('a')"));
    // Nothing answers those, so a trip of another session's lets them arrive.
    try (Session other = fronted.far()) {
      other.read("SELECT random()");
    }
    client.cancel();
    client.send(bind("", ""), execute("", 0), FramedMessage.SYNC);
    answers(client);
    assertEquals(hasBegunGroup ? "2" : "1", last(client, COUNT));
  }

  @Test
  void aSavepointOfTheSitesOutlastsAStatementThatGotNoConnection() throws Exception {
    for (String sql :
        List.of(
            "BEGIN",
            "SET LOCAL statement_timeout = 400",
            "SET LOCAL TimeZone = 'Asia/Tokyo'",
            "SAVEPOINT a",
            "SET LOCAL TimeZone = 'Europe/Paris'")) {
      last(client, sql);
    }
    try (RawClient one = new RawClient(fronted.port(Fronted.FAR), "app");
        RawClient other = new RawClient(fronted.port(Fronted.FAR), "app")) {
      for (RawClient each : List.of(one, other)) {
        assertEquals("INSERT 0 1", last(each, "BEGIN; INSERT INTO file VALUES ('held')"));
      }
      assertEquals("57014", last(client, "INSERT INTO file VALUES ('refused')"));
      assertEquals("57014", last(client, "ROLLBACK TO a"));
    }
    Eventually.expect("a connection", () -> !last(client, "ROLLBACK TO a").equals("57014"));
    assertEquals('T', client.status);
    assertEquals("Asia/Tokyo", client.parameters.get("TimeZone"));
    last(client, "SET LOCAL statement_timeout = 0");
    last(client, "INSERT INTO file VALUES (current_setting('TimeZone')); COMMIT");
    assertEquals("Asia/Tokyo", fronted.direct("SELECT string_agg(body, ' ') FROM file"));
    assertNotEquals("Asia/Tokyo", client.parameters.get("TimeZone"));
  }

  @Test
  void aTimeoutStopsAWriteThatWaitsForAConnection() throws Exception {
    try (RawClient one = new RawClient(fronted.port(Fronted.FAR), "app");
        RawClient other = new RawClient(fronted.port(Fronted.FAR), "app")) {
      last(client, "SET statement_timeout = 300");
      for (RawClient each : List.of(one, other)) {
        assertEquals("INSERT 0 1", last(each, "BEGIN; INSERT INTO file VALUES ('held')"));
      }
      assertEquals("57014", last(client, "INSERT INTO file VALUES ('late')"));
    }
  }
}
