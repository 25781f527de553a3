package tidemark.sql.planner;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.SqlException;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.sql.plan.Parsed;
import tidemark.sql.syntax.Statement;
import tidemark.sql.syntax.Statement.Isolation;
import tidemark.sql.syntax.Statement.Modes;

class StatementsTest {
  @Test
  void queriesThatDifferOnlyInLiteralsAndCommentsShareOneShape() {
    Parsed first =
        only("/* tidemark.token=7 */ SELECT a FROM t WHERE b=5 AND c LIKE'it''s'AND d > 1.5");
    Parsed second =
        only("SELECT a FROM t WHERE b=6 AND c LIKE'x'AND d > 2.0; /*tidemark.token = 9*/");
    assertSame(first.statement(), second.statement());
    assertEquals(List.of(5L, "it's", new BigDecimal("1.5")), first.literals());
    assertEquals(List.of(7L, 9L), List.of(first.token(), second.token()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 1 FROM t ORDER BY 1 LIMIT 2 | SELECT $1 FROM t ORDER BY 1 LIMIT $2
          SELECT a + 1 FROM t WHERE b = 2 GROUP BY a + 1 | SELECT a + 1 FROM t WHERE b = $1 GROUP BY a + 1
          SELECT a FROM t GROUP BY a HAVING count(*) = 3 | SELECT a FROM t GROUP BY a HAVING count(*) = $1
          SELECT a + 1 FROM t GROUP BY 1 HAVING a + 1 > 2 | SELECT a + 1 FROM t GROUP BY 1 HAVING a + 1 > 2
          SELECT a IS DISTINCT FROM 1 FROM t GROUP BY 1 | SELECT a IS DISTINCT FROM 1 FROM t GROUP BY 1
          SELECT t.limit FROM t ORDER BY t.limit, 1 | SELECT t.limit FROM t ORDER BY t.limit, 1
          SELECT '1'::numeric(5, 2), -2147483648, -5 | SELECT $1::numeric(5, 2), -2147483648, -$2
          SELECT date '2027-01-01' + interval '1 day' | SELECT date $1 + interval '1 day'
          CREATE TABLE t (a int DEFAULT 1) | CREATE TABLE t (a int DEFAULT 1)
          """)
  void aLiteralStaysWhereAParameterWouldMeanSomethingElse(String sql, String shape) {
    assertEquals(shape, ((Statement.Plannable) only(sql).statement()).shape().sql());
  }

  @Test
  void semicolonsInQuotesAndCommentsSplitNothing() {
    List<Parsed> parsed =
        Statements.simple(";SELECT ';', $x$;$x$ AS \";\" /* ; /* ; */ ; */ -- ;\n;; END;");
    assertEquals(2, parsed.size());
    assertEquals(new Statement.Commit(), parsed.getLast().statement());
    assertEquals(new Statement.Empty(), only(" ; -- nothing").statement());
  }

  @Test
  void sessionStatementsGiveTheirParts() {
    Map<String, Statement> expected =
        Map.of(
            "START TRANSACTION READ ONLY, ISOLATION LEVEL REPEATABLE READ",
            new Statement.Begin(new Modes(Isolation.REPEATABLE_READ, true), "START TRANSACTION"),
            "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
            new Statement.SetTransaction(new Modes(Isolation.SERIALIZABLE, null), true),
            "SET Tidemark.Token = '12'",
            new Statement.SetParameter("tidemark.token", "12", false),
            "SET LOCAL TIME ZONE 'Europe/Berlin'",
            new Statement.SetParameter("timezone", "Europe/Berlin", true),
            "SET search_path TO Public, 'B'",
            new Statement.SetParameter("search_path", "public, B", false),
            "SET a TO DEFAULT",
            new Statement.SetParameter("a", null, false),
            "SHOW TRANSACTION ISOLATION LEVEL",
            new Statement.Show("transaction_isolation"),
            "RESET ALL",
            new Statement.Reset(null),
            "DEALLOCATE PREPARE \"S_1\"",
            new Statement.Deallocate("S_1"),
            "COPY t (a) FROM STDIN WITH DELIMITER AS ';' CSV HEADER",
            new Statement.CopyIn(
                "t", List.of("a"), new Statement.CopyOptions(true, true, ';', "", '"', '"')));
    expected.forEach((sql, statement) -> assertEquals(statement, only(sql).statement(), sql));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT * FROM a FULL JOIN b ON true | FULL JOIN
          SELECT * FROM t FOR UPDATE SKIP LOCKED | SKIP LOCKED
          SELECT a FROM t TABLESAMPLE system (1) | TABLESAMPLE
          UPDATE a SET x = 1 FROM b | UPDATE with FROM
          DELETE FROM a USING b | DELETE with USING
          SAVEPOINT a | SAVEPOINT
          ROLLBACK TO a | SAVEPOINT
          VACUUM ANALYZE | VACUUM
          CREATE VIEW v AS SELECT 1 | CREATE VIEW
          CREATE TABLE t (a int REFERENCES u) | a foreign key
          CREATE TABLE t (a int) WITH (fillfactor = 9) | a storage parameter
          CREATE INDEX ON t (lower(a)) | an index on an expression
          CREATE INDEX ON t (a) WHERE b | a partial index
          ALTER TABLE t ALTER a TYPE text | ALTER TABLE ALTER
          EXPLAIN ANALYZE SELECT 1 | ANALYZE
          COPY t TO STDOUT (FORMAT binary) | BINARY
          SELECT a IS NOT JSON FROM t | IS JSON
          SELECT ARRAY[[1], [2]] | an array of arrays
          SELECT 1 FROM t GROUP BY () | an empty grouping set
          SELECT jsonb_set(target => 1) | a named argument
          SELECT make_interval(days := 1) | a named argument
          SELECT (t).* FROM t | a field of a composite value
          SELECT a && ANY (b) FROM t | operator && with ANY or ALL
          SELECT 1 OPERATOR(pg_catalog.+) 2 | OPERATOR()
          INSERT INTO t VALUES (1) ON CONFLICT (lower(b)) DO NOTHING | a conflict target with an expression
          UPDATE ONLY t SET a = 1 | ONLY
          TRUNCATE ONLY t | ONLY
          DELETE FROM t WHERE CURRENT OF c | WHERE CURRENT OF
          MERGE INTO t USING u ON true WHEN MATCHED THEN DELETE | MERGE
          CREATE OR REPLACE FUNCTION f() RETURNS int | CREATE OR REPLACE FUNCTION is
          CREATE MATERIALIZED VIEW v AS SELECT 1 | CREATE MATERIALIZED VIEW is
          CREATE TEMP TABLE t (a int) | CREATE TEMP TABLE is
          CREATE EVENT TRIGGER g ON sql_drop | CREATE EVENT TRIGGER is
          DROP OWNED BY a | DROP OWNED
          CREATE TABLE t (a int[3]) | an array column
          CREATE TABLE t (a int ARRAY) | an array column
          CREATE TABLE t (a interval day to second) | type interval
          CREATE TABLE t (a bit varying(3)) | type bit varying
          CREATE INDEX ON t (a text_pattern_ops) | an operator class
          ALTER TABLE t ADD CHECK (a > 0) NOT VALID | NOT VALID
          ALTER TABLE t ADD UNIQUE USING INDEX i | USING INDEX
          ALTER TABLE t RESET (fillfactor) | ALTER TABLE RESET
          SET NAMES 'UTF8' | SET NAMES
          SET SCHEMA 'public' | SET SCHEMA
          SET TIME ZONE INTERVAL '+01:00' HOUR TO MINUTE | an interval as a time zone
          COPY (DELETE FROM t RETURNING a) TO STDOUT | COPY of a write
          """)
  void sqlOutsideTheSubsetIsRefusedByName(String sql, String construct) {
    SqlException error = assertThrows(SqlException.class, () -> Statements.simple(sql));
    assertEquals("0A000", error.state(), error.getMessage());
    assertTrue(error.getMessage().startsWith(construct), error.getMessage());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELEC 1 | 42601 | syntax error at or near "SELEC"
          SELECT 1 2 | 42601 | syntax error at or near "2"
          SELECT 1 WHERE a = ? | 42601 | syntax error at or near "?"
          CREATE TABEL t (a int) | 42601 | syntax error at or near "TABEL"
          CREATE TABLE t (a int PRIMARY KEY NULL) | 42601 | conflicting NULL/NOT NULL declarations for column "a"
          SELECT * FORM t | 42601 | syntax error at or near "FORM"
          SELECT a, FROM t | 42601 | syntax error at or near "FROM"
          SELECT (1 FROM t | 42601 | syntax error at or near "FROM"
          SELECT a FROM t * | 0A000 | the syntax at or near "*" is not supported, or is wrong
          SELECT 1 FROM | 42601 | syntax error at end of input
          SELECT 1 < 2 < 3 | 42601 | syntax error at or near "<"
          SELECT 'a | 42601 | unterminated quoted string at or near "'a"
          SELECT 1 /* a | 42601 | unterminated /* comment at or near "/* a"
          SELECT 1a | 42601 | trailing junk after numeric literal at or near "1a"
          SELECT $1 | 42P02 | there is no parameter $1
          /* tidemark.token=-1 */ SELECT 1 | 22023 | malformed token "-1": expected a decimal timestamp
          """)
  void badTextGetsAnErrorThatQuotesIt(String sql, String state, String message) {
    SqlException error = assertThrows(SqlException.class, () -> Statements.simple(sql));
    assertEquals(List.of(state, message), List.of(error.state(), error.getMessage()));
  }

  @Test
  void aPreparedStatementIsOneStatementAndKeepsItsLiterals() {
    Parsed parsed = Statements.prepared("SELECT 1, $1 /* tidemark.token=3 */;", List.of());
    assertEquals("SELECT 1, $1", ((Statement.Plannable) parsed.statement()).shape().sql());
    assertEquals(3, parsed.token());
    assertThrows(SqlException.class, () -> Statements.prepared("SELECT 1; SELECT 2", List.of()));
  }

  @Test
  void onlyAStringCanFollowATypeName() {
    assertThrows(SqlException.class, () -> Statements.simple("SELECT boolean 3"));
    assertThrows(SqlException.class, () -> Statements.prepared("SELECT date $1", List.of()));
  }

  @Test
  void spellingsThatOnlyTheFirstReleaseTookStillWorkInTheLogAndTheCatalog() {
    String create =
        "CREATE TABLE t (id \"int\" PRIMARY KEY, system_user int CHECK (system_user > 0),"
            + " n bigint DEFAULT -(2147483648) - 1, d date DEFAULT current_date())";
    assertThrows(SqlException.class, () -> Statements.simple(create));
    MemoryTables tables = new MemoryTables();
    Call call = new Call(new Shape(create, List.of()), new byte[0], "UTC", 0);
    tables.execute(call);
    assertEquals(
        List.of(List.of(-2147483649L, true)),
        tables.execute("INSERT INTO t VALUES (1, 1) RETURNING n, d IS NOT NULL"));
    SqlException broken =
        assertThrows(SqlException.class, () -> tables.execute("INSERT INTO t VALUES (2, 0)"));
    assertEquals("23514", broken.state());
  }

  @Test
  void theWarmUpStaysWithinTheSubset() {
    assertDoesNotThrow(Statements::warmUp);
  }

  private static Parsed only(String sql) {
    List<Parsed> parsed = Statements.simple(sql);
    assertEquals(1, parsed.size());
    return parsed.getFirst();
  }

  @Test
  void aClockWithAPrecisionIsReadButNotRun() {
    SqlException error =
        assertThrows(
            SqlException.class, () -> new MemoryTables().execute("SELECT current_timestamp(3)"));
    assertEquals("0A000", error.state(), error.getMessage());
    assertTrue(error.getMessage().startsWith("current_timestamp with a precision"));
  }
}
