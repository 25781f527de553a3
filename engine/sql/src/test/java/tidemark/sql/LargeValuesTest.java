package tidemark.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.Plans;

/** A few rows may hold much and cost much. Their source hears of it in time to stop them. */
class LargeValuesTest {
  private static final String ROWS = " FROM generate_series(1, 20) g";
  private static final String LARGE = "repeat(g::text, 100000)";

  private final Hotels database = new Hotels();

  private static final class Watcher implements RowSource {
    private long mostBytes;
    private int checkpointsLeft = Integer.MAX_VALUE;

    @Override
    public RowCursor scan(KeyRange range, boolean descending) {
      throw new AssertionError();
    }

    @Override
    public void checkpoint() {
      if (--checkpointsLeft < 0) {
        throw SqlException.cancelled();
      }
    }

    @Override
    public void onWorkingBytes(long bytes) {
      mostBytes = Math.max(mostBytes, bytes);
    }
  }

  private final Watcher watcher = new Watcher();

  private void run(String sql) {
    Call call = database.call(sql);
    ((Query) database.tables.plan(call.shape())).execute(call, watcher, new ArrayList<>());
  }

  private static String twenty(String pattern, String separator) {
    return IntStream.range(0, 20)
        .mapToObj(pattern::formatted)
        .collect(Collectors.joining(separator));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT repeat('a', 20000) LIKE '%' || repeat('a_', 2000) || 'z%'",
        "SELECT repeat('a', 20000) LIKE ANY (ARRAY['%' || repeat('a_', 2000) || 'z%'])",
        "SELECT strpos(repeat('a', 20000), repeat('a', 5000) || 'b')",
        "SELECT replace(repeat('a', 20000), repeat('a', 5000) || 'b', '')",
        "SELECT repeat('a', 200000) ~ '(a|b).{30}z'",
        "SELECT a @> a FROM (SELECT jsonb_agg(g) a FROM generate_series(1, 2000) g) x",
        "SELECT jsonb_agg(g) ?| array_agg(g::text) FROM generate_series(1, 2000) g",
        "SELECT max(length(lpad('', 1000000, g::text)))" + ROWS
      })
  void workWithinARowCanBeStopped(String sql) {
    watcher.checkpointsLeft = 10;
    assertEquals("57014", assertThrows(SqlException.class, () -> run(sql)).state());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT rank() OVER (ORDER BY " + LARGE + ")" + ROWS,
        "SELECT length(lag(" + LARGE + ") OVER ())" + ROWS,
        "SELECT length(max(" + LARGE + "))" + ROWS + " GROUP BY g"
      })
  void computedValuesThatAreKeptAreCounted(String sql) {
    run(sql);
    assertTrue(watcher.mostBytes > 2_000_000, watcher.mostBytes + " bytes");
  }

  @Test
  void theValuesOfOneRowAreCountedTogether() {
    run("SELECT " + twenty("repeat('%d', 100000)", ", "));
    assertTrue(watcher.mostBytes > 2_000_000, watcher.mostBytes + " bytes");
  }

  @Test
  void valuesThatHaveBeenUsedAreNotCounted() {
    run("SELECT " + twenty("length(upper(" + LARGE + " || '%d'))", " + ") + ROWS);
    assertTrue(watcher.mostBytes < 1_000_000, watcher.mostBytes + " bytes");
  }

  @Test
  void longTextsAreFoundAfterANearMiss() {
    assertEquals(
        "61,0,2",
        database.run(
            "SELECT strpos(t, p), strpos(t, p || 'b'), cardinality(string_to_array(t, p)) FROM"
                + " (SELECT repeat('a', 100) || 'b' AS t, repeat('a', 40) || 'b' AS p) x"));
  }

  @Test
  void aShortTextThatMakesALargePlanIsWeighedByThePlanOrRefused() {
    Shape shape = database.call(doubling(7)).shape();
    Plan plan = database.tables.plan(shape);
    assertTrue(Plans.bytesOf(shape, plan) > 500_000);
    assertEquals("54001", assertThrows(SqlException.class, () -> run(doubling(11))).state());
  }

  private static String doubling(int times) {
    return IntStream.range(0, times)
        .mapToObj(
            i -> ", a%d AS (SELECT * FROM a%d UNION ALL SELECT * FROM a%2$d)".formatted(i + 1, i))
        .collect(Collectors.joining("", "WITH a0 AS (SELECT 1)", " SELECT * FROM a" + times));
  }
}
