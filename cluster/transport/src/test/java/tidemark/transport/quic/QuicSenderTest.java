package tidemark.transport.quic;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.quic.QuicChannel;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tidemark.core.Metrics;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.transport.wire.Envelope;
import tidemark.transport.wire.NetworkCounters;

class QuicSenderTest {
  private static final int TURNS = 30;

  private final EventLoop loop = new DefaultEventLoop();
  private int streams;

  @AfterEach
  void stop() {
    var _ = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  @Test
  void onAFullLinkTheRequestsOfOneTurnShareAStream() throws Exception {
    QuicSender sender =
        new QuicSender(
            countingChannel(), fullPath(), new NetworkCounters(Metrics.NONE), new QueuedBodies());
    Envelope request = Envelope.of(Service.HOME, Lane.REQUEST, new byte[50]);
    int opened =
        loop.submit(
                () -> {
                  for (int turn = 0; turn < TURNS; turn++) {
                    sender.send(Collections.nCopies(100, request));
                  }
                  return streams;
                })
            .get();
    assertTrue(opened > 0 && opened <= TURNS, opened + " streams");
  }

  /** A queue of a second stands, whatever is sent. */
  private static SitePath fullPath() {
    SitePath path = new SitePath(0);
    for (long nanos = 0; nanos < 20_000 * MILLIS; nanos += 10 * MILLIS) {
      path.countRedundancy(5_000);
      path.observe(nanos, new PathMeter.Sample(1_250 * MILLIS, 1_000 * MILLIS, 10_000, 10, 5));
    }
    assertTrue(path.redundancyShare() < 0.3);
    return path;
  }

  /** It counts the streams that are asked for, and sends nothing. */
  private QuicChannel countingChannel() {
    InvocationHandler handler =
        (_, method, _) ->
            switch (method.getName()) {
              case "isActive" -> true;
              case "eventLoop" -> loop;
              case "alloc" -> UnpooledByteBufAllocator.DEFAULT;
              case "collectPathStats" -> loop.newPromise();
              case "createStream" -> {
                streams++;
                yield loop.newPromise();
              }
              default -> null;
            };
    return (QuicChannel)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {QuicChannel.class}, handler);
  }
}
