package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
