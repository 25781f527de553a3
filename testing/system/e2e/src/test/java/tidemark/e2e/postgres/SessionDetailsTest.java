package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.passthrough.wire.FramedMessage.FLUSH;
import static tidemark.passthrough.wire.FramedMessage.SYNC;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.passthrough.wire.FramedMessage;

/** What a session has seen, set and prepared holds in the site as it does in PostgreSQL. */
class SessionDetailsTest {
  private static final int TRIES = 10;

  private static Fronted fronted;
  private static int lastJob;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            40,
            4,
            """
            CREATE TABLE job (id int PRIMARY KEY);
            CREATE TABLE moment (id int PRIMARY KEY, at timestamptz);
            INSERT INTO moment VALUES (1, '2024-01-01Z');
            """);
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT count(*) FROM job");
    fronted.awaitLocal("SELECT count(*) FROM moment");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static RawClient far(String... options) throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), "app", options);
  }

  private static RawClient direct(String... options) throws IOException {
    return new RawClient(fronted.server().port(), "app", options);
  }

  private static String insertJob() {
    return "INSERT INTO job VALUES (" + ++lastJob + ")";
  }

  private static void assertFindsJob(RawClient reader, String prefix) throws IOException {
    List<String> lines = reader.run(prefix + "SELECT id FROM job WHERE id = " + lastJob);
    assertTrue(lines.contains("C SELECT 1|"), lines::toString);
  }

  private static String tokenOf(RawClient client) {
    return "/* tidemark.token=" + client.parameters.get("tidemark.token") + " */";
  }

  @Test
  void theRowThatANotificationAnnouncesIsThere() throws Exception {
    try (RawClient listener = far();
        RawClient neighbour = far();
        RawClient writer = direct()) {
      listener.run("LISTEN job");
      for (int i = 0; i < TRIES; i++) {
        writer.run(insertJob() + "; NOTIFY job");
        assertEquals('A', listener.read().type());
        assertFindsJob(i % 2 == 0 ? listener : neighbour, "");
      }
    }
  }

  @Test
  void aCommitAfterWhichTheSessionGoesOnGivesAToken() throws Exception {
    try (RawClient writer = far();
        RawClient neighbour = far();
        RawClient carrier = far("tidemark.token", "0")) {
      writer.run("BEGIN");
      for (int i = 0; i < TRIES; i++) {
        writer.run(insertJob());
        writer.run(i % 2 == 0 ? "COMMIT AND CHAIN" : "COMMIT; BEGIN");
        assertFindsJob(i % 4 < 2 ? neighbour : carrier, i % 4 < 2 ? "" : tokenOf(writer));
      }
      // Finding the token has not begun the next transaction's snapshot.
      assertEquals(
          List.of("C SET|", "Z T"), writer.run("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"));
    }
  }

  @Test
  void aCommitGivesATokenThoughItsBackendThenEnds() throws Exception {
    try (RawClient carrier = far("tidemark.token", "0")) {
      for (int i = 0; i < TRIES; i++) {
        try (RawClient writer = far()) {
          String end = "; COMMIT; SELECT pg_terminate_backend(pg_backend_pid())";
          writer.send(RawClient.query("BEGIN; " + insertJob() + end));
          assertTrue(writer.until("E").contains("C COMMIT|"));
          assertFindsJob(carrier, tokenOf(writer));
        }
      }
    }
  }

  private interface Story {
    void play(RawClient client, List<String> lines) throws Exception;
  }

  private static void assertSame(Story story, String... options) throws Exception {
    List<String> theirs = new ArrayList<>();
    List<String> ours = new ArrayList<>();
    try (RawClient client = direct(options)) {
      story.play(client, theirs);
    }
    try (RawClient client = far(options)) {
      story.play(client, ours);
    }
    assertEquals(withoutPlaces(theirs), withoutPlaces(ours));
  }

  /** An error of the site's names no line of PostgreSQL's source. */
  private static List<String> withoutPlaces(List<String> lines) {
    return lines.stream().map(line -> line.replaceFirst("^(E .*\\|M[^|]*).*", "$1")).toList();
  }

  @Test
  void aSettingThatIsGivenItsCurrentValueOutlastsANewDefault() throws Exception {
    try (RawClient client = far()) {
      client.run("SET lock_timeout = 0");
      List<String> lines = client.run("SELECT source FROM pg_settings WHERE name = 'lock_timeout'");
      assertTrue(lines.get(1).endsWith("session"), lines::toString);
    }
  }

  @Test
  void aFlushDoesNotEndATransaction() throws Exception {
    for (String first : List.of("SET TIME ZONE 'Asia/Tokyo'", "SELECT id FROM moment")) {
      for (String second : List.of("SELECT 1 / 0", "BEGIN ISOLATION LEVEL SERIALIZABLE")) {
        assertSame(
            (client, lines) -> {
              client.send(parse("", first), bind("", ""), execute("", 0), FLUSH);
              lines.addAll(client.until("C"));
              lines.addAll(client.exchange(parse("", second), bind("", ""), execute("", 0), SYNC));
              lines.addAll(client.run("ROLLBACK"));
              lines.addAll(client.run("SHOW timezone"));
            });
      }
    }
  }

  @Test
  void aPreparedLiteralKeepsItsValueUnderALaterZone() throws Exception {
    String query = "SELECT count(*), min(at) FROM moment WHERE at = '2024-01-01 00:00'";
    for (String sql : List.of(query, query + " AND random() < 2", query + " AND md5('') > ''")) {
      assertSame(
          (client, lines) -> {
            client.run("SET TIME ZONE 'UTC'");
            client.exchange(parse("early", sql), SYNC);
            client.run("SET TIME ZONE 'Asia/Tokyo'");
            client.exchange(parse("late", sql), SYNC);
            for (String name : List.of("early", "late", "early", "late", "early")) {
              lines.addAll(client.exchange(bind("", name), execute("", 0), SYNC));
            }
          });
    }
  }

  @Test
  void sqlAndTheProtocolShareTheNamesOfStatements() throws Exception {
    assertSame(
        (client, lines) -> {
          client.exchange(parse("two", "SELECT id FROM moment"), SYNC);
          lines.addAll(client.run("EXPLAIN (COSTS OFF) EXECUTE two"));
          lines.addAll(client.run("PREPARE two AS SELECT 2"));
          lines.addAll(client.run("PREPARE three AS SELECT 3"));
          lines.addAll(client.exchange(parse("three", "SELECT id FROM moment"), SYNC));
        });
  }

  @Test
  void aPortalThatHasRunLastsAsLongAsItsTransaction() throws Exception {
    for (String sql : List.of("SELECT id FROM moment", "SHOW timezone", "SET lock_timeout = 5")) {
      for (String name : List.of("", "named")) {
        assertSame(
            (client, lines) -> {
              client.run("BEGIN");
              lines.addAll(client.exchange(parse("", sql), bind(name, ""), execute(name, 0), SYNC));
              lines.addAll(client.exchange(FramedMessage.about('D', 'P', name), SYNC));
              lines.addAll(client.exchange(execute(name, 0), SYNC));
              lines.addAll(client.exchange(bind(name, ""), execute(name, 0), SYNC));
              lines.addAll(client.run("ROLLBACK"));
              lines.addAll(client.exchange(execute(name, 0), SYNC));
            });
      }
    }
  }

  @Test
  void aNanHasPostgresOwnBits() throws Exception {
    FramedMessage inBinary =
        FramedMessage.of('B', out -> out.raw(new byte[] {0, 0, 0, 0, 0, 0, 0, 1, 0, 1}));
    FramedMessage nan = parse("", "SELECT 'Infinity'::float8 / 'Infinity'::float8");
    assertSame(
        (client, lines) -> lines.addAll(client.exchange(nan, inBinary, execute("", 0), SYNC)));
  }

  @Test
  void anIdleSessionTimesOutAndABusyOneDoesNot() throws Exception {
    assertSame((client, lines) -> lines.addAll(client.until("E")), "idle_session_timeout", "300");
    assertSame(
        (client, lines) -> {
          client.run("BEGIN");
          lines.addAll(client.until("E"));
        },
        "idle_in_transaction_session_timeout",
        "300");
    try (RawClient pinned = far("idle_session_timeout", "1500")) {
      pinned.run("LISTEN nothing");
      for (int i = 0; i < 20; i++) {
        Thread.sleep(100);
        assertTrue(pinned.run("SELECT id FROM moment").contains("C SELECT 1|"));
      }
    }
  }
}
