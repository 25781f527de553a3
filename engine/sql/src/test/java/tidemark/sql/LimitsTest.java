package tidemark.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.sql.plan.Query;

class LimitsTest {
  /** Half of what a thread has by default. */
  private static final int STACK_BYTES = 512 << 10;

  private final Hotels hotels = new Hotels();

  @Test
  void nestingOfAnyDepthGivesARowOrAnErrorButNeverOverflowsTheStack() throws Exception {
    String joins =
        IntStream.range(1, Limits.RELATIONS_PER_SELECT)
            .mapToObj(i -> " LEFT JOIN hotels t%d ON t%d.id = t%d.id".formatted(i, i, i - 1))
            .collect(Collectors.joining());
    List<UnaryOperator<String>> wrappers =
        List.of(
            inner -> "(" + inner + ")",
            inner -> "- " + inner,
            inner -> inner + " + 1",
            inner -> inner + "::int",
            inner -> inner + " IS NULL",
            inner -> "abs(" + inner + ")",
            inner -> "CASE WHEN true THEN " + inner + " END",
            inner -> "(NOT NOT " + inner + " IS NULL)::int",
            inner -> "(SELECT x FROM (SELECT " + inner + " x) t)",
            inner -> "(SELECT " + inner + " FROM hotels t0" + joins + " WHERE t0.id = 1)");
    for (UnaryOperator<String> wrapper : wrappers) {
      String expression = "1";
      String outcome = "";
      for (int depth = 1; depth <= 2048; depth++) {
        expression = wrapper.apply(expression);
        if (Integer.bitCount(depth) == 1 || Integer.bitCount(depth + 1) == 1) {
          outcome = onSmallStack("SELECT " + expression);
          assertTrue(outcome.matches("54001|54000|-?\\d{1,3}|f|t"), outcome);
          assertTrue(depth > 3 || !outcome.startsWith("540"), wrapper.apply("x"));
        }
      }
      assertTrue(outcome.startsWith("5400"), wrapper.apply("x"));
    }
  }

  @Test
  void nestingThatDoublesTheWorkIsRefused() {
    String expression = "true";
    for (int depth = 0; depth < 40; depth++) {
      expression = "(" + expression + " BETWEEN false AND true)";
    }
    assertEquals("54001", hotels.outcome("SELECT " + expression));
  }

  @Test
  void longListsAreNotNesting() {
    String options =
        IntStream.range(2, 20_000).mapToObj(i -> "id = " + i).collect(Collectors.joining(" OR "));
    assertEquals("4", hotels.run("SELECT count(*) FROM hotels WHERE " + options));
  }

  @Test
  void statementsAndResultsHaveALargestSize() {
    assertEquals("54000", hotels.outcome("SELECT '" + "x".repeat(Limits.STATEMENT_CHARS) + "'"));
    assertEquals("54000", hotels.outcome("SELECT 1" + ",1".repeat(Limits.STATEMENT_TOKENS / 2)));
    String megabyte = "'" + "x".repeat(1 << 20) + "'";
    assertEquals("54000", hotels.outcome("SELECT " + megabyte + " FROM generate_series(1, 65)"));
    assertEquals(
        "54000",
        hotels.outcome("CREATE INDEX ON hotels (name); UPDATE hotels SET name = " + megabyte));
  }

  @Test
  void aSortIsBoundedButATopNKeepsOnlyItsRows() {
    String sort = "SELECT g FROM generate_series(1, 3000000) g ORDER BY g DESC";
    assertEquals("54000", hotels.outcome(sort));
    assertEquals("3000000", hotels.outcome(sort + " LIMIT 1"));
  }

  @Test
  void theSourceCanEndWorkThatReadsNoRows() {
    Call call = hotels.call("SELECT count(*) FROM generate_series(1, 999999999999)");
    RowSource impatient =
        new RowSource() {
          @Override
          public RowCursor scan(KeyRange range, boolean descending) {
            return hotels.tables.scan(range, descending);
          }

          @Override
          public void checkpoint() {
            throw new SqlException("57014", "canceled");
          }
        };
    Query query = (Query) hotels.tables.plan(call.shape());
    SqlException error =
        assertThrows(SqlException.class, () -> query.execute(call, impatient, new ArrayList<>()));
    assertEquals("57014", error.state());
  }

  private String onSmallStack(String sql) throws Exception {
    FutureTask<String> task = new FutureTask<>(() -> hotels.outcome(sql));
    Thread.ofPlatform().stackSize(STACK_BYTES).start(task);
    return task.get();
  }
}
