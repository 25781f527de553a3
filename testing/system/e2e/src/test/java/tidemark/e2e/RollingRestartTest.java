package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

@ExtendWith(SharedCluster.class)
class RollingRestartTest {
  private static final int CLIENTS = 4;
  private static final List<String> SITE = List.of("eu-1", "eu-2");

  private final AtomicBoolean isOver = new AtomicBoolean();
  private final AtomicInteger reconnections = new AtomicInteger();

  @Test
  void clientsThatReconnectSeeNoErrorAndNoWriteIsLostOrRepeated() throws Exception {
    DevCluster cluster = SharedCluster.get();
    try (Session home = cluster.session("home-1");
        ExecutorService clients = Executors.newFixedThreadPool(CLIENTS)) {
      home.write("CREATE TABLE tally (id int PRIMARY KEY, n int NOT NULL)");
      cluster.awaitWatermarks(
          home.write("INSERT INTO tally VALUES (0, 0), (1, 0), (2, 0), (3, 0)"));
      List<Future<Integer>> counts =
          IntStream.range(0, CLIENTS)
              .mapToObj(id -> clients.submit(() -> count(cluster, id)))
              .toList();
      try {
        for (String node : SITE) {
          double before = cluster.metric("db-1", "tidemark_db_commits_total");
          Eventually.expect(
              "load",
              () -> cluster.metric("db-1", "tidemark_db_commits_total") > before + 5 * CLIENTS);
          cluster.fault("stop", node);
          cluster.fault("start", node);
          cluster.awaitReady(node);
        }
      } finally {
        isOver.set(true);
      }
      home.write("SET tidemark.max_staleness = 0");
      for (int id = 0; id < CLIENTS; id++) {
        assertEquals("" + counts.get(id).get(), home.read("SELECT n FROM tally WHERE id = ?", id));
      }
      assertTrue(reconnections.get() >= CLIENTS);
    }
  }

  /** Increments a row and reads it back, over and over, and gives the number of increments. */
  private int count(DevCluster cluster, int id) throws SQLException {
    int confirmed = 0;
    long token = 0;
    for (int turn = id; !isOver.get(); turn++) {
      try (Session session = cluster.session(SITE.get(turn % SITE.size()))) {
        session.withToken(token);
        while (!isOver.get()) {
          token = session.write("UPDATE tally SET n = n + 1 WHERE id = " + id);
          confirmed++;
          for (int i = 0; i < 20; i++) {
            assertEquals("" + confirmed, session.read("SELECT n FROM tally WHERE id = ?", id));
          }
        }
      } catch (SQLException e) {
        // Only the end of a connection, or a node that takes none, may interrupt a client.
        if (!Set.of("57P01", "57P03", "08001", "08006").contains(e.getSQLState())) {
          throw e;
        }
        reconnections.incrementAndGet();
      }
    }
    return confirmed;
  }
}
