package tidemark.gateway.lending;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.gateway.lending.LockWaits.Verdict;
import tidemark.gateway.lending.LockWaits.Wait;

class LockWaitsTest {
  private static final int TOPIC = 1;
  private static final int POOL = 4;

  private List<Wait> found = List.of();
  private long nowNanos;
  private final LockWaits watched =
      new LockWaits(then -> then.accept(found), () -> POOL, () -> nowNanos);

  private void lookAfter(long millis, long waitedMillis, long holders, int... pids) {
    nowNanos += millis * MILLIS;
    found =
        IntStream.of(pids)
            .mapToObj(pid -> new Wait(pid, true, waitedMillis * MILLIS, holders))
            .toList();
    watched.update(POOL, _ -> TOPIC);
  }

  @Test
  void aRowMovesThoughAllItsWaitersStartAnew() {
    lookAfter(0, 100, 7, 1, 2, 3);
    lookAfter(50, 0, 0);
    assertTrue(watched.moves(TOPIC));
    lookAfter(50, 60, 1, 2, 3, 4);
    assertTrue(watched.moves(TOPIC));

    nowNanos += 3_100 * MILLIS;
    assertFalse(watched.moves(TOPIC), "PostgreSQL has answered no look since");
  }

  @Test
  void aLockMovesWhileItPassesBetweenTheSessionsOfOtherGateways() {
    lookAfter(0, 2_000, 7, 1, 2, 3);
    lookAfter(1_000, 3_000, 8, 1, 2, 3);
    assertEquals(Verdict.WAIT, watched.judge(TOPIC, false));
    lookAfter(3_100, 6_100, 8, 1, 2, 3);
    assertEquals(Verdict.REFUSE, watched.judge(TOPIC, false));
  }

  @Test
  void anEarlierLocksEndDoesNotExcuseTheNext() {
    lookAfter(0, 100, 7, 1, 2, 3);
    lookAfter(50, 0, 0);
    lookAfter(1_000, 600, 8, 1, 2, 3);
    assertEquals(Verdict.REFUSE, watched.judge(TOPIC, /* isCrowded= */ true));
  }

  /** Six round trips of 250 ms take this long. */
  @Test
  void aRowThatAFarTransactionHoldsIsWaitedFor() {
    watched.isPooled = pid -> pid == 7;
    found = Collections.nCopies(3, new Wait(1, /* isForTable= */ false, 1_500 * MILLIS, 7));
    watched.update(POOL, _ -> TOPIC);
    assertEquals(Verdict.WAIT, watched.judge(TOPIC, /* isCrowded= */ true));
  }

  @ParameterizedTest
  @CsvSource({"1500, 1", "2600, 7"})
  void aHeldRowIsNotWaitedForLongNorIfOnlyItsFirstWaiterIsASession(long millis, long pooled) {
    watched.isPooled = pid -> pid == pooled;
    found =
        IntStream.of(1, 2, 3)
            .mapToObj(pid -> new Wait(pid, false, millis * MILLIS, pid == 1 ? 7 : 1))
            .toList();
    watched.update(POOL, _ -> TOPIC);
    assertEquals(Verdict.HURRY, watched.judge(TOPIC, /* isCrowded= */ true));
  }

  @ParameterizedTest
  @CsvSource({
    "50, 10, 9000, false, true, WAIT",
    "50, 45, 300, true, true, WAIT",
    "50, 45, 900, false, true, WAIT",
    "50, 45, 1000, true, false, WAIT",
    "50, 45, 1000, true, true, REFUSE",
    "50, 45, 1000, false, true, HURRY",
    "50, 45, 2600, false, false, HURRY",
    "50, 45, 2600, true, false, REFUSE",
    "500, 75, 1000, true, true, REFUSE",
    "500, 75, 9000, true, false, WAIT"
  })
  void onlyALongLockOrACrowdedApplicationEndsTheWaitOfItsOwnTopic(
      int pool, int waits, long millis, boolean isForTable, boolean isCrowded, Verdict verdict) {
    Wait wait = new Wait(0, isForTable, millis * MILLIS, 0);
    LockWaits locks =
        new LockWaits(then -> then.accept(Collections.nCopies(waits, wait)), () -> pool, () -> 0);
    locks.update(pool, _ -> TOPIC);
    assertEquals(verdict, locks.judge(TOPIC, isCrowded));
    assertEquals(Verdict.WAIT, locks.judge(TOPIC + 1, isCrowded));
  }
}
