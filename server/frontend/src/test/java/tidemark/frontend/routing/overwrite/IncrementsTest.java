package tidemark.frontend.routing.overwrite;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.SqlType;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.syntax.Lexemes;

/** Each expression is assigned to the column {@code n} of {@code t}. */
class IncrementsTest {
  @Test
  void aSumBuildsOnItsColumn() {
    expect(
        true,
        SqlType.INTEGER,
        """
        n; n + 1; 1 + t.n; n - $1; n + -1; (n + 1); n + 2 * price; coalesce(n, 0) - 1; \
        n + excluded.n; n + new.n - old.n; n + $1::bigint; n + (CASE WHEN a = 1 THEN 1 ELSE 0 END); \
        n + coalesce(v.n, 0); n - CASE WHEN a THEN CASE b WHEN 1 THEN 2 END ELSE v.end END""");
  }

  @Test
  void nothingElseIsTakenForOne() {
    expect(
        false,
        SqlType.INTEGER,
        """
        least(n + 1, 6); greatest(n - 1, 0); -n; 1 - n; n * 2; n | 4; n + '1'::mine; 0 * +n; \
        1 - +n; n + 6 - (SELECT v.n FROM t v)""");
    expect(false, SqlType.OPAQUE, "n || 'a=>1'; n - 'a'; n + 1");
  }

  @Test
  void whatMayDiscardItsColumnDoesNot() {
    expect(
        false,
        SqlType.INTEGER,
        """
        n * 0 + 1; 1 + 0 * n; n * $1; n * 0.0; n * price; n * (1 - 1); n - n + 1; n + (1 - t.n); \
        n % 1; n / 1000 + 1; 1 / n; 1 / 2 * n; n & 0; n | -1; n & ~(-1); n # n; n + 1 & 0; n + 1 >> 31; \
        n::bool::int; (n + 1 IS NULL)::int; (n + 1 BETWEEN 0 AND 1)::int; (NOT n = 1)::int; n ^ 0; \
        n + NULL; least(greatest(n, 1), 1); coalesce(1, n); sign(n) + 1; v.n + 1; n * -0; \
        CASE WHEN a THEN 1 ELSE 2 + n + 3 END; (SELECT 1 + n); (n + 1 IN (1))::int; \
        n * CASE WHEN a THEN 0 ELSE 1 END; 1 + CASE WHEN a THEN v.end + n ELSE 1 END""");
    expect(false, SqlType.TEXT, "left(n, 0) || 'x'; n::char(1) || 'x'; n || 'x' LIKE 'y'");
    expect(false, SqlType.BOOLEAN, "NOT n AND false; n OR true; n || 'x' IS NULL");
  }

  private static void expect(boolean isProved, SqlType type, String expressions) {
    ColumnSource source =
        ColumnSource.computed(
            new ServerType(type.oid(), "", -1, ServerType.Form.COMPUTED, List.of(), null));
    Layout.Field column = new Layout.Field("n", type, source, true, type.isInteger());
    for (String sql : expressions.split("; ", -1)) {
      assertEquals(isProved, Increments.isProved(Lexemes.of(sql), column, "t"), sql);
    }
  }
}
