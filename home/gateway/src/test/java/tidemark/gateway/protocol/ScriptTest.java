package tidemark.gateway.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptTest {
  /** A bar stands for a cut. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; UPDATE t SET v = 0x1F; |COMMIT; DELETE FROM t; |END",
        "SAVEPOINT a; UPDATE t SET v = ';COMMIT'; |RELEASE a; SAVEPOINT b",
        "SET a.b = 1; |COMMIT; |COMMIT AND CHAIN",
        "UPDATE t SET v = 'a'\n'b' /* ; COMMIT */; |PREPARE TRANSACTION 'x'",
        "UPDATE t SET v = 1; COMMIT PREPARED 'x'; PREPARE transaction AS SELECT 1",
        "CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2); |ROLLBACK",
        "CREATE PROCEDURE p() BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END; |END"
      })
  void aTextIsCutBeforeEachCommitAndEachBoundaryAfterAWrite(String marked) {
    Script script = Objects.requireNonNull(Script.of(marked.replace("|", "")));
    assertEquals(
        List.of(marked.split("\\|")),
        script.pieces().stream().map(it -> script.sql.substring(it.start(), it.end())).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE t SET v = 'a; COMMIT", "SELECT E'a'\n'\\'; COMMIT'", "/* a"})
  void aTextWhoseStringsMayEndElsewhereIsNotCut(String sql) {
    assertNull(Script.of(sql));
  }

  @ParameterizedTest
  @CsvSource({
    "/* a */ Commit and no chain, COMMIT",
    "rollback work to savepoint a, SAVEPOINT",
    "SET TRANSACTION READ ONLY, PRELUDE",
    "SET CONSTRAINTS a.b IMMEDIATE, QUERY",
    "CREATE UNIQUE INDEX CONCURRENTLY i ON t (a), DEFINITION",
    "CREATE TABLE IF NOT EXISTS s.t AS SELECT f(), QUERY",
    "insert into t values (1), WRITE"
  })
  void aPreparedStatementHasTheVerbOfItsFirstWords(String sql, Verb verb) {
    assertEquals(verb, Script.verbOf(sql));
  }
}
