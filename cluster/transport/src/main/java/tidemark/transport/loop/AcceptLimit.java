package tidemark.transport.loop;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import tidemark.core.OpenFiles;

/**
 * Keeps a listener from taking the files that the node needs. A connection has one from the moment
 * it is accepted, before anybody can refuse it. So all of a process's listeners share a count, and
 * each leaves connections in the kernel's queue while that is at its limit.
 */
public final class AcceptLimit extends ChannelInboundHandlerAdapter {
  private static final AtomicInteger OPEN = new AtomicInteger();
  private static final long LOOK_MILLIS = 5;

  private final int limit;

  private AcceptLimit(int limit) {
    this.limit = limit;
  }

  public static AcceptLimit forForwarding() {
    return new AcceptLimit(OpenFiles.FOR_CLIENTS);
  }

  /** It has room for those that are being told that they are too many. */
  public static AcceptLimit forClients() {
    return new AcceptLimit(OpenFiles.FOR_CLIENTS + OpenFiles.RESERVED / 4);
  }

  /** Other nodes get in when no client does. */
  public static AcceptLimit forNodes() {
    return new AcceptLimit(OpenFiles.FOR_CLIENTS + OpenFiles.RESERVED / 3);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    if (OPEN.incrementAndGet() >= limit && context.channel().config().isAutoRead()) {
      pauseWhileFull(context.channel());
    }
    ((Channel) accepted).closeFuture().addListener(_ -> OPEN.decrementAndGet());
    context.fireChannelRead(accepted);
  }

  private void pauseWhileFull(Channel listener) {
    boolean isFull = OPEN.get() >= limit;
    listener.config().setAutoRead(!isFull);
    if (isFull && listener.isOpen()) {
      var _ =
          listener
              .eventLoop()
              .schedule(() -> pauseWhileFull(listener), LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
