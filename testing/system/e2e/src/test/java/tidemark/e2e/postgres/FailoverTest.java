package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.replication.LogSequenceNumber;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.FreePorts;
import tidemark.testkit.Postgres;

/** A standby is promoted, and nobody stops the old primary. */
class FailoverTest {
  private static final String READ = "SELECT n FROM t WHERE id = 1";
  private static final String PASSED_THROUGH = "SELECT n FROM t, pg_sleep(0)";
  private static final String TOKEN =
      "SELECT pg_current_wal_insert_lsn() || '@' || extract(epoch FROM pg_postmaster_start_time())";

  @Test
  void readsAndWritesLeaveTheOldPrimary(@TempDir Path dir) throws Exception {
    try (Postgres old = Postgres.startLogical(Postgres.versions().getLast());
        Postgres standby = old.startStandby();
        Session first = connect(old.port())) {
      first
          .jdbc()
          .createStatement()
          .execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)");
      first
          .jdbc()
          .createStatement()
          .execute("ALTER SYSTEM SET synchronous_standby_names = standby");
      first.read("SELECT pg_reload_conf()");
      String url =
          "--postgres=postgresql://tidemark@127.0.0.1:%d,127.0.0.1:%d/postgres"
              .formatted(old.port(), standby.port());
      try (DevCluster cluster =
          DevCluster.start(dir, url, "--sites=eu=20", "--nodes=1", "--memory=64m")) {
        int port = cluster.node(Fronted.FAR).sqlPort();
        awaitLocal(port, "1");
        assertEquals("1", read(port, PASSED_THROUGH));

        standby.promote();
        try (Session second = connect(standby.port())) {
          second.jdbc().createStatement().execute("UPDATE t SET n = 2");
          Eventually.expect("the pool to move", () -> read(port, PASSED_THROUGH).equals("2"));
          assertEquals("3", read(port, "UPDATE t SET n = 3 RETURNING n"));
          assertEquals("3", second.read(READ));
          awaitLocal(port, "3");
          readWithTokensThatNameTheirServer(second, port);
          awaitStatus(dir, "PostgreSQL failed over to 127.0.0.1:" + standby.port());
          awaitStatus(dir, "127.0.0.1:" + old.port() + " runs as a primary, but is not used");
          List<String> remove = List.of("postgres", "remove", url.replace("--postgres=", ""));
          String refusal = Programs.run(Programs.tidemark(remove)).output();
          assertTrue(refusal.contains("still following"), refusal);
        }
      }
    }
  }

  /** The standby is far, so that home's own look at it comes well after the write. */
  @Test
  void aWriteJustAfterAPromotionIsNotConfirmedByTheOldPrimary(@TempDir Path dir) throws Exception {
    try (Postgres old = Postgres.startLogical(Postgres.versions().getLast());
        Session first = connect(old.port())) {
      first
          .jdbc()
          .createStatement()
          .execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)");
      try (Postgres standby = old.startStandby();
          SlowLine line = new SlowLine(standby.port(), Duration.ofMillis(100));
          DevCluster cluster =
              DevCluster.start(
                  dir,
                  "--postgres=postgresql://tidemark@127.0.0.1:%d,127.0.0.1:%d/postgres"
                      .formatted(old.port(), line.port()),
                  "--sites=eu=2",
                  "--nodes=1",
                  "--memory=64m");
          Session second = connect(standby.port())) {
        int port = cluster.node(Fronted.FAR).sqlPort();
        awaitLocal(port, "1");
        try (Session far = connect(port)) {
          assertEquals(1, far.jdbc().createStatement().executeUpdate("UPDATE t SET n = 2"));
          second.read("SELECT pg_promote(false)");
          while (second.read("SELECT pg_is_in_recovery()::text").equals("true")) {
            Thread.sleep(1);
          }
          if (isConfirmed(far, "UPDATE t SET n = 3")) {
            assertEquals("3", second.read(READ), "a confirmed write is lost");
          }
        }
      }
    }
  }

  @Test
  void aCopyOfTheDiskIsUsedOnlyOnceItIsAdopted(@TempDir Path dir) throws Exception {
    int copyPort = FreePorts.one();
    String url = "postgresql://tidemark@127.0.0.1:%s/postgres";
    try (Postgres real = Postgres.startLogical(Postgres.versions().getLast())) {
      try (Session direct = connect(real.port())) {
        direct
            .jdbc()
            .createStatement()
            .execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)");
      }
      String both = "--postgres=" + url.formatted(real.port() + ",127.0.0.1:" + copyPort);
      try (DevCluster cluster =
          DevCluster.start(dir, both, "--sites=eu=2", "--nodes=1", "--memory=64m")) {
        int port = cluster.node(Fronted.FAR).sqlPort();
        awaitLocal(port, "1");
        real.stop();
        real.saveDisk();
        real.resume();
        Eventually.expect(
            "a write", () -> read(port, "UPDATE t SET n = 2 RETURNING n").equals("2"));
        awaitLocal(port, "2");
        real.stop();
        try (Postgres copy = real.startOnSavedDisk(copyPort)) {
          awaitAdviceToAdopt(dir);
          cluster.fault("kill", "db-1");
          Files.delete(Path.of(cluster.node("db-1").dataDir(), "TIMELINES"));
          cluster.fault("start", "db-1");
          awaitAdviceToAdopt(dir);
          assertThrows(SQLException.class, () -> read(port, PASSED_THROUGH));

          Programs.run(Programs.tidemark(List.of("postgres", "adopt", url.formatted(copyPort))));
          awaitLocal(port, "1");
          real.resume();
          assertEquals("3", read(port, "UPDATE t SET n = 3 RETURNING n"));
          assertEquals("3", read(copy.port(), READ));
        }
      }
    }
  }

  private static void awaitAdviceToAdopt(Path dir) throws InterruptedException {
    awaitStatus(dir, "postgres adopt");
  }

  private static void awaitStatus(Path dir, String words) throws InterruptedException {
    List<String> status = List.of("status", "--dir", dir.toString());
    Eventually.expect(
        "status to say " + words,
        () -> Programs.run(Programs.tidemark(status)).output().contains(words));
  }

  private static boolean isConfirmed(Session session, String write) {
    try {
      return session.jdbc().createStatement().executeUpdate(write) == 1;
    } catch (SQLException e) {
      assertTrue(Set.of("08007", "08006", "53000").contains(e.getSQLState()), e.toString());
      return false;
    }
  }

  /** A position on another server may be as low as it likes, and a bare one may be on another. */
  private static void readWithTokensThatNameTheirServer(Session direct, int port)
      throws SQLException {
    int atOnce = 0;
    for (int n = 10; n < 50; n++) {
      try (Session far = connect(port)) {
        direct.read("UPDATE t SET n = %d RETURNING n".formatted(n));
        String token =
            n % 4 < 2 ? (n % 8 < 4 ? "0/1@1767225600.000000" : "0/1") : direct.read(TOKEN);
        if (n % 2 == 0) {
          far.jdbc().createStatement().execute("SET tidemark.token = '" + token + "'");
        }
        assertEquals(
            "" + n, far.read(READ + (n % 2 == 0 ? "" : "/* tidemark.token=" + token + " */")));
        atOnce += n % 4 >= 2 && far.source().equals("node") ? 1 : 0;
      }
    }
    assertTrue(atOnce > 0);
    try (Session far = connect(port)) {
      for (String token : List.of("0/1@1767225600.000000", "0/1")) {
        String earlier = direct.read(TOKEN);
        direct.read("UPDATE t SET n = n RETURNING n");
        String later = direct.read(TOKEN);
        far.read("SELECT tidemark.use_token('%s')".formatted(later));
        long placed = far.token();
        far.read("SELECT tidemark.use_token('%s')".formatted(earlier));
        // Home would give the end of its log for both.
        assertEquals(
            positionIn(later) - positionIn(earlier),
            placed - far.token(),
            "it must know its own server");
        far.read("SELECT tidemark.use_token('%s')".formatted(token));
        assertTrue(far.token() >= placed, "the token that it gives back for " + token);
      }
    }
  }

  private static long positionIn(String token) {
    return LogSequenceNumber.valueOf(token.replaceFirst("@.*", "")).asLong();
  }

  private static void awaitLocal(int port, String answer) throws InterruptedException {
    Eventually.expect(
        "the site to answer " + answer,
        () -> {
          try (Session far = connect(port)) {
            return far.read(READ).equals(answer) && !far.source().equals("postgres");
          }
        });
  }

  private static String read(int port, String sql) throws SQLException {
    try (Session far = connect(port)) {
      return far.read(sql);
    }
  }

  private static Session connect(int port) throws SQLException {
    return new Session(Fronted.connect(port, "postgres", "tidemark", "unused"));
  }
}
