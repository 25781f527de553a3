package tidemark.session.saves;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.netty.util.concurrent.EventExecutor;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The session has nothing left to resolve, so only the size of a turn holds the sweep back. */
class ReadSweepTest {
  private static final UUID HISTORY = new UUID(1, 1);

  private final List<Runnable> timers = new ArrayList<>();
  private final EventExecutor loop =
      (EventExecutor)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {EventExecutor.class},
              (_, _, arguments) -> {
                timers.add((Runnable) arguments[0]);
                return null;
              });
  private long nowNanos;
  private final ReadSweep sweep = new ReadSweep(loop, null, () -> nowNanos, new SharedReads());
  private final SessionReads session = new SessionReads(sweep, "app", () -> 0);

  @Test
  void theSweepKeepsUpWithALoopThatAnswersThousandsOfReadsInEachTurn() {
    for (int turn = 0; turn < 10; turn++) {
      for (int i = 0; i < 2_000; i++) {
        nowNanos++;
        sweep.add(
            session, new SiteRead(null, List.of(), null, HISTORY, 0, nowNanos, nowNanos, 0, false));
      }
      assertEquals(1, timers.size());
      timers.removeFirst().run();
      assertNull(sweep.oldestNanos());
    }
  }
}
