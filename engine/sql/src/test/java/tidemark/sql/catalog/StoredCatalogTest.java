package tidemark.sql.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HexFormat;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StoredCatalogTest {
  /** Release 0.3.1 wrote this, with a trigger, its body, a foreign key and a default. */
  private static final String WITH_REACTIONS =
      "0001000473686f70070500000000000000010940323032366667747a0000020166016209424547494e20454e44017403631001016101666b0801026964017501017401640269640104676f6e6500";

  @Test
  void aCatalogThatDescribesTriggersStillOpens() {
    Origin origin = Catalog.decode(HexFormat.of().parseHex(WITH_REACTIONS)).origin();

    assertEquals("shop", origin.database());
    assertEquals(7, origin.walOffset());
    assertEquals(Set.of("gone"), origin.definitions().takenOut().tables());
  }
}
