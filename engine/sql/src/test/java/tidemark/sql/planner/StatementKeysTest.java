package tidemark.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.sql.syntax.Redaction;

class StatementKeysTest {
  private static final String QUERY = "SELECT a FROM t WHERE b = $1 AND c IN ($2, $3)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a FROM t WHERE b = ? AND c IN (?, ...)",
        "select a\nfrom t where b=-5 and c in (1);",
        "select a from t where b=? and c in (?,?,?)",
        "/* tidemark.token=7 */ SELECT a FROM t WHERE b = 'x' AND c IN (-1, 2, -3, 4, 5) -- why"
      })
  void valuesCaseSpacingAndCommentsDoNotCount(String sql) {
    assertEquals(keyOf(QUERY), keyOf(sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a FROM u WHERE b = 1 AND c IN (2, 3)",
        "SELECT a FROM t WHERE b > 1 AND c IN (2, 3)",
        QUERY + " LIMIT 1"
      })
  void namesAndOperatorsDo(String sql) {
    assertNotEquals(keyOf(QUERY), keyOf(sql));
  }

  @Test
  void aLongQueryGoesByItsEnds() {
    String start = "SELECT " + "t.column_name, ".repeat(500);
    assertEquals(
        keyOf(start + "a FROM t WHERE c IN (1)"), keyOf(start + "a FROM t WHERE c IN (1, 2)"));
    assertNotEquals(keyOf(start + "a FROM t"), keyOf(start + "a FROM u"));
  }

  private static String keyOf(String sql) {
    return StatementKeys.ofShape(Redaction.shapeOf(sql));
  }
}
