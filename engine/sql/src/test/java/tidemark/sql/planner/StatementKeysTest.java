package tidemark.sql.planner;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.SqlException;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.TakenOut;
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
    assertAlike(QUERY, sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a FROM u WHERE b = 1 AND c IN (2, 3)",
        "SELECT a FROM t WHERE b > 1 AND c IN (2, 3)",
        QUERY + " LIMIT 1"
      })
  void namesAndOperatorsDo(String sql) {
    assertFalse(takesOut(QUERY, sql));
  }

  @Test
  void valuesThatADriverWritesIntoTheTextDoNotCount() {
    String start = "SELECT a FROM t WHERE ";
    assertAlike(start + "b = true", start + "b = FALSE");
    assertAlike(start + "b = 'x'", start + "b = NULL");
    assertAlike(start + "b IN (1, 2::int)", start + "b IN (3, 4::int)");
    assertAlike(start + "(b, c) IN ((1, 2))", start + "(b, c) IN ((1, 2), (3, -4), (5, 6))");
    for (int more : List.of(1, 500, 501, 502)) {
      assertAlike(
          start + "b IN ('x'::uuid)", start + "b IN ('x'::uuid" + ", 'y'::uuid".repeat(more) + ")");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"t.column_name, ", "n + 1, ", "f(true, 'x'::date, -1, 2, 3),"})
  void aLongQueryGoesByItsEndsWhereverItIsCut(String column) {
    for (int shift = 1; shift <= column.length(); shift++) {
      String name = "a".repeat(shift);
      String start = "SELECT " + name + ", " + column.repeat(500) + name;
      assertAlike(start + " FROM t WHERE c IN (1)", start + " FROM t WHERE c IN (-1, 2)");
      assertFalse(takesOut(start + " FROM t", start + " FROM u"));
    }
  }

  private static void assertAlike(String one, String other) {
    assertTrue(takesOut(one, other), other);
    assertTrue(takesOut(other, one), one);
  }

  private static boolean takesOut(String given, String sent) {
    TakenOut out = new TakenOut(Set.of(), Set.of(StatementKeys.ofShape(Redaction.shapeOf(given))));
    Origin origin = new Origin("shop", 0, Definitions.NONE.with(Map.of(), Map.of(), out));
    try {
      StatementKeys.requireInSites(sent, Catalog.mirroring(origin, 1, List.of()));
      return false;
    } catch (SqlException _) {
      return true;
    }
  }
}
