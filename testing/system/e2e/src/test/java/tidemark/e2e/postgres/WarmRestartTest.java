package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/** A cache with far less memory than rows, in front of PostgreSQL, misses some changes. */
class WarmRestartTest {
  private static final String FAR = "eu-1";
  private static final String FETCHES = "tidemark_home_fetches_total{site=\"eu\"}";

  private Postgres server;
  private DevCluster cluster;

  @Test
  void aRestartedCacheCatchesUpAndAnswersFromItsDisk(@TempDir Path dir) throws Exception {
    try (Postgres started = Postgres.startLogical(Postgres.versions().getLast())) {
      server = started;
      direct("CREATE TABLE t (id int PRIMARY KEY, n int, body text)");
      direct("INSERT INTO t SELECT i, 0, repeat(md5(i::text), 8) FROM generate_series(1, 20000) i");
      String url = "postgresql://tidemark@127.0.0.1:" + server.port() + "/postgres";
      try (DevCluster dev =
          DevCluster.start(
              dir,
              "--postgres=" + url,
              "--sites=eu=20",
              "--nodes=1",
              "--memory=2m",
              "--cache-flag=--pin=t")) {
        cluster = dev;
        Eventually.expect("the table to be served", () -> !sourceOfFirstRow().equals("postgres"));
        Eventually.expect("the disk to fill", this::isWarm);
        dev.fault("stop", FAR);
        double fetches = dev.metric("db-1", FETCHES);

        direct("UPDATE t SET n = id WHERE id % 100 = 0");
        direct("DELETE FROM t WHERE id % 100 = 1");
        direct("INSERT INTO t VALUES (20001, 7, 'new')");
        dev.fault("start", FAR);
        Eventually.expect("the disk to catch up", this::isWarm);

        assertSameAnswersFromTheNode();
        assertEquals(fetches, dev.metric("db-1", FETCHES));
        assertTrue(dev.metric(FAR, "tidemark_disk_reads_total") > 0);
        assertEquals(0, dev.metric(FAR, "tidemark_disk_failures_total"));
      }
    }
  }

  private boolean isWarm() throws Exception {
    return cluster.metric(FAR, "tidemark_warmth") == 1;
  }

  private String sourceOfFirstRow() throws SQLException {
    try (Session far = connect(cluster.node(FAR).sqlPort())) {
      far.read("SELECT n FROM t WHERE id = 1");
      return far.source();
    }
  }

  private void assertSameAnswersFromTheNode() throws SQLException {
    try (Session direct = connect(server.port());
        Session far = connect(cluster.node(FAR).sqlPort())) {
      far.write(
          "SET tidemark.token = '%s'".formatted(direct.read("SELECT pg_current_wal_insert_lsn()")));
      // This waits for the token, so that the others need not.
      far.read("SELECT n FROM t WHERE id = 2");
      for (int id = 1_000; id <= 20_000; id += 1_000) {
        String sql =
            "SELECT id, n, body FROM t WHERE id BETWEEN %d AND %d ORDER BY id"
                .formatted(id - 1, id + 2);
        assertEquals(direct.read(sql), far.read(sql));
        assertEquals("node", far.source());
      }
    }
  }

  private void direct(String sql) throws SQLException {
    try (Session session = connect(server.port());
        Statement statement = session.jdbc().createStatement()) {
      statement.execute(sql);
    }
  }

  private static Session connect(int port) throws SQLException {
    return new Session(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=tidemark"));
  }
}
