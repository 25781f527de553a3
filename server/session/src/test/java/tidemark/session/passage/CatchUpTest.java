package tidemark.session.passage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.core.Scheduler.MILLIS;

import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.origin.LogSight;
import tidemark.results.LogView;
import tidemark.session.text.Text;
import tidemark.sql.catalog.Catalog;

class CatchUpTest {
  @ParameterizedTest
  @CsvSource({
    "99, true, 4000, 100, false",
    "100, true, 4000, 100, true",
    "99, true, 4000, 2499, false",
    "99, true, 4000, 2501, true",
    "99, true, 1000, 999, false",
    "99, true, 1000, 1001, true",
    "99, false, 4000, 100, true"
  })
  void anAnswerWaitsForItsTokenUnlessTheLogHasStalledOrItsTimeIsUp(
      long logTs, boolean isFresh, long patienceMillis, long millis, boolean isOver) {
    var point = new LogView(logTs, Catalog.EMPTY, 1 << 20, () -> 0).frontier().point();
    LogSight sight =
        new LogSight(new UUID(0, 0), new UUID(0, 0), point, Catalog.EMPTY, 0, isFresh, null);
    assertEquals(
        isOver, new CatchUp(100, 0, patienceMillis * MILLIS).isOver(sight, millis * MILLIS));
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT count(*) FROM item, true",
    "COMMIT, true",
    "UPDATE item SET n = 1, false",
    "WITH gone AS (DELETE FROM item RETURNING id) TABLE gone, false",
    "SELECT book(1), false"
  })
  void nothingThatMayWriteWaits(String sql, boolean mayDelay) {
    assertEquals(mayDelay, CatchUp.mayDelay(new Text(sql, null)));
  }
}
