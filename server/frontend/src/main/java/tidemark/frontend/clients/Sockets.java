package tidemark.frontend.clients;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes to and closes channels where nobody waits for the result: a failure closes the channel.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Sockets {
  private static final long LINGER_MILLIS = 1000;
  private static final long SEND_MILLIS = 60_000;

  private Sockets() {}

  public static void send(Channel channel, Object message) {
    channel.writeAndFlush(message, channel.voidPromise());
  }

  public static void close(Channel channel) {
    channel.close();
  }

  /**
   * Closes once all has been sent. A last word is given time to be read, since closing a socket
   * that the client still writes to resets it and may destroy what it has not read.
   */
  public static void closeAfter(Channel channel, @Nullable Object lastWord) {
    closeAfter(channel, lastWord, 0);
  }

  /** The same, with more than the usual minute to send in. */
  public static void closeAfter(Channel channel, @Nullable Object lastWord, long extraMillis) {
    channel.config().setAutoRead(true);
    Future<?> deadline = closeIn(channel, SEND_MILLIS + extraMillis);
    channel.closeFuture().addListener(closed -> deadline.cancel(false));
    channel
        .writeAndFlush(lastWord == null ? Unpooled.EMPTY_BUFFER : lastWord)
        .addListener(
            sent -> {
              if (lastWord != null && channel instanceof DuplexChannel socket) {
                socket.shutdownOutput();
                closeIn(channel, LINGER_MILLIS);
              } else {
                close(channel);
              }
            });
  }

  /** Closes the channel after a delay, unless the result is cancelled first. */
  public static Future<?> closeIn(Channel channel, long delayMillis) {
    return channel.eventLoop().schedule(() -> close(channel), delayMillis, TimeUnit.MILLISECONDS);
  }
}
