package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/** The home region is lost, and the operator takes the steps in docs/operations.md. */
class SecondHomeTest {
  private static final String READ = "SELECT n FROM t WHERE id = 1";
  private static final int FIRST = 1;
  private static final int SECOND = 2;
  private static final int CACHE = 3;

  @Test
  void cachesMoveToTheSecondHomeAndBackOnlyForAnAdoption(@TempDir Path dir) throws Exception {
    try (Postgres primary = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1", "db-4", "eu-1")) {
      Machines.prepare(primary);
      try (Session direct = Machines.direct(primary)) {
        direct.jdbc().createStatement().execute("ALTER ROLE ALL SET log_min_messages = error");
      }
      try (Postgres standby = primary.startStandby()) {
        String first = "db-1=" + machines.address(FIRST);
        String second = "db-4=" + machines.address(SECOND);
        String[] cache = {"db = " + first, "second-home = " + second, machines.disk(CACHE)};
        machines.startHome(FIRST, "db-1", primary, first);
        machines.startHome(SECOND, "db-4", standby, second);
        machines.startCache(CACHE, "eu-1", cache);
        machines.awaitReady(CACHE);
        machines.await(SECOND, "/v1/cluster", "Caches use another home");
        machines.await(CACHE, "/v1/cluster", "\"problems\":[]");

        assertEquals(List.of(), complaints(standby));
        try (Session app = machines.connect(CACHE)) {
          app.write("UPDATE t SET n = 2");
          Eventually.expect("the standby to follow", () -> stored(standby).equals("2"));
          standby.stop();
          long lostToken = app.write("UPDATE t SET n = 3");
          awaitLocal(app, "3");
          machines.kill(FIRST);
          primary.crash();
          standby.resume();

          standby.promote();
          machines.await(SECOND, "/v1/cluster", "Caches use neither home");
          assertThrows(SQLException.class, () -> write(machines, 4));
          adopt(standby);
          Eventually.expect("the same session to move", () -> app.read(READ).equals("2"));
          assertTrue(app.write("UPDATE t SET n = 4") > lostToken);
          assertEquals("4", app.read(READ));
          awaitLocal(app, "4");
          assertEquals("4", stored(standby));
        }

        // The fence fails, and only the cache's disk knows better.
        machines.kill(CACHE);
        machines.kill(SECOND);
        primary.resume();
        machines.startHome(FIRST, "db-1", primary, first);
        machines.startCache(CACHE, "eu-1", cache);
        machines.await(FIRST, "/readyz", "record lists only 127.0.0.1:" + standby.port());
        machines.await(CACHE, "/v1/cluster", "The home of db-1 has a primary that is not used");
        assertThrows(SQLException.class, () -> write(machines, 5));
        machines.startHome(SECOND, "db-4", standby, second);
        Eventually.expect("the second home to serve again", () -> write(machines, 6));
        assertEquals(List.of("3", "6"), List.of(stored(primary), stored(standby)));

        standby.stop();
        adopt(primary);
        Eventually.expect("the cache to go back", () -> write(machines, 7));
        assertEquals("7", stored(primary));
        try (Session app = machines.connect(CACHE)) {
          awaitLocal(app, "7");
        }
      }
    }
  }

  @Test
  void forwardedRequestsAndTheSitesStandbyMoveToo(@TempDir Path dir) throws Exception {
    HttpServer application =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    application.createContext("/", HttpHandlers.of(200, Headers.of(), "at home"));
    application.start();
    String app = "app = http://127.0.0.1:" + application.getAddress().getPort();
    try (Postgres primary = Postgres.startLogical(Postgres.versions().getLast());
        Machines machines = new Machines(dir, "db-1", "db-4", "eu-1")) {
      Machines.prepare(primary);
      try (Postgres promoted = primary.startStandby()) {
        primary.crash();
        promoted.promote();
        try (Postgres ofSite = promoted.startStandby()) {
          try (Session direct = Machines.direct(ofSite)) {
            direct.jdbc().createStatement().execute("ALTER SYSTEM SET hot_standby_feedback = on");
            direct.read("SELECT pg_reload_conf()");
          }
          String second = "db-4=" + machines.address(SECOND);
          machines.startHome(SECOND, "db-4", promoted, second, app);
          machines.startCache(
              CACHE,
              "eu-1",
              "db = db-1=" + machines.address(FIRST),
              "second-home = " + second,
              "forward-port = " + machines.sparePort(CACHE),
              "standby = " + Machines.url(ofSite));
          machines.awaitReady(CACHE);
          assertAll(
              () ->
                  Eventually.expect(
                      "the application to answer",
                      () -> machines.getAt(machines.sparePort(CACHE), "/").equals("200 at home")),
              () -> Eventually.expect("the standby to answer", () -> usesStandby(machines)));
        }
      }
    } finally {
      application.stop(0);
    }
  }

  private static boolean usesStandby(Machines machines) throws SQLException {
    try (Session app = machines.connect(CACHE)) {
      assertEquals("1", app.read(READ + " AND random() < 2"));
      return app.source().equals("standby");
    }
  }

  private static List<String> complaints(Postgres server) throws IOException {
    return Files.readString(server.data().resolveSibling("server.log"))
        .lines()
        .filter(line -> line.matches(".*(ERROR|from client).*"))
        .toList();
  }

  private static void adopt(Postgres server) throws Exception {
    Programs.run(Programs.tidemark("postgres", "adopt", Machines.url(server))).requireSuccess();
  }

  private static boolean write(Machines machines, int value) throws SQLException {
    try (Session app = machines.connect(CACHE)) {
      return app.write("UPDATE t SET n = " + value) > 0;
    }
  }

  private static String stored(Postgres server) throws SQLException {
    try (Session direct = Machines.direct(server)) {
      return direct.read(READ);
    }
  }

  private static void awaitLocal(Session app, String expected) throws InterruptedException {
    Eventually.expect(
        "the site to answer",
        () -> {
          assertEquals(expected, app.read(READ));
          return app.source().equals("node");
        });
  }
}
