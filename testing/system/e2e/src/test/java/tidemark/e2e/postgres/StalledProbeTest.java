package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.e2e.postgres.RawClient.query;
import static tidemark.e2e.postgres.RawClient.valuesIn;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** Home's probe of PostgreSQL is held up, while PostgreSQL is well. */
class StalledProbeTest {
  private static final String SCHEMA =
      "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, '')";
  private static final String WRITE = "UPDATE t SET v = 'new' RETURNING id";
  private static final String WAITERS =
      "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted";

  @Test
  void aSlowWriteIsWaitedFor(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 4, 4, SCHEMA);
        Session holder = fronted.admin()) {
      Eventually.expect(
          "a write",
          () -> {
            try (RawClient client = connect(fronted)) {
              return valuesIn(client.run(WRITE)).equals("1");
            }
          });
      try (RawClient client = connect(fronted)) {
        holder.jdbc().setAutoCommit(false);
        holder.read("SELECT FROM t FOR UPDATE");
        client.send(query(WRITE));
        Eventually.expect("the write to wait", () -> holder.read(WAITERS).equals("1"));
        // The probe reads that table. Home would take PostgreSQL for mute within 7 s.
        holder.jdbc().createStatement().execute("LOCK pg_database; SELECT pg_sleep(8)");
        holder.jdbc().commit();
        assertEquals("1", valuesIn(client.until("EZ")));
      }
    }
  }

  private static RawClient connect(Fronted fronted) throws Exception {
    return new RawClient(fronted.port(Fronted.FAR), "app");
  }
}
