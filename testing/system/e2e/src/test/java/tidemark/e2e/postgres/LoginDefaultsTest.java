package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;

/** A session has the defaults of its login for life, Tidemark's own among them. */
@SharesCluster
class LoginDefaultsTest {
  private static final String BOUND = "SHOW tidemark.max_staleness";
  private static final String READ = "SELECT n FROM counter WHERE id = 1";
  private static final String ELSEWHERE = " FROM pg_sleep(0)";

  private static Fronted fronted;
  private static int roles;

  /** A new one for each test, which is no superuser. */
  private String role = "";

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    String schema =
        """
        CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0);
        GRANT SELECT ON counter TO PUBLIC
        """;
    fronted = Fronted.start(dir, 40, 40, schema);
    fronted.trustEveryone();
    fronted.awaitLocal(READ);
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @BeforeEach
  void makeRole() throws Exception {
    role = "user_" + ++roles;
    fronted.direct("CREATE ROLE %s LOGIN".formatted(role));
  }

  @AfterEach
  void resetDefaults() throws Exception {
    fronted.direct("ALTER DATABASE shop RESET ALL; ALTER ROLE ALL RESET ALL");
  }

  private RawClient connect(String... options) throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), role, options);
  }

  private static String ask(RawClient client, String sql) throws IOException {
    return RawClient.valuesIn(client.run(sql));
  }

  private void alterRole(String change) throws Exception {
    fronted.direct("ALTER ROLE %s %s".formatted(role, change));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLE %s", "ROLE %s IN DATABASE shop", "ROLE ALL", "DATABASE shop"})
  void aDefaultMakesReadsStrong(String target) throws Exception {
    fronted.direct("ALTER %s SET Tidemark.Max_Staleness = 0".formatted(target.formatted(role)));
    try (RawClient client = connect()) {
      assertEquals("0", ask(client, BOUND));
      for (int i = 1; i <= 3; i++) {
        fronted.direct("UPDATE counter SET n = " + i);
        assertEquals("" + i, ask(client, READ));
      }
    }
  }

  @Test
  void aDefaultMakesAQueryOverHttpStrongAndItsOtherDefaultsToo() throws Exception {
    alterRole("SET tidemark.max_staleness = 0");
    for (int i = 1; i <= 5; i++) {
      alterRole("SET app.tenant = 't%d'".formatted(i));
      String answer = fronted.post(role + ":any", "{\"sql\": \"SHOW app.tenant\"}").body();
      assertTrue(answer.contains("\"t%d\"".formatted(i)), answer);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RESET tidemark.max_staleness",
        "DISCARD ALL",
        "RESET ALL; SELECT 1" + ELSEWHERE,
        "SELECT 1" + ELSEWHERE + "; RESET tidemark.max_staleness"
      })
  void aResetReturnsToTheBoundOfTheLogin(String reset) throws Exception {
    alterRole("SET tidemark.max_staleness = '1s'");
    try (RawClient plain = connect();
        RawClient stricter = connect("tidemark.max_staleness", "300")) {
      alterRole("SET tidemark.max_staleness = 0");
      connect().close();
      for (RawClient client : List.of(plain, stricter)) {
        ask(client, "SET tidemark.max_staleness = '2s'");
        ask(client, reset);
      }
      assertEquals("1s", ask(plain, BOUND));
      assertEquals("300ms", ask(stricter, BOUND));
    }
  }

  private static void reloadWith(String change) throws SQLException {
    try (var admin = fronted.admin();
        var statement = admin.jdbc().createStatement()) {
      statement.execute("SET tidemark.max_staleness = 0");
      statement.execute("ALTER SYSTEM " + change);
      statement.execute("SELECT pg_reload_conf()");
    }
  }

  @Test
  void aReloadThatLowersTheServersBoundReachesTheSessionsThatHaveNoneOfTheirOwn() throws Exception {
    try (RawClient plain = connect();
        RawClient setter = connect();
        RawClient optioned = connect("tidemark.max_staleness", "2s")) {
      ask(setter, "SET tidemark.max_staleness = '1s'");
      reloadWith("SET tidemark.max_staleness = 0");
      Eventually.expect("the server's bound", () -> ask(plain, BOUND).equals("0"));
      ask(plain, "BEGIN; ROLLBACK");
      for (int i = 1; i <= 3; i++) {
        fronted.direct("UPDATE counter SET n = " + i);
        assertEquals("" + i, ask(plain, READ));
      }
      assertEquals("1s", ask(setter, BOUND));
      ask(setter, "RESET ALL; SELECT 1" + ELSEWHERE);
      assertEquals("0", ask(setter, BOUND));
      assertEquals("2s", ask(optioned, BOUND));
    } finally {
      reloadWith("RESET tidemark.max_staleness");
      Eventually.expect(
          "the usual bound",
          () -> {
            try (RawClient client = connect()) {
              return ask(client, BOUND).equals("2s");
            }
          });
    }
  }

  @Test
  void aTokenMayBeADefault() throws Exception {
    alterRole("SET tidemark.token = 123");
    try (RawClient client = connect()) {
      assertEquals("123", ask(client, "SHOW tidemark.token"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "max_staleness, soon, 22023",
    "max_staleness, 3s, 22023",
    "token, abc, 22023",
    "source, node, 55P02",
    "max_stalenes, 0, 42704",
    "role_id, 10, 42704"
  })
  void aBadOneRefusesTheLogin(String name, String value, String state) throws Exception {
    alterRole("SET tidemark.%s = '%s'".formatted(name, value));
    String refusal = String.valueOf(assertThrows(IOException.class, this::connect).getMessage());
    assertTrue(refusal.startsWith(state) && refusal.contains("in a default"), refusal);
  }

  @ParameterizedTest
  @CsvSource({
    "session_replication_role, replica, origin",
    "lo_compat_privileges, on, off",
    "plpgsql.variable_conflict, use_column, missing",
    "app.most, 5, missing"
  })
  void anOpenSessionNeitherGainsNorLosesOne(String name, String value, String without)
      throws Exception {
    String show = "SELECT coalesce(current_setting('%s', true), 'missing')".formatted(name);
    try (RawClient early = connect()) {
      assertEquals(without, ask(early, show + ELSEWHERE));
      alterRole("SET %s = %s".formatted(name, value));
      try (RawClient late = connect()) {
        assertEquals(value, ask(late, show + ELSEWHERE));
        assertEquals(without, ask(early, show + ELSEWHERE));
        alterRole("RESET ALL");
        connect().close();
        for (String sql : List.of(show, show + ELSEWHERE)) {
          assertEquals(value, ask(late, sql));
          assertEquals(without, ask(early, sql));
        }
      }
    }
  }

  /** An ordinary role cannot even read the last of these. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "session_replication_role = replica",
        "app.most = 5",
        "session_preload_libraries = plpgsql"
      })
  void aSessionEndsIfNoConnectionIsLeftThatStartedAsItDid(String setting) throws Exception {
    try (RawClient client = connect()) {
      alterRole("SET " + setting);
      client.send(RawClient.query("SELECT 1" + ELSEWHERE));
      assertEquals("57P01", RawClient.valuesIn(client.until("EZ")));
    }
    try (RawClient client = connect()) {
      assertEquals("1", ask(client, "SELECT 1" + ELSEWHERE));
    }
  }

  @Test
  void aSessionNeedsNoConnectionThatStartedAsItDidIfItsRoleMaySetTheSetting() throws Exception {
    fronted.direct("GRANT SET ON PARAMETER session_replication_role TO " + role);
    try (RawClient client = connect()) {
      alterRole("SET session_replication_role = replica");
      String show = "RESET ALL; SELECT current_setting('session_replication_role')";
      assertEquals("origin", ask(client, show + ELSEWHERE));
    }
  }
}
