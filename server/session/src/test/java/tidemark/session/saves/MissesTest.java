package tidemark.session.saves;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tidemark.core.Rows;
import tidemark.log.RecentChanges;
import tidemark.origin.LogSight;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;
import tidemark.sql.footprint.TablePart;
import tidemark.sql.imprint.Targets;
import tidemark.sql.planner.MemoryTables;

/** A cache that is too far behind drops its log, and joins the same history further on. */
class MissesTest {
  private static final UUID HISTORY = new UUID(1, 1);
  private static final long READ_TS = 1_000;
  private static final long PROVED_TS = 2_000;

  private final Catalog catalog = mirrorOfOneTable();
  private final int table = catalog.requireTable("job").primaryKey().id();

  @Test
  void aReadFromBeforeTheLogWasJoinedMayHaveMissedAnything() {
    Misses misses = missesInLogFrom(READ_TS + 1);

    assertNotNull(misses);
    assertEquals(
        List.of(new Mark.Unnamed(table, null)), misses.marks.stream().map(Mark::subject).toList());
  }

  @Test
  void aReadThatAQuietLogReachesBackToHasMissedNothing() {
    assertNull(missesInLogFrom(READ_TS));
  }

  private @Nullable Misses missesInLogFrom(long joinedTs) {
    RecentChanges log = new RecentChanges(joinedTs, 1 << 20);
    log.close(PROVED_TS);
    List<TablePart> all = List.of(new TablePart(table, Rows.ALL_COLUMNS, List.of()));
    Extent extent = new Extent.Parts("jobs", "SELECT * FROM job", all, false);
    SiteRead read =
        new SiteRead(
            extent, List.of(table), new Targets(catalog), HISTORY, READ_TS, 0, 0, 0, false);
    LogSight sight = new LogSight(HISTORY, HISTORY, log.now(), catalog, PROVED_TS, true, null);
    return Misses.of(read, sight, PROVED_TS);
  }

  private static Catalog mirrorOfOneTable() {
    MemoryTables tables = new MemoryTables();
    tables.execute("CREATE TABLE job (id int PRIMARY KEY, tries int)");
    Definitions.Entry job =
        new Definitions.Mirrored("job", Set.of(), List.of(), true, Set.of(), Set.of(), null);
    Definitions.Schema schema =
        new Definitions.Schema(Set.of(), Map.of("job", job), Set.of(), Set.of(), Map.of());
    Definitions none = Definitions.NONE;
    Definitions definitions = none.with(Map.of(), Map.of("public", schema), none.takenOut());
    Catalog own = tables.catalog();
    return Catalog.mirroring(new Origin("", 0, definitions), own.nextId(), own.tables());
  }
}
