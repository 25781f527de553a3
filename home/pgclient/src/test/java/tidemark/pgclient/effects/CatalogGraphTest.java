package tidemark.pgclient.effects;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.postgres.catalog.NamePatterns;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.KnownBug;
import tidemark.testkit.Postgres;

/** What the catalog of each version of PostgreSQL shows a statement to do. */
@ParameterizedClass
@MethodSource("tidemark.testkit.Postgres#versions")
record CatalogGraphTest(Path programs) {
  private static final String SCHEMA =
      """
      SET search_path = public;
      CREATE TABLE plain (id serial PRIMARY KEY, n int CHECK (n > 0), at timestamptz DEFAULT now());
      CREATE TABLE counted (id int GENERATED ALWAYS AS IDENTITY);
      CREATE TABLE log (what text);
      CREATE TABLE parent (id int PRIMARY KEY);
      CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE);
      CREATE TABLE team (id int PRIMARY KEY, n int, m int, b bool, "where" int);
      CREATE TABLE coded (n int, code int GENERATED ALWAYS AS (n) STORED UNIQUE);
      CREATE TABLE renumbered (id int PRIMARY KEY, at timestamptz);
      CREATE TABLE player (team int REFERENCES team ON UPDATE CASCADE,
        code int REFERENCES coded (code) ON UPDATE SET NULL, number int REFERENCES renumbered ON UPDATE CASCADE);
      CREATE TABLE split (id int) PARTITION BY HASH (id);
      CREATE TABLE split_0 PARTITION OF split FOR VALUES WITH (MODULUS 1, REMAINDER 0);
      CREATE TABLE stamped (at timestamptz);
      CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$
        DECLARE comment text; BEGIN comment := 'x'; NEW.at := now();
        SELECT what INTO comment FROM log FOR UPDATE; RETURN NEW; END $$;
      CREATE TRIGGER stamp BEFORE UPDATE ON stamped FOR EACH ROW EXECUTE FUNCTION stamp();
      CREATE TRIGGER stamp BEFORE UPDATE ON renumbered FOR EACH ROW EXECUTE FUNCTION stamp();
      CREATE TABLE visit (tenant text);
      CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN IF true THEN SET app.région = 'x'; END IF; INSERT INTO log VALUES ('in'); RETURN NEW; END $$;
      CREATE TRIGGER enter AFTER INSERT ON visit FOR EACH ROW EXECUTE FUNCTION enter();
      CREATE VIEW moving AS SELECT set_config('App.View', 'a', false);
      CREATE VIEW leader AS SELECT pg_try_advisory_lock(1);
      CREATE VIEW claimed AS SELECT * FROM log FOR SHARE;
      CREATE VIEW ringing AS SELECT pg_notify('a', 'b')::text;
      CREATE VIEW mode AS SELECT setting FROM pg_settings;
      CREATE FUNCTION humble() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL ROLE a; END';
      CREATE VIEW simple AS SELECT * FROM plain;
      CREATE TABLE defaulted (t text DEFAULT set_config('app.default', 'a', false));
      CREATE TABLE guarded (t text);
      CREATE POLICY guard ON guarded USING (set_config('app.policy', t, false) = '');
      CREATE TABLE ruled (t text);
      CREATE RULE also AS ON INSERT TO ruled DO ALSO DELETE FROM log;
      CREATE SCHEMA billing;
      CREATE FUNCTION billing.reverse(int) RETURNS int LANGUAGE sql
        BEGIN ATOMIC DELETE FROM public.log; SELECT 1; END;
      CREATE FUNCTION put(text) RETURNS text STABLE LANGUAGE sql AS $$SELECT set_config($1, '', false)$$;
      CREATE FUNCTION tenant() RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT current_setting('a.b')$$;
      CREATE FUNCTION is_admin() RETURNS bool IMMUTABLE RETURN pg_has_role('tidemark', 'USAGE');
      CREATE FUNCTION alias(text) RETURNS text IMMUTABLE LANGUAGE internal AS 'show_config_by_name';
      CREATE FUNCTION careful() RETURNS void LANGUAGE plpgsql AS 'BEGIN EXCEPTION WHEN OTHERS THEN END';
      CREATE FUNCTION patient() RETURNS int SET lock_timeout = 0 RETURN 1;
      CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
      CREATE FUNCTION run(text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE $1; END$$;
      CREATE FUNCTION note(text) RETURNS void LANGUAGE plpgsql
        AS $$BEGIN EXECUTE format('INSERT INTO log VALUES (%L)', $1) || ' RETURNING 1'; END$$;
      CREATE FUNCTION step(text, int) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.sum', $1, false)$$;
      CREATE AGGREGATE total(int) (SFUNC = step, STYPE = text);
      CREATE AGGREGATE switched(text, bool) (SFUNC = pg_catalog.set_config, STYPE = text, INITCOND = 'a.b');
      CREATE TABLE set (v int);
      CREATE FUNCTION by_cursor() RETURNS void LANGUAGE plpgsql
        AS 'DECLARE c refcursor; BEGIN OPEN c FOR UPDATE log SET what = NULL RETURNING 1; END';
      CREATE FUNCTION logged() RETURNS int LANGUAGE sql AS 'INSERT INTO public.log VALUES (1) RETURNING 1';
      CREATE TABLE shelf (id int PRIMARY KEY);
      CREATE TABLE book (shelf int DEFAULT logged() REFERENCES shelf ON DELETE SET DEFAULT);
      CREATE FUNCTION by_flag(t bool) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.flag', '', t)$$;
      CREATE FUNCTION by_block(text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('DO %L', $1); END$$;
      CREATE FUNCTION padded(text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT %10s', $1); END$$;
      CREATE FUNCTION in_string(text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT ''a%I'' ', $1); END$$;
      CREATE FUNCTION suffixed(text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT %I_all()', $1); END$$;
      CREATE FUNCTION by_word(function text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE function; END';
      CREATE FUNCTION by_prepared() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE 'EXECUTE p'; END$$;
      CREATE FUNCTION swapped(a text) RETURNS void LANGUAGE plpgsql
        AS 'DECLARE b text; BEGIN SELECT what, what INTO b, a FROM log; EXECUTE a; END';
      CREATE FUNCTION optional(text, text DEFAULT 'SET a.b = 1') RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE $2; END';
      CREATE FUNCTION billing.vouched(a text) RETURNS void LANGUAGE plpgsql
        AS $$BEGIN EXECUTE 'DELETE FROM ' || a; PERFORM run(a); END$$;
      CREATE FUNCTION billing.vouched_twin(int) RETURNS int RETURN 1;
      CREATE FUNCTION vouched_twin(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; END';
      CREATE LANGUAGE foreign_tongue HANDLER pg_catalog.plpgsql_call_handler;
      CREATE FUNCTION interpreted() RETURNS int IMMUTABLE LANGUAGE foreign_tongue AS 'return 1';
      CREATE TABLE account (id int);
      CREATE TABLE billing.account (id int);
      CREATE FUNCTION of_one() RETURNS void LANGUAGE plpgsql
        AS 'DECLARE a log%ROWTYPE; b billing.account; c billing.account.id%TYPE; BEGIN END';
      CREATE FUNCTION of_row() RETURNS void LANGUAGE plpgsql AS 'DECLARE a account%ROWTYPE; BEGIN END';
      CREATE FUNCTION of_column() RETURNS void LANGUAGE plpgsql
        AS 'BEGIN DECLARE n int := 1; a CONSTANT account.id%TYPE := 1; BEGIN END; END';
      CREATE TYPE mood AS ENUM ('a');
      CREATE TYPE billing.mood AS ENUM ('b');
      CREATE FUNCTION of_enum() RETURNS void LANGUAGE plpgsql AS 'DECLARE c CURSOR (m mood) FOR SELECT m; BEGIN END';
      """;

  /** Another extension stands in for {@code postgis_topology}, under its name. */
  private static final String TOPOLOGY =
      """
            CREATE EXTENSION tcn; CREATE TYPE topogeometry AS (id int);
            CREATE FUNCTION geometry(topogeometry, OUT g point) LANGUAGE plpgsql
              AS $$BEGIN EXECUTE 'SELECT g FROM node WHERE id = ' || $1.id INTO g; END$$;
            CREATE CAST (topogeometry AS point) WITH FUNCTION geometry AS IMPLICIT;
            ALTER EXTENSION tcn ADD FUNCTION geometry;
            UPDATE pg_extension SET extname = 'postgis_topology' WHERE extname = 'tcn'
            """;

  /** These bear only on what may be reused. */
  private static final Set<Effect> UNSHOWN =
      Set.of(
          Effect.READS_STATE,
          Effect.READS_UNREAD_STATE,
          Effect.NEEDS_OWN_TRANSACTION,
          Effect.RUNS_ROUTINES,
          Effect.RESETS,
          Effect.OPENS_CURSOR,
          Effect.CHANGES_SYNTAX,
          Effect.CHANGES_MEANINGS);

  private static Postgres server;
  private static Link admin;
  private static GraphKeeper graphKeeper;

  @BeforeParameterizedClassInvocation
  static void start(Path programs) throws IOException, SQLException {
    server = Postgres.startLogical(programs);
    PostgresUrl url =
        PostgresUrl.parse(
            "postgresql://tidemark@127.0.0.1:" + server.port() + "/postgres", _ -> null);
    admin = Link.open(url);
    for (String sql : SCHEMA.split("(?<=;)\n(?=CREATE)", -1)) {
      admin.execute(sql);
    }
    admin.execute("SELECT pg_create_logical_replication_slot('held', 'pgoutput')");
    graphKeeper = new GraphKeeper(url, new NamePatterns(List.of("billing.vouched*")));
  }

  @AfterParameterizedClassInvocation
  static void stop() throws IOException {
    graphKeeper.close();
    admin.close();
    server.close();
  }

  private static String consequencesOf(String sql) throws SQLException {
    Code code = Statement.of(FramedMessage.fromText(sql), true, true).code();
    Consequences consequences = graphKeeper.look().graph().consequencesOf(code);
    if (consequences.has(Effect.HIDES_STATE) || consequences.has(Effect.RUNS_UNREAD_CODE)) {
      return consequences.has(Effect.HIDES_STATE) ? "pins" : "unread";
    }
    Set<String> all = new TreeSet<>(consequences.written);
    all.addAll(consequences.settings());
    consequences.localSettings().forEach(name -> all.add("local:" + name));
    consequences.effects.stream()
        .filter(effect -> !UNSHOWN.contains(effect))
        .forEach(effect -> all.add(effect.name().toLowerCase(Locale.ROOT)));
    return String.join(" ", all);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT twice(n), random(), now() FROM simple | ``
          SELECT 1 FROM plain FOR KEY SHARE | locks
          TABLE claimed | locks
          LOCK plain | locks
          SELECT pg_advisory_xact_lock(1) | locks
          TABLE ringing | acts
          NOTIFY a | acts
          SELECT lo_creat(-1) | acts
          SELECT pg_switch_wal() | acts holds
          SELECT set_config('role', 'a', true) | sets_locally
          SELECT humble() | sets_locally
          BEGIN; UPDATE ONLY public."plain" SET n = 1_0; COMMIT | plain
          UPDATE plain SET id = DEFAULT | advances_sequences plain
          INSERT INTO counted DEFAULT VALUES | advances_sequences counted
          INSERT INTO parent VALUES (1) | parent
          INSERT INTO parent VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2 | parent
          INSERT INTO team VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2 | player team writes_indirectly
          INSERT INTO team VALUES (1) ON CONFLICT (id) DO UPDATE SET n = team.id | team
          UPDATE team t SET n = greatest(1, id), (m) = ROW(id) WHERE id = 1 RETURNING n, id | team
          UPDATE team SET n = (n IS DISTINCT FROM 1)::int, "id" = 2 | player team writes_indirectly
          UPDATE team SET b = n IS DISTINCT FROM team.where, (m, id) = (1, 2) | player team writes_indirectly
          UPDATE shelf SET id = 2 | shelf
          UPDATE coded SET n = 1 | coded player writes_indirectly
          UPDATE renumbered SET at = NULL | locks player renumbered writes_indirectly
          WITH d AS (DELETE FROM parent) SELECT 1 | child parent writes_indirectly
          COPY split_0 FROM STDIN | split
          COPY split TO STDOUT | ``
          UPDATE stamped SET at = NULL | locks stamped writes_indirectly
          SELECT * FROM visit | ``
          INSERT INTO visit VALUES ('a') | app.région log visit writes_indirectly
          UPDATE simple SET n = 1 | plain writes_indirectly
          TABLE moving | app.view
          SELECT 1 FROM log, leader | holds
          INSERT INTO defaulted DEFAULT VALUES | app.default defaulted
          SELECT * FROM guarded | app.policy
          INSERT INTO ruled VALUES ('') | fires_rule log ruled writes_indirectly
          SELECT billing.reverse(2) | log writes_indirectly
          SELECT total(1) | app.sum
          SELECT tenant() | folds_state
          SELECT is_admin() | folds_state
          SELECT alias('a.b') | folds_state
          SELECT careful() | notices_timeout
          SELECT patient() | notices_timeout
          SELECT note('x') | log writes_indirectly
          SET LOCAL "App".user_id = 1; SET LOCAL statement_timeout = 5 | local:app.user_id sets_locally
          SELECT set_config('timezone', 'UTC', false) | changes_settings
          UPDATE pg_settings SET setting = '1' | advances_sequences changes_settings fires_rule writes_anything
          DO $$ BEGIN RESET app.x; END $$ | advances_sequences app.x changes_settings holds writes_anything
          SELECT lastval() | recalls_sequences
          SELECT put('a.b') | pins
          SELECT setseed(0.5) | pins
          SET seed = 0.5 | pins
          SELECT run('SELECT 1') | unread
          SELECT query_to_xml('SELECT 1', true, true, '') | unread
          UPDATE set SET v = 1 | set
          UPDATE ONLY (public.set) AS s SET v = 1 | set
          SELECT by_cursor() | locks log writes_indirectly
          DELETE FROM shelf | book log shelf writes_indirectly
          MERGE INTO log l USING set ON true WHEN MATCHED THEN UPDATE SET what = '' | log
          SELECT s.update FROM log s | ``
          SET transaction.user_id = 1; SET constraints.a TO 1; RESET local.b | constraints.a local.b transaction.user_id
          SET TRANSACTION READ ONLY; SET CONSTRAINTS ALL DEFERRED | ``
          SET TRANSACTION SNAPSHOT '1-1' | sets_locally
          SET LOCAL SESSION AUTHORIZATION a; SET LOCAL TIME ZONE 'UTC' | sets_locally
          SET SESSION AUTHORIZATION DEFAULT | changes_settings
          SET something unheard of | unread
          SELECT by_flag(false) | app.flag
          SELECT switched('a', false) | pins
          SELECT set_config('app.long'::char, '', false) | pins
          SELECT by_block('') | unread
          SELECT padded('') | unread
          SELECT in_string('') | unread
          SELECT suffixed('') | unread
          SELECT by_word('') | unread
          SELECT by_prepared() | unread
          UPDATE\013log SET what = '' | unread
          DO U&'BEGIN END' | unread
          SELECT of_one() | fixes_types
          SELECT of_row() | fixes_types fixes_types_by_path
          SELECT of_column() | fixes_types fixes_types_by_path
          SELECT of_enum() | fixes_types fixes_types_by_path
          SELECT U&"p\\0075t"('a.b') | unread
          """)
  void aStatementReachesWhatTheCatalogHasItRun(String sql, String consequences)
      throws SQLException {
    assertEquals(consequences, consequencesOf(sql));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '^',
      quoteCharacter = '`',
      textBlock =
          """
          void ^ BEGIN EXECUTE a; END ^ true
          void ^ BEGIN EXECUTE 'SET ' || a; END ^ true
          void ^ BEGIN a := a || ' LIMIT 1'; EXECUTE a; END ^ true
          void ^ BEGIN EXECUTE format('SELECT %I($1)', a) USING a; END ^ true
          setof int ^ BEGIN RETURN QUERY EXECUTE a; END ^ true
          void ^ BEGIN EXECUTE a INTO a; END ^ true
          void ^ BEGIN EXECUTE 'SELECT * FROM log ORDER BY ' || a; END ^ true
          void ^ BEGIN EXECUTE format('CREATE TABLE %s (a int)', a); END ^ true
          void ^ BEGIN EXECUTE format('SET app.%I = 1', a); END ^ true
          void ^ BEGIN PERFORM query_to_xml(a, true, true, ''); END ^ true
          void ^ BEGIN PERFORM interpreted(); END ^ true
          trigger ^ BEGIN EXECUTE TG_ARGV[0]; RETURN NEW; END ^ true
          trigger ^ BEGIN PERFORM run('DELETE FROM ' || TG_ARGV[0]); RETURN NEW; END ^ true
          trigger ^ BEGIN PERFORM billing.vouched(''); PERFORM run(NEW.what); RETURN NEW; END ^ true
          trigger ^ BEGIN PERFORM vouched_twin(''); RETURN NEW; END ^ true
          trigger ^ BEGIN PERFORM billing.vouched(NEW.what); RETURN NEW; END ^ false
          void ^ BEGIN EXECUTE format('UPDATE log SET %I = %L', a, a); END ^ false
          void ^ BEGIN EXECUTE 'SELECT 1 FROM log WHERE what = ' || quote_literal(a); END ^ false
          void ^ BEGIN PERFORM set_config(a, '', true); END ^ false
          trigger ^ BEGIN EXECUTE format('SELECT %L AS %s, 1 AS %s', 1, TG_TABLE_SCHEMA, quote_ident(NEW.what)); RETURN NEW; END ^ false
          trigger ^ BEGIN EXECUTE 'SELECT 1 AS ' || TG_RELID::regclass; RETURN NEW; END ^ false
          trigger ^ BEGIN EXECUTE format('SELECT 1 %% 2 AS %s', TG_RELID::regclass::text); RETURN NEW; END ^ false
          trigger ^ BEGIN EXECUTE format('SELECT %2$s', TG_TABLE_NAME, NEW.what); RETURN NEW; END ^ true
          trigger ^ BEGIN EXECUTE format('SELECT %I, %s', TG_TABLE_NAME, NEW.what); RETURN NEW; END ^ true
          """)
  void allUnreadCodeMayKeepStateUnlessItIsVouchedFor(String type, String body, boolean keeps)
      throws SQLException {
    admin.execute(
        "CREATE FUNCTION probe(%s) RETURNS %s LANGUAGE plpgsql AS $$%s$$"
            .formatted(type.equals("trigger") ? "" : "a text", type, body));
    boolean isTrigger = type.equals("trigger");
    try {
      if (isTrigger) {
        admin.execute("CREATE TRIGGER probe AFTER INSERT ON log EXECUTE FUNCTION probe()");
      }
      String sql = isTrigger ? "SELECT logged()" : "SELECT probe()";
      Consequences consequences =
          graphKeeper.look().graph().consequencesOf(Statement.of(sql, true, true).code());
      assertEquals(keeps, consequences.mayHideState());
    } finally {
      admin.execute("DROP FUNCTION probe CASCADE");
    }
  }

  @Test
  void theCastOfATopologyPinsNoSession() throws SQLException {
    assertFalse(pinsAnInsert(TOPOLOGY));
  }

  @Test
  void theCastOfATopologyRunsOnNoStandby() throws SQLException {
    Portability portability =
        besideTopology(
            """
        CREATE FUNCTION given() RETURNS topogeometry[] RETURN '{(1)}'::topogeometry[];
        CREATE FUNCTION declared() RETURNS point LANGUAGE plpgsql
          AS $$DECLARE t TopoGeometry = '(1)'; BEGIN RETURN t; END$$;
        CREATE VIEW viewed AS SELECT declared()
        """);
    for (String value :
        List.of(
            "geometry(NULL)",
            "'(1)'::topogeometry::point",
            "('{(1)}'::_topogeometry)[1]::point",
            "(given())[1]::point",
            "declared()",
            "(TABLE viewed)")) {
      assertThrows(SqlException.class, () -> portability.of("SELECT " + value), value);
    }
  }

  @Test
  void aQueryThatCannotReachItDoes() throws SQLException {
    assertDoesNotThrow(besideTopology("")::requireOfUse);
  }

  @Test
  void aColumnOfItsTypeReachesIt() throws SQLException {
    Portability portability = besideTopology("CREATE TABLE plot (shape topogeometry)");
    assertThrows(SqlException.class, () -> portability.of("SELECT shape::point FROM plot"));
  }

  @KnownBug(failsWith = "uses geometry")
  void aColumnOfATopologyKeepsNoOtherQueryOffTheStandby() throws SQLException {
    assertDoesNotThrow(besideTopology("CREATE TABLE plot (shape topogeometry)")::requireOfUse);
  }

  private static Portability besideTopology(String more) throws SQLException {
    try (Link link = Link.open(newDatabase())) {
      link.execute("SET search_path = public;" + TOPOLOGY + ";" + more);
      return PortabilityReader.read(link, /* areFilesCompared= */ false);
    }
  }

  @KnownBug(failsWith = "expected: <false> but was: <true>")
  void aTriggerThatIsOnlyGivenATablesNamePinsNoSession() throws SQLException {
    assertFalse(
        pinsAnInsert(
            """
            CREATE TABLE log (); CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql
              AS $$BEGIN EXECUTE 'INSERT INTO ' || TG_ARGV[0] || ' DEFAULT VALUES'; RETURN NULL; END$$;
            CREATE TRIGGER audit AFTER INSERT ON t EXECUTE FUNCTION audit('log')
            """));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | RESET ALL
          true  | EXECUTE 'reset all'
          true  | RESET "application_name"
          true  | SET LOCAL application_name TO DEFAULT
          true  | PERFORM set_config('application_name', $1, false)
          false | PERFORM set_config('application_name', 'job', false)
          false | RAISE 'cannot reset all counters'
          false | RESET work_mem
          """)
  void aRoutineThatMayResetTheApplicationsNameIsFound(boolean resets, String statement)
      throws SQLException {
    admin.execute(
        "CREATE PROCEDURE tidy(text) LANGUAGE plpgsql AS $$BEGIN %s; END$$".formatted(statement));
    try {
      assertEquals(resets, graphKeeper.look().graph().mayResetName());
    } finally {
      admin.execute("DROP PROCEDURE tidy");
    }
  }

  private static boolean pinsAnInsert(String schema) throws SQLException {
    PostgresUrl url = newDatabase();
    try (Link link = Link.open(url);
        GraphKeeper fresh = new GraphKeeper(url, new NamePatterns(List.of()))) {
      link.execute("SET search_path = public; CREATE TABLE t ();" + schema);
      Code insert = Statement.of("INSERT INTO t DEFAULT VALUES", true, true).code();
      return fresh.look().graph().consequencesOf(insert).mayHideState();
    }
  }

  @Test
  void aCompiledFunctionsMarkIsBelieved() throws SQLException {
    admin.execute(
        "CREATE FUNCTION tune(real) RETURNS real AS '$libdir/pg_trgm', 'set_limit' LANGUAGE c STABLE");
    try {
      assertEquals("", consequencesOf("SELECT tune(0.9)"));
    } finally {
      admin.execute("DROP FUNCTION tune");
    }
  }

  @Test
  void aRoutineThatIsVouchedForMayStillWriteAnywhere() throws SQLException {
    CatalogGraph graph = graphKeeper.look().graph();
    assertNull(
        graph.consequencesOf(Statement.of("SELECT vouched('')", true, true).code()).written());
    List<String> pinning =
        graph.pinningRoutines().stream().map(it -> it.schema() + "." + it.name()).toList();
    assertTrue(pinning.containsAll(List.of("public.run", "public.put", "public.vouched_twin")));
    assertTrue(pinning.stream().noneMatch(name -> name.matches("billing.*|public.note")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '^',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT run('DELETE FROM log') ^ false
          SELECT public.run('SET a' || '.b = 1'::text) ^ true
          SELECT run('SET a' || '.b = 1'), run(format('TRUNCATE %I', 'log')) ^ false
          SELECT run('DELETE FROM log'), run(what) FROM log ^ true
          SELECT run('SELECT run(what) FROM log') ^ true
          SELECT run('SELECT 1'); DO 'BEGIN PERFORM run (what) FROM log; END' ^ true
          SELECT run($1) ^ true
          SELECT query_to_xml('TABLE log', true, false, '') ^ false
          SELECT query_to_xml('SELECT run(what) FROM log', true, false, '') ^ true
          SELECT query_to_xml(what, true, false, '') FROM log ^ true
          SELECT by_word('DELETE FROM log') ^ false
          SELECT swapped('DELETE FROM log') ^ true
          SELECT optional('DELETE FROM log') ^ true
          """)
  void aCommandThatIsGivenToARoutineCountsForWhatItIs(String sql, boolean keeps)
      throws SQLException {
    CatalogGraph graph = graphKeeper.look().graph();
    Consequences consequences =
        graph.consequencesOf(Statement.of(sql, true, true).withGivenCommands(graph, null));
    assertEquals(keeps, consequences.has(Effect.KEEPS_UNREAD_STATE));
  }

  @Test
  void aBlockThatComputesItsCommandsMayKeepState() throws SQLException {
    String sql =
        "DO $$DECLARE r record; BEGIN FOR r IN TABLE log LOOP EXECUTE r.what; END LOOP; END$$";
    Consequences consequences =
        graphKeeper.look().graph().consequencesOf(Statement.of(sql, true, true).code());
    assertTrue(consequences.has(Effect.KEEPS_UNREAD_STATE));
  }

  @Test
  void aRoutineOfTheUsersMayBeNamedSetConfig() throws SQLException {
    admin.execute(
        "CREATE FUNCTION billing.set_config(text, text) RETURNS void LANGUAGE sql AS 'DELETE FROM public.set'");
    try {
      assertEquals("set writes_indirectly", consequencesOf("SELECT billing.set_config('a', 'b')"));
      assertEquals("set writes_indirectly", consequencesOf("SELECT set_config('a', 'b')"));
    } finally {
      admin.execute("DROP FUNCTION billing.set_config");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE visit",
        "TRUNCATE parent CASCADE",
        "ALTER TABLE visit ALTER tenant TYPE varchar",
        "SELECT 1 AS insert INTO visit",
        "UPDATE U&\"log\" UESCAPE '!' SET what = ''"
      })
  void whatHasNoKnownFormMayWriteAnywhereAndSetOffItsRelationsCode(String sql) throws SQLException {
    Consequences consequences =
        graphKeeper.look().graph().consequencesOf(Statement.of(sql, true, true).code());
    assertNull(consequences.written());
    assertTrue(consequences.has(Effect.CHANGES_SETTINGS) && consequences.has(Effect.HOLDS));
    assertTrue(consequences.settings().contains("app.région"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT twice(n), now(), lower('A') FROM pg_catalog.generate_series(1, 2), simple | false
          SELECT random() | true
          SELECT current_setting('transaction_read_only') | true
          SELECT txid_current_if_assigned() | true
          SELECT * FROM pg_locks | true
          TABLE mode | true
          SELECT tenant() | true
          """)
  void whatCouldTellThatItSharesATransactionNeedsItsOwn(String sql, boolean needs)
      throws SQLException {
    Consequences consequences =
        graphKeeper.look().graph().consequencesOf(Statement.of(sql, true, true).code());
    assertEquals(needs, consequences.has(Effect.NEEDS_OWN_TRANSACTION));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE TRIGGER added AFTER DELETE ON stamped EXECUTE FUNCTION enter() | DELETE FROM stamped | DROP TRIGGER added ON stamped
          CREATE VIEW fresh AS SELECT set_config('app.région', '', false) | TABLE fresh | DROP VIEW fresh
          ALTER TABLE counted ADD CHECK (set_config('app.région', '', false) = '') | DELETE FROM counted | ALTER TABLE counted DROP CONSTRAINT counted_check
          CREATE FUNCTION lower(int) RETURNS text RETURN set_config('app.région', '', false) | SELECT lower(1) | DROP FUNCTION lower(int)
          CREATE DOMAIN odd AS text CHECK (set_config('app.région', '', false) = '') | SELECT 1 | DROP DOMAIN odd
          """)
  void theVeryNextLookShowsAChange(String change, String sql, String undo) throws SQLException {
    assertFalse(consequencesOf(sql).contains("app.région"));
    admin.execute(change);
    assertTrue(consequencesOf(sql).contains("app.région"));
    admin.execute(undo);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE TRIGGER brief AFTER DELETE ON stamped EXECUTE FUNCTION enter() | DROP TRIGGER brief ON stamped
          CREATE VIEW brief AS SELECT set_config('app.brief', '', false) | DROP VIEW brief
          CREATE POLICY brief ON guarded USING (true) | DROP POLICY brief ON guarded
          CREATE RULE brief AS ON DELETE TO ruled DO ALSO NOTIFY brief | DROP RULE brief ON ruled
          ALTER TABLE log ALTER what SET DEFAULT '' | ALTER TABLE log ALTER what DROP DEFAULT
          ALTER TABLE log ADD CONSTRAINT brief CHECK (true) | ALTER TABLE log DROP CONSTRAINT brief
          CREATE FUNCTION brief() RETURNS int RETURN 1 | DROP FUNCTION brief
          ALTER POLICY guard ON guarded TO tidemark | ALTER POLICY guard ON guarded TO public
          """)
  void codeThatCameAndWentLeavesABlindSpot(String make, String undo) throws SQLException {
    long before = settledBlindSpots();
    admin.execute(make);
    admin.execute(undo);
    assertTrue(graphKeeper.look().blindSpots() > before);
  }

  @Test
  void otherChangesLeaveNoBlindSpot() throws SQLException {
    long before = settledBlindSpots();
    admin.execute("CREATE TEMP TABLE passing (id serial PRIMARY KEY); DROP TABLE passing");
    admin.execute("TRUNCATE log; ANALYZE log; ALTER TABLE parent ADD note int DEFAULT 0");
    assertEquals(before, graphKeeper.look().blindSpots());
  }

  /** It has no traces of the other tests. */
  private static PostgresUrl newDatabase() throws SQLException {
    admin.execute("DROP DATABASE IF EXISTS fresh WITH (FORCE)");
    admin.execute("CREATE DATABASE fresh");
    return PostgresUrl.parse(
        "postgresql://tidemark@127.0.0.1:" + server.port() + "/fresh", _ -> null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | CREATE FUNCTION pg_temp.f() @; DROP FUNCTION pg_temp.f
          false | CREATE FUNCTION public.f() @
          true | CREATE FUNCTION public.f() @; DROP FUNCTION public.f
          true | CREATE FUNCTION pg_catalog.f() @; DROP FUNCTION f
          true | CREATE TEMP TABLE t (); CREATE SCHEMA s; CREATE FUNCTION s.f() @; DROP SCHEMA s CASCADE
          true | CREATE FUNCTION public.f() @; CREATE OR REPLACE FUNCTION public.f() @
          true | CREATE FUNCTION public.f() @; ALTER FUNCTION public.f RENAME TO g
          true | CREATE SCHEMA s; CREATE FUNCTION s.f() @; ALTER FUNCTION s.f SET SCHEMA public
          true | ALTER FUNCTION public.known SET a.b = 1; ALTER FUNCTION public.known RESET ALL
          true | ALTER FUNCTION pi RENAME TO pie; ALTER FUNCTION pie RENAME TO pi
          """)
  void onlyATemporaryOrAnUntouchedNewRoutineLeavesNoBlindSpot(boolean isBlind, String statements)
      throws SQLException {
    PostgresUrl url = newDatabase();
    try (Link link = Link.open(url);
        GraphKeeper own = new GraphKeeper(url, NamePatterns.NONE)) {
      link.execute("CREATE FUNCTION public.known() RETURNS int RETURN 1");
      own.look();
      GraphKeeper.Look before = own.look();
      for (String sql : statements.replace("@", "RETURNS int RETURN 1").split(";", -1)) {
        link.execute(sql);
      }
      GraphKeeper.Look after = own.look();
      assertEquals(isBlind, after.blindSpots() != before.blindSpots());
      assertEquals(
          !isBlind,
          after.graph().agreesOn(TextScan.ofStatements("SELECT known()"), before.graph()));
      String call = statements.contains("pg_temp") ? "SELECT pg_temp.f()" : "SELECT f()";
      assertFalse(after.graph().agreesOn(TextScan.ofStatements(call), before.graph()));
    }
  }

  @Test
  void aLookNeedsNoRightToReadTheRolesAndStillMissesNoRename() throws SQLException {
    PostgresUrl url = newDatabase();
    String asGuest =
        "postgresql://lookout_guest:secret@127.0.0.1:%d/%s"
            .formatted(server.port(), url.database());
    try (Link link = Link.open(url);
        GraphKeeper own =
            new GraphKeeper(PostgresUrl.parse(asGuest, _ -> null), NamePatterns.NONE)) {
      link.execute("CREATE ROLE lookout_guest LOGIN PASSWORD 'secret'");
      link.execute("CREATE ROLE lookout_old");
      link.execute("REVOKE SELECT ON pg_roles FROM PUBLIC");
      long before = own.look().roleNames();
      link.execute("ALTER ROLE lookout_old RENAME TO lookout_new");
      assertNotEquals(before, own.look().roleNames());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE FUNCTION public.known() RETURNS int RETURN 2",
        "DROP VIEW public.old"
      })
  void theTracesOfAnEarlierMigrationMakeNoTemporaryRoutineSuspect(String migration)
      throws Exception {
    PostgresUrl url = newDatabase();
    try (Link link = Link.open(url);
        GraphKeeper own = new GraphKeeper(url, NamePatterns.NONE)) {
      link.execute("CREATE FUNCTION public.known() RETURNS int RETURN 1");
      link.execute("CREATE VIEW public.old AS SELECT 1");
      link.execute("CHECKPOINT");
      String position = own.look().position();
      link.execute(migration);
      own.look();
      admin.execute("SELECT pg_replication_slot_advance('held', '%s')".formatted(position));
      // It counts them when the horizon has moved, and again when its process can know that.
      for (int count = 0; count < 2; count++) {
        Thread.sleep(1_100);
        own.look();
        link.execute("SELECT pg_current_xact_id()");
      }
      GraphKeeper.Look before = own.look();
      link.execute("CREATE FUNCTION pg_temp.f() RETURNS int RETURN 1; DROP FUNCTION pg_temp.f");
      assertEquals(before.blindSpots(), own.look().blindSpots());
      link.execute("CREATE FUNCTION public.f() RETURNS int RETURN 1; DROP FUNCTION public.f");
      assertTrue(own.look().blindSpots() > before.blindSpots());
    }
  }

  /** A process only learns that the horizon has moved once another transaction has ended. */
  @Test
  void aTraceThatIsErasedLateHidesNoOther() throws Exception {
    PostgresUrl url = newDatabase();
    String comeAndGo = "CREATE FUNCTION public.f() RETURNS int RETURN 1; DROP FUNCTION public.f";
    String advance = "SELECT pg_replication_slot_advance('held', pg_current_wal_lsn())";
    try (Link link = Link.open(url);
        GraphKeeper own = new GraphKeeper(url, NamePatterns.NONE)) {
      own.look();
      link.execute(comeAndGo);
      own.look();
      for (int i = 0; i < 3; i++) {
        admin.execute("CHECKPOINT");
        admin.execute(advance);
      }
      Thread.sleep(1_100);
      own.look();
      link.execute("SELECT pg_current_xact_id()");
      long before = own.look().blindSpots();
      link.execute(comeAndGo);
      assertTrue(own.look().blindSpots() > before);
    }
  }

  @Test
  void aKnownDefaultGoesUnremarkedAndHidesNoOther() throws SQLException {
    PostgresUrl url = newDatabase();
    try (Link link = Link.open(url);
        GraphKeeper own = new GraphKeeper(url, NamePatterns.NONE)) {
      link.execute("CREATE TABLE public.t (a int DEFAULT 1 CHECK (a > 0), b int DEFAULT 2, c int)");
      own.look();
      long before = own.look().blindSpots();
      for (String change : List.of("DROP a", "ADD d int")) {
        link.execute("ALTER TABLE public.t " + change);
        assertEquals(before, own.look().blindSpots(), change);
      }
      link.execute("ALTER TABLE public.t ALTER c SET DEFAULT 3");
      link.execute("ALTER TABLE public.t DROP b, ALTER c DROP DEFAULT");
      assertTrue(own.look().blindSpots() > before);
    }
  }

  /** Once the traces of earlier tests no longer count. */
  private static long settledBlindSpots() throws SQLException {
    for (int i = 0; i < 4; i++) {
      admin.execute("ANALYZE stamped; TRUNCATE stamped");
      graphKeeper.look();
    }
    return graphKeeper.look().blindSpots();
  }

  @Test
  void aLookWaitsForNoLockAndReadsTheGraphOnlyWhenItHasChanged() throws SQLException {
    CatalogGraph graph = graphKeeper.look().graph();
    admin.execute("ANALYZE plain; CREATE TEMP TABLE scratch (id serial PRIMARY KEY)");
    assertSame(graph, graphKeeper.look().graph());
    admin.execute("CREATE TABLE more (id int)");
    admin.execute("BEGIN; LOCK plain, moving, guarded, defaulted");
    assertNotSame(graph, graphKeeper.look().graph());
    admin.execute("COMMIT");
  }
}
