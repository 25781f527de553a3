package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/** Three gateways, with fewer connections between them than the site has sessions. */
@SharesCluster
class GatewaysTest {

  private static final int POOL = 30;
  private static final List<String> HOMES = List.of("db-1", "db-2", "db-3");
  private static final String INSERT = "INSERT INTO note DEFAULT VALUES";

  private static Fronted fronted;

  private final List<Session> sessions = new ArrayList<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    String schema = "CREATE TABLE note (id serial PRIMARY KEY)";
    fronted =
        Fronted.start(dir, Postgres.versions().getLast(), "", 20, POOL, schema, "--db-nodes=3");
    fronted.direct(
        """
        CREATE ROLE web LOGIN PASSWORD 'secret' IN ROLE app;
        CREATE ROLE batch LOGIN PASSWORD 'secret' IN ROLE app CONNECTION LIMIT 60
        """);
    fronted.awaitLocal("SELECT count(*) FROM note");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @AfterEach
  void leave() throws SQLException {
    threads.shutdownNow();
    for (Session session : sessions) {
      session.close();
    }
  }

  private void logIn(String role, int count) throws SQLException {
    while (sessions.size() < count) {
      sessions.add(new Session(Fronted.connect(fronted.port(Fronted.FAR), "shop", role, "secret")));
    }
  }

  private static List<Double> metric(String name) throws Exception {
    List<Double> values = new ArrayList<>();
    for (String home : HOMES) {
      values.add(fronted.cluster().metric(home, "tidemark_pool_" + name));
    }
    return values;
  }

  private static double sum(String name) throws Exception {
    return metric(name).stream().mapToDouble(Double::doubleValue).sum();
  }

  @Test
  void eachGatewayGetsSessionsAndEachSessionKeepsToItsOwn() throws Exception {
    logIn("web", 16);
    List<Double> before = metric("loans_total");
    for (Session session : sessions) {
      assertEquals(session.read(INSERT + " RETURNING id"), session.read("SELECT lastval()"));
    }
    List<Double> after = metric("loans_total");
    for (int i = 0; i < HOMES.size(); i++) {
      assertTrue(after.get(i) > before.get(i), after::toString);
    }
  }

  @Test
  void aGatewayWhoseThirdIsTiedUpGetsMoreFromBusyOnes() throws Exception {
    logIn("batch", POOL / 3 + 1);
    for (int i = 1; i < sessions.size(); i++) {
      sessions
          .get(i)
          .jdbc()
          .createStatement()
          .execute(i % 2 == 0 ? "LISTEN news" : "BEGIN; " + INSERT);
    }
    int first = sessions.size();
    logIn("web", first + 22);
    AtomicBoolean mayStop = new AtomicBoolean();
    List<Future<?>> writers = new ArrayList<>();
    for (Session session : sessions.subList(first, sessions.size())) {
      writers.add(
          threads.submit(
              () -> {
                do {
                  session.read(INSERT + " RETURNING pg_sleep(0.2)");
                } while (!mayStop.get());
                return true;
              }));
    }
    try {
      for (int i = 0; i < 10; i++) {
        sessions.getFirst().read(INSERT + " RETURNING pg_sleep(0.2)");
      }
    } finally {
      mayStop.set(true);
    }
    for (Future<?> writer : writers) {
      writer.get();
    }
  }

  @Test
  void aGatewaysSessionsWriteThoughOthersOfItsOwnHavePinnedNearlyAll() throws Exception {
    logIn("batch", POOL - 4);
    for (Session listener : sessions.subList(1, sessions.size())) {
      listener.jdbc().createStatement().execute("LISTEN news");
    }
    Eventually.expect("the last one to write", () -> succeeds(sessions.getFirst(), INSERT));
  }

  @Test
  void sessionsKeepTheirCurrvalOnOneGatewayWhileTheOthersHaveRoom() throws Exception {
    fronted.direct(
        "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE usename IN ('web', 'shopper')");
    logIn("batch", POOL / 2 + 2);
    // It takes a moment to get more connections, and a session can lose its own meanwhile.
    Eventually.expect(
        "each session to have its currval()",
        () ->
            sessions.stream().allMatch(session -> succeeds(session, INSERT))
                && sessions.stream()
                    .allMatch(session -> succeeds(session, "SELECT currval('note_id_seq')")));
  }

  private static boolean succeeds(Session session, String sql) {
    try {
      session.jdbc().createStatement().execute(sql);
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  @Test
  void aDatabaseWithALimitOfItsOwnKeepsToOneGateway() throws Exception {
    fronted.direct("CREATE ROLE shopper LOGIN PASSWORD 'secret' IN ROLE app");
    fronted.direct("ALTER DATABASE shop CONNECTION LIMIT 90");
    try {
      logIn("shopper", 10);
      // A gateway that is slow for a moment is passed over.
      Eventually.expect(
          "all loans to be one gateway's",
          () -> {
            List<Double> before = metric("loans_total");
            for (Session session : sessions) {
              session.write(INSERT);
            }
            List<Double> after = metric("loans_total");
            return IntStream.range(0, HOMES.size())
                    .filter(i -> after.get(i) > before.get(i))
                    .count()
                == 1;
          });
    } finally {
      fronted.direct("ALTER DATABASE shop CONNECTION LIMIT -1");
    }
  }

  /** A role with a limit of its own keeps to one gateway, which borrows from the others. */
  @Test
  void transactionsWaitTheirTurnAndASingleWritePassesThem() throws Exception {
    logIn("batch", POOL + 10);
    double longWaits = sum("long_waits_total");
    AtomicBoolean mayCommit = new AtomicBoolean();
    List<Future<?>> transactions = new ArrayList<>();
    for (Session session : sessions.subList(1, sessions.size())) {
      transactions.add(
          threads.submit(
              () -> {
                session.jdbc().setAutoCommit(false);
                do {
                  session.write(INSERT);
                } while (!mayCommit.get());
                session.jdbc().commit();
                return true;
              }));
    }
    Eventually.expect("a long wait", () -> sum("long_waits_total") > longWaits);

    sessions.getFirst().write(INSERT);
    int open =
        Integer.parseInt(
            fronted.direct(
                "SELECT count(xact_start) FROM pg_stat_activity WHERE usename = 'batch'"));
    assertTrue(open > POOL / 2 && open <= POOL, open + " transactions");
    assertFalse(transactions.stream().anyMatch(Future::isDone));
    mayCommit.set(true);
    for (Future<?> transaction : transactions) {
      transaction.get();
    }
  }
}
