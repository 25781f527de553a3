package tidemark.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void aRampRisesFromAHundredthByEqualFactorsAndThenStays() {
    int[] counts = new int[102];
    var arrivals =
        new Arrivals(
            new Arrivals.Times(20_000, Long.MAX_VALUE, 0, 100),
            new SplittableRandom(1),
            at -> counts[(int) (at / SECOND)]++);

    while (arrivals.isDue(counts.length * SECOND - 1)) {
      arrivals.beginNext();
    }

    assertEquals(200, counts[0], 60);
    assertEquals(2_000, counts[50], 250);
    assertEquals(20_000, counts[101], 600);
  }
}
