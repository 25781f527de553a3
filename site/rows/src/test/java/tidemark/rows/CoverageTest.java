package tidemark.rows;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import tidemark.core.Keys;

class CoverageTest {
  private final Coverage coverage = new Coverage();
  private final TreeSet<Long> pages = new TreeSet<>();
  private final Random random = new Random(1);

  @Test
  void coverageFollowsPagesAsTheyComeAndGo() {
    for (int step = 0; step < 2_000; step++) {
      toggle(random.nextLong(50));
      for (long page = 0; page < 50; page++) {
        assertEquals(pages.contains(page), coverage.mayHold(Keys.of(10 * page + 5)));
      }
      pages.forEach(this::assertCovers);
    }
  }

  @Test
  void withTooManySpansItStillCoversEveryPage() {
    for (int step = 0; step < 100_000; step++) {
      toggle(1 + random.nextLong(100_000));
    }
    toggle(-5);

    pages.forEach(this::assertCovers);
  }

  private void assertCovers(long page) {
    assertTrue(coverage.mayHold(Keys.of(10 * page)));
    assertTrue(coverage.mayHold(Keys.of(10 * page + 9, "z")));
  }

  /** A page has the keys from ten times its number. */
  private void toggle(long page) {
    if (pages.add(page)) {
      coverage.add(Keys.of(10 * page), Keys.of(10 * page + 10));
      return;
    }
    pages.remove(page);
    Long before = pages.lower(page);
    Long after = pages.higher(page);
    coverage.clearBetween(
        before == null ? null : Keys.of(10 * before + 10),
        after == null ? null : Keys.of(10 * after));
  }
}
