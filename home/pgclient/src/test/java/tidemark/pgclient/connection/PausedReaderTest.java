package tidemark.pgclient.connection;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.SECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;

/** PostgreSQL has more to send than a paused connection's client will take for hours. */
class PausedReaderTest {
  private static final int SEGMENT_BYTES = 4 << 10;

  private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
  private long nowNanos;
  private long heldBytes;
  private boolean wantsRead;

  private final PausedReader pausedReader =
      new PausedReader(newScheduler(), newChannel(), () -> heldBytes);

  @Test
  void aClientThatTakesFourKilobytesASecondKeepsItsResult() {
    pausedReader.start();
    while (nowNanos < 24 * 3_600 * SECONDS) {
      long startNanos = nowNanos;
      assertTrue(sip() > 0, "the window stays shut");
      heldBytes = Math.max(0, heldBytes - 4_000 * (nowNanos - startNanos) / SECONDS);
      assertTrue(heldBytes < 1 << 20);
    }
  }

  @Test
  void theSocketIsSmallOnlyWhileTheReaderIsBehind() {
    pausedReader.start();
    assertEquals(List.of(256L, 8L), List.of(sip() >> 10, sip() >> 10));
    pausedReader.stop();
    pausedReader.start();
    assertEquals(List.of(256L, 256L, 8L), List.of(sip() >> 10, sip() >> 10, sip() >> 10));
  }

  @Test
  void stalledReadersShareOneBudget() {
    PausedReader other =
        new PausedReader(newScheduler(), newChannel(), () -> 2 * PausedReader.BUDGET_BYTES);
    other.start();
    assertEquals(0, sip());
    timers.clear();
    pausedReader.start();
    while (sip() > 0) {
      assertTrue(heldBytes < 2 << 20);
    }
    other.stop();
    assertTrue(sip() > 0);
    pausedReader.stop();
  }

  private long sip() {
    long before = heldBytes;
    wantsRead = false;
    timers.remove().run();
    while (wantsRead) {
      wantsRead = false;
      heldBytes += SEGMENT_BYTES;
      pausedReader.onRead(SEGMENT_BYTES);
    }
    return heldBytes - before;
  }

  private Scheduler newScheduler() {
    return (Scheduler)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Scheduler.class},
            (_, _, delayAndTask) -> {
              timers.add(
                  () -> {
                    nowNanos += (Long) delayAndTask[0];
                    ((Runnable) delayAndTask[1]).run();
                  });
              return null;
            });
  }

  private EmbeddedChannel newChannel() {
    return new EmbeddedChannel(
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void read(ChannelHandlerContext context) {
            wantsRead = true;
          }
        });
  }
}
