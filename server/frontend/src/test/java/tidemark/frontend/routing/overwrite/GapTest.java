package tidemark.frontend.routing.overwrite;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.core.SqlType;
import tidemark.log.BulkChange;
import tidemark.log.KeyChange;
import tidemark.log.Passing;
import tidemark.log.RecentChanges;
import tidemark.log.Touch;
import tidemark.origin.LogSight;
import tidemark.sql.planner.MemoryTables;
import tidemark.testkit.KnownBug;

/** A read at 10 has missed the commits up to 20, of which one changed row 1. */
class GapTest {
  private static final UUID HISTORY = new UUID(1, 1);
  private static final Gap OF_SITE = new Gap(HISTORY, 10, 20, /* isFromPostgres= */ false);
  private static final Gap OF_POSTGRES = new Gap(HISTORY, 10, 20, /* isFromPostgres= */ true);

  private final MemoryTables tables = new MemoryTables();
  private final RecentChanges log = new RecentChanges(1, 1 << 20);
  private final int id;

  GapTest() {
    tables.execute("CREATE TABLE t (id bigint PRIMARY KEY)");
    id = tables.catalog().table("t").primaryKey().id();
    log.append(
        new KeyChange(15, id, Keys.of(1L), Rows.ALL_COLUMNS, KeyChange.UNKNOWN, KeyChange.ABSENT));
  }

  @Test
  void itSparesOnlyTheOtherRows() {
    assertFalse(spares(OF_SITE, 1));
    assertTrue(spares(OF_SITE, 2));
    assertTrue(spares(OF_POSTGRES, 2));
  }

  @Test
  void aVersionThatCameAndWentCountsOnlyForAnAnswerOfPostgres() {
    log.append(new Passing(25, id, Rows.ALL_COLUMNS, List.of()));
    assertTrue(spares(OF_SITE, 2));
    assertFalse(spares(OF_SITE, 1));
    assertFalse(spares(OF_POSTGRES, 2));
    assertFalse(spares(OF_SITE.and(OF_POSTGRES), 2));
  }

  @KnownBug(failsWith = "nobody has changed that row")
  void aLaterBulkCommitOfOtherRowsDoesNotCount() {
    KeyRange others = new KeyRange(id, Keys.of(100L), Keys.of(9_000L));
    log.append(new BulkChange(25, Rows.ALL_COLUMNS, List.of(others), List.of(), null));
    assertTrue(spares(OF_SITE, 2), "nobody has changed that row");
  }

  @KnownBug(failsWith = "nobody has changed that row")
  void norDoesALaterChangeOfHomesLeader() {
    log.append(new Touch(25, Touch.CATALOG));
    assertTrue(spares(OF_SITE, 2), "nobody has changed that row");
  }

  private boolean spares(Gap gap, long key) {
    log.close(30);
    Layout.Field column = new Layout.Field("id", SqlType.BIGINT, null, true, true);
    return gap.spares(
        new Layout(id, "t", Map.of("id", column), List.of("id")),
        Map.of("id", Set.of(key)),
        new LogSight(HISTORY, log.now(), tables.catalog(), 30, true));
  }
}
