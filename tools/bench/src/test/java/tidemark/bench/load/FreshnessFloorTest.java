package tidemark.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class FreshnessFloorTest {
  @Test
  void aCommitBindsReadsTwoSecondsAfterItWasConfirmedAndNoSooner() {
    var floor = new FreshnessFloor();
    floor.sample(100, 0);
    floor.sample(200, 1_999_999_999);
    assertEquals(0, floor.beginRead().ts);

    floor.sample(300, 2_000_000_000);

    assertEquals(100, floor.beginRead().ts);
  }

  @Test
  void aSlowReadKeepsItsFloorInUse() {
    var floor = new FreshnessFloor();
    floor.sample(100, 0);
    floor.sample(200, 2_000_000_000);
    FreshnessFloor.Level slow = floor.beginRead();
    floor.sample(300, 4_000_000_000L);
    floor.beginRead().endRead();
    assertEquals(100, floor.lowestInUse());

    slow.endRead();

    assertEquals(200, floor.lowestInUse());
  }
}
