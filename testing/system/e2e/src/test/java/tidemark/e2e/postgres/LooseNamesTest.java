package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.footprint.SteadyFunctions;

/** No answer is kept in which a name may stand for more than a site has followed. */
@SharesCluster
class LooseNamesTest {
  private static final String SCHEMA =
      """
      CREATE TABLE customer (id int PRIMARY KEY, age int, nextval int);
      CREATE TABLE sale (id serial PRIMARY KEY, customer int);
      INSERT INTO customer VALUES (1, 30);
      CREATE SEQUENCE ticket;
      CREATE FUNCTION sales(customer) RETURNS bigint LANGUAGE sql STABLE
        AS 'SELECT count(*) FROM sale WHERE customer = $1.id';
      CREATE FUNCTION random(low float8, high float8) RETURNS float8 LANGUAGE sql
        AS 'SELECT low + (high - low) * random()';
      CREATE FUNCTION now(text) RETURNS text LANGUAGE sql AS 'SELECT $1';
      CREATE FUNCTION setval(text, text) RETURNS text LANGUAGE sql AS 'SELECT $1';
      CREATE FUNCTION pg_try_advisory_xact_lock(text) RETURNS bool LANGUAGE sql AS 'SELECT true';
      CREATE FUNCTION reverse(int) RETURNS int LANGUAGE sql AS 'SELECT -$1';
      CREATE FUNCTION next_of(s text) RETURNS bigint LANGUAGE sql
        AS 'SELECT s.nextval FROM customer';
      CREATE FUNCTION first_age() RETURNS int LANGUAGE plpgsql STABLE
        AS 'DECLARE r record; BEGIN SELECT age INTO r FROM customer; RETURN r.age; END';
      CREATE FUNCTION shown(anyelement) RETURNS text LANGUAGE sql AS 'SELECT $1::text';
      CREATE TABLE one (id int PRIMARY KEY);
      CREATE TABLE two (id int PRIMARY KEY);
      CREATE TABLE three (id int PRIMARY KEY);
      CREATE TABLE four (id int PRIMARY KEY);
      CREATE DOMAIN relation AS regclass;
      CREATE TABLE registry (id int PRIMARY KEY, plain regclass, many relation[], bare oid);
      INSERT INTO registry VALUES (1, 'one', '{two}', 'three'::regclass);
      CREATE FUNCTION named(oid) RETURNS regclass LANGUAGE sql AS 'SELECT $1';
      CREATE TABLE word (id int PRIMARY KEY, w text COLLATE "POSIX");
      INSERT INTO word VALUES (1, 'w');
      CREATE TYPE pair AS (a int, b int);
      CREATE TYPE side AS ENUM ('left');
      """;

  private static final int NAME_OID = 19;

  private static Fronted fronted;
  private static int marks;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 2, 8, SCHEMA);
    fronted.trustEveryone();
    try (RawClient admin = new RawClient(fronted.server().port(), "tidemark")) {
      admin.run("SET allow_in_place_tablespaces = on");
      admin.run("CREATE TABLESPACE attic LOCATION ''");
      admin.run(
          """
          CREATE OPERATOR CLASS own FOR TYPE int USING hash AS OPERATOR 1 =, FUNCTION 1 hashint4(int);
          CREATE UNLOGGED TABLE far (id int) TABLESPACE attic;
          CREATE INDEX ON far USING hash (id own)""");
    }
    fronted.awaitLocal(
        "SELECT count(*) FROM word, customer, sale, registry, one, two, three, four");
  }

  @AfterAll
  static void stop() throws IOException {
    if (fronted != null) {
      fronted.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT random()",
        "SELECT random(1.0::float8, 2)",
        "SELECT now()",
        "SELECT setval('ticket', 5)",
        "SELECT pg_try_advisory_xact_lock(1)",
        "SELECT s.nextval AS nextval FROM unnest(ARRAY['ticket']) s",
        "SELECT s.nextval FROM customer, unnest(ARRAY['ticket']) s",
        "SELECT public.nextval FROM unnest(ARRAY['ticket']) public",
        "SELECT ('ticket'::text).nextval FROM customer",
        "SELECT s.nextval FROM customer values, unnest(ARRAY['ticket']) s",
        "SELECT s.nextval FROM customer, unnest(ARRAY['ticket']) AS s (a)",
        "SELECT s.nextval FROM customer, ROWS FROM (unnest(ARRAY['ticket'])) s",
        "SELECT unnest.nextval FROM customer, unnest(ARRAY['ticket'])",
        "SELECT btrim.nextval FROM customer, trim('ticket')",
        "SELECT text.nextval FROM customer values, CAST('ticket' AS text)",
        "SELECT (s).t.nextval FROM customer, (SELECT 'ticket'::text AS t) s",
        "SELECT c.pg_column_size AS pg_column_size FROM customer c",
        "SELECT s.date FROM unnest(ARRAY['to' || 'day']) s",
        "SELECT E'\\vnow'::text",
        "SELECT r.to_json FROM registry r",
        "SELECT r.shown FROM registry r",
        "SELECT next_of('ticket')",
        "WITH pg_locks AS (SELECT 1 FROM pg_locks) SELECT count(*) > 0 FROM pg_locks",
        "SELECT (WITH pg_locks AS (SELECT 1) TABLE pg_locks), count(*) > 0 FROM pg_locks",
        "WITH a AS (TABLE pg_locks), pg_locks AS (SELECT 1) SELECT count(*) > 0 FROM a",
        "SELECT count(*) > 0 FROM (SELECT 1) loop, pg_description",
        "SELECT count(*) > 0 FROM (SELECT 1) values, pg_description",
        "SELECT count(*) > 0 FROM (SELECT 1) values, information_schema.routines"
      })
  void postgresRunsItEachTime(String sql) throws Exception {
    try (RawClient far = far()) {
      offerToKeep(far, sql);
      List<String> reply = far.run(sql);
      assertEquals(List.of(), reply.stream().filter(line -> line.startsWith("E ")).toList());
      assertEquals("postgres", far.parameters.get("tidemark.source"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          c.sales AS sales FROM customer c | INSERT INTO sale (customer) VALUES (1)
          c.id, c.sales FROM customer c ORDER BY sales | INSERT INTO sale (customer) VALUES (1)
          plain FROM registry | ALTER TABLE one RENAME TO first
          many FROM registry | ALTER TABLE two RENAME TO second
          named(bare) FROM registry | ALTER TABLE three RENAME TO third
          count(*), 'four'::relation FROM registry | ALTER TABLE four RENAME TO fourth
          typacl FROM pg_type WHERE typname = 'pair' | GRANT USAGE ON TYPE pair TO tidemark
          typacl FROM pg_type WHERE typname = 'side' | GRANT USAGE ON TYPE side TO tidemark
          attacl FROM pg_attribute WHERE attname = 'bare' | GRANT SELECT (bare) ON registry TO tidemark
          """)
  void noAnswerOutlivesAChange(String query, String change) throws Exception {
    String sql = "SELECT " + query;
    try (RawClient far = far();
        RawClient direct = new RawClient(fronted.server().port(), "app")) {
      List<String> before = direct.run(sql);
      offerToKeep(far, sql);
      direct.run(change);
      catchUp(far);
      assertNotEquals(before, direct.run(sql));
      assertEquals(direct.run(sql), far.run(sql));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          tablespace FROM pg_tables WHERE tablename = 'far' | ALTER TABLESPACE attic RENAME TO cellar
          indexdef FROM pg_indexes WHERE tablename = 'far' | ALTER OPERATOR CLASS own USING hash RENAME TO mine
          collowner FROM pg_collation WHERE collname = 'ucs_basic' | ALTER COLLATION ucs_basic OWNER TO app
          typowner FROM pg_type WHERE typname = 'point' | ALTER TYPE point OWNER TO app
          """)
  void noAnswerOutlivesAChangeThatOnlyASuperuserCanMake(String query, String change)
      throws Exception {
    String sql = "SELECT " + query;
    try (RawClient far = far();
        RawClient direct = new RawClient(fronted.server().port(), "app")) {
      List<String> before = direct.run(sql);
      offerToKeep(far, sql);
      fronted.direct(change);
      catchUp(far);
      assertNotEquals(before, direct.run(sql));
      assertEquals(direct.run(sql), far.run(sql));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT ceil(7) | CREATE FUNCTION ceil(int) RETURNS int LANGUAGE sql AS 'SELECT 0'
          SELECT md5('a') | REVOKE EXECUTE ON FUNCTION md5(text) FROM PUBLIC
          """)
  void noAnswerToAQueryOfNoTableOutlivesAChangeWhileTheLogIsStalled(String sql, String change)
      throws Exception {
    try (RawClient far = far();
        RawClient direct = new RawClient(fronted.server().port(), "app")) {
      catchUp(far);
      List<String> before = far.run(sql);
      fronted.gate().holdLog();
      fronted.direct(change);
      handToken(far);
      assertNotEquals(before, direct.run(sql));
      assertEquals(direct.run(sql), far.run(sql));
    } finally {
      fronted.cluster().fault("heal");
    }
  }

  @Test
  void aParseThatTimesOutAsItWaitsForTheLogIsNotAlsoConfirmed() throws Exception {
    try (RawClient far = far()) {
      catchUp(far);
      fronted.gate().holdLog();
      fronted.direct("UPDATE word SET w = w");
      handToken(far);
      far.run("SET statement_timeout = 1");
      List<String> reply =
          far.exchange(RawClient.parse("s", "SELECT id FROM word"), FramedMessage.SYNC);
      assertEquals(2, reply.size(), reply::toString);
    } finally {
      fronted.cluster().fault("heal");
    }
  }

  @Test
  void aParameterOfTypeNameHasACollationOfItsOwn() throws Exception {
    try (RawClient far = far();
        RawClient direct = new RawClient(fronted.server().port(), "app")) {
      for (String condition :
          List.of("w = $1", "w LIKE $1", "w IN ($1, 'b')", "strpos(w, $1) = 1")) {
        FramedMessage[] group = {
          FramedMessage.parse("", "SELECT id FROM word WHERE " + condition, List.of(NAME_OID)),
          RawClient.bind("", "", "w"),
          RawClient.execute("", 0),
          FramedMessage.SYNC
        };
        assertEquals(direct.exchange(group), far.exchange(group), condition);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT reverse(id), c.age, c.sales AS sales FROM customer c",
        "SELECT reverse(s.check_out), s.ts_made FROM (SELECT 1 check_out, 2 ts_made) s, unnest(ARRAY[1])",
        "SELECT reverse(id), c.age FROM customer c, unnest(ARRAY[1]) u",
        "SELECT reverse(id), customer.age FROM customer JOIN generate_series(1, 2) g ON g = id",
        "WITH s AS (SELECT reverse(id) AS time FROM customer) SELECT s.time FROM s",
        "SELECT reverse(v.time) FROM (VALUES (1)) AS v (time), customer",
        "SELECT first_age()",
        "SELECT reverse(id) AS pg_rank FROM customer ORDER BY pg_rank",
        "SELECT reverse(id), pg_s.pg_id FROM customer JOIN (SELECT 1 AS pg_id) pg_s ON id = pg_s.pg_id",
        "SELECT plain FROM registry",
        "SELECT x.total FROM (SELECT reverse(id) AS total FROM customer) x",
        "WITH a AS (TABLE sale), b AS NOT MATERIALIZED (TABLE a) SELECT reverse(1), (SELECT count(*) FROM b)",
        "WITH customer AS (TABLE customer) SELECT reverse(id) FROM customer",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT reverse(n) FROM r) TABLE r",
        "SELECT reverse(id), 'customer'::pg_catalog.regclass FROM public.customer"
      })
  void whatCanBeFollowedIsStillKept(String sql) throws Exception {
    fronted.awaitLocal(sql);
  }

  @Test
  void everyBuiltInFunctionThatAFieldCanCallIsKnown() throws Exception {
    String names =
        fronted.direct(
            """
            SELECT string_agg(DISTINCT proname, ' ') FROM pg_proc
            WHERE oid < 16384 AND provolatile <> 'i' AND pronargs > 0 AND pronargs - pronargdefaults < 2
              AND proargtypes[0] NOT IN ('internal'::regtype, 'cstring'::regtype)
            """);
    assertEquals(
        List.of(),
        Stream.of(names.split(" "))
            .filter(name -> !SteadyFunctions.NAMES.contains(name))
            .filter(name -> !SteadyFunctions.mayBeOtherOfOneArgument(name))
            .toList());
  }

  @Test
  void everyBuiltInFunctionThatTakesARowIsKnown() throws Exception {
    String names =
        fronted.direct(
            """
            SELECT string_agg(DISTINCT proname, ' ') FROM pg_proc
            WHERE oid < 16384 AND provolatile <> 'i' AND pronargs > 0 AND pronargs - pronargdefaults < 2
              AND proargtypes[0]::regtype::text ~ '^(record|"any"|any(element|nonarray|compatible(nonarray)?))$'
            """);
    assertEquals(
        List.of(),
        Stream.of(names.split(" "))
            .filter(name -> !SteadyFunctions.NAMES.contains(name))
            .filter(name -> !SteadyFunctions.mayBeOtherOfARow(name))
            .toList());
  }

  /** No field of a variable in PL/pgSQL can be a call, as that of a parameter in SQL can. */
  @Test
  void aVariableHasNoSuchFields() throws Exception {
    try (RawClient direct = new RawClient(fronted.server().port(), "app")) {
      for (String field : List.of("s.nextval", "b.s.nextval", "r.t.nextval", "b.r.t.nextval")) {
        String program =
            "DO $$<<b>> DECLARE s text = 'ticket'; r record; BEGIN SELECT s AS t INTO r; PERFORM ";
        String reply = direct.run(program + field + "; END$$").toString();
        assertTrue(reply.matches("(?s).*(42P01|0A000).*"), reply);
      }
    }
  }

  /** Runs a query, and then waits until a later one's answer has been kept and can be used. */
  private static void offerToKeep(RawClient far, String sql) throws Exception {
    for (int round = 0; round < 2; round++) {
      catchUp(far);
      far.run(sql);
      fronted.awaitLocal("SELECT reverse(id + " + marks++ + ") FROM customer");
    }
  }

  private static void catchUp(RawClient far) throws Exception {
    handToken(far);
    far.run("SELECT count(*) FROM customer");
  }

  private static void handToken(RawClient far) throws Exception {
    far.run("SET tidemark.token = '" + fronted.direct("SELECT pg_current_wal_insert_lsn()") + "'");
  }

  private static RawClient far() throws Exception {
    return new RawClient(fronted.port(Fronted.FAR), "app");
  }
}
