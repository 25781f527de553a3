package tidemark.sql.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PersistentMapTest {
  private static final int KEYS = 3_000;

  @Test
  void eachEditGivesWhatAPlainMapWouldAndLeavesTheOriginalAlone() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Integer, Integer> plain = new HashMap<>();
    PersistentMap<Integer, Integer> map = PersistentMap.copyOf(plain);
    for (int round = 0; round < 400; round++) {
      List<Integer> gone = random.ints(random.nextInt(8), 0, KEYS).boxed().toList();
      Map<Integer, Integer> changed = new HashMap<>();
      random.ints(random.nextInt(16), 0, KEYS).forEach(key -> changed.put(key, random.nextInt(2)));
      Map<Integer, Integer> before = Map.copyOf(plain);
      gone.forEach(plain::remove);
      plain.putAll(changed);
      PersistentMap<Integer, Integer> edited = map.with(gone, changed);

      assertEquals(before, map);
      assertEquals(plain, new HashMap<>(edited));
      assertEquals(plain.hashCode(), edited.hashCode());
      Set<Integer> differing =
          IntStream.range(0, KEYS)
              .boxed()
              .filter(key -> !Objects.equals(before.get(key), plain.get(key)))
              .collect(Collectors.toSet());
      assertEquals(differing, PersistentMap.differingKeys(map, edited));
      assertEquals(differing, PersistentMap.differingKeys(edited, before));
      assertEquals(differing.isEmpty(), map.equals(edited));
      map = edited;
    }
  }

  @Test
  void findingOneEditLooksAtFewOfTheKeys() {
    AtomicInteger looks = new AtomicInteger();
    record Key(int number, AtomicInteger looks) {
      @Override
      public boolean equals(Object other) {
        return other instanceof Key key && key.number == number;
      }

      @Override
      public int hashCode() {
        looks.incrementAndGet();
        return number;
      }
    }
    PersistentMap<Key, Integer> map =
        PersistentMap.copyOf(
            IntStream.range(0, 50_000)
                .boxed()
                .collect(Collectors.toMap(number -> new Key(number, looks), number -> number)));
    Key added = new Key(-1, looks);
    looks.set(0);
    assertEquals(
        Set.of(added), PersistentMap.differingKeys(map, map.with(List.of(), Map.of(added, 0))));
    assertTrue(looks.get() < 1_000, looks + " keys");
  }
}
