package tidemark.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class FreshnessFloorTest {
  @Test
  void aCommitBindsReadsTwoSecondsAfterItWasConfirmedAndNoSooner() {
    var floor = new FreshnessFloor();
    floor.sample(100, 0);
    floor.sample(200, 1_999_999_999);
    assertEquals(0, floor.value());

    floor.sample(300, 2_000_000_000);

    assertEquals(100, floor.value());
  }
}
