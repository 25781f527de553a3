package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGPooledConnection;
import org.postgresql.ds.PGSimpleDataSource;
import tidemark.client.TokenDataSource;
import tidemark.client.UserToken;
import tidemark.harness.Session;

/**
 * Random requests through the Java client. A saved token covers all that its user has seen or
 * handed in, so no read with it may show a counter that is lower.
 */
@SharesCluster
class SavedTokensTest {
  private static final String READ = "SELECT n FROM counter WHERE id = 1";
  private static final String ADD = "UPDATE counter SET n = n + 1 WHERE id = 1 RETURNING n";
  private static final String POSITION =
      "SELECT pg_current_wal_insert_lsn() || '@' || extract(epoch FROM pg_postmaster_start_time())";

  @AutoClose private static Fronted fronted;

  private final Random random = new Random(1);
  private final List<String> steps = new ArrayList<>();
  private final List<TokenDataSource> pools = new ArrayList<>();
  private int least;

  /** What a refresh asks of the rest of its request. */
  private int refreshed;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    String schema =
        "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)";
    fronted = Fronted.start(dir, 80, 4, schema);
    fronted.trustEveryone();
    fronted.awaitLocal(READ);
  }

  /** It has one connection, since a login takes as long as the log does. */
  private static TokenDataSource poolAt(String node) throws SQLException {
    var pooled =
        new PGPooledConnection(Fronted.connect(fronted.port(node), "shop", "app", "secret"), true);
    return new TokenDataSource(
        new PGSimpleDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            return pooled.getConnection();
          }
        });
  }

  @Test
  void noReadGoesBehindWhatItsUserHasSeenOrHandedIn() throws Exception {
    for (String node : List.of("home-1", Fronted.FAR, Fronted.FAR)) {
      pools.add(poolAt(node));
    }
    try (Session direct = fronted.admin()) {
      String saved = "0";
      for (int request = 0; request < 50; request++) {
        steps.clear();
        List<String> given = new ArrayList<>(List.of(saved));
        for (int i = random.nextInt(5) - 2; i > 0; i--) {
          least = Integer.parseInt(direct.read(ADD));
          given.add(direct.read(POSITION));
          Thread.sleep(i > 1 ? 100 : 0);
        }
        steps.add("open " + given);
        try (UserToken user = UserToken.openAll(given)) {
          play(user, direct);
          saved = user.value();
          refreshed = 0;
        }
        try (UserToken _ = UserToken.open(saved);
            Session next = new Session(pools.getLast().getConnection())) {
          see(next, READ);
        }
      }
    }
  }

  @Test
  void aRefreshIsServedWhileReadsAreRefused() throws Exception {
    TokenDataSource pool = poolAt(Fronted.FAR);
    List<RawClient> reports = new ArrayList<>();
    try (UserToken user = UserToken.open(null)) {
      for (int i = 0; i < 8; i++) {
        reports.add(new RawClient(fronted.port(Fronted.FAR), "app"));
        reports.getLast().send(RawClient.query("SELECT pg_sleep(60), " + i));
      }
      assertEquals("53000", Groups.answers(reports.getLast()).getLast());
      user.refresh();
      try (Session poster = new Session(pool.getConnection())) {
        see(poster, ADD);
      }
    } finally {
      for (RawClient report : reports) {
        report.close();
      }
    }
  }

  private void play(UserToken user, Session direct) throws SQLException {
    Session[] loans = new Session[pools.size()];
    for (int step = random.nextInt(6); step > 0; step--) {
      int pool = random.nextInt(loans.length);
      int kind = random.nextInt(7);
      steps.add(kind + " at " + pool);
      if (kind < 2) {
        refreshed = Integer.parseInt(direct.read(ADD));
        user.refresh();
        continue;
      }
      Session loan =
          loans[pool] == null ? new Session(pools.get(pool).getConnection()) : loans[pool];
      loans[pool] = loan;
      switch (kind) {
        case 2 -> see(loan, ADD);
        case 3 -> assertThrows(SQLException.class, () -> loan.read("SELECT 1 / 0"));
        case 4 -> {
          loan.close();
          loans[pool] = null;
        }
        default -> see(loan, READ);
      }
    }
    for (Session loan : loans) {
      if (loan != null) {
        loan.close();
      }
    }
  }

  private void see(Session session, String sql) throws SQLException {
    int seen = Integer.parseInt(session.read(sql));
    least = Math.max(least, refreshed);
    assertTrue(seen >= least, seen + " is below " + least + " after " + steps);
    least = seen;
  }
}
