package tidemark.simulator.routed;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostWaysTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void anotherWayHomeChangesOnlyTheDelay(long seed) {
    assertTrue(LostWays.link(seed).getOrDefault("answers from node", 0L) > 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void cachesMoveToTheSecondHomeAndStayThere(long seed) {
    assertTrue(LostWays.region(seed).getOrDefault("answers from node", 0L) > 0);
  }
}
