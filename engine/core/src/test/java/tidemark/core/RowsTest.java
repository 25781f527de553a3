package tidemark.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class RowsTest {
  @Provide
  Arbitrary<List<Object>> rows() {
    return Samples.ofOneType(2)
        .map(typed -> typed.type() == SqlType.DATE ? typed.values() : typed.values().getFirst())
        .injectNull(0.1)
        .list()
        .ofMaxSize(70);
  }

  @Property(tries = 300, seed = "1")
  void aRowDecodesToItsValuesWhereverItLies(@ForAll("rows") List<Object> values) {
    byte[] row = Rows.encode(values.toArray());
    byte[] padded = new ByteWriter().int64(-1).raw(row).int64(-1).toBytes();
    assertEquals(values, Arrays.asList(Rows.decode(row)));
    assertEquals(values, Arrays.asList(Rows.decode(padded, 8, row.length)));
  }

  @Property(tries = 300, seed = "1")
  void aMaskedDecodeFillsOnlyTheChosenColumns(
      @ForAll("rows") List<Object> values, @ForAll long mask) {
    byte[] row = Rows.encode(values.toArray());
    Object[] into = new Object[values.size() + 1];
    Arrays.fill(into, "untouched");
    assertEquals(values.size(), Rows.decode(row, 0, row.length, mask, into, 1));
    for (int i = 0; i < values.size(); i++) {
      boolean chosen = (mask >> Math.min(i, 63) & 1) != 0;
      assertEquals(chosen ? values.get(i) : "untouched", into[i + 1]);
    }
  }

  @Test
  void smallValuesAreShort() {
    assertEquals(1 + 3 + 4 + 1, Rows.encode(new Object[] {127L, 9_862L, "abc", null}).length);
  }

  @Test
  void aTruncatedRowIsRefused() {
    byte[] row = Rows.encode(new Object[] {1L, "abc"});
    assertThrows(SqlException.class, () -> Rows.decode(row, 0, row.length - 1));
  }
}
