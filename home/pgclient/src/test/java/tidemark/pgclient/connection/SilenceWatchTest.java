package tidemark.pgclient.connection;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.net.InetAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.loop.SocketTypes;

class SilenceWatchTest {
  /** With the highest value, Linux drops every packet of the socket's without a word. */
  private static final IntegerUnixChannelOption MIN_TTL =
      new IntegerUnixChannelOption("IP_MINTTL", 0, 21);

  @Test
  void aSilentServerLosesItsConnectionAndOneThatDoesNotReadKeepsIt() throws Exception {
    assumeTrue(SocketTypes.EPOLL);
    try (EventLoopScheduler loop = new EventLoopScheduler("pool")) {
      BlockingQueue<Channel> accepted = new LinkedBlockingQueue<>();
      Channel server =
          new ServerBootstrap()
              .group(loop.eventLoop())
              .channel(EpollServerSocketChannel.class)
              .childOption(ChannelOption.AUTO_READ, false)
              .childHandler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      accepted.add(channel);
                    }
                  })
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      GatewayLoop pool = new GatewayLoop(loop);
      Channel toSlow = pool.connect(server.localAddress()).sync().channel();
      accepted.take();
      var copy = toSlow.writeAndFlush(Unpooled.wrappedBuffer(new byte[32 << 20]));
      Channel toSilent = pool.connect(server.localAddress()).sync().channel();
      assertTrue(accepted.take().config().setOption(MIN_TTL, 255));
      toSilent.writeAndFlush(Unpooled.wrappedBuffer(new byte[10])).sync();

      while (!pool.isFallingSilent(toSilent)) {
        assertFalse(
            toSilent.closeFuture().await(50, TimeUnit.MILLISECONDS), "it was never doubted");
      }
      assertTrue(toSilent.closeFuture().await(60, TimeUnit.SECONDS), "it is still open");
      assertFalse(toSlow.closeFuture().await(4, TimeUnit.SECONDS));
      assertFalse(copy.isDone());
    }
  }
}
