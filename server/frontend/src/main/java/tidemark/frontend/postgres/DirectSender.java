package tidemark.frontend.postgres;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.wire.Output;

/**
 * Hands short replies straight to the kernel. Netty's way, with a pooled buffer and a queue, costs
 * about as much as finding a kept result. The connections of one loop share it.
 */
final class DirectSender {
  private static final int MAX_BYTES = 16 << 10;

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(MAX_BYTES);

  /** Null unless the channel's bytes go to a socket just as they are. */
  static @Nullable Socket plainSocketOf(Channel channel) {
    return channel instanceof UnixChannel unix
            && unix.fd() instanceof Socket socket
            && channel.pipeline().get(SslHandler.class) == null
        ? socket
        : null;
  }

  /** Sends what the socket takes at once, and leaves the rest in the output. */
  void offer(Output out, Socket socket, Channel channel) {
    // It is null once the channel is closing, when the descriptor may soon be another's.
    ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
    int size = out.size();
    if (size > MAX_BYTES || queued == null || queued.totalPendingWriteBytes() > 0) {
      return;
    }
    buffer.put(0, out.body().array(), 0, size);
    try {
      out.dropFirst(socket.send(buffer, 0, size));
    } catch (IOException _) {
      // Netty's attempt fails too, and closes the channel.
    }
  }
}
