package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.KnownBug;

/** Roles and tenants take turns on one connection, and none gets another's rights or code. */
@SharesCluster
class CleanConnectionsTest {
  private static final String ELSEWHERE = " FROM pg_sleep(0)";

  /** A namesake that fails, for all that the search path can find among PostgreSQL's own. */
  private static final String DECOYS =
      """
      CREATE SCHEMA decoys; GRANT USAGE ON SCHEMA decoys TO PUBLIC; SET check_function_bodies = off;
      DO $$ DECLARE it record; BEGIN
        FOR it IN SELECT oid, oprname, oprleft::regtype, oprright::regtype FROM pg_operator
            WHERE oprleft <> 0 AND oprresult = 'bool'::regtype LOOP BEGIN
          EXECUTE format('CREATE FUNCTION decoys.op%s(%s, %s) RETURNS bool LANGUAGE plpgsql AS %L',
            it.oid, it.oprleft, it.oprright, 'BEGIN RAISE ''a decoy ran''; END');
          EXECUTE format('CREATE OPERATOR decoys.%s (LEFTARG = %s, RIGHTARG = %s, FUNCTION = decoys.op%s)',
            it.oprname, it.oprleft, it.oprright, it.oid);
        EXCEPTION WHEN invalid_function_definition THEN END; END LOOP;
        FOR it IN SELECT proname, oidvectortypes(proargtypes) AS types FROM pg_proc
            WHERE oid < 16384 AND oidvectortypes(proargtypes) !~ 'internal|cstring|unknown|"any"|pg_ddl'
              AND pronamespace = 'pg_catalog'::regnamespace LOOP BEGIN
          EXECUTE format('CREATE FUNCTION decoys.%I(%s) RETURNS bool LANGUAGE sql AS %L',
            it.proname, it.types, 'SELECT decoy');
        EXCEPTION WHEN invalid_function_definition THEN END; END LOOP;
        FOR it IN SELECT typname FROM pg_type
            WHERE typnamespace = 'pg_catalog'::regnamespace AND typcategory <> 'A' LOOP
          EXECUTE format('CREATE TYPE decoys.%I AS ()', it.typname);
        END LOOP;
      END $$
      """;

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            4,
            1,
            """
            CREATE TABLE item (id serial PRIMARY KEY, note text); INSERT INTO item DEFAULT VALUES;
            CREATE FUNCTION signing_key() RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN 'key'; END$$;
            CREATE FUNCTION margin(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 42';
            REVOKE EXECUTE ON FUNCTION signing_key, margin FROM PUBLIC;
            CREATE SCHEMA payroll;
            CREATE TABLE payroll.pay (id int PRIMARY KEY, amount int); INSERT INTO payroll.pay VALUES (1, 900);
            GRANT ALL ON item, item_id_seq, payroll.pay TO PUBLIC;
            CREATE FUNCTION top_pay() RETURNS int LANGUAGE plpgsql
              AS 'DECLARE i item%ROWTYPE; BEGIN RETURN (SELECT max(amount) FROM payroll.pay); END';
            CREATE FUNCTION shaped() RETURNS text LANGUAGE plpgsql AS $$DECLARE p payroll.pay; BEGIN RETURN 'ran'; END$$;
            CREATE FUNCTION payroll.inside() RETURNS text LANGUAGE plpgsql AS $$DECLARE p payroll.pay; BEGIN RETURN 'ran'; END$$;
            CREATE FUNCTION payroll.behind() RETURNS text LANGUAGE plpgsql AS $$DECLARE p payroll.pay; BEGIN RETURN 'ran'; END$$;
            CREATE FUNCTION payroll.stamp() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE p payroll.pay; BEGIN RETURN NEW; END$$;
            CREATE VIEW shown AS SELECT payroll.behind(); CREATE TABLE stamped (id text);
            CREATE TRIGGER stamp BEFORE INSERT ON stamped FOR EACH ROW EXECUTE FUNCTION payroll.stamp();
            GRANT SELECT ON shown TO PUBLIC; GRANT ALL ON stamped TO PUBLIC;
            SET search_path = payroll;
            CREATE FUNCTION public.on_path() RETURNS text LANGUAGE plpgsql AS $$DECLARE p pay; BEGIN RETURN 'ran'; END$$;
            CREATE SCHEMA acme; CREATE SCHEMA globex;
            CREATE TABLE acme.account (balance numeric(12, 0)); CREATE TABLE globex.account (balance numeric(12, 2));
            SET search_path = acme;
            CREATE FUNCTION public.rounded() RETURNS numeric LANGUAGE plpgsql
              AS 'DECLARE total account.balance%TYPE := 10.35; BEGIN RETURN total; END';
            RESET search_path;
            CREATE FUNCTION pick(note text) RETURNS text LANGUAGE plpgsql
              AS 'BEGIN RETURN (SELECT coalesce(note, ''of column'') FROM item WHERE id = 1); END';
            CREATE TABLE price (amount numeric(12, 0));
            CREATE FUNCTION priced() RETURNS numeric LANGUAGE plpgsql
              AS 'DECLARE total price.amount%TYPE := 10.35; BEGIN RETURN total; END';
            """);
    fronted.direct(
        """
        CREATE ROLE staff; CREATE ROLE visitor; CREATE ROLE web LOGIN IN ROLE staff, visitor;
        GRANT EXECUTE ON FUNCTION signing_key, margin TO staff; GRANT USAGE ON SCHEMA payroll TO staff
        """);
    // Its work can pass for a brief view or trigger, and so cost the pool its one connection.
    fronted.direct("ALTER SYSTEM SET autovacuum = off");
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

  private static String askOnce(String user, String sql) throws IOException {
    try (RawClient client = connect(user)) {
      return ask(client, sql);
    }
  }

  private static void prepare(RawClient client, String sql) throws IOException {
    client.exchange(
        RawClient.parse("s", sql), FramedMessage.about('D', 'S', "s"), FramedMessage.SYNC);
  }

  private static String runPrepared(RawClient client) throws IOException {
    return RawClient.valuesIn(
        client.exchange(RawClient.bind("", "s"), RawClient.execute("", 0), FramedMessage.SYNC));
  }

  /** The login inherits the rights of staff, so it needs no role to make such a plan. */
  @ParameterizedTest
  @ValueSource(strings = {"SET LOCAL ROLE staff", "SELECT 1"})
  void aRoleGetsNoPlanThatAnotherRoleMade(String asStaff) throws Exception {
    for (String call : List.of("signing_key()", "margin(id)", "top_pay()")) {
      try (RawClient staff = connect("web");
          RawClient visitor = connect("web")) {
        String sql = "SELECT %s::text FROM item WHERE id = 1 ORDER BY random()".formatted(call);
        prepare(staff, sql);
        prepare(visitor, sql);
        for (int i = 0; i < 3; i++) {
          staff.run("BEGIN;" + asStaff);
          assertTrue(runPrepared(staff).matches("key|42|900"), call);
          staff.run("COMMIT");
          visitor.run("BEGIN; SET LOCAL ROLE visitor");
          assertEquals("42501", runPrepared(visitor), call);
          visitor.run("COMMIT");
        }
      }
    }
  }

  /** Each migration gives a name to another object. Its %s are an old name and a new one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE TYPE stage AS ENUM ('a', 'b') | ALTER TYPE stage RENAME VALUE '%s' TO '%s' \
            | enum_range('a'::stage, NULL)
          CREATE TYPE e_a AS ENUM ('1'); CREATE TYPE e_b AS ENUM ('2') | ALTER TYPE e_%s RENAME TO e_%s \
            | enum_first(NULL::e_a)
          CREATE ROLE r_a; CREATE ROLE r_b | ALTER ROLE r_%s RENAME TO r_%s | 'r_a'::regrole::oid
          CREATE COLLATION a FROM ucs_basic; CREATE COLLATION b (provider = icu, locale = 'und') \
            | ALTER COLLATION %s RENAME TO %s | 'a' < 'B' COLLATE a
          CREATE TEXT SEARCH CONFIGURATION a (COPY = simple); CREATE TEXT SEARCH CONFIGURATION b (COPY = english) \
            | ALTER TEXT SEARCH CONFIGURATION %s RENAME TO %s | to_tsvector('a', 'cats')
          CREATE TEXT SEARCH DICTIONARY a (TEMPLATE = simple); \
            CREATE TEXT SEARCH DICTIONARY b (TEMPLATE = snowball, LANGUAGE = english) \
            | ALTER TEXT SEARCH DICTIONARY %s RENAME TO %s | ts_lexize('a', 'cats')
          """)
  void aNewSessionRunsNoStatementFromBeforeAMigration(String objects, String rename, String value)
      throws Exception {
    String sql = "SELECT (%s)::text FROM pg_sleep(0)".formatted(value);
    for (String change :
        List.of(objects, rename.formatted("a", "old") + ";" + rename.formatted("b", "a"))) {
      fronted.direct(change);
      try (RawClient one = connect("app");
          RawClient other = connect("app")) {
        String token = fronted.direct("SELECT pg_current_wal_insert_lsn()");
        for (RawClient client : List.of(one, other)) {
          client.run("SET tidemark.token = '%s'".formatted(token));
          prepare(client, sql);
        }
        for (RawClient client : List.of(one, other, one, other)) {
          assertEquals(fronted.direct(sql), runPrepared(client));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT shaped() FROM pg_sleep(0)                | 42501
          SELECT on_path() FROM pg_sleep(0)               | 42704
          SELECT shown.* FROM shown, pg_sleep(0)          | 42501
          INSERT INTO stamped VALUES ('ran') RETURNING id | 42501
          """)
  void aRoleRunsNoRoutineThatDeclaresATypeWhichItMayNotUse(String sql, String refusal)
      throws Exception {
    String request = "SET LOCAL ROLE %s; SET LOCAL search_path = public, payroll; " + sql;
    awaitSharing("SELECT pg_backend_pid()");
    for (int i = 0; i < 3; i++) {
      assertEquals("ran", askOnce("web", request.formatted("staff")));
      assertEquals(refusal, askOnce("web", request.formatted("visitor")));
    }
  }

  @Test
  void aRoutineThatNoSuchRoleCanRunCostsNoBackend() throws Exception {
    awaitSharing("SELECT payroll.inside() || pg_backend_pid()");
  }

  @Test
  void aRoutineOfAnOwnerWhoHasNoOtherRoleCostsNoBackend() throws Exception {
    String sql = "SELECT shaped() || pg_backend_pid()";
    Eventually.expect(
        "two sessions on one backend", () -> askOnce("app", sql).equals(askOnce("app", sql)));
  }

  /** The traces of an earlier test's migration can cost a connection for a while. */
  private static void awaitSharing(String sql) throws Exception {
    Eventually.expect(
        "two sessions on one backend",
        () -> {
          String first = askOnce("web", sql);
          return !first.equals("42501") && first.equals(askOnce("web", sql));
        });
  }

  @KnownBug(failsWith = "permission denied for function current_setting")
  void aRoleThatMayNotCallCurrentSettingLogsIn() throws Exception {
    String right = "EXECUTE ON FUNCTION current_setting(text), current_setting(text, bool)";
    String role = Names.fresh("barred");
    fronted.direct(
        "CREATE ROLE %s LOGIN; GRANT %s TO app; REVOKE %<s FROM PUBLIC".formatted(role, right));
    try {
      assertEquals("1", askOnce(role, "SELECT 1" + ELSEWHERE));
    } finally {
      fronted.direct("GRANT " + right + " TO PUBLIC");
    }
  }

  @Test
  void aRoleForEachRequestNeedsNoNewBackend() throws Exception {
    String request = "BEGIN; SET LOCAL ROLE %s; SELECT pg_backend_pid() WHERE %s; COMMIT";
    try (RawClient staff = connect("web");
        RawClient visitor = connect("web")) {
      // The traces of an earlier test's migration can cost a connection for a while.
      Eventually.expect(
          "ten requests of each on one backend",
          () -> {
            Set<String> backends = new HashSet<>();
            for (int i = 0; i < 10; i++) {
              backends.add(ask(staff, request.formatted("staff", "top_pay() > 0")));
              backends.add(ask(visitor, request.formatted("visitor", "true")));
            }
            return backends.size() == 1;
          });
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET", "SET LOCAL"})
  void aTenantsRoutineHasItsOwnTypes(String set) throws Exception {
    String sql = "BEGIN; " + set + " search_path = %s, public; SELECT rounded(); COMMIT";
    for (int i = 0; i < 2; i++) {
      assertEquals("10", askOnce("app", sql.formatted("acme")));
      assertEquals("10.35", askOnce("app", sql.formatted("globex")));
    }
  }

  @Test
  void aRoutineHasTheTypesThatTheLastMigrationLeft() throws Exception {
    for (String value : List.of("10.35", "10.4", "10.350")) {
      askOnce("app", "SELECT priced()");
      fronted.direct(
          "ALTER TABLE price ALTER amount TYPE numeric(12, %d)".formatted(value.length() - 3));
      assertEquals(value, askOnce("app", "SELECT priced()"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cost | CREATE DOMAIN mine.cost AS numeric(12, 2)
          fee | ALTER DOMAIN mine.spare RENAME TO fee
          blue.price | ALTER SCHEMA blue RENAME TO former; ALTER SCHEMA green RENAME TO blue
          """)
  void aRoutineHasTheTypeThatItsNameNowStandsFor(String type, String change) throws Exception {
    fronted.direct(
        """
        DROP SCHEMA IF EXISTS mine, ours, blue, green, former CASCADE;
        CREATE SCHEMA mine AUTHORIZATION app; CREATE SCHEMA ours AUTHORIZATION app;
        CREATE SCHEMA blue AUTHORIZATION app; CREATE SCHEMA green AUTHORIZATION app;
        CREATE DOMAIN ours.cost AS numeric(12, 0); CREATE DOMAIN ours.fee AS numeric(12, 0);
        CREATE DOMAIN blue.price AS numeric(12, 0); CREATE DOMAIN green.price AS numeric(12, 2);
        CREATE DOMAIN mine.spare AS numeric(12, 2);
        CREATE FUNCTION ours.charged() RETURNS numeric LANGUAGE plpgsql SET search_path = mine, ours
          AS 'DECLARE total %s := 10.35; BEGIN RETURN total; END'
        """
            .formatted(type));
    String sql = "SELECT ours.charged() || ' ' || pg_backend_pid()";
    Eventually.expect(
        "two sessions on one backend", () -> askOnce("app", sql).equals(askOnce("app", sql)));
    fronted.direct(change);
    assertEquals("10.35", askOnce("app", "SELECT ours.charged()" + ELSEWHERE));
  }

  @Test
  void aSettingStaysWithItsSessionWhenAComputedFieldMakesIt() throws Exception {
    fronted.direct(
        """
        CREATE FUNCTION enter(item) RETURNS text RETURN set_config('app.field', 'mine', false);
        CREATE FUNCTION field(r item, name text, OUT value text) LANGUAGE plpgsql
          AS $$BEGIN EXECUTE format('SELECT ($1).%I', name) INTO value USING r; END$$
        """);
    String read = "SELECT current_setting('app.field', true) IS DISTINCT FROM 'mine'" + ELSEWHERE;
    Eventually.expect(
        "two sessions on one backend",
        () -> {
          String sql = "SELECT field(item, 'id') || pg_backend_pid() FROM item WHERE id = 1";
          return askOnce("app", sql).equals(askOnce("app", sql));
        });
    try (RawClient client = connect("app")) {
      assertEquals("mine", ask(client, "SELECT field(item, 'enter') FROM item WHERE id = 1"));
      assertEquals("t", askOnce("app", read));
      assertEquals("f", ask(client, read));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"alias('app.who')", "named()"})
  void aSessionGetsNoValueThatWasFoldedForAnother(String call) throws Exception {
    fronted.direct(
        """
        CREATE OR REPLACE FUNCTION alias(text) RETURNS text IMMUTABLE LANGUAGE internal AS 'show_config_by_name';
        CREATE OR REPLACE FUNCTION named() RETURNS text IMMUTABLE LANGUAGE sql
          AS 'SELECT application_name FROM pg_stat_get_activity(pg_backend_pid())'
        """);
    String sql = "SELECT %s FROM item WHERE id = 1 ORDER BY random()".formatted(call);
    try (RawClient ann = connect("app");
        RawClient bob = connect("app")) {
      ann.run("SET app.who = ann; SET application_name = ann");
      bob.run("SET app.who = bob; SET application_name = bob");
      prepare(ann, sql);
      prepare(bob, sql);
      for (int i = 0; i < 5; i++) {
        assertEquals("ann bob", runPrepared(ann) + " " + runPrepared(bob));
      }
    }
  }

  @Test
  void aMigrationTakesNoConnectionFromItsOwnSession() throws Exception {
    try (RawClient client = connect("app")) {
      client.run("SELECT priced()");
      String id = ask(client, "INSERT INTO item DEFAULT VALUES RETURNING id");
      fronted.direct("CREATE TABLE unrelated ()");
      assertEquals(id, ask(client, "SELECT lastval()"));
    }
  }

  @Test
  void aRoutineIsCompiledUnderItsOwnSessionsSettings() throws Exception {
    String sql = "SELECT pick('of variable')";
    for (int i = 0; i < 2; i++) {
      try (RawClient lenient = connect("tidemark")) {
        lenient.run("SET plpgsql.variable_conflict = use_variable");
        assertEquals("of variable", ask(lenient, sql));
      }
      assertEquals("42702", askOnce("tidemark", sql));
    }
  }

  @Test
  void aNewSessionHasNoRightsThatItsRoleHasLost() throws Exception {
    fronted.direct("CREATE ROLE team IN ROLE staff; CREATE ROLE ann LOGIN IN ROLE team");
    String sql = "SELECT margin(1), random()";
    try (RawClient before = connect("ann")) {
      prepare(before, sql);
      for (int i = 0; i < 3; i++) {
        askOnce("ann", "SELECT 1" + ELSEWHERE);
        assertTrue(runPrepared(before).startsWith("42"));
      }
      assertEquals("900", ask(before, "SELECT top_pay()"));
    }
    fronted.direct("REVOKE staff FROM team");
    Eventually.expect(
        "the revocation",
        () -> {
          try (RawClient after = connect("ann")) {
            prepare(after, sql);
            return runPrepared(after).equals("42501")
                && ask(after, "SELECT top_pay()").equals("42501");
          }
        });
  }

  @Test
  void aRoleOutlastsTheRestoringOfAnotherUser() throws Exception {
    fronted.direct("CREATE ROLE boss LOGIN SUPERUSER; ALTER ROLE boss SET role = visitor");
    try (RawClient client = connect("boss")) {
      client.run("SET SESSION AUTHORIZATION web; SET ROLE visitor");
      askOnce("boss", "SELECT 1" + ELSEWHERE);
      assertEquals("webvisitor", ask(client, "SELECT session_user || current_user" + ELSEWHERE));
    }
  }

  @Test
  void aSettingThatOnlyTheLoginMaySetMovesThoughItStartsInAnotherRole() throws Exception {
    fronted.direct(
        """
        CREATE ROLE deploy LOGIN IN ROLE visitor; ALTER ROLE deploy SET role = visitor;
        GRANT SET ON PARAMETER session_replication_role TO deploy
        """);
    String read = "SELECT current_user || ' ' || current_setting('session_replication_role')";
    try (RawClient client = connect("deploy")) {
      client.run("SET ROLE NONE; SET session_replication_role = replica");
      assertEquals("visitor origin", askOnce("deploy", read + ELSEWHERE));
      assertEquals("deploy replica", ask(client, read + ELSEWHERE));
      client.run("RESET ROLE");
      assertEquals("visitor origin", askOnce("deploy", read + ELSEWHERE));
      assertEquals("visitor replica", ask(client, read + ELSEWHERE));
    }
  }

  @Test
  void aRoleThatMayNotListRolesCanBeTaken() throws Exception {
    fronted.direct(
        """
        CREATE ROLE "A tenant"; CREATE ROLE lodger LOGIN IN ROLE "A tenant";
        GRANT SELECT ON pg_roles TO app; REVOKE SELECT ON pg_roles FROM PUBLIC
        """);
    try (RawClient client = connect("lodger")) {
      assertEquals("", ask(client, "SET ROLE \"A tenant\""));
      assertEquals("lodger", askOnce("lodger", "SELECT current_user" + ELSEWHERE));
      assertEquals("A tenant", ask(client, "SELECT current_user" + ELSEWHERE));
    } finally {
      fronted.direct("GRANT SELECT ON pg_roles TO PUBLIC");
    }
  }

  @Test
  void aSettingOfAnyNameStaysWithItsSession() throws Exception {
    String read = "SELECT coalesce(current_setting('transaction.who', true), 'none')" + ELSEWHERE;
    try (RawClient client = connect("app")) {
      client.run("BEGIN; INSERT INTO item DEFAULT VALUES; SET transaction.who = 'al'; COMMIT");
      assertEquals("none", askOnce("app", read));
      assertEquals("al", ask(client, read));
    }
  }

  @Test
  void aRoleThatMayNotCallSetConfigOrVersionHasItsSettings() throws Exception {
    String routines = "EXECUTE ON FUNCTION set_config, version, current_database";
    fronted.direct(
        "CREATE ROLE reader LOGIN; GRANT %s TO app; REVOKE %<s FROM PUBLIC".formatted(routines));
    try (RawClient client = connect("reader")) {
      client.run(
          "SET search_path = \"$user\", \"A, b\", public; SET work_mem = '7MB'; SET app.k = 'it''s\\'");
      askOnce("reader", "SELECT 1" + ELSEWHERE);
      String all = "SELECT current_setting(unnest('{search_path,work_mem,app.k}'::text[]))";
      assertEquals("\"$user\", \"A, b\", public 7MB it's\\", ask(client, all + ELSEWHERE));
    } finally {
      fronted.direct("GRANT " + routines + " TO PUBLIC");
    }
  }

  /** In a database of its own, since every statement there may run any operator's routine. */
  @Test
  void noStatementOfThePoolsDependsOnTheSearchPath() throws Exception {
    fronted.direct("CREATE DATABASE decoyed");
    try (RawClient owner =
        new RawClient(fronted.server().port(), "tidemark", "database", "decoyed")) {
      assertEquals("", ask(owner, DECOYS));
      owner.run("ALTER DATABASE decoyed SET search_path = decoys, pg_catalog");
    }
    try (RawClient client = connect("web", "database", "decoyed")) {
      for (String sql :
          List.of(
              "SET work_mem = '7MB'; SET app.k = 'é'; SET ROLE staff",
              "LISTEN news",
              "UNLISTEN news",
              "SELECT pg_catalog.set_config('search_path', 'decoys,pg_catalog', false)")) {
        assertEquals(
            "",
            client.run(sql).stream()
                .filter(line -> line.startsWith("E "))
                .collect(Collectors.joining()));
      }
      try (RawClient other = connect("web", "database", "decoyed")) {
        assertEquals("4MB", ask(other, "SELECT pg_catalog.current_setting('work_mem')"));
      }
      assertEquals("7MB", ask(client, "SELECT pg_catalog.current_setting('work_mem')"));
    }
  }
}
