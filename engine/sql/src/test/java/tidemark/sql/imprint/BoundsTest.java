package tidemark.sql.imprint;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.KeyForm;

class BoundsTest {
  private static final List<Bounds> ROW = List.of(Bounds.exactly(7L), Bounds.exactly("Ann"));

  @Test
  void aWriteReachesTheKeyWithoutItsCase() {
    assertOnlyRange(Keys.of(7L, "ann"), new KeyForm(null, true));
  }

  @Test
  void aWriteReachesEveryValueOfAMember() {
    assertOnlyRange(Keys.of(7L), new KeyForm("name", false));
  }

  private static void assertOnlyRange(byte[] prefix, KeyForm second) {
    Index index = new Index(1, "i", List.of(0, 1), List.of(KeyForm.PLAIN, second), false, false);
    assertEquals(List.of(KeyRange.prefix(1, prefix)), Bounds.ranges(ROW, index, index.columns()));
  }
}
