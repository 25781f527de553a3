package tidemark.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.core.DifferingZones;
import tidemark.core.DifferingZones.Offset;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;

class ZoneUpdatesTest {
  private Catalog catalog = Catalog.EMPTY;
  private int updates;

  @Test
  void onlyOtherRulesForAZoneAreAnUpdate() {
    ZoneUpdates watch = new ZoneUpdates(() -> catalog, () -> updates++);
    for (Catalog next :
        List.of(withDubaiAt(4, List.of("Asia/Tokyo")), withDubaiAt(4, List.of()), Catalog.EMPTY)) {
      catalog = next;
      watch.look();
    }
    assertEquals(0, updates);

    catalog = withDubaiAt(5, List.of());
    watch.look();
    watch.look();
    assertEquals(1, updates);
  }

  private static Catalog withDubaiAt(int hours, List<String> unknown) {
    Offset offset = new Offset(DifferingZones.FIRST_SECOND, hours * 3_600);
    DifferingZones zones = DifferingZones.of(unknown, Map.of("Asia/Dubai", List.of(offset)));
    Definitions definitions =
        new Definitions(
            18_0000, Map.of(), Map.of(), Map.of(), false, Map.of(), Map.of(), zones, "run");
    return Catalog.mirroring(new Origin("shop", 1, definitions), Catalog.EMPTY.nextId(), List.of());
  }
}
