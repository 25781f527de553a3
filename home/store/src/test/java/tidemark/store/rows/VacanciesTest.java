package tidemark.store.rows;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Scheduler;

/** A load of 10,000 keys, of which every tenth is stored already. */
class VacanciesTest {
  private static final int INDEX = 1;

  @Test
  void oneLookVouchesForAStretch() {
    assertTrue(vouchedFor(0) > 5_000);
  }

  @Test
  void looksThatProveSlowAreNotRepeated() {
    assertTrue(vouchedFor(100 * Scheduler.MILLIS) < 10);
  }

  private static int vouchedFor(long nanosPerLook) {
    TreeLayer stored = new TreeLayer();
    for (long id = 9; id < 10_000; id += 10) {
      stored.put(StorageKeys.of(INDEX, Keys.of(id)), new byte[] {1});
    }
    AtomicLong clock = new AtomicLong();
    Vacancies vacancies =
        new Vacancies(new LayeredRows(List.of(stored)), () -> clock.addAndGet(nanosPerLook));
    int vouched = 0;
    for (long id = 0; id < 10_000; id++) {
      boolean isVacant = vacancies.isVacant(KeyRange.prefix(INDEX, Keys.of(id)));
      assertFalse(isVacant && id % 10 == 9);
      vouched += isVacant ? 1 : 0;
    }
    return vouched;
  }
}
