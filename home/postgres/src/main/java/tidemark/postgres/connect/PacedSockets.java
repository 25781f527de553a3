package tidemark.postgres.connect;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.concurrent.locks.LockSupport;
import tidemark.core.Scheduler;

/**
 * Sockets that pause when a busy stream runs dry. PostgreSQL sends each change by itself, and
 * waking a reader for each costs it more than decoding does. While nobody is reading, the kernel
 * joins them.
 */
public final class PacedSockets extends ProbedSockets {

  private static final long WINDOW_NANOS = 10 * Scheduler.MILLIS;

  /** About 15,000 small commits a second. */
  private static final int BUSY_BYTES_PER_WINDOW = 30_000;

  private static final long BUSY_PAUSE_NANOS = Scheduler.MILLIS;

  /** A flood fills it within a few milliseconds, and it still lets 60 MB a second cross 3 ms. */
  private static final int BUFFER_BYTES = 128 << 10;

  /** From further away it would limit the stream, so there the kernel chooses. */
  private static final long NEAR_NANOS = 8 * Scheduler.MILLIS;

  @Override
  Socket newSocket() {
    return new Socket() {
      @Override
      public void connect(SocketAddress address, int timeoutMillis) throws IOException {
        long startNanos = System.nanoTime();
        super.connect(address, timeoutMillis);
        if (System.nanoTime() - startNanos < NEAR_NANOS) {
          setReceiveBufferSize(BUFFER_BYTES);
        }
      }

      @Override
      public InputStream getInputStream() throws IOException {
        return new PacedInput(super.getInputStream());
      }
    };
  }

  private static final class PacedInput extends FilterInputStream {
    private long windowNanos = System.nanoTime();
    private long windowBytes;
    private long pauseNanos;

    PacedInput(InputStream socket) {
      super(socket);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      long nowNanos = System.nanoTime();
      if (nowNanos - windowNanos >= WINDOW_NANOS + 2 * pauseNanos) {
        long rate = windowBytes * WINDOW_NANOS / (nowNanos - windowNanos);
        pauseNanos = rate >= BUSY_BYTES_PER_WINDOW ? BUSY_PAUSE_NANOS : 0;
        windowNanos = nowNanos;
        windowBytes = 0;
      }
      if (pauseNanos > 0 && in.available() == 0) {
        LockSupport.parkNanos(pauseNanos);
      }
      int count = in.read(into, offset, length);
      windowBytes += count;
      return count;
    }
  }
}
