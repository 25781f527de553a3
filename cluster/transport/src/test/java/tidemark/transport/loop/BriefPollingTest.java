package tidemark.transport.loop;

import static io.netty.channel.SelectStrategy.SELECT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class BriefPollingTest {
  private long nowMicros;
  private final BriefPolling polling = new BriefPolling(() -> nowMicros * 1000);

  private int after(long micros, int ready, boolean hasTasks) throws Exception {
    nowMicros += micros;
    return polling.calculateStrategy(() -> ready, hasTasks);
  }

  @Test
  void pollsOnlyBrieflyAndOnlyWhileWaitsAreShort() throws Exception {
    assertEquals(2, after(0, 2, false));
    assertEquals(0, after(500, 0, false));
    assertEquals(0, after(30, 0, false));
    assertEquals(SELECT, after(30, 0, false));
    assertEquals(SELECT, after(5_000, 0, false));
    assertEquals(0, after(100, 0, false));
    assertEquals(SELECT, after(50, 0, false));
    assertEquals(0, after(5_000, 0, true));
  }
}
