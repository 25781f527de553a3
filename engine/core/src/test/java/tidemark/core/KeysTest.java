package tidemark.core;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class KeysTest {
  @Provide
  Arbitrary<Samples.Typed> pairs() {
    return Samples.ofOneType(2);
  }

  @Property(tries = 5000, seed = "1")
  void keysSortAsTheirValuesDoWithNullLast(@ForAll("pairs") Samples.Typed pair) {
    Object a = pair.values().get(0);
    Object b = pair.values().get(1);
    int order = Integer.signum(Comparisons.compare(a, b));
    assertEquals(order, Integer.signum(Arrays.compareUnsigned(Keys.of(a), Keys.of(b))));
    assertEquals(order == 0, Comparisons.normalize(a).equals(Comparisons.normalize(b)));
    assertEquals(order == 0, KeyRange.prefix(1, Keys.of(a)).contains(Keys.of(b, null)));
    assertTrue(Arrays.compareUnsigned(Keys.of(a), Keys.of((Object) null)) < 0);
  }

  @Property(tries = 2000, seed = "1")
  void columnsMarkTheirOwnEnds(@ForAll("pairs") Samples.Typed pair) {
    byte[] key = Keys.of(pair.values().toArray());
    byte[] first = Keys.of(pair.values().getFirst());
    assertEquals(first.length, Keys.firstColumnLength(key, 0, key.length));
    assertEquals(0, Keys.firstColumnLength(key, 0, first.length - 1));
    assertEquals(Keys.partition(first), Keys.partition(key));
    assertEquals(first.length, Keys.groupLength(KeyRange.prefix(1, key)));
    List<Object> decoded = Keys.decode(key);
    for (int i = 0; i < 2; i++) {
      assertEquals(0, Comparisons.compare(pair.values().get(i), decoded.get(i)));
    }
  }

  @Test
  void equalValuesHaveEqualKeys() {
    assertArrayEquals(Keys.of(new BigDecimal("7.1")), Keys.of(new BigDecimal("7.100")));
    assertArrayEquals(Keys.of(0.0), Keys.of(-0.0));
  }

  @Test
  void aRangeOverSeveralFirstColumnsHasNoGroup() {
    assertEquals(0, Keys.groupLength(KeyRange.all(1)));
    assertEquals(0, Keys.groupLength(new KeyRange(1, Keys.of(1L), Keys.of(2L))));
  }

  @Test
  void aTextPrefixCoversExactlyTheTextsThatStartWithIt() {
    KeyRange range = KeyRange.prefix(1, Keys.appendTextPrefix(new ByteWriter(), "ab").toBytes());
    assertTrue(range.contains(Keys.of("ab", 1L)));
    assertTrue(range.contains(Keys.of("ab😀")));
    assertFalse(range.contains(Keys.of("a", "b")));
    assertFalse(range.contains(Keys.of("ac")));
    assertEquals(0, Keys.groupLength(range));
  }

  @Test
  void consecutiveIdsSpreadEvenlyOverThePartitions() {
    int[] counts = new int[Keys.PARTITIONS];
    for (long id = 0; id < 64_000; id++) {
      counts[Keys.partition(Keys.of(id))]++;
    }
    assertTrue(Arrays.stream(counts).allMatch(count -> count > 850 && count < 1150));
  }

  @Test
  void boundsAreShownAsUsersWriteThem() {
    List<SqlType> types = List.of(SqlType.DATE, SqlType.TIMESTAMPTZ, SqlType.NUMERIC, SqlType.TEXT);
    ZoneId paris = ZoneId.of("Europe/Paris");
    assertEquals(
        List.of("'2000-01-03'", "'2000-01-01 01:00:00+01'", "null", "'it''s'"),
        KeyText.of(Keys.of(2L, 0L, null, "it's"), types, paris));
    KeyRange like = KeyRange.prefix(1, Keys.appendTextPrefix(new ByteWriter(), "ab").toBytes());
    assertEquals(List.of("'ab'..."), KeyText.of(like.high(), List.of(SqlType.TEXT), paris));
  }
}
