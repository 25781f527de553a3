package tidemark.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.core.DifferingZones;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.sql.bind.Compilation;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;
import tidemark.sql.exec.Run;
import tidemark.sql.plan.Query;

/** The node that has taken a query may know a zone, while the one that runs it does not. */
class UnknownZoneTest {
  private static final String HOUR = "SELECT to_char(to_timestamp(0), 'HH24')";

  @Test
  void aQueryIsNotRunInAZoneThatThisNodeDoesNotKnowIfItDependsOnIt() {
    assertEquals(
        "0A000", assertThrows(SqlException.class, () -> run(HOUR, "Europe/Berlin")).state());
    assertEquals("09", run(HOUR, "Asia/Tokyo"));
    assertEquals("ba", run("SELECT reverse('ab')", "Europe/Berlin"));
  }

  private static Object run(String sql, String zone) {
    DifferingZones zones = DifferingZones.of(List.of("Europe/Berlin"), Map.of());
    Definitions definitions =
        new Definitions(
            18_0000, Map.of(), Map.of(), Map.of(), false, Map.of(), Map.of(), zones, "");
    Catalog catalog = Catalog.mirroring(new Origin("", 0, definitions), 1, List.of());
    Shape shape = new Shape(sql, List.of());
    Query query = (Query) Plans.compile(shape, new Compilation(catalog, shape));
    Call call = new Call(shape, Rows.encode(new Object[0]), zone, 0);
    return query.execute(call, Run.NO_ROWS, new ArrayList<>()).decode().getFirst().getFirst();
  }
}
