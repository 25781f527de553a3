package tidemark.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.log.RowChange.IndexKeys;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;

class EarlyLogTest {
  private static final int INDEX = 1;
  private static final long CATALOG = 5;

  private static final ScanFilters EVERYTHING =
      new ScanFilters() {
        @Override
        public long columns(int scan) {
          return Rows.ALL_COLUMNS;
        }

        @Override
        public boolean mayKeep(int scan, byte[] row, int offset, int length) {
          return true;
        }
      };

  private final EarlyLog log = new EarlyLog(100);

  /** One commit, at its end, which inserts this row. Its transaction's id is the row's too. */
  private static EarlyFrame frame(long catalogVersion, long afterTs, long closedTs, int row) {
    IndexKeys keys = new IndexKeys(INDEX, null, Keys.of((long) row));
    RowChange insert = new RowChange(closedTs, 0, Rows.ALL_COLUMNS, List.of(keys), null, null);
    return new EarlyFrame(
        catalogVersion,
        Frame.of(afterTs, closedTs, List.of(insert)),
        List.of(new EarlyFrame.Commit(row, closedTs)));
  }

  private boolean passes(long row, long afterTs, long token) {
    List<Scanned> scanned = List.of(new Scanned(0, KeyRange.prefix(INDEX, Keys.of(row))));
    return log.leavesAlone(scanned, EVERYTHING, CATALOG, afterTs, token);
  }

  @Test
  void onlyTheChangesBetweenAResultAndItsTokenCount() {
    log.add(frame(CATALOG, 100, 110, 1));
    log.add(frame(CATALOG, 110, 120, 2));
    assertFalse(passes(1, 100, 110));
    assertTrue(passes(1, 110, 120));
    assertTrue(passes(2, 100, 119));
    assertFalse(passes(2, 100, 120));
  }

  @Test
  void nothingPassesBeyondTheLastFrameOrFromBeforeTheFirst() {
    log.add(frame(CATALOG, 100, 110, 1));
    assertTrue(passes(9, 100, 110));
    assertFalse(passes(9, 100, 111));
    assertFalse(passes(9, 99, 110));
  }

  @Test
  void aFrameThatOvertakesAnotherWaitsForIt() {
    log.add(frame(CATALOG, 100, 110, 1));
    log.add(frame(CATALOG, 120, 130, 3));
    assertFalse(passes(9, 100, 130));
    log.add(frame(CATALOG, 110, 120, 2));
    assertTrue(passes(9, 100, 130));
    assertFalse(passes(2, 100, 130));
  }

  @Test
  void aGapEndsOnlyForResultsFromASealBeyondIt() {
    log.add(frame(CATALOG, 100, 110, 1));
    log.add(frame(CATALOG, 120, 130, 3));
    log.onSealed(125);
    assertTrue(passes(9, 125, 130));
    assertFalse(passes(2, 100, 130));
  }

  @Test
  void framesOfAnotherCatalogProveNothing() {
    log.add(frame(CATALOG - 1, 100, 110, 1));
    assertFalse(passes(9, 100, 110));
    log.add(frame(CATALOG, 110, 120, 2));
    assertFalse(passes(9, 100, 120));
    assertTrue(passes(9, 110, 120));
  }

  @Test
  void aFrameThatComesAgainChangesNothing() {
    EarlyFrame both =
        EarlyFrame.join(List.of(frame(CATALOG, 100, 110, 1), frame(CATALOG, 110, 120, 2)));
    log.add(both);
    log.add(both);
    log.add(frame(CATALOG, 100, 110, 1));
    assertEquals(120, log.closedTs());
    assertTrue(passes(9, 100, 120));
    assertFalse(passes(2, 100, 120));
  }

  @Test
  void aCommitIsFoundByItsIdAndByNoOther() {
    log.add(frame(CATALOG, 100, 110, 7));
    assertEquals(110, log.commitTsOf(7));
    assertEquals(0, log.commitTsOf(7 + (1 << 20)));
  }
}
