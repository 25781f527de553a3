package tidemark.forward;

import static tidemark.core.Scheduler.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.forward.home.AppAddress;
import tidemark.forward.home.AppSockets;
import tidemark.forward.link.BodyRoom;
import tidemark.transport.loop.EventLoopScheduler;

/** Real connections to the application, at whichever address of its name takes them. */
final class AppDialler implements AppSockets {
  private static final Logger LOG = LoggerFactory.getLogger(AppDialler.class);

  /** Time for two repeats of a first packet that a full backlog has dropped. */
  private static final int CONNECT_MILLIS = 3_500;

  private static final long COMPLAINT_PERIOD_NANOS = 10 * SECONDS;

  private final EventLoopScheduler thread;
  private final AppAddress app;
  private final Executor resolver;
  private long nextComplaintNanos;
  private int turn;

  AppDialler(EventLoopScheduler thread, AppAddress app) {
    this.thread = thread;
    this.app = app;
    resolver = thread.newWorkers("app-resolver", 1);
  }

  @Override
  public String authority() {
    return app.authority();
  }

  @Override
  public void connect(Consumer<@Nullable Channel> then) {
    int first = turn++;
    resolver.execute(
        () -> {
          try {
            List<InetAddress> addresses = Arrays.asList(InetAddress.getAllByName(app.host()));
            Collections.rotate(addresses, first);
            thread.execute(() -> dial(addresses, then));
          } catch (UnknownHostException e) {
            thread.execute(() -> tryOthers(List.of(), e, then));
          }
        });
  }

  private void dial(List<InetAddress> addresses, Consumer<@Nullable Channel> then) {
    SslHandler tls =
        app.tls() == null
            ? null
            : app.tls().newHandler(ByteBufAllocator.DEFAULT, app.host(), app.port());
    ChannelFuture connecting =
        new Bootstrap()
            .group(thread.eventLoop())
            .channel(thread.channelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(ChannelOption.SO_SNDBUF, BodyRoom.SOCKET_BYTES)
            // An application may refuse an upload and hang up. Its response is still to be read.
            .option(ChannelOption.AUTO_CLOSE, false)
            .handler(new Opening(tls))
            .connect(addresses.getFirst(), app.port());
    Consumer<Throwable> onFailure =
        cause -> tryOthers(addresses.subList(1, addresses.size()), cause, then);
    Runnable onReady = () -> then.accept(connecting.channel());
    after(
        connecting,
        tls == null ? onReady : () -> after(tls.handshakeFuture(), onReady, onFailure),
        onFailure);
  }

  private static void after(Future<?> step, Runnable onSuccess, Consumer<Throwable> onFailure) {
    step.addListener(
        _ -> {
          if (step.isSuccess()) {
            onSuccess.run();
          } else {
            onFailure.accept(step.cause());
          }
        });
  }

  private void tryOthers(
      List<InetAddress> others, Throwable cause, Consumer<@Nullable Channel> then) {
    if (thread.nowNanos() >= nextComplaintNanos) {
      nextComplaintNanos = thread.nowNanos() + COMPLAINT_PERIOD_NANOS;
      LOG.warn("Cannot connect to the application at {}: {}", app.authority(), cause.toString());
    }
    if (others.isEmpty()) {
      then.accept(null);
    } else {
      dial(others, then);
    }
  }

  /** Keeps a failed handshake, which is reported by its future, out of Netty's log. */
  private static final class Opening extends ChannelInboundHandlerAdapter {
    private final @Nullable SslHandler tls;

    Opening(@Nullable SslHandler tls) {
      this.tls = tls;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      if (tls != null) {
        tls.setHandshakeTimeoutMillis(CONNECT_MILLIS);
        context.pipeline().addFirst(tls);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!equals(context.pipeline().last())) {
        context.fireExceptionCaught(cause);
      }
    }
  }
}
