package tidemark.frontend.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProbesTest {
  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, 0",
    "2, 100, 0, 0",
    "9, 200, 100, 1000",
    "9, 200, 5000, 0",
    "9, 2000, 1900, 6000",
    "9, 10000, 9000, 10000",
    "9, 60000, 1000, 0"
  })
  void aNodeServesOnUntilItsBalancerHasNoticed(
      int count, long periodMillis, long sinceMillis, long waitMillis) {
    Probes probes = new Probes();
    for (int i = 1; i <= count; i++) {
      assertTrue(probes.onProbe(i * periodMillis * MILLIS));
    }
    long nowNanos = (count * periodMillis + sinceMillis) * MILLIS;
    assertEquals(waitMillis * MILLIS, probes.leave(nowNanos));
    assertFalse(probes.onProbe(nowNanos));
  }
}
