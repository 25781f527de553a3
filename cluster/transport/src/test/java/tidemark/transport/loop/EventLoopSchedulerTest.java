package tidemark.transport.loop;

import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.transport.TestNode;

class EventLoopSchedulerTest {
  private final BlockingQueue<Throwable> bugs = new LinkedBlockingQueue<>();
  private final EventLoopScheduler scheduler = new EventLoopScheduler("node", bugs::add);

  @AfterEach
  void stop() {
    scheduler.close();
  }

  @Test
  void theClockIsTheKernelsTimeSinceBootWhichCountsSuspension() throws IOException {
    Path uptime = Path.of("/proc/uptime");
    assumeTrue(Files.exists(uptime), "only Linux shows that time");
    double before = scheduler.nowNanos() / 1e9;
    String line = Files.readString(uptime);
    double after = scheduler.nowNanos() / 1e9;
    double seconds = Double.parseDouble(line.substring(0, line.indexOf(' ')));
    assertTrue(before - 0.01 <= seconds && seconds <= after, before + " " + line);
  }

  @Test
  void aTaskRunsNoSoonerThanItsDelay() throws InterruptedException {
    BlockingQueue<Long> ranAt = new LinkedBlockingQueue<>();
    long startNanos = scheduler.nowNanos();
    scheduler.schedule(20 * Scheduler.MILLIS, () -> ranAt.add(scheduler.nowNanos()));
    assertTrue(TestNode.next(ranAt) - startNanos >= 20 * Scheduler.MILLIS);
  }

  @Test
  void aStreamOfTasksLetsATimerIn() throws InterruptedException {
    BlockingQueue<Integer> ranAfter = new LinkedBlockingQueue<>();
    AtomicInteger tasks = new AtomicInteger();
    scheduler.execute(
        new Runnable() {
          @Override
          public void run() {
            if (tasks.incrementAndGet() == 1) {
              scheduler.schedule(1, () -> ranAfter.add(tasks.get()));
            }
            LockSupport.parkNanos(Scheduler.MILLIS / 10);
            if (tasks.get() < 1_000) {
              scheduler.execute(this);
            }
          }
        });
    assertTrue(TestNode.next(ranAfter) < 200);
  }

  @Test
  void whateverATaskThrowsIsReported() throws InterruptedException {
    Error bug = new StackOverflowError();
    Runnable failing =
        () -> {
          throw bug;
        };
    scheduler.execute(failing);
    scheduler.schedule(1, failing);
    assertSame(bug, TestNode.next(bugs));
    assertSame(bug, TestNode.next(bugs));
  }
}
