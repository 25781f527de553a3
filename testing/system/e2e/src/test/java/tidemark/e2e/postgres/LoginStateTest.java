package tidemark.e2e.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.testkit.Postgres;

/** A session starts with what PostgreSQL would give it. */
@SharesCluster
class LoginStateTest {
  private static final String ELSEWHERE = " FROM pg_sleep(0)";

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    Path programs = Postgres.versions().getLast();
    String schema = "CREATE TABLE item (id int PRIMARY KEY); GRANT SELECT ON item TO PUBLIC";
    fronted = Fronted.start(dir, programs, "", 10, 2, schema, "--site-nodes=eu=2");
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT id FROM item");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @AfterEach
  void dropLoginTrigger() throws Exception {
    fronted.direct("DROP FUNCTION IF EXISTS greet CASCADE");
  }

  private static RawClient connect(String user, String... options) throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), user, options);
  }

  private static String ask(RawClient client, String sql) throws IOException {
    return RawClient.valuesIn(client.run(sql));
  }

  private static String askOnce(int port, String sql, String user, String... options)
      throws IOException {
    try (RawClient client = new RawClient(port, user, options)) {
      return ask(client, sql);
    }
  }

  /** Makes a role, and a trigger that runs some statements as it logs in. */
  private static void greet(String role, String statements) throws Exception {
    assumeTrue(fronted.direct("SELECT current_setting('server_version_num')").compareTo("17") > 0);
    fronted.direct(
        """
        CREATE ROLE %s LOGIN;
        CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
          IF session_user = '%1$s' THEN %s; END IF; END $$;
        CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()
        """
            .formatted(role, statements));
  }

  @Test
  void eachDateStyleKeepsTheHalfThatItLeavesOut() throws Exception {
    String[] both = {"options", "-c DateStyle=SQL,\\ DMY", "DateStyle", "ISO"};
    for (int port : new int[] {fronted.server().port(), fronted.port(Fronted.FAR)}) {
      assertEquals("ISO, DMY", askOnce(port, "SHOW DateStyle", "app", both));
      String date = "RESET ALL; SELECT '01/02/2027'::date" + ELSEWHERE;
      assertEquals("2027-02-01", askOnce(port, date, "app", both));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLE app", "DATABASE shop"})
  void aLoginHasTheDefaultsThatItsCacheHasJustConfirmed(String target) throws Exception {
    try (RawClient admin = connect("tidemark")) {
      for (String value : new String[] {"1s", "2s", "3s", "4s"}) {
        assertEquals("", ask(admin, "ALTER %s SET lock_timeout = '%s'".formatted(target, value)));
        assertEquals(value, askOnce(fronted.port(Fronted.FAR), "SHOW lock_timeout", "app"));
        String token = admin.parameters.get("tidemark.token");
        assertEquals(
            value,
            askOnce(fronted.port("eu-2"), "SHOW lock_timeout", "app", "tidemark.token", token));
      }
    } finally {
      fronted.direct("ALTER %s RESET lock_timeout".formatted(target));
    }
  }

  @Test
  void aLoginHasTheDefaultsThatItsTokenCovers() throws Exception {
    fronted.direct("CREATE ROLE moved LOGIN");
    for (int i = 1; i <= 20; i++) {
      fronted.direct("ALTER ROLE moved SET lock_timeout = " + i);
      String token = fronted.direct("SELECT pg_current_wal_insert_lsn()");
      assertEquals(
          i + "ms",
          askOnce(fronted.port(Fronted.FAR), "SHOW lock_timeout", "moved", "tidemark.token", token),
          "the default is an old one");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLE app", "DATABASE shop", "ROLE ALL", "ROLE app IN DATABASE shop"})
  void aLoginHasTheDefaultsThatWereJustSetElsewhere(String target) throws Exception {
    try {
      for (int i = 1; i <= 10; i++) {
        fronted.direct("ALTER %s SET app.tenant = %d".formatted(target, i));
        try (RawClient client = connect("app")) {
          assertEquals("" + i, ask(client, "SHOW app.tenant"));
          assertEquals("" + i, ask(client, "SELECT current_setting('app.tenant')" + ELSEWHERE));
        }
      }
    } finally {
      fronted.direct("ALTER %s RESET app.tenant".formatted(target));
    }
  }

  /** One token is in the site's log already, and the other outruns it. */
  @ParameterizedTest
  @ValueSource(strings = {"logged", "position", "strong"})
  void aQueryOverHttpHasTheDefaultsThatItAsksFor(String how) throws Exception {
    fronted.direct("CREATE ROLE %s_web LOGIN".formatted(how));
    try (RawClient reader = connect("app")) {
      for (int i = 1; i <= 10; i++) {
        fronted.direct("ALTER ROLE %s_web SET app.tenant = 't%d'".formatted(how, i));
        String demand =
            switch (how) {
              case "logged" -> {
                ask(reader, "SET tidemark.max_staleness = 0");
                ask(reader, "SELECT id FROM item");
                yield "\"token\": \"" + ask(reader, "SHOW tidemark.token");
              }
              case "position" ->
                  "\"token\": \"" + fronted.direct("SELECT pg_current_wal_insert_lsn()");
              default -> "\"max_staleness\": \"0";
            };
        String request =
            "{\"sql\": \"SELECT current_setting('app.tenant')\", %s\"}".formatted(demand);
        String answer = fronted.post(how + "_web:any", request).body();
        assertTrue(answer.contains("\"t%d\"".formatted(i)), answer);
      }
    }
  }

  @Test
  void anApplicationsNameIsEscapedAsPostgresDoesIt() throws Exception {
    String[] name = {"application_name", new String("Bücher\t1".getBytes(UTF_8), ISO_8859_1)};
    for (String sql :
        List.of(
            "SHOW application_name", "SELECT current_setting('application_name')" + ELSEWHERE)) {
      assertEquals(
          askOnce(fronted.server().port(), sql, "app", name),
          askOnce(fronted.port(Fronted.FAR), sql, "app", name));
    }
  }

  @Test
  void aLoginTriggerSeesTheApplicationsName() throws Exception {
    greet("portal", "PERFORM set_config('app.tenant', current_setting('application_name'), false)");
    for (String name : new String[] {"a", "b"}) {
      try (RawClient client = connect("portal", "application_name", name)) {
        assertEquals(name, ask(client, "SHOW app.tenant"));
        assertEquals(name, ask(client, "SELECT current_setting('app.tenant')" + ELSEWHERE));
      }
    }
  }

  @Test
  void aLoginTriggerRunsAfterItsSessionHasCome() throws Exception {
    fronted.direct(
        "CREATE TABLE posting (tenant text PRIMARY KEY); INSERT INTO posting VALUES (''); GRANT SELECT ON posting TO PUBLIC");
    greet("posted", "PERFORM set_config('app.tenant', tenant, false) FROM public.posting");
    for (String tenant : new String[] {"a", "b", "c", "d", "e"}) {
      fronted.direct("UPDATE posting SET tenant = '%s'".formatted(tenant));
      try (RawClient client = connect("posted")) {
        assertEquals(tenant, ask(client, "SHOW app.tenant"));
        assertEquals(tenant, ask(client, "SELECT current_setting('app.tenant')" + ELSEWHERE));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "comment", "statement", "shared"})
  void aQueryOverHttpHasTheTenantThatItsTokenCovers(String how) throws Exception {
    String role = "by_" + how;
    fronted.direct(
        """
        CREATE TABLE %s (tenant text PRIMARY KEY); INSERT INTO %1$s VALUES ('');
        GRANT ALL ON %1$s TO PUBLIC
        """
            .formatted(role));
    greet(role, "PERFORM set_config('app.tenant', tenant, false) FROM public." + role);
    String request =
        switch (how) {
          case "member" -> "{\"sql\": \"SHOW app.tenant\", \"token\": \"%s\"}";
          case "comment" -> "{\"sql\": \"/* tidemark.token=%s */ SHOW app.tenant\"}";
          case "statement" -> "{\"sql\": \"SET tidemark.token = '%s'; SHOW app.tenant\"}";
          default -> "{\"sql\": \"SHOW app.tenant\"}";
        };
    try (RawClient writer = connect(how.equals("shared") ? role : "tidemark")) {
      for (int i = 1; i <= 4; i++) {
        ask(writer, "UPDATE %s SET tenant = 't%d'".formatted(role, i));
        String token = ask(writer, "SHOW tidemark.token");
        ask(writer, "SELECT id FROM item");
        String answer = fronted.post(role + ":any", request.replace("%s", token)).body();
        assertTrue(answer.contains("\"t%d\"".formatted(i)), answer);
      }
    }
  }

  @Test
  void aSessionReadsWhatItsLoginTriggerHasWritten() throws Exception {
    fronted.direct(
        "SET ROLE app; CREATE TABLE call (id uuid PRIMARY KEY); GRANT ALL ON call TO PUBLIC");
    String count = "SELECT count(*) FROM call";
    fronted.awaitLocal(count);
    greet("caller", "INSERT INTO public.call VALUES (gen_random_uuid())");
    // The site still has its proofs, and so would answer from what it has.
    fronted.gate().holdLog();
    try {
      for (String first : List.of("SHOW tidemark.token", "SELECT tidemark.use_token('')")) {
        int before = Integer.parseInt(fronted.direct(count));
        try (RawClient client = connect("caller")) {
          ask(client, first);
          assertTrue(Integer.parseInt(ask(client, count)) > before, "it misses its row");
        }
      }
    } finally {
      fronted.cluster().fault("heal");
    }
  }

  @Test
  void aResetUndoesWhatALoginTriggerHasSet() throws Exception {
    greet(
        "traveller",
        """
        SET client_encoding = LATIN1; SET timezone = 'Asia/Tokyo'; SET application_name = 'trip';
        SET tidemark.max_staleness = 0
        """);
    try (RawClient direct = new RawClient(fronted.server().port(), "traveller");
        RawClient client = connect("traveller")) {
      assertEquals("0", ask(client, "SHOW tidemark.max_staleness"));
      for (String sql : List.of("SELECT 1", "DISCARD ALL", "SELECT 1" + ELSEWHERE)) {
        assertEquals(ask(direct, sql), ask(client, sql));
        for (String name : List.of("client_encoding", "TimeZone", "application_name")) {
          assertEquals(direct.parameters.get(name), client.parameters.get(name), sql);
          assertEquals(ask(direct, "SHOW " + name), ask(client, "SHOW " + name), sql);
        }
      }
      assertEquals("2s", ask(client, "SHOW tidemark.max_staleness"));
    }
  }

  @Test
  void aBadValueFromALoginTriggerRefusesTheLogin() throws Exception {
    greet("sloppy", "SET tidemark.max_staleness = 'soon'");
    String refusal = assertThrows(IOException.class, () -> connect("sloppy")).toString();
    assertTrue(refusal.contains("22023") && refusal.contains("in a login trigger"), refusal);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raise_exception", "insufficient_privilege"})
  void aLoginTriggerThatBeginsToRefuseEndsNoSession(String error) throws Exception {
    fronted.direct("CREATE TABLE %s (); GRANT SELECT ON %1$s TO PUBLIC".formatted(error));
    String role = "late_" + error;
    greet(role, "IF EXISTS (TABLE public.%s) THEN RAISE %1$s; END IF".formatted(error));
    try (RawClient client = connect(role)) {
      assertEquals("1", ask(client, "SELECT 1" + ELSEWHERE));
      fronted.direct("INSERT INTO %s DEFAULT VALUES".formatted(error));
      assertThrows(IOException.class, () -> connect(role));
      assertEquals("1", ask(client, "BEGIN; SELECT 1" + ELSEWHERE));
      // Longer than a login may stay in doubt.
      ask(client, "SELECT pg_sleep(%d)".formatted(error.startsWith("raise") ? 7 : 0));
      assertEquals("", ask(client, "COMMIT"));
    }
  }

  @ParameterizedTest
  @CsvSource({"app.later, 5, missing", "session_replication_role, replica, origin"})
  void aLaterLoginTriggerDoesNotReachIt(String name, String value, String before) throws Exception {
    String role = "before_" + value;
    String show = "SELECT coalesce(current_setting('%s', true), 'missing')".formatted(name);
    greet(role, "SET %s = %s".formatted(name, value));
    fronted.direct("ALTER FUNCTION greet SECURITY DEFINER; ALTER EVENT TRIGGER greet DISABLE");
    try (RawClient client = connect(role)) {
      assertEquals(before, ask(client, show + ELSEWHERE));
      fronted.direct("ALTER EVENT TRIGGER greet ENABLE");
      assertEquals(value, askOnce(fronted.port(Fronted.FAR), show, role));
      assertEquals(before, ask(client, show));
      assertEquals(before, ask(client, show + ELSEWHERE));
    }
  }

  @Test
  void sessionsThatComeTogetherEachGetTheirOwnRunOfIt() throws Exception {
    greet("visitor", "PERFORM set_config('app.visit', gen_random_uuid()::text, false)");
    List<Callable<String>> visits = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      int port = fronted.port(i % 2 == 0 ? Fronted.FAR : "eu-2");
      visits.add(() -> askOnce(port, "SHOW app.visit", "visitor"));
    }
    Set<UUID> ids = new HashSet<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<String> visit : threads.invokeAll(visits)) {
        ids.add(UUID.fromString(visit.get()));
      }
    }
    assertEquals(visits.size(), ids.size());
  }

  /** No code spells the setting's name. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "PERFORM set_config(name, value, false) FROM public.preference",
        "EXECUTE (SELECT concat_ws(' ', verb, name, '=', value) FROM public.preference)"
      })
  void whatItSetsUnseenPassesToNoOtherSession(String setting) throws Exception {
    fronted.direct(
        """
        DROP TABLE IF EXISTS preference;
        CREATE TABLE preference AS SELECT 'SET' AS verb, 'app.theme' AS name, 'none' AS value;
        GRANT SELECT ON preference TO PUBLIC
        """);
    String role = "themed_" + setting.length();
    greet(role, setting);
    for (String theme : new String[] {"a", "b", "c"}) {
      fronted.direct("UPDATE preference SET value = '%s'".formatted(theme));
      assertEquals(theme, askOnce(fronted.port(Fronted.FAR), "SHOW app.theme", role));
    }
  }

  @Test
  void whatItSetsUnseenIsAsOfTheLogin() throws Exception {
    greet("slow", "PERFORM set_config(name, value, false) FROM public.mood");
    fronted.direct(
        "CREATE TABLE mood AS SELECT 'app.mood' AS name, 'early' AS value; GRANT SELECT ON mood TO PUBLIC");
    try (RawClient client = connect("slow")) {
      fronted.direct("UPDATE mood SET value = 'late'");
      assertEquals("early", ask(client, "SHOW app.mood"));
    }
  }

  @Test
  void whatATriggerSetsUnseenIsAsOfTheLoginInADatabaseThatHomeMayNotLookInto() throws Exception {
    greet("stranger", "NULL");
    fronted.direct("CREATE DATABASE annex");
    int port = fronted.server().port();
    try (RawClient admin = new RawClient(port, "tidemark", "database", "annex")) {
      String setUp =
          """
          REVOKE CONNECT ON DATABASE annex FROM PUBLIC; GRANT CONNECT ON DATABASE annex TO stranger;
          CREATE TABLE mood AS SELECT 'early' AS value; GRANT SELECT ON mood TO PUBLIC;
          CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql
            AS $$ BEGIN PERFORM set_config('app.mood', value, false) FROM public.mood; END $$;
          CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()
          """;
      assertEquals("", ask(admin, setUp));
      try (RawClient client = connect("stranger", "database", "annex")) {
        ask(admin, "UPDATE mood SET value = 'late'");
        assertEquals("early", ask(client, "SHOW app.mood"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatATriggerSetsUnseenIsAsOfTheLoginIfHomeCouldOnceLookOrItsRoleMayNotListTriggers(
      boolean couldOnce) throws Exception {
    String name = "annex_" + couldOnce;
    greet(name, "NULL");
    fronted.direct("CREATE DATABASE " + name);
    String trigger =
        "CREATE OR REPLACE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN %s END$$;";
    String setUp =
        """
        CREATE TABLE mood AS SELECT 'early' AS value; GRANT SELECT ON mood TO PUBLIC;
        CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()
        """;
    String shutHomeOut =
        """
        REVOKE CONNECT ON DATABASE %s FROM PUBLIC; GRANT CONNECT ON DATABASE %1$s TO %1$s; COMMIT;
        SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = '%1$s' AND usename = 'app'
        """
            .formatted(name);
    try (RawClient admin = new RawClient(fronted.server().port(), "tidemark", "database", name)) {
      assertEquals("", ask(admin, trigger.formatted("") + setUp));
      if (couldOnce) {
        connect(name, "database", name).close();
      } else {
        ask(admin, "REVOKE SELECT ON pg_event_trigger FROM PUBLIC");
      }
      ask(admin, shutHomeOut);
      ask(
          admin,
          trigger.formatted("PERFORM set_config('app.mood', value, false) FROM public.mood;"));
      try (RawClient client = connect(name, "database", name)) {
        ask(admin, "UPDATE mood SET value = 'late'");
        assertEquals("early", ask(client, "SHOW app.mood"));
      }
    }
  }

  @Test
  void aLoginToTheMirroredDatabaseIsRefusedIfNobodyCanListItsTriggers(@TempDir Path dir)
      throws Exception {
    assumeTrue(fronted.direct("SELECT current_setting('server_version_num')").compareTo("17") > 0);
    try (Fronted blind = Fronted.start(dir, 2, 2, "CREATE TABLE item (id int PRIMARY KEY)")) {
      blind.direct(
          """
          CREATE ROLE clerk LOGIN PASSWORD 'secret';
          REVOKE SELECT ON pg_event_trigger FROM PUBLIC;
          CREATE FUNCTION greet() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
          CREATE EVENT TRIGGER greet ON login EXECUTE FUNCTION greet()
          """);
      Eventually.expect(
          "a refusal for that reason",
          () -> {
            try (var _ = Fronted.connect(blind.port(Fronted.FAR), "shop", "clerk", "secret")) {
              return false;
            } catch (SQLException refusal) {
              return refusal.getSQLState().equals("57P03")
                  && refusal.getMessage().contains("login triggers");
            }
          });
    }
  }

  @Test
  void aWriteWaitsForASlowLoginWhileOtherWritesEnd() throws Exception {
    fronted.direct("CREATE TABLE door (); GRANT SELECT ON door TO PUBLIC");
    greet("tardy", "PERFORM FROM public.door");
    fronted.direct("GRANT DELETE ON item TO tardy");
    String write = "DELETE FROM item WHERE id < 0";
    String longWaits = "tidemark_pool_long_waits_total";
    try (RawClient tardy = connect("tardy");
        RawClient busy = connect("app");
        var doorman = fronted.admin()) {
      assertEquals("", ask(busy, "BEGIN;" + write));
      fronted.direct(
          "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'tardy'");
      doorman.jdbc().createStatement().execute("BEGIN; LOCK door");
      double before = fronted.cluster().metric("db-1", longWaits);
      FutureTask<String> outcome = new FutureTask<>(() -> ask(tardy, write));
      assertEquals("", ask(busy, write));
      Thread.startVirtualThread(outcome);
      Eventually.expect(
          "a long wait",
          () ->
              ask(busy, write).isEmpty()
                  && (outcome.isDone() || fronted.cluster().metric("db-1", longWaits) > before));
      doorman.jdbc().createStatement().execute("COMMIT");
      Eventually.expect("its end", () -> ask(busy, write).isEmpty() && outcome.isDone());
      assertEquals("", outcome.get());
    }
  }

  @Test
  void aTriggersBoundOnStalenessHoldsThoughItIsTheDefault() throws Exception {
    greet("strict", "SET tidemark.max_staleness = '0'");
    fronted.direct("ALTER ROLE strict SET tidemark.max_staleness = '0'");
    String show = "SHOW tidemark.max_staleness";
    int port = fronted.port(Fronted.FAR);
    assertEquals(
        askOnce(port, show, "strict"),
        askOnce(port, show, "strict", "tidemark.max_staleness", "1s"));
  }

  @Test
  void allThatItLeavesIsFromOneRunAndGoesWithTheSession() throws Exception {
    greet(
        "guest",
        """
        PERFORM set_config('app.visit', gen_random_uuid()::text, false), pg_advisory_lock_shared(9);
        CREATE TEMP TABLE badge AS SELECT current_setting('app.visit') AS visit
        """);
    String locks = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 9";
    try (RawClient client = connect("guest")) {
      assertNotEquals("0", fronted.direct(locks));
      assertEquals(ask(client, "SHOW app.visit"), ask(client, "TABLE badge"));
    }
    Eventually.expect("the lock to be freed", () -> fronted.direct(locks).equals("0"));
    String same = "{\"sql\": \"SELECT visit = current_setting('app.visit') FROM badge\"}";
    String answer = fronted.post("guest:any", same).body();
    assertTrue(answer.contains("[[true]]"), answer);
  }

  @Test
  void aSessionFromBeforeSuchATriggerEndsRatherThanRunIt() throws Exception {
    greet("veteran", "CREATE TEMP TABLE item AS SELECT 7 AS id");
    fronted.direct("ALTER EVENT TRIGGER greet DISABLE");
    try (RawClient client = connect("veteran")) {
      fronted.direct("ALTER EVENT TRIGGER greet ENABLE");
      client.send(RawClient.query("SELECT id FROM item, pg_sleep(0)"));
      assertEquals("57P01", RawClient.valuesIn(client.until("EZ")));
    }
  }

  @Test
  void atItsRolesLimitNobodyGetsInWithoutIt() throws Exception {
    greet("limited", "PERFORM set_config('app.tenant', tenant, false) FROM public.shift");
    fronted.direct("CREATE TABLE shift AS SELECT 'a' AS tenant; GRANT SELECT ON shift TO PUBLIC");
    fronted.direct("ALTER ROLE limited CONNECTION LIMIT 4");
    String tenant = "SELECT current_setting('app.tenant')" + ELSEWHERE;
    List<RawClient> others = new ArrayList<>();
    try (RawClient first = connect("limited")) {
      assertEquals("a", ask(first, "BEGIN; " + tenant));
      while (others.size() < 3) {
        others.add(connectOnceThereIsRoom(fronted.server().port()));
      }
      fronted.direct("UPDATE shift SET tenant = 'b'");
      IOException refusal = assertThrows(IOException.class, () -> connect("limited").close());
      assertTrue(isFull(refusal), refusal.toString());
      assertEquals("", ask(first, "COMMIT"));

      // The pool gives up its idle connection.
      try (RawClient second = connectOnceThereIsRoom(fronted.port(Fronted.FAR))) {
        assertEquals("b", ask(second, "SHOW app.tenant"));
      }
      assertEquals("a", ask(first, "SHOW app.tenant"));
    } finally {
      for (RawClient other : others) {
        other.close();
      }
    }
  }

  /** The backend of an earlier try may take a moment to leave. */
  private static RawClient connectOnceThereIsRoom(int port) throws Exception {
    for (int left = 50; ; left--) {
      try {
        return new RawClient(port, "limited");
      } catch (IOException refusal) {
        if (left == 0 || !isFull(refusal)) {
          throw refusal;
        }
        Thread.sleep(100);
      }
    }
  }

  private static boolean isFull(IOException refusal) {
    return String.valueOf(refusal.getMessage()).startsWith("53300");
  }

  @Test
  void aSeedThatItSetsPinsTheSession() throws Exception {
    greet("gambler", "PERFORM setseed(0.5)");
    String draw = "SELECT random()" + ELSEWHERE;
    try (RawClient direct = new RawClient(fronted.server().port(), "gambler");
        RawClient client = connect("gambler")) {
      for (int i = 0; i < 3; i++) {
        assertEquals(ask(direct, draw), ask(client, draw));
        askOnce(fronted.port(Fronted.FAR), draw, "gambler");
      }
    }
  }

  /** The temporary table hides the one that the site has. */
  @Test
  void whatALoginTriggerMakesIsItsSessionsAlone() throws Exception {
    greet("shopper", "CREATE TEMP TABLE item (id int); INSERT INTO item VALUES (0)");
    for (int i = 1; i <= 5; i++) {
      try (RawClient client = connect("shopper")) {
        assertEquals("0", ask(client, "SELECT sum(id) FROM item"));
        client.run("INSERT INTO item VALUES (%d)".formatted(i));
        askOnce(fronted.port(Fronted.FAR), "SELECT 1" + ELSEWHERE, "app");
        assertEquals("" + i, ask(client, "SELECT sum(id) FROM item"));
      }
    }
  }

  @Test
  void aSessionEndsRatherThanGetItAgain() throws Exception {
    greet("dropper", "CREATE TEMP TABLE item (id int)");
    try (RawClient client = connect("dropper")) {
      assertEquals("", ask(client, "DROP TABLE pg_temp.item"));
      fronted.direct(
          "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'dropper'");
      assertThrows(
          IOException.class,
          () -> {
            for (int i = 0; i < 3; i++) {
              client.run("SELECT 1" + ELSEWHERE);
            }
          });
    }
  }

  @Test
  void theIdThatALoginTriggerDrawsNeverStandsForTheSessionsOwn() throws Exception {
    fronted.direct(
        "CREATE SEQUENCE visits; CREATE SEQUENCE orders START 1000; GRANT ALL ON visits, orders TO PUBLIC");
    greet("buyer", "PERFORM nextval('public.visits')");
    try (RawClient client = connect("buyer")) {
      assertEquals("1000", ask(client, "SELECT nextval('orders')"));
      takeThePool();
      assertEquals("", ask(client, "BEGIN; SELECT" + ELSEWHERE + " LIMIT 0"));
      assertEquals("55000", ask(client, "SELECT lastval()"));
    }
  }

  /** Another login has both connections for a moment. */
  private static void takeThePool() throws IOException {
    try (RawClient one = connect("app");
        RawClient other = connect("app")) {
      assertEquals("1", ask(one, "BEGIN; SELECT 1" + ELSEWHERE));
      assertEquals("1", ask(other, "SELECT 1" + ELSEWHERE));
      one.run("COMMIT");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_class", "pg_locks"})
  void aLoginTriggerNeitherBarsNorPinsARoleThatMayNotReadACatalog(String catalog) throws Exception {
    greet("without_" + catalog, "NULL");
    fronted.direct(
        "GRANT SELECT ON %s TO app; REVOKE SELECT ON %1$s FROM PUBLIC".formatted(catalog));
    try (RawClient client = connect("without_" + catalog)) {
      assertEquals("1", ask(client, "SELECT 1" + ELSEWHERE));
      takeThePool();
    } finally {
      fronted.direct("GRANT SELECT ON " + catalog + " TO PUBLIC");
    }
  }

  @Test
  void aLoginTriggerPinsARoleThatMayNotReadLocksIfItMayHaveTakenOne() throws Exception {
    greet("locker", "PERFORM pg_advisory_lock_shared(7)");
    fronted.direct("GRANT SELECT ON pg_locks TO app; REVOKE SELECT ON pg_locks FROM PUBLIC");
    try (RawClient client = connect("locker")) {
      String process = ask(client, "SELECT pg_backend_pid()" + ELSEWHERE);
      assertNotEquals(
          process,
          askOnce(fronted.port(Fronted.FAR), "SELECT pg_backend_pid()" + ELSEWHERE, "locker"));
      assertEquals(process, ask(client, "SELECT pg_backend_pid()" + ELSEWHERE));
    } finally {
      fronted.direct("GRANT SELECT ON pg_locks TO PUBLIC");
    }
  }

  @Test
  void aLoginTriggerMayRefuseAnApplicationsName() throws Exception {
    greet("picky", "ASSERT current_setting('application_name') = 'known'");
    connect("picky", "application_name", "known").close();
    assertThrows(IOException.class, () -> connect("picky", "application_name", "strange"));
  }
}
