package tidemark.session.text;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.SqlException;

class TextTest {
  @Test
  void eachStatementIsReadByItself() {
    Text text =
        new Text(";; /* a; */ SAVEPOINT a; ; SELECT ';'; RELEASE a /* tidemark.token=7 */", null);
    assertEquals(3, text.statements().size());
    assertEquals(new Phrase.Savepoint("a"), text.phrase(0));
    assertNull(text.phrase(1));
    assertEquals(new Phrase.Release("a"), text.phrase(2));
    assertEquals(7, text.statements().getFirst().token());
  }

  @Test
  void onlyTheTokenCallsAreReplacedForPostgres() {
    String sql = "INSERT INTO t SELECT (\"tidemark\".use_token(f(')'))), 'tidemark.use_token(1)'";
    assertEquals(
        "INSERT INTO t SELECT (CAST((SELECT (f(')'))::pg_catalog.text AS use_token) AS pg_catalog.text)), 'tidemark.use_token(1)'",
        new Text(sql, null).forPostgres());
  }

  @ParameterizedTest
  @ValueSource(strings = {"SAVEPOINT a; 'open", "SAVEPOINT a; /* open", "SAVEPOINT a; 1x"})
  void aMalformedEndSpoilsAll(String sql) {
    assertThrows(SqlException.class, new Text(sql, null)::statements);
  }
}
