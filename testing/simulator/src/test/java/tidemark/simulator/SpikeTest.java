package tidemark.simulator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.simulator.capacity.Spike;

/** No overload outlives its cause, and home does useful work for as long as one lasts. */
class SpikeTest {
  @ParameterizedTest
  @CsvSource({
    "1, WORKERS",
    "2, WORKERS",
    "3, WORKERS",
    "4, WORKERS",
    "1, THREAD",
    "2, THREAD",
    "3, THREAD"
  })
  void homeWorksThroughASpikeAndRecovers(long seed, Spike.Bottleneck bottleneck) {
    Spike.Outcome outcome = Spike.run(seed, bottleneck);
    assertEquals(1, outcome.before(), outcome::toString);
    assertTrue(outcome.useful() >= 0.8, outcome::toString);
    assertTrue(outcome.quietSite() >= 0.99, outcome::toString);
    assertEquals(1, outcome.after(), outcome::toString);
  }
}
