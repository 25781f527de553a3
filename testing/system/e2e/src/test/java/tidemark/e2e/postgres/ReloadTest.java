package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.FreePorts;
import tidemark.testkit.Postgres;

/** A home node's file is changed while it runs. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReloadTest {
  @TempDir static Path dir;

  private static Postgres server;
  private static Process node;
  private static int port;
  private static String password = "first";

  @BeforeAll
  static void start() throws Exception {
    server = Postgres.startLogical(Postgres.versions().getLast());
    execute(
        """
        CREATE ROLE app LOGIN REPLICATION PASSWORD 'first'; GRANT ALL ON DATABASE postgres TO app;
        GRANT ALL ON SCHEMA public TO app; SET ROLE app;
        CREATE TABLE kept (id int PRIMARY KEY); CREATE TABLE log (id int PRIMARY KEY);
        """);
    port = FreePorts.block();
    configure("");
    ProcessBuilder command = Programs.tidemark("db", "--config=" + dir.resolve("conf"));
    node = Programs.start(command, dir.resolve("log"));
    Eventually.expect(
        "the launcher to run",
        () -> node.children().findAny().isPresent() || Files.size(dir.resolve("log")) > 0);
    // A reload while it starts must not stop it.
    hangUp();
    awaitPublished("kept,log");
  }

  @AfterAll
  static void stop() throws IOException {
    if (node != null) {
      Programs.kill(node);
    }
    if (server != null) {
      server.close();
    }
  }

  @Test
  void aTableCanBeExcludedAndIncludedAgain() throws Exception {
    reload("exclude = log\nsite-reads = 500\naudit = 0.5", "these need a restart: audit\n");
    awaitPublished("kept");
    execute("INSERT INTO log VALUES (1)");
    reload("", "Reloaded the settings\n");
    awaitPublished("kept,log");
    assertEquals("1", awaitLocal(port, "SELECT count(*) FROM log"));
  }

  @ParameterizedTest
  @CsvSource({
    "site-reads = 0, at least 1",
    "site-reads = many, is not an int",
    "sight = eu, not a setting"
  })
  void aBadFileChangesNothing(String line, String complaint) throws Exception {
    reload("exclude = kept\n" + line, complaint);
    assertEquals("0", awaitLocal(port, "SELECT count(*) FROM kept"));
  }

  @Test
  void aRotatedPasswordIsTakenUpWithoutASignal() throws Exception {
    password = "second";
    configure("");
    execute(
        """
        ALTER ROLE app PASSWORD 'second'; COMMIT;
        SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app';
        SET ROLE app; CREATE TABLE later (id int PRIMARY KEY);
        """);
    awaitPublished("kept,later,log");
    execute("DROP TABLE later");
    assertFalse(Files.readString(dir.resolve("log")).contains(":second"));
  }

  @Test
  @Order(Integer.MAX_VALUE) // The node is no longer alone afterwards.
  void aSecondNodeJoinsOnceTheFirstListsIt() throws Exception {
    int own = FreePorts.block();
    reload(
        "db = db-1=127.0.0.1:%d,db-2=127.0.0.1:%d".formatted(port + 2, own + 2),
        "Reloaded the settings\n");
    ProcessBuilder command =
        Programs.tidemark(
            "db",
            "--config=" + dir.resolve("conf"),
            "--name=db-2",
            "--sql-port=" + own,
            "--http-port=" + (own + 1),
            "--node-port=" + (own + 2),
            "--data-dir=" + dir.resolve("second"));
    Process second = Programs.start(command, dir.resolve("second.log"));
    try {
      assertEquals("0", awaitLocal(own, "SELECT count(*) FROM kept"));
    } finally {
      Programs.kill(second);
    }
  }

  private static void configure(String more) throws IOException {
    Files.writeString(
        dir.resolve("conf"),
        """
        name = db-1
        sql-port = %d
        http-port = %d
        node-port = %d
        memory = 64m
        data-dir = %s
        postgres = postgresql://app:%s@127.0.0.1:%d/postgres
        %s
        """
            .formatted(
                port, port + 1, port + 2, dir.resolve("data"), password, server.port(), more));
  }

  private static void reload(String settings, String logged) throws Exception {
    int before = Files.readString(dir.resolve("log")).length();
    configure(settings);
    hangUp();
    Eventually.expect(
        logged, () -> Files.readString(dir.resolve("log")).indexOf(logged, before) >= 0);
  }

  private static void hangUp() throws Exception {
    Programs.run(new ProcessBuilder("sh", "-c", "kill -HUP " + node.pid())).requireSuccess();
  }

  private static void awaitPublished(String tables) throws Exception {
    String sql = "SELECT string_agg(tablename, ',' ORDER BY tablename) FROM pg_publication_tables";
    try (Session admin = admin()) {
      Eventually.expect(tables + " to be published", () -> tables.equals(admin.read(sql)));
    }
  }

  private static String awaitLocal(int sqlPort, String sql) throws Exception {
    AtomicReference<String> rows = new AtomicReference<>();
    Eventually.expect(
        "the node to answer " + sql,
        () -> {
          try (Session session =
              new Session(Fronted.connect(sqlPort, "postgres", "app", password))) {
            rows.set(session.read(sql));
            return !session.source().equals("postgres");
          }
        });
    return rows.get();
  }

  private static Session admin() throws SQLException {
    return new Session(Fronted.connect(server.port(), "postgres", "tidemark", ""));
  }

  private static void execute(String sql) throws SQLException {
    try (Session admin = admin()) {
      admin.jdbc().createStatement().execute(sql);
    }
  }
}
