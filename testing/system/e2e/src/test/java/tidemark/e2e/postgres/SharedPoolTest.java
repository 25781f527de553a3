package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.testkit.KnownBug;

/** One role's limits and defaults keep no other session from the pool. */
@SharesCluster
class SharedPoolTest {
  private static final String ELSEWHERE = " FROM pg_sleep(0)";
  private static final String HOLD = "BEGIN; SELECT 1" + ELSEWHERE;

  private static Fronted fronted;

  private final List<RawClient> clients = new ArrayList<>();

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            4,
            40,
            """
            CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 0), (2, 0);
            GRANT ALL ON item TO PUBLIC
            """);
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT id FROM item");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  private static RawClient connect(String user, String... options) throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), user, options);
  }

  private static String ask(RawClient client, String sql) throws IOException {
    return RawClient.valuesIn(client.run(sql));
  }

  private RawClient open(String user) throws IOException {
    clients.add(connect(user));
    return clients.getLast();
  }

  @AfterEach
  void closeClients() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
  }

  @Test
  void aRoleAtItsLimitLeavesOthersTheirConnections() throws Exception {
    fronted.direct("CREATE ROLE batch LOGIN CONNECTION LIMIT 1; CREATE ROLE web LOGIN");
    assertEquals("1", ask(open("batch"), HOLD));
    for (int i = 0; i < 32; i++) {
      open(i < 12 ? "batch" : "web");
    }
    for (RawClient waiter : clients.subList(1, clients.size())) {
      waiter.send(RawClient.query(HOLD));
    }
    for (RawClient other : clients.subList(13, clients.size())) {
      assertEquals("1", RawClient.valuesIn(other.until("Z")));
    }
  }

  @Test
  void theSessionsOfARoleAtItsLimitTakeTurns() throws Exception {
    fronted.direct("CREATE ROLE queued LOGIN CONNECTION LIMIT 1");
    RawClient holder = open("queued");
    assertEquals("1", ask(holder, HOLD));
    RawClient waiter = open("queued");
    waiter.send(RawClient.query(HOLD));
    fronted.awaitQueued(1);
    ask(holder, "COMMIT");
    assertEquals("1", RawClient.valuesIn(waiter.until("Z")));
  }

  @Test
  void aRolesIdleConnectionsMakeWayForItsOtherLogins() throws Exception {
    fronted.direct("CREATE ROLE rover LOGIN CONNECTION LIMIT 2");
    ask(open("app"), "SELECT 1" + ELSEWHERE);
    for (String zone : List.of("UTC", "Asia/Tokyo", "Europe/Paris", "America/Lima")) {
      try (RawClient client = connect("rover", "TimeZone", zone)) {
        assertEquals(zone, ask(client, "SELECT current_setting('TimeZone')" + ELSEWHERE));
      }
    }
  }

  /** The pool cannot spell this name in a {@code RESET} of its own. */
  @Test
  void aSettingWithAnUnusualNameIsReset() throws Exception {
    RawClient client = open("app");
    ask(client, "BEGIN; SELECT set_config('app.größe', 'x', true)" + ELSEWHERE);
    assertEquals("", ask(client, "COMMIT"));
    assertEquals("t", ask(client, "SELECT current_setting('app.größe') = ''" + ELSEWHERE));
  }

  @Test
  void aRestingConnectionOutlastsItsSessionsIdleTimeout() throws Exception {
    fronted.direct(
        "CREATE ROLE restless LOGIN; ALTER ROLE restless SET idle_session_timeout = '1s'");
    try (RawClient client = connect("restless")) {
      ask(client, "SELECT 1" + ELSEWHERE);
    }
    Thread.sleep(2_000);
    assertEquals(
        "1", fronted.direct("SELECT count(*) FROM pg_stat_activity WHERE usename = 'restless'"));
  }

  @Test
  void aWithdrawnRightToAStartUpParameterKeepsNewSessionsOut() throws Exception {
    String right = "SET ON PARAMETER session_replication_role";
    fronted.direct("CREATE ROLE loader LOGIN; GRANT " + right + " TO loader");
    try (RawClient earlier = connect("loader", "session_replication_role", "replica")) {
      assertEquals("1", ask(earlier, "SELECT 1" + ELSEWHERE));
      fronted.direct("REVOKE " + right + " FROM loader");
      assertThrows(
          IOException.class, () -> connect("loader", "session_replication_role", "replica"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_proc", "pg_database", "pg_locks", "pg_depend", "pg_shdepend"})
  void aRoleThatMayNotReadACatalogLogsInAndWrites(String catalog) throws Exception {
    writeWithout(catalog);
  }

  @KnownBug(failsWith = "permission denied for view pg_settings")
  void aRoleThatMayNotReadTheSettingsLogsInAndWrites() throws Exception {
    writeWithout("pg_settings");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT ON pg_class", "EXECUTE ON FUNCTION pg_stat_get_activity"})
  void aRoleThatLacksARightWhichThePoolCanDoWithoutIsNotPinned(String right) throws Exception {
    String role = "lacks_" + right.substring(right.lastIndexOf(' ') + 1);
    fronted.direct(
        "CREATE ROLE %s LOGIN; GRANT %s TO app; REVOKE %2$s FROM PUBLIC".formatted(role, right));
    try {
      Set<String> processes = new HashSet<>();
      for (int i = 0; i < 4; i++) {
        RawClient client = open(role);
        processes.add(ask(client, "SELECT pg_backend_pid() FROM pg_advisory_lock(1)"));
        assertEquals("t", ask(client, "SELECT pg_advisory_unlock(1)"));
      }
      assertTrue(processes.size() < 4, "each session has kept its connection");
    } finally {
      fronted.direct("GRANT " + right + " TO PUBLIC");
    }
  }

  private void writeWithout(String catalog) throws Exception {
    String role = Names.fresh("without_" + catalog);
    fronted.direct(
        "CREATE ROLE %s LOGIN; GRANT SELECT ON %s TO app; REVOKE SELECT ON %<s FROM PUBLIC"
            .formatted(role, catalog));
    try {
      RawClient client = open(role);
      String lock = "pg_try_advisory_lock(" + catalog.hashCode() + ")";
      assertEquals(
          "2", ask(client, "UPDATE item SET n = 2 WHERE id = 2 AND " + lock + " RETURNING n"));
      assertEquals("t", ask(client, "SELECT pg_advisory_unlock(%d)".formatted(catalog.hashCode())));
    } finally {
      fronted.direct("GRANT SELECT ON " + catalog + " TO PUBLIC");
    }
  }

  @Test
  void thePoolsOwnQueriesWaitForNoSafeSnapshot() throws Exception {
    fronted.direct(
        """
        CREATE ROLE clerk LOGIN; CREATE ROLE report LOGIN;
        ALTER ROLE report SET default_transaction_isolation = serializable;
        ALTER ROLE report SET default_transaction_read_only = on;
        ALTER ROLE report SET default_transaction_deferrable = on""");
    try (RawClient earlier = connect("clerk")) {
      ask(
          earlier,
          "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE");
      assertEquals("1", ask(earlier, "SELECT 1" + ELSEWHERE));
    }
    try (RawClient writer = new RawClient(fronted.server().port(), "app")) {
      ask(writer, "BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE item SET n = 1 WHERE id = 1");
      RawClient next = open("clerk");
      ask(next, "SELECT set_config('search_path', 'public,pg_catalog', false)");
      assertEquals("2", ask(next, "UPDATE item SET n = 1 WHERE id = 2 RETURNING id"));
      RawClient report = open("report");
      assertEquals("", ask(report, "SET work_mem = '5MB'"));
      ask(writer, "COMMIT");
      assertEquals(
          "on", ask(report, "SELECT current_setting('transaction_deferrable')" + ELSEWHERE));
    }
  }
}
