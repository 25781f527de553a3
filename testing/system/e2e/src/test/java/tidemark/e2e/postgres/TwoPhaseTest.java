package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.KnownBug;

/** Prepared transactions of a session that has lost the pool's one connection since its insert. */
@SharesCluster
class TwoPhaseTest {
  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 4, 1, "CREATE TABLE item (id serial PRIMARY KEY, n bigint)");
    fronted.direct("ALTER SYSTEM SET max_prepared_transactions = 2");
    fronted.direct("ALTER SYSTEM SET autovacuum = off");
    fronted.trustEveryone();
    fronted.server().stop();
    fronted.server().resume();
    Eventually.expect(
        "home's return",
        () -> {
          try (Session session = fronted.far()) {
            return session.read("SHOW max_prepared_transactions").equals("2");
          } catch (SQLException notYet) {
            return false;
          }
        });
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static RawClient connect() throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), "app");
  }

  private static String ask(RawClient client, String sql) throws IOException {
    return RawClient.valuesIn(client.run(sql));
  }

  private static String insertAndLoseConnection(RawClient client) throws IOException {
    String id = ask(client, "INSERT INTO item DEFAULT VALUES RETURNING id");
    try (RawClient other = connect()) {
      assertEquals("1", ask(other, "SELECT 1 FROM pg_sleep(0)"));
    }
    return id;
  }

  private static void prepareAndCommit(RawClient client) throws IOException {
    assertEquals("", ask(client, "PREPARE TRANSACTION 'one'"));
    assertEquals("", ask(client, "COMMIT PREPARED 'one'"));
  }

  @Test
  void aTransactionThatHasAskedForLastvalCanBePrepared() throws Exception {
    try (RawClient client = connect()) {
      String id = insertAndLoseConnection(client);
      client.run("BEGIN");
      assertEquals(id, ask(client, "SELECT lastval()"));
      String next = ask(client, "INSERT INTO item DEFAULT VALUES RETURNING id");
      assertEquals(next, ask(client, "SELECT lastval()"));
      prepareAndCommit(client);
    }
  }

  @KnownBug(failsWith = "55000")
  void aTransactionThatHasAskedForLastvalCanUseItInAWrite() throws Exception {
    try (RawClient client = connect()) {
      String id = insertAndLoseConnection(client);
      client.run("BEGIN");
      assertEquals(id, ask(client, "SELECT lastval()"));
      assertEquals(
          id, ask(client, "UPDATE item SET n = lastval() WHERE id = %s RETURNING n".formatted(id)));
    }
  }

  @KnownBug(failsWith = "0A000")
  void aTransactionThatHasUsedLastvalInAWriteCanBePrepared() throws Exception {
    try (RawClient client = connect()) {
      insertAndLoseConnection(client);
      client.run("BEGIN");
      client.run("UPDATE item SET n = lastval()");
      prepareAndCommit(client);
    }
  }
}
