package tidemark.pgclient.connection;

import static tidemark.pgclient.connection.ServerConnection.RECEIVE_BYTES;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import tidemark.core.Heap;
import tidemark.core.Scheduler;

/**
 * Has a paused connection go on reading a little. PostgreSQL takes a window that stays shut for ten
 * seconds for a dead home, as {@code ConnectionState} asks it to. A window that opens by less than
 * the socket holds may count as shut, so the socket is made small until the reader has caught up.
 */
final class PausedReader {
  private static final int SMALL_RECEIVE_BYTES = 2 << 10;
  private static final long PERIOD_NANOS = 3 * Scheduler.SECONDS;

  /** A reader that keeps up with the sips is never further behind, and so needs no budget. */
  private static final int OWN_BYTES = 1 << 20;

  /** What all of this process's connections may hold together, beyond that. */
  static final long BUDGET_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 32, 96 << 20);

  private static final AtomicLong SPENT_BYTES = new AtomicLong();

  private final Scheduler scheduler;
  private final Channel channel;
  private final LongSupplier heldBytes;
  private int receiveBytes = RECEIVE_BYTES;
  private long owedBytes;
  private long spentBytes;
  private boolean isWanted;
  private boolean willSip;

  /** Whether the reader has caught up in this period, and so is not that slow. */
  private boolean hasCaughtUp;

  /**
   * @param heldBytes what has been read and waits for the reader
   */
  PausedReader(Scheduler scheduler, Channel channel, LongSupplier heldBytes) {
    this.scheduler = scheduler;
    this.channel = channel;
    this.heldBytes = heldBytes;
  }

  void start() {
    isWanted = true;
    if (!willSip) {
      willSip = true;
      hasCaughtUp = false;
      scheduler.schedule(PERIOD_NANOS, this::sip);
    }
  }

  /** The connection reads freely again, or has been given up. */
  void stop() {
    isWanted = false;
    hasCaughtUp = true;
    owedBytes = 0;
    spend(0);
    resize(RECEIVE_BYTES);
  }

  void onRead(int bytes) {
    owedBytes = Math.max(0, owedBytes - bytes);
    if (owedBytes > 0) {
      channel.read();
    }
  }

  private void sip() {
    willSip = false;
    if (isWanted && channel.isOpen()) {
      long totalBytes = spend(Math.max(0, heldBytes.getAsLong() - OWN_BYTES));
      if (spentBytes == 0 || (totalBytes < BUDGET_BYTES && !Heap.isShort())) {
        // Twice what the socket holds.
        owedBytes = Math.max(owedBytes, 4L * receiveBytes);
        resize(hasCaughtUp ? RECEIVE_BYTES : SMALL_RECEIVE_BYTES);
        channel.read();
      }
      start();
    }
  }

  /** Gives what all have spent. */
  private long spend(long bytes) {
    long moreBytes = bytes - spentBytes;
    spentBytes = bytes;
    return SPENT_BYTES.addAndGet(moreBytes);
  }

  private void resize(int bytes) {
    if (bytes != receiveBytes) {
      receiveBytes = bytes;
      setReceiveBuffer(bytes);
    }
  }

  /** On the socket's thread, which could otherwise close it meanwhile. */
  private void setReceiveBuffer(int bytes) {
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(() -> setReceiveBuffer(bytes));
    } else if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_RCVBUF, bytes);
    }
  }
}
