package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.postgres.stream.StreamedCommit;

class BulkBudgetTest {
  private static final long MIB = 1 << 20;

  private long nowNanos = -5 * Scheduler.SECONDS;
  private final BulkBudget budget = new BulkBudget(nowNanos);

  @SuppressWarnings("NullAway") // The budget looks only at a commit's size.
  private boolean admits(int rows, long bytes, long afterMillis) {
    nowNanos += afterMillis * Scheduler.MILLIS;
    return budget.admits(
        new StreamedCommit(null, 0, 0, Collections.nCopies(rows, null), Set.of(), bytes), nowNanos);
  }

  @Test
  void smallCommitsAreAlwaysListedAndCostNothing() {
    assertTrue(admits(999, 100 * MIB, 0));
    assertTrue(admits(1_000, 3 * MIB, 0));
    assertFalse(admits(1_000, 2 * MIB, 0));
    assertTrue(admits(999, 100 * MIB, 0));
  }

  @Test
  void batchesWithinTheRateAreListedForEver() {
    for (int i = 0; i < 100; i++) {
      assertTrue(admits(1_000, MIB, 500));
    }
  }

  @Test
  void aSteadyFloodIsNeverListedInPartAndLeavesNoDebt() {
    assertFalse(admits(1_000, 500 * MIB, 0));
    for (int i = 0; i < 100; i++) {
      assertFalse(admits(1_000, MIB, 400));
    }
    assertTrue(admits(1_000, MIB, 600));
  }

  @Test
  void aLongRestSavesUpNoMoreThanOneBurst() {
    assertTrue(admits(1_000, 3 * MIB, 3_600_000));
    assertFalse(admits(1_000, 2 * MIB, 0));
  }
}
