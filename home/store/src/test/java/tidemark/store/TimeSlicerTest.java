package tidemark.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidemark.core.Scheduler;

@Timeout(60)
class TimeSlicerTest {
  private final TimeSlicer slicer = new TimeSlicer(1, 1, Thread.ofPlatform().daemon().factory());
  private final AtomicBoolean isWanted = new AtomicBoolean(true);

  @AfterEach
  void stop() {
    isWanted.set(false);
    slicer.close();
  }

  @Test
  void endlessTasksHoldUpNeitherShortOnesNorEachOtherAndStopWhenUnwanted()
      throws InterruptedException {
    CountDownLatch hadTurns = new CountDownLatch(8);
    CountDownLatch stopped = new CountDownLatch(8);
    for (int i = 0; i < 8; i++) {
      slicer.execute(
          () -> {
            work(20 * Scheduler.MILLIS);
            hadTurns.countDown();
            work(Long.MAX_VALUE);
            stopped.countDown();
          });
    }
    hadTurns.await();

    CountDownLatch others = new CountDownLatch(2);
    slicer.execute(others::countDown);
    slicer.execute(10 * Scheduler.MILLIS, others::countDown);
    others.await();
    assertEquals(8, stopped.getCount());

    isWanted.set(false);
    stopped.await();
  }

  @Test
  void aTaskThatStandsAsideLeavesItsRoomToOthers() throws InterruptedException {
    Semaphore signal = new Semaphore(0);
    CountDownLatch done = new CountDownLatch(1);
    slicer.execute(
        Scheduler.SECONDS,
        () -> {
          slicer.execute(Scheduler.SECONDS, signal::release);
          slicer.standAside(signal::acquireUninterruptibly, isWanted::get);
          done.countDown();
        });
    assertTrue(done.await(50, TimeUnit.SECONDS));
  }

  private void work(long untilUsedNanos) {
    while (isWanted.get() && slicer.usedNanos() < untilUsedNanos) {
      slicer.giveWay(isWanted::get);
    }
  }
}
