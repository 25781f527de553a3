package tidemark.pgclient.connection;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.loop.SocketTypes;

/** A connection whose socket is another thread's. */
class OffloadedSocketTest {
  private static final PostgresLogin LOGIN = new PostgresLogin("app", "shop", "", Map.of());
  private static final int ROWS = 8_000;

  private final EventLoopScheduler pool = new EventLoopScheduler("pool");
  private final EventLoopGroup sockets = pool.newLoops("pool-sockets", 1);
  private final GatewayLoop thread = new GatewayLoop(pool, sockets);
  private final CompletableFuture<Boolean> poolMayGoOn = new CompletableFuture<>();
  private final CompletableFuture<List<Integer>> rowsBeforeEnd = new CompletableFuture<>();
  private final CompletableFuture<Long> bytesBeforeStop = new CompletableFuture<>();

  @AfterEach
  void stop() {
    poolMayGoOn.complete(true);
    pool.close();
    SocketTypes.stop(sockets);
  }

  @Test
  void itStopsReadingWhileThePoolIsBusyAndThenGivesAllRowsBeforeItsEnd() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel = thread.connect(server.getLocalSocketAddress()).sync().channel();
      CompletableFuture<Boolean> isOffloaded = new CompletableFuture<>();
      pool.execute(
          () -> {
            channel.pipeline().addLast(new Meter());
            var _ = new ServerConnection(thread, channel, LOGIN, new Reader());
            thread.offload(
                channel,
                () -> {
                  isOffloaded.complete(true);
                  poolMayGoOn.join();
                });
          });
      isOffloaded.join();
      Socket accepted = server.accept();
      CompletableFuture<Void> sent = CompletableFuture.runAsync(() -> sendRows(accepted));

      long bytes = bytesBeforeStop.join();
      poolMayGoOn.complete(true);

      assertTrue(bytes <= 3 * ServerConnection.RECEIVE_BYTES, bytes + " bytes were read ahead");
      assertEquals(IntStream.range(0, ROWS).boxed().toList(), rowsBeforeEnd.join());
      sent.join();
    }
  }

  private static void sendRows(Socket socket) {
    try (OutputStream out = socket.getOutputStream()) {
      for (int row = 0; row < ROWS; row++) {
        int number = row;
        out.write(
            FramedMessage.of(
                    'D', body -> body.bigEndian(number, Integer.BYTES).raw(new byte[1_000]))
                .bytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Meter extends ChannelInboundHandlerAdapter {
    private long bytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
      bytes += ((ByteBuf) read).readableBytes();
      context.fireChannelRead(read);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (!context.channel().config().isAutoRead()) {
        bytesBeforeStop.complete(bytes);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      bytesBeforeStop.complete(bytes);
      context.fireChannelInactive();
    }
  }

  private final class Reader implements ServerConnection.Listener {
    private final List<Integer> rows = new ArrayList<>();

    @Override
    public void onMessage(FramedMessage message) {
      rows.add(pool.eventLoop().inEventLoop() ? message.body().getInt() : -1);
    }

    @Override
    public void onClosed() {
      rowsBeforeEnd.complete(List.copyOf(rows));
    }
  }
}
