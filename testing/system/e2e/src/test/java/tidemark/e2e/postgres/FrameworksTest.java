package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.client.TokenDataSource;
import tidemark.client.UserToken;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/** Real programs, unchanged, through a far site. One that is not installed is skipped. */
@SharesCluster
class FrameworksTest {
  private static final Path RECIPES = Path.of("../../../clients/examples/recipes");

  private static final String LONGEST_NAME =
      "a name that is as long as PostgreSQL lets any application have!";
  private static final String READ = "SELECT name FROM item WHERE id = 1";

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
    fronted.awaitLocal(READ);
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static Programs.Outcome run(int port, String... command) throws Exception {
    return run(port, fronted.port(Fronted.FAR), command);
  }

  private static Programs.Outcome run(int port, int farPort, String... command) throws Exception {
    ProcessBuilder program = new ProcessBuilder(command).directory(RECIPES.toFile());
    program
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                "127.0.0.1",
                "PGPORT",
                Integer.toString(port),
                "FAR_PORT",
                Integer.toString(farPort),
                "PGDATABASE",
                "shop",
                "PGUSER",
                "app",
                "PGPASSWORD",
                "secret",
                "POOLED",
                farPort == fronted.port(Fronted.FAR) ? "" : "1",
                "PYTHONDONTWRITEBYTECODE",
                "1"));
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
  void aRecipeCarriesATokenToAnotherSiteEvenBehindPgBouncer(
      String language, String flag, String probe, String script, @TempDir Path dir)
      throws Exception {
    int home = fronted.port("home-1");
    assumeTrue(run(home, "env", language, flag, probe).exitCode() == 0, "cannot run: " + probe);
    String output = run(home, (language + " " + script).split(" ")).requireSuccess();
    assertTrue(output.endsWith("passed\n"), output);

    try (PgBouncer near = PgBouncer.start(dir, home);
        PgBouncer far = PgBouncer.start(dir, fronted.port(Fronted.FAR))) {
      output = run(near.port(), far.port(), (language + " " + script).split(" ")).requireSuccess();
      assertTrue(output.endsWith("passed\n"), output);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "shop", "the shop's front, \\ and back", LONGEST_NAME})
  void behindPgBouncerATokenFollowsItsClientAndNoOther(String name, @TempDir Path dir)
      throws Exception {
    try (PgBouncer bouncer = PgBouncer.start(dir, fronted.port(Fronted.FAR));
        RawClient user = new RawClient(bouncer.port(), "app", "application_name", name);
        RawClient forger = new RawClient(bouncer.port(), "app", "application_name", name)) {
      String shown = RawClient.valuesIn(user.run("SHOW application_name"));
      forger.run("SELECT tidemark.use_token('999999999999999999')");
      fronted.awaitCached(READ);
      try (Gate gate = fronted.gate().holdLog()) {
        String fresh = Names.fresh("bounced");
        fronted.direct("UPDATE item SET name = '%s' WHERE id = 1".formatted(fresh));
        user.run("SELECT tidemark.use_token('%d')".formatted(gate.seal()));
        for (int i = 0; i < PgBouncer.SERVERS; i++) {
          assertEquals("22023", RawClient.valuesIn(forger.run(READ)));
          assertEquals(fresh, RawClient.valuesIn(user.run(READ)));
        }
      }
      assertEquals(shown, RawClient.valuesIn(user.run("SHOW application_name")));
    }
  }

  @Test
  void behindPgBouncerTheJavaClientSavesWhatOthersHaveReadBeforeIt(@TempDir Path dir)
      throws Exception {
    try (PgBouncer bouncer = PgBouncer.start(dir, fronted.port(Fronted.FAR));
        Session other = new Session(bouncer.source().getConnection());
        Session writer = fronted.far()) {
      // It may have done anything, so the role's reads need all of its token, and not just its
      // commit.
      long written =
          writer.write(
              "DO $$BEGIN EXECUTE format('UPDATE %I SET name = %L WHERE id = 1', 'item', 'shared'); END$$");
      try (UserToken user = UserToken.open(null);
          Session session = new Session(new TokenDataSource(bouncer.source()).getConnection())) {
        for (int i = 0; i < PgBouncer.SERVERS; i++) {
          other.read(READ);
        }
        assertEquals("shared", session.read(READ));
        assertTrue(Long.parseLong(user.value()) >= written, user.value());
      }
    }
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
