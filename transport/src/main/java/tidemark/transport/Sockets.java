package tidemark.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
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
import java.util.concurrent.TimeUnit;

/** Netty's classes for this system: epoll, or NIO where there is none. */
final class Sockets {
  static final boolean EPOLL = Epoll.isAvailable();

  static final Class<? extends ServerSocketChannel> TCP_SERVER =
      EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  static final Class<? extends SocketChannel> TCP =
      EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  static final Class<? extends DatagramChannel> UDP =
      EPOLL ? EpollDatagramChannel.class : NioDatagramChannel.class;

  private Sockets() {}

  static EventLoopGroup newLoops(String threadName, int count) {
    return new MultiThreadIoEventLoopGroup(
        count,
        new DefaultThreadFactory(threadName),
        EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Closes the loops and their channels, and waits unless called on one of them. */
  static void stop(EventLoopGroup loops) {
    var stopped = loops.shutdownGracefully(0, 2, TimeUnit.SECONDS);
    for (var loop : loops) {
      if (loop.inEventLoop()) {
        return;
      }
    }
    stopped.awaitUninterruptibly();
  }
}
