package tidemark.transport.loop;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A lane is moved between three threads, as fast as it will go, while it is in use. */
@Timeout(60)
class LaneTest {
  private final EventLoopGroup group = SocketTypes.newLoops("carrier", 3);
  private final Lane lane = new Lane(group, (IoEventLoop) group.next());
  private final Set<Thread> threadsSeen = ConcurrentHashMap.newKeySet();

  @BeforeEach
  void keepMoving() {
    assumeTrue(SocketTypes.EPOLL);
    var _ =
        group.scheduleWithFixedDelay(
            () -> lane.moveTo((IoEventLoop) group.next()), 0, 100, TimeUnit.MICROSECONDS);
  }

  @AfterEach
  void stop() {
    SocketTypes.stop(group);
  }

  @Test
  void tasksRunOneAtATimeAndInOrder() throws Exception {
    List<Integer> ran = new ArrayList<>();
    int sent = 0;
    while (sent < 100_000 || threadsSeen.size() < 2) {
      int number = sent++;
      lane.execute(
          () -> {
            threadsSeen.add(Thread.currentThread());
            ran.add(lane.inEventLoop() ? number : -1);
          });
    }
    assertEquals(IntStream.range(0, sent).boxed().toList(), lane.submit(() -> ran).get());
  }

  @Test
  void timersFireOnceAndCancelledOnesNever() throws Exception {
    CountDownLatch fired = new CountDownLatch(200);
    AtomicBoolean wrong = new AtomicBoolean();
    for (int i = 0; i < 100; i++) {
      long delay = i;
      long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delay);
      Runnable ring =
          () -> {
            wrong.compareAndSet(false, System.nanoTime() < dueNanos || !lane.inEventLoop());
            fired.countDown();
          };
      var _ = lane.schedule(ring, delay, TimeUnit.MILLISECONDS);
      lane.execute(
          () -> {
            var _ = lane.schedule(ring, delay, TimeUnit.MILLISECONDS);
            lane.schedule(() -> wrong.set(true), delay / 2, TimeUnit.MILLISECONDS).cancel(false);
          });
    }
    fired.await();
    assertFalse(wrong.get());
  }

  @Test
  void aStreamUnderBackPressureArrivesWhole() throws Exception {
    Channel listener =
        new ServerBootstrap()
            .group(group, lane)
            .channel(SocketTypes.TCP_SERVER)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new Echo());
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    byte[] bytes = new byte[48 << 20];
    new Random(1).nextBytes(bytes);
    try (Socket client = new Socket()) {
      client.connect((InetSocketAddress) listener.localAddress());
      Future<?> sending =
          CompletableFuture.runAsync(
              () -> assertDoesNotThrow(() -> client.getOutputStream().write(bytes)),
              task -> new Thread(task).start());
      assertArrayEquals(bytes, client.getInputStream().readNBytes(bytes.length));
      sending.get();
    }
    assertTrue(threadsSeen.size() > 1);
  }

  @Test
  void busyLanesThatShareAThreadAreSpreadOverIdleOnes() {
    double[] loads = {0.3, 0, 0, 0.3, 0, 0, 0.3, 0, 0};
    int[] placed = Balance.of(3, new int[] {0, 1, 2, 0, 1, 2, 0, 1, 2}, loads);
    assertEquals(Set.of(0, 1, 2), Set.of(placed[0], placed[3], placed[6]));
    assertArrayEquals(placed, Balance.of(3, placed, loads));
  }

  @Test
  void aLaneThatIsAloneOnItsThreadStaysAndItsNeighbourLeaves() {
    assertArrayEquals(new int[] {0, 1}, Balance.of(2, new int[] {0, 1}, new double[] {0.9, 0}));
    int[] placed = Balance.of(2, new int[] {0, 0}, new double[] {0.9, 0.1});
    assertNotEquals(placed[0], placed[1]);
  }

  private final class Echo extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      threadsSeen.add(Thread.currentThread());
      var _ = context.writeAndFlush(bytes);
      context.channel().config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      context.channel().config().setAutoRead(context.channel().isWritable());
    }
  }
}
