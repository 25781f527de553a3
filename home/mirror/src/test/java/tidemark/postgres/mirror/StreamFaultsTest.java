package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.origin.History;
import tidemark.postgres.catalog.TableFilter;

/** What the stream gets wrong, or cannot send. */
class StreamFaultsTest extends MirrorTest {
  /** An upsert's records make PostgreSQL spill before it streams, and it then sends no abort. */
  @Test
  void rowsOfASavepointThatIsRolledBackWithoutNoticeNeverShow() throws Exception {
    app.run("CREATE TABLE t (id int PRIMARY KEY, v text)");
    startHome();
    assertMirrored("SELECT count(*) FROM t");
    int index = indexOf("t");
    int first = 0;
    for (int width : List.of(200, 60, 180)) {
      first += 100_000;
      app.run(
          "BEGIN",
          "INSERT INTO t VALUES (%d, 'kept')".formatted(first),
          "SAVEPOINT released",
          "INSERT INTO t VALUES (%d, 'kept')".formatted(first - 1),
          "RELEASE released",
          "SAVEPOINT s",
          """
          INSERT INTO t SELECT %d + g, repeat('x', %d) FROM generate_series(1, %d) g
          ON CONFLICT DO NOTHING
          """
              .formatted(first, width, 5_000_000 / (width + 210)));
      home.prove();
      app.run("ROLLBACK TO s", "COMMIT");
      assertStillMirrored(index, "SELECT count(*) FROM t");
    }
  }

  @Test
  void aValueThatEndsTheStreamIsLeftBehind() throws Exception {
    connect("tidemark").run("CREATE EXTENSION isn");
    app.run("CREATE TABLE book (id int PRIMARY KEY)", "INSERT INTO book VALUES (1)");
    serveSmallTable();
    assertMirrored("SELECT * FROM book");
    int index = indexOf("t");
    History history = home.history();
    app.run(
        "BEGIN; ALTER TABLE book ADD isbns isbn[]; UPDATE book SET isbns = '{0-393-04002-X}'",
        "UPDATE t SET n = 0 WHERE id = 1; COMMIT",
        "DELETE FROM t WHERE id = 2");
    assertMirrored("SELECT * FROM t ORDER BY id");
    assertEquals(index, indexOf("t"));
    assertEquals(history, home.history());
    awaitPassedThrough("book", "isbns");
  }

  @Test
  void aLeaderThatWakesAndHasNotHeardOfItsSuccessorLeavesItTheSlot() throws Exception {
    makeSmallTable();
    startHome(3, new MirrorSettings(url(), TableFilter.ALL, LIMITS));
    assertMirrored("SELECT * FROM t ORDER BY id");
    String sleeper = home.leader();
    CompletableFuture<Thread> sealer = new CompletableFuture<>();
    CompletableFuture<Boolean> woken = new CompletableFuture<>();
    CompletableFuture<Boolean> told = new CompletableFuture<>();
    AtomicInteger laterStreams = new AtomicInteger();
    home.beforeStreamCall =
        method -> {
          if (method.equals("nextBeat") && sealer.complete(Thread.currentThread())) {
            woken.join();
          } else if (method.equals("awaitConnections")
              && Thread.currentThread().equals(sealer.getNow(null))) {
            laterStreams.incrementAndGet();
          }
        };
    try {
      sealer.join();
      home.stallElection(sleeper, told);
      Wait.until(
          "another node to follow PostgreSQL",
          () ->
              Stream.of("db-1", "db-2", "db-3")
                  .filter(name -> !name.equals(sleeper))
                  .map(home::statusOf)
                  .anyMatch(status -> status != null && status.trouble() == null));
      woken.complete(true);
      Wait.until(
          "the sleeper to give up",
          () -> {
            MirrorStatus status = home.statusOf(sleeper);
            return status == null || String.valueOf(status.trouble()).contains("another home node");
          });
      assertEquals(0, laterStreams.get());
    } finally {
      woken.complete(true);
      told.complete(true);
    }
  }

  @Test
  void heartbeatsThatGetNoConnectionCostNoSlot() throws Exception {
    serveSmallTable();
    try {
      administer(
          "ALTER ROLE app CONNECTION LIMIT 4",
          "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots");
      // Time for more tries than a stream that keeps failing is given.
      Thread.sleep(3_000);
    } finally {
      administer("ALTER ROLE app CONNECTION LIMIT -1");
    }
    app.run("DELETE FROM t WHERE id = 2");
    assertMirrored("SELECT * FROM t ORDER BY id");
    assertEquals(0, home.count("postgres_restarts"));
  }
}
