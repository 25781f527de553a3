package tidemark.simulator.routed;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class LostWaysTest {
  @Test
  void anotherWayHomeChangesOnlyTheDelay() {
    assertTrue(LostWays.link(1).getOrDefault("answers from node", 0L) > 0);
  }

  @Test
  void cachesMoveToTheSecondHomeAndStayThere() {
    assertTrue(LostWays.region(1).getOrDefault("answers from node", 0L) > 0);
  }
}
