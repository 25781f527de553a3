package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.FreePorts;
import tidemark.testkit.KnownBug;
import tidemark.testkit.Postgres;

/** Real programs, unchanged, through a far site. One that is not installed is skipped. */
@SharesCluster
class FrameworksTest {
  private static final Path RECIPES = Path.of("../../../clients/examples/recipes");

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            80,
            8,
            """
            CREATE TYPE mood AS ENUM ('good', 'bad');
            CREATE TABLE item (id serial PRIMARY KEY, name text, mood mood, ratio float8, raw bytea);
            INSERT INTO item VALUES (1, 'one', 'good', 0.1, 'é'), (2, E'tw\\to', NULL, 1e300, NULL);
            CREATE VIEW names AS SELECT name FROM item;
            SELECT lo_from_bytea(0, 'large');
            """);
    fronted.awaitLocal("SELECT name FROM item WHERE id = 1");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static Programs.Outcome run(int port, String... command) throws Exception {
    ProcessBuilder program = new ProcessBuilder(command).directory(RECIPES.toFile());
    program
        .environment()
        .putAll(
            Map.of(
                "PGHOST", "127.0.0.1",
                "PGPORT", Integer.toString(port),
                "FAR_PORT", Integer.toString(fronted.port(Fronted.FAR)),
                "PGDATABASE", "shop",
                "PGUSER", "app",
                "PGPASSWORD", "secret",
                "PYTHONDONTWRITEBYTECODE", "1"));
    return Programs.run(program);
  }

  /** Each writes at home and reads at once at the far site, which the log has yet to reach. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "/usr/bin/python3 | -c | import django, psycopg2 | django_test.py",
        "ruby | -e | gem 'railties'; gem 'activerecord'; gem 'pg' | rails_test.rb",
        "ruby | -e | gem 'railties'; gem 'activerecord'; gem 'pg' | rails_test.rb concern",
        "node | -e | require.resolve('pg') | token-pool.test.js",
        "node | -e | require.resolve('pg') | ../node/positions.test.js",
        "/usr/bin/python3 | -c | import psycopg_pool | ../python/positions_test.py"
      })
  void aRecipeCarriesATokenToAnotherSite(String language, String flag, String probe, String script)
      throws Exception {
    int home = fronted.port("home-1");
    assumeTrue(run(home, "env", language, flag, probe).exitCode() == 0, "cannot run: " + probe);
    String output = run(home, (language + " " + script).split(" ")).requireSuccess();
    assertTrue(output.endsWith("passed\n"), output);
  }

  /** The recipes hand in a token in one transaction, for those that follow. */
  @KnownBug(failsWith = "the token stayed on another connection")
  void aRecipeCarriesATokenBehindPgBouncerInTransactionMode(@TempDir Path dir) throws Exception {
    String read = "SELECT name FROM item WHERE id = 1";
    int port = FreePorts.one();
    Process bouncer = startPgBouncer(dir, port);
    try (Session home =
            new Session(Fronted.connect(fronted.port("home-1"), "shop", "app", "secret"));
        Session user = behind(port);
        Session other = behind(port)) {
      other.jdbc().setAutoCommit(false);
      for (int i = 0; i < 50; i++) {
        fronted.awaitLocal(read);
        fronted.cluster().fault("stall", "eu");
        try {
          long token = home.write("UPDATE item SET name = 'bounced %d' WHERE id = 1".formatted(i));
          user.read("SELECT tidemark.use_token('%d')".formatted(token));
          other.read("SELECT 1");
          assertEquals("bounced " + i, user.read(read), "the token stayed on another connection");
          other.jdbc().commit();
        } finally {
          fronted.cluster().fault("heal");
        }
      }
    } finally {
      Programs.kill(bouncer);
    }
  }

  private static Session behind(int port) throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/shop?user=app&preferQueryMode=simple".formatted(port);
    return new Session(DriverManager.getConnection(url));
  }

  private static Process startPgBouncer(Path dir, int port) throws Exception {
    Path program = Programs.find("pgbouncer").orElse(Path.of("/usr/sbin/pgbouncer"));
    assumeTrue(Files.isExecutable(program), "PgBouncer is not installed");
    String settings =
        """
        [databases]
        shop = host=127.0.0.1 port=%d user=app password=secret
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_type = any
        pool_mode = transaction
        ignore_startup_parameters = extra_float_digits
        """
            .formatted(fronted.port(Fronted.FAR), port);
    String user = System.getProperty("user.name").equals("root") ? "user = nobody" : "";
    Path file = Files.writeString(dir.resolve("pgbouncer.ini"), settings + user);
    Path log = dir.resolve("log");
    Process bouncer = Programs.start(new ProcessBuilder(program.toString(), file.toString()), log);
    Eventually.expect("PgBouncer", () -> Files.readString(log).contains("process up"));
    return bouncer;
  }

  @Test
  void aDumpEqualsADirectOne() throws Exception {
    assertEquals(dump(fronted.server().port()), dump(fronted.port(Fronted.FAR)));
  }

  @Test
  void aParallelDumpMayHaveAToken(@TempDir Path dir) throws Exception {
    String program = Postgres.versions().getLast().resolve("pg_dump").toString();
    String token;
    try (Session far = fronted.far()) {
      far.read("SELECT random()");
      token = "options='-c tidemark.token=%d'".formatted(far.token());
    }
    run(fronted.port(Fronted.FAR), program, "-Fd", "-j2", "-f", dir + "/dump", "-d", token)
        .requireSuccess();
  }

  /** Each dump has a random key of its own. */
  private static String dump(int port) throws Exception {
    String program = Postgres.versions().getLast().resolve("pg_dump").toString();
    return run(port, program).requireSuccess().replaceAll("(?m)^\\\\(un)?restrict .*", "");
  }
}
