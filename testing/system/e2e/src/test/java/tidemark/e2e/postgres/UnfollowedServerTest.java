package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.e2e.postgres.Groups.last;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;

/** PostgreSQL has restarted, and the mirror cannot follow it. */
class UnfollowedServerTest {
  private static final String READ = "SELECT n FROM t WHERE id = 1";
  private static final String SCHEMA =
      "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)";

  @Test
  void aSnapshotThatIsOlderThanATokenGivesNoRow(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 20, 8, SCHEMA)) {
      fronted.trustEveryone();
      fronted.awaitLocal(READ);
      fronted.direct("ALTER ROLE app NOREPLICATION");
      fronted.server().stop();
      fronted.server().resume();
      Eventually.expect(
          "a write",
          () -> {
            try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "app")) {
              return last(client, "UPDATE t SET n = 1").equals("UPDATE 1");
            }
          });
      try (RawClient reader = new RawClient(fronted.port(Fronted.FAR), "app");
          RawClient writer = new RawClient(fronted.port(Fronted.FAR), "app")) {
        assertEquals("1", last(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; " + READ));
        assertEquals("UPDATE 1", last(writer, "UPDATE t SET n = 2"));
        String comment = "/* tidemark.token=" + writer.parameters.get("tidemark.token") + " */ ";
        assertEquals("40001", last(reader, comment + READ));

        last(reader, "ROLLBACK");
        assertEquals("2", last(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; " + comment + READ));
        String shown = last(writer, "BEGIN; UPDATE t SET n = 3; COMMIT; SHOW tidemark.token");
        String later = "/* tidemark.token=" + shown + " */ ";
        assertEquals("40001", last(reader, later + READ));
        last(reader, "ROLLBACK");

        // The mirror then chooses the offset that these tokens have foreseen.
        fronted.direct("ALTER ROLE app REPLICATION");
        fronted.awaitLocal(READ);
        Eventually.expect(
            "the site to answer",
            () ->
                last(reader, later + READ).equals("3")
                    && !"postgres".equals(reader.parameters.get("tidemark.source")));
      }
    }
  }
}
