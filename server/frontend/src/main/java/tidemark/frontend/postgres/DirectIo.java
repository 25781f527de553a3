package tidemark.frontend.postgres;

import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tidemark.session.wire.Output;

/**
 * Passes short requests and replies straight from and to the kernel. Netty's way, with a pooled
 * buffer and a queue, costs more than finding a kept result. The connections of one loop share it.
 */
final class DirectIo {
  private static final int MAX_BYTES = 16 << 10;

  /** What {@link #receive} has read, until its next call. */
  final byte[] received = new byte[MAX_BYTES];

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(MAX_BYTES);

  /** Null unless the channel's bytes go to a socket just as they are. */
  static @Nullable Socket plainSocketOf(Channel channel) {
    return channel instanceof UnixChannel unix
            && unix.fd() instanceof Socket socket
            && channel.pipeline().get(SslHandler.class) == null
        ? socket
        : null;
  }

  /** Gives how many bytes have come. With none, Netty's attempt finds out why. */
  int receive(Socket socket) {
    try {
      // A closed socket's descriptor may be another's by now.
      int length = socket.isOpen() ? Math.max(0, socket.recv(buffer, 0, MAX_BYTES)) : 0;
      buffer.get(0, received, 0, length);
      return length;
    } catch (IOException _) {
      return 0;
    }
  }

  /** Sends what the socket takes at once, and leaves the rest. Netty must have nothing queued. */
  void send(Output out, Socket socket) {
    int size = out.size();
    if (size == 0 || size > MAX_BYTES || !socket.isOpen()) {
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
