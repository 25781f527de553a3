package tidemark.transport.loop;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Netty's classes for this system: epoll, or NIO where there is none. */
public final class SocketTypes {
  public static final boolean EPOLL = Epoll.isAvailable();

  public static final Class<? extends ServerSocketChannel> TCP_SERVER =
      EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  public static final Class<? extends SocketChannel> TCP =
      EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  static final Class<? extends DatagramChannel> UDP =
      EPOLL ? EpollDatagramChannel.class : NioDatagramChannel.class;

  /** Asked for; Linux grants at most {@code net.core.rmem_max} and {@code wmem_max}. */
  private static final int UDP_BUFFER_BYTES = 8 << 20;

  private static final int MAX_DATAGRAM_BYTES = 2048;
  private static final int DATAGRAMS_PER_READ = 32;

  /**
   * By default a stream of tasks keeps a loop from its sockets and timers for a whole second, which
   * neighbours take for a death.
   */
  private static final long TASK_TURN_MILLIS = 2;

  private SocketTypes() {}

  /** A UDP socket with large buffers. With epoll, one system call reads many datagrams. */
  public static Bootstrap udp(EventLoop loop, ChannelHandler handler) {
    Bootstrap socket =
        new Bootstrap()
            .group(loop)
            .channel(UDP)
            .handler(handler)
            .option(ChannelOption.SO_RCVBUF, UDP_BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, UDP_BUFFER_BYTES);
    if (EPOLL) {
      socket
          .option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, MAX_DATAGRAM_BYTES)
          .option(
              ChannelOption.RECVBUF_ALLOCATOR,
              new FixedRecvByteBufAllocator(DATAGRAMS_PER_READ * MAX_DATAGRAM_BYTES));
    }
    return socket;
  }

  /** Waits for a socket to be bound. */
  public static Channel bound(ChannelFuture binding, String protocol, InetSocketAddress address)
      throws IOException {
    if (!binding.awaitUninterruptibly().isSuccess()) {
      throw new IOException(
          "cannot listen on %s port %d of %s: %s"
              .formatted(
                  protocol,
                  address.getPort(),
                  address.getHostString(),
                  binding.cause().getMessage()),
          binding.cause());
    }
    return binding.channel();
  }

  public static EventLoopGroup newLoops(String threadName, int count) {
    boolean ownsCores =
        threadName.equals(ThreadPlacement.CLIENT_LOOPS)
            && count == Runtime.getRuntime().availableProcessors();
    SelectStrategyFactory waiting =
        ownsCores
            ? () -> new BriefPolling(System::nanoTime)
            : DefaultSelectStrategyFactory.INSTANCE;
    return new MultiThreadIoEventLoopGroup(
        count,
        new DefaultThreadFactory(threadName),
        EPOLL ? EpollIoHandler.newFactory(0, waiting) : NioIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(Executor thread, IoHandlerFactory io, Object... unused) {
        return new SingleThreadIoEventLoop(
            this,
            thread,
            io,
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            TASK_TURN_MILLIS);
      }
    };
  }

  /** Closes the loops and their channels, and waits unless called on one of them. */
  public static void stop(EventLoopGroup loops) {
    var stopped = loops.shutdownGracefully(0, 2, TimeUnit.SECONDS);
    for (var loop : loops) {
      if (loop.inEventLoop()) {
        return;
      }
    }
    stopped.awaitUninterruptibly();
  }
}
