package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.harness.Eventually;

/** With {@code tidemark.login_staleness}, a login waits for no round trip. */
@SharesCluster
class StaleLoginsTest {
  private static final String SETTING = "tidemark.login_staleness";
  private static final String SCHEMA =
      """
      CREATE SCHEMA former; CREATE SCHEMA latter;
      CREATE TABLE former.item (name text PRIMARY KEY); INSERT INTO former.item VALUES ('former');
      CREATE TABLE latter.item (name text PRIMARY KEY); INSERT INTO latter.item VALUES ('latter');
      GRANT USAGE ON SCHEMA former, latter TO PUBLIC;
      GRANT ALL ON former.item, latter.item TO PUBLIC
      """;
  private static final String READ = "SELECT min(name) FROM item";

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 150, 8, SCHEMA);
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT count(*) FROM former.item a, latter.item b");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static RawClient connect(String user, String... options) throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), user, options);
  }

  /** Makes a role whose login the site knows. */
  private static void introduce(String role) throws Exception {
    fronted.direct(
        "CREATE ROLE %s LOGIN; ALTER ROLE %1$s SET search_path = former; ALTER ROLE %1$s SET %s = '2s'"
            .formatted(role, SETTING));
    try (RawClient client = connect(role)) {
      assertEquals("2s", RawClient.valuesIn(client.run("SHOW " + SETTING)));
      assertEquals("former", RawClient.valuesIn(client.run(READ + ", pg_sleep(0)")));
    }
  }

  /** All the replies to a statement on a new connection, or why there is none. */
  private static String outcomeOf(String role, String sql) {
    try (RawClient client = connect(role)) {
      client.send(RawClient.query(sql));
      return client.until("EZ").toString();
    } catch (IOException refused) {
      return refused.toString();
    }
  }

  @Test
  void aSessionThatBeganWithOldDefaultsIsEnded() throws Exception {
    fronted.direct("CREATE ROLE hasty LOGIN");
    AtomicInteger version = new AtomicInteger();
    Eventually.expect(
        "a login to outrun the news",
        () -> {
          connect("hasty").close();
          fronted.direct("ALTER ROLE hasty SET lock_timeout = " + version.incrementAndGet());
          try (RawClient client = connect("hasty", SETTING, "2s")) {
            if (RawClient.valuesIn(client.run("SHOW lock_timeout")).equals(version + "ms")) {
              return false;
            }
            String lastWord = client.until("E").toString();
            assertTrue(lastWord.contains("57P01"), lastWord);
            return true;
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"moved, SET search_path = latter", "barred, NOLOGIN"})
  void nothingIsPassedThroughUnderALoginThatHasChanged(String role, String change)
      throws Exception {
    introduce(role);
    fronted.direct("ALTER ROLE %s %s".formatted(role, change));
    String outcome = outcomeOf(role, "INSERT INTO item VALUES ('z%s')".formatted(role));
    assertEquals(
        "0",
        fronted.direct("SELECT count(*) FROM former.item WHERE name = 'z%s'".formatted(role)),
        outcome);
  }

  @Test
  void aSessionForWhichHomeHasRunSomethingGoesOn() throws Exception {
    for (int i = 0; i < 3; i++) {
      String role = "exact" + i;
      introduce(role);
      fronted.direct("ALTER ROLE %s RESET %s".formatted(role, SETTING));
      try (RawClient client = connect(role)) {
        for (String name : List.of("zz" + role, "zzz" + role)) {
          assertEquals(
              List.of("C INSERT 0 1|", "Z I"),
              client.run("INSERT INTO item SELECT '%s' FROM pg_sleep(0.4)".formatted(name)));
        }
      }
    }
  }

  @Test
  void aTokenThatCoversNewDefaultsGetsNoReadUnderTheOld() throws Exception {
    introduce("told");
    String token;
    try (RawClient near = new RawClient(fronted.port("home-1"), "tidemark")) {
      near.run("ALTER ROLE told SET search_path = latter");
      token = RawClient.valuesIn(near.run("SHOW tidemark.token"));
    }
    String outcome =
        outcomeOf("told", "SET tidemark.token = '%s'; SHOW search_path".formatted(token));
    assertTrue(outcome.contains("57P01") || outcome.contains("latter"), outcome);
  }

  @Test
  void aChangeThatLeavesItsDefaultsAloneEndsNoSession() throws Exception {
    introduce("calm");
    fronted.direct("SELECT pg_reload_conf()");
    try (RawClient client = connect("calm")) {
      for (int i = 0; i < 4; i++) {
        assertEquals("former", RawClient.valuesIn(client.run(READ + ", pg_sleep(0)")));
      }
    }
  }

  @Test
  void theSettingIsADurationThatOnlyALoginCanGive() throws Exception {
    for (String value : List.of("3s", "soon", "-1")) {
      String refusal =
          assertThrows(IOException.class, () -> connect("app", SETTING, value)).toString();
      assertTrue(refusal.contains("22023") && refusal.contains(SETTING), refusal);
    }
    String outcome = outcomeOf("app", "SET " + SETTING + " = '1s'");
    assertTrue(outcome.contains("55P02"), outcome);
  }

  @Test
  void theStatusSuggestsItToASiteThatWaitsMostlyForLogins() throws Exception {
    Eventually.expect(
        "the advice",
        () -> {
          connect("app").close();
          return fronted.cluster().get(Fronted.FAR, "/v1/cluster").body().contains(SETTING);
        });
  }
}
