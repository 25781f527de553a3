package tidemark.postgres.connect;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.OptionalInt;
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
  private static final int BUSY_BYTES_PER_WINDOW = 55_000;

  private static final long BUSY_PAUSE_NANOS = Scheduler.MILLIS;

  /** What the buffer holds beside the server. */
  private static final int LEAST_HELD_BYTES = 64 << 10;

  private static final int MOST_HELD_BYTES = 128 << 10;

  /**
   * The buffer lets so much cross in each millisecond of a calm round trip. That is five times what
   * the heaviest load sends, since the trip grows several times over just when that load comes.
   */
  private static final int BYTES_PER_MILLI = 64 << 10;

  /** So much at a time needs no joining, and a pause would leave the buffer full. */
  private static final int JOINED_BYTES = LEAST_HELD_BYTES / 4;

  /** For a round trip. Beyond 2 ms a fixed size can starve the stream, so the kernel chooses. */
  private static OptionalInt bufferBytes(long tripNanos) {
    long bytes = Math.max(LEAST_HELD_BYTES, tripNanos * BYTES_PER_MILLI / Scheduler.MILLIS);
    return bytes <= MOST_HELD_BYTES ? OptionalInt.of((int) bytes) : OptionalInt.empty();
  }

  @Override
  Socket newSocket() {
    return new BrieflyClosing() {
      @Override
      public void connect(SocketAddress address, int timeoutMillis) throws IOException {
        long startNanos = System.nanoTime();
        super.connect(address, timeoutMillis);
        OptionalInt bytes = bufferBytes(System.nanoTime() - startNanos);
        if (bytes.isPresent()) {
          // The kernel doubles it.
          setReceiveBufferSize(bytes.getAsInt() / 2);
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
    private long bytesSinceDry;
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
        if (bytesSinceDry < JOINED_BYTES) {
          LockSupport.parkNanos(pauseNanos);
        }
        bytesSinceDry = 0;
      }
      int count = in.read(into, offset, length);
      windowBytes += count;
      bytesSinceDry += count;
      return count;
    }
  }
}
