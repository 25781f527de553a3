package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.FreePorts;
import tidemark.testkit.Manual;
import tidemark.testkit.Postgres;

/**
 * The servers share their installation, so a file among each one's data stands for its stop words.
 * {@code LikenessTest} edits the real ones.
 */
class EditedStopWordsTest {
  private static final String SHOW_OWN_FILE =
      """
      CREATE OR REPLACE FUNCTION tidemark_search.checksums()
        RETURNS TABLE (file text, checksum text) LANGUAGE sql SECURITY DEFINER
        AS $$ SELECT 'own.stop', pg_read_file('own.stop') $$""";

  private static final String SEARCH =
      "SELECT count(*) FROM doc WHERE to_tsvector('english', body) @@ to_tsquery('english', 'dog')";
  private static final String UNKEPT = SEARCH + " AND random() < 2";
  private static final String PROCESS = "SELECT pg_backend_pid() FROM doc FOR SHARE";

  @Test
  void anEditUnderEitherRunningServerIsObeyed(@TempDir Path dir) throws Exception {
    int port = FreePorts.one();
    try (Fronted fronted =
        Fronted.start(
            dir,
            Postgres.versions().getLast(),
            "",
            2,
            8,
            "CREATE TABLE doc (id int PRIMARY KEY, body text); INSERT INTO doc VALUES (1, 'dog')",
            "--standby=eu=postgresql://app:secret@127.0.0.1:" + port + "/shop")) {
      edit(fronted.server(), "a");
      fronted.direct(Manual.sqlIn("standby.md") + SHOW_OWN_FILE);
      fronted.direct("ALTER SYSTEM SET hot_standby_feedback = on");
      fronted.trustEveryone();
      try (Postgres standby = fronted.server().startStandby(port);
          Session session = fronted.far()) {
        awaitSource(session, UNKEPT, "standby");
        edit(standby, "b");
        Eventually.expect(
            "status to name the file",
            () ->
                fronted
                    .cluster()
                    .get(Fronted.FAR, "/v1/cluster")
                    .body()
                    .contains("own.stop is b, and the primary's a"));
        session.read(UNKEPT);
        assertEquals("postgres", session.source());

        awaitSource(session, SEARCH, "node");
        String older = session.read(PROCESS);
        edit(fronted.server(), "c");
        Eventually.expect("a new server process", () -> !session.read(PROCESS).equals(older));
        awaitSource(session, SEARCH, "postgres");
      }
    }
  }

  private static void edit(Postgres server, String words) throws IOException {
    // No look may find it half written.
    Path draft = Files.writeString(server.data().resolve("draft"), words);
    Files.move(draft, server.data().resolve("own.stop"), StandardCopyOption.ATOMIC_MOVE);
  }

  private static void awaitSource(Session session, String sql, String source) throws Exception {
    Eventually.expect(
        "an answer from " + source,
        () -> session.read(sql).equals("1") && session.source().equals(source));
  }
}
