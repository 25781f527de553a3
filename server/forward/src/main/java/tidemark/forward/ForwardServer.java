package tidemark.forward;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.forward.link.BodyRoom;
import tidemark.forward.site.ForwardPort;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.transport.loop.AcceptLimit;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.loop.SocketTypes;

/** A cache's {@link ForwardPort}, on a thread of its own, so that no transfer holds up a read. */
public final class ForwardServer implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4096;

  private final EventLoopScheduler thread = new EventLoopScheduler("forward");
  private final ForwardPort port;
  private final Channel listener;

  /**
   * Listens at once.
   *
   * @param network gives the network for a thread
   * @param floors may answer on any thread
   * @param tls null for plain HTTP
   */
  public ForwardServer(
      InetSocketAddress address,
      Function<EventLoopScheduler, Network> network,
      List<Peer> homeNodes,
      ForwardPort.Floors floors,
      @Nullable Function<ByteBufAllocator, SslHandler> tls,
      Metrics metrics)
      throws IOException {
    ForwardPort.Floors handedBack =
        (token, then) -> floors.raise(token, reach -> thread.execute(() -> then.accept(reach)));
    port =
        thread.call(
            () ->
                new ForwardPort(
                    thread,
                    network.apply(thread),
                    homeNodes,
                    handedBack,
                    new SecureRandom(),
                    metrics));
    ChannelFuture binding =
        new ServerBootstrap()
            .group(thread.eventLoop())
            .channel(thread.serverChannelClass())
            .handler(AcceptLimit.forForwarding())
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.SO_SNDBUF, BodyRoom.SOCKET_BYTES)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel.pipeline().addLast(tls.apply(channel.alloc()));
                    }
                    port.accept(channel);
                  }
                })
            .bind(address);
    listener = SocketTypes.bound(binding, "TCP", address);
  }

  /** Takes no more connections, and blocks while the requests finish. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    thread.execute(port::drain);
    Draining.await(thread, port::isBusy, port::abort);
    thread.close();
  }
}
