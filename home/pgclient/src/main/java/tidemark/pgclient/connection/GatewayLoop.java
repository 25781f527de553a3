package tidemark.pgclient.connection;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.Executor;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.loop.SocketTypes;

/**
 * A real event loop, with real sockets.
 *
 * @param sockets the loops that take connections over once they have logged in, since sending costs
 *     as much as all else that a write does here. See journal/cost-of-a-write.md.
 */
public record GatewayLoop(EventLoopScheduler loop, EventLoopGroup sockets)
    implements GatewayThread {
  private static final int CONNECT_MILLIS = 1_500;
  private static final int SILENCE_MILLIS = 4_000;

  /** One that keeps its sockets. */
  public GatewayLoop(EventLoopScheduler loop) {
    this(loop, loop.eventLoop());
  }

  @Override
  public long nowNanos() {
    return loop.nowNanos();
  }

  @Override
  public long wallMicros() {
    return loop.wallMicros();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, task);
  }

  @Override
  public void guarded(Runnable task) {
    loop.guarded(task);
  }

  @Override
  public Executor newWorker(String name) {
    return loop.newWorkers(name, 1);
  }

  @Override
  public InetAddress resolve(String hostName) throws UnknownHostException {
    return InetAddress.getByName(hostName);
  }

  @Override
  public ChannelFuture connect(SocketAddress address) {
    Bootstrap socket =
        new Bootstrap()
            .group(loop.eventLoop())
            .channel(SocketTypes.TCP)
            .handler(new ChannelInboundHandlerAdapter())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            // The larger it is, the more a paused connection must read to open its window.
            .option(ChannelOption.SO_RCVBUF, ServerConnection.RECEIVE_BYTES)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true);
    if (SocketTypes.EPOLL) {
      socket
          .option(EpollChannelOption.TCP_KEEPIDLE, 1)
          .option(EpollChannelOption.TCP_KEEPINTVL, 1)
          .option(EpollChannelOption.TCP_KEEPCNT, SILENCE_MILLIS / 1_000 - 1);
    }
    ChannelFuture connecting = socket.connect(address);
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()
              && connecting.channel() instanceof EpollSocketChannel channel) {
            SilenceWatch.start(channel, SILENCE_MILLIS);
          }
        });
    return connecting;
  }

  @Override
  public void offload(Channel channel, Runnable then) {
    EventLoop target = sockets.next();
    if (target.inEventLoop()) {
      then.run();
    } else {
      channel
          .deregister()
          .addListener(_ -> target.register(channel).addListener(_ -> execute(then)));
    }
  }

  @Override
  public boolean isFallingSilent(Channel channel) {
    return channel instanceof EpollSocketChannel socket && SilenceWatch.isFallingSilent(socket);
  }
}
