package tidemark.store.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class StallLimitTest {
  private final StallLimit limit = new StallLimit();

  @Test
  void eachStallDoublesItUpToABound() {
    assertEquals(StallLimit.USUAL_NANOS, limit.at(0));
    limit.onStall(1);
    assertEquals(2 * StallLimit.USUAL_NANOS, limit.at(2));
    for (int i = 2; i < 20; i++) {
      limit.onStall(i);
    }
    assertEquals(StallLimit.MOST_NANOS, limit.at(20));
  }

  @Test
  void aLongCalmPutsItBack() {
    limit.onStall(0);
    limit.onStall(1);
    assertEquals(4 * StallLimit.USUAL_NANOS, limit.at(StallLimit.MEMORY_NANOS));
    assertEquals(StallLimit.USUAL_NANOS, limit.at(StallLimit.MEMORY_NANOS + 1));
  }
}
