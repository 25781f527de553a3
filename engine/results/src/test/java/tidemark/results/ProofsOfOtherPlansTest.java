package tidemark.results;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.KeyRange;
import tidemark.log.LogCheck;
import tidemark.log.ProvenResult;
import tidemark.log.RecentChanges;
import tidemark.log.SchemaChange;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.Scanned;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.MemoryTables;

/** A proof counts only if it fits the plan and the catalog under which it is checked. */
class ProofsOfOtherPlansTest {
  private final MemoryTables tables = new MemoryTables();

  ProofsOfOtherPlansTest() {
    tables.execute("CREATE TABLE sale (id int PRIMARY KEY, day int)");
    tables.execute("CREATE INDEX ON sale (day)");
  }

  @Test
  void aFillIsKeptOnlyWithThePlanThatMadeIt() {
    Frontier frontier = new LogView(1, tables.catalog(), 1 << 20, () -> 0).frontier();
    Call call = tables.call("SELECT id FROM sale WHERE day = 1");
    Query query = frontier.query(call);
    List<Scanned> scanned = new ArrayList<>();
    ResultRows rows = query.execute(call, tables, scanned);
    long version = tables.catalog().version();
    Fill fill = new Fill(rows, scanned, version, 1, 1);
    assertNotNull(frontier.adopt(query, call, fill, Source.HOME));
    assertNull(frontier.adopt((Query) tables.plan(call.shape()), call, fill, Source.HOME));
    KeyRange byId = KeyRange.all(tables.catalog().requireTable("sale").primaryKey().id());
    for (Scanned other :
        List.of(new Scanned(1, scanned.getFirst().range()), new Scanned(0, byId))) {
      assertNull(
          frontier.adopt(query, call, new Fill(rows, List.of(other), version, 1, 1), Source.HOME));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"day = 1", "day > 1"})
  void aResultEndsWithItsIndex(String condition) {
    Call call = tables.call("SELECT id FROM sale WHERE " + condition);
    Query query = (Query) tables.plan(call.shape());
    List<Scanned> scanned = new ArrayList<>();
    ProvenResult result =
        new ProvenResult(query, call, query.execute(call, tables, scanned), scanned, 1, 1, 100);
    RecentChanges log = new RecentChanges(1, 1 << 20);
    log.append(new SchemaChange(2, new byte[0], true, List.of()));
    log.retainIndexes(_ -> true);
    result.extend(new LogCheck(log.now()), 2);
    assertEquals(2, result.throughTs());

    log.append(new SchemaChange(3, new byte[0], true, List.of()));
    log.retainIndexes(id -> id != scanned.getFirst().range().indexId());
    assertTrue(result.extend(new LogCheck(log.now()), 3));
    assertEquals(2, result.throughTs());
  }
}
