package tidemark.sql.imprint;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.KeyRange;
import tidemark.core.Keys;

class RangeTreeTest {
  @Test
  void everyVersionGivesTheRangesThatAListDoes() {
    Random random = new Random(1);
    List<KeyRange> all = new ArrayList<>();
    List<RangeTree<Integer>> versions = new ArrayList<>(List.of(new RangeTree<>()));
    for (int i = 0; i < 1_000; i++) {
      all.add(anyRange(random));
      versions.add(versions.getLast().with(all.getLast(), i));
    }
    for (int i = 0; i < 5_000; i++) {
      int size = random.nextInt(versions.size());
      KeyRange range = anyRange(random);
      List<Integer> found = new ArrayList<>();
      assertFalse(versions.get(size).anyMatch(range, value -> !found.add(value)));
      assertEquals(
          IntStream.range(0, size).filter(each -> all.get(each).overlaps(range)).boxed().toList(),
          found.stream().sorted().toList());
    }
  }

  /** A tree that was not balanced would overflow the stack. */
  @Test
  void takesKeysInTheirOrder() {
    RangeTree<Long> tree = new RangeTree<>();
    for (long key = 0; key < 100_000; key++) {
      tree = tree.with(KeyRange.prefix(1, Keys.of(key)), key);
    }
    assertFalse(tree.anyMatch(KeyRange.prefix(1, Keys.of(7L)), key -> key != 7));
  }

  private static KeyRange anyRange(Random random) {
    long low = random.nextInt(300);
    long length = random.nextInt(20) == 0 ? random.nextInt(300) : random.nextInt(4) - 1;
    return new KeyRange(random.nextInt(3), Keys.of(low), Keys.of(low + length));
  }
}
