package tidemark.cache.fetch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;

import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.protocol.HomeRoute;
import tidemark.testkit.World;

class LogWaitTest {
  private static final long ROUND_TRIP_NANOS = 150 * MILLIS;

  private final World world = new World(1);
  private final LogWait wait = new LogWait(world.start("eu-1", "eu"), route());
  private final AtomicInteger resumed = new AtomicInteger();
  private long lullEndedNanos = Long.MIN_VALUE / 2;

  @BeforeEach
  void goWithoutTheLogForASecond() {
    wait.onLog(1);
    world.runFor(1_000 * MILLIS);
  }

  @Test
  void nothingWaitsForALogThatHasStalledWhileProofsCame() {
    assertFalse(wait.park(2, resumed::incrementAndGet));
  }

  @Test
  void theLogIsAwaitedThroughALostPacketOnceHomeEndsALull() {
    lullEndedNanos = world.nowNanos();
    assertTrue(wait.park(2, resumed::incrementAndGet));
    world.runFor(2 * ROUND_TRIP_NANOS);
    assertEquals(0, resumed.get());
    wait.onLog(2);
    assertEquals(1, resumed.get());
  }

  @Test
  void thatWaitEndsIfTheLogStillDoesNotCome() {
    lullEndedNanos = world.nowNanos();
    assertTrue(wait.park(2, resumed::incrementAndGet));
    world.runFor(3 * ROUND_TRIP_NANOS);
    assertEquals(1, resumed.get());
    assertFalse(wait.park(2, resumed::incrementAndGet));
  }

  private HomeRoute route() {
    return (HomeRoute)
        Proxy.newProxyInstance(
            HomeRoute.class.getClassLoader(),
            new Class<?>[] {HomeRoute.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "roundTripNanos" -> ROUND_TRIP_NANOS;
                  case "nanosSinceLull" -> world.nowNanos() - lullEndedNanos;
                  case "isPlausible" -> true;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
