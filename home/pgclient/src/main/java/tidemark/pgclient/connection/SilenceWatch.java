package tidemark.pgclient.connection;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection whose server has stopped acknowledging what was sent to it. Linux sends no
 * keepalive meanwhile, and would try for 15 minutes. {@code TCP_USER_TIMEOUT} would also end a
 * {@code COPY} that PostgreSQL is slow to read, though its machine answers every probe.
 */
final class SilenceWatch implements Runnable {
  private static final long PERIOD_MILLIS = 200;

  /** A keepalive leaves after a second, so this gives its answer a moment. */
  private static final long DOUBT_MILLIS = 1_200;

  /** Of a window that is shut. Linux sends them further and further apart. */
  private static final int MAX_UNANSWERED_PROBES = 4;

  private final EpollSocketChannel channel;
  private final long silenceMillis;
  private final EpollTcpInfo info = new EpollTcpInfo();

  private SilenceWatch(EpollSocketChannel channel, long silenceMillis) {
    this.channel = channel;
    this.silenceMillis = silenceMillis;
  }

  /** The channel must have keepalives, so that an idle one hears from its server too. */
  static void start(EpollSocketChannel channel, long silenceMillis) {
    Future<?> watch =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                new SilenceWatch(channel, silenceMillis),
                PERIOD_MILLIS,
                PERIOD_MILLIS,
                TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> watch.cancel(false));
  }

  static boolean isFallingSilent(EpollSocketChannel channel) {
    if (!channel.isActive()) {
      return false;
    }
    try {
      EpollTcpInfo now = channel.tcpInfo();
      return (now.retransmits() > 0 || now.probes() > 0) && now.lastAckRecv() >= DOUBT_MILLIS;
    } catch (ChannelException _) {
      // Its own thread has just closed it.
      return false;
    }
  }

  @Override
  public void run() {
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(this);
    } else if (channel.isActive()) {
      channel.tcpInfo(info);
      boolean isOwedAnswer = info.retransmits() > 0 || info.probes() >= MAX_UNANSWERED_PROBES;
      if (isOwedAnswer && info.lastAckRecv() >= silenceMillis) {
        // Or else Linux would go on sending, and a statement could run long after its error.
        channel.config().setSoLinger(0);
        var _ = channel.close();
      }
    }
  }
}
