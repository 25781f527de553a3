package tidemark.session.uplink;

import java.util.function.Consumer;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;

/**
 * Joins a long run of small writes that get no answer, such as the rows of a {@code COPY}. As a
 * segment each, they would overflow the link's queue, and what is dropped is sent again slowly.
 */
final class WriteCoalescer {
  private static final int FREE_WRITES = 16;
  private static final int JOINED_BYTES = 32 << 10;
  private static final long DELAY_NANOS = 2 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Consumer<byte[]> send;
  private final ByteWriter joined = new ByteWriter(0);
  private int unanswered;
  private boolean willFlush;

  WriteCoalescer(Scheduler scheduler, Consumer<byte[]> send) {
    this.scheduler = scheduler;
    this.send = send;
  }

  void write(byte[] bytes) {
    if (unanswered < FREE_WRITES || bytes.length >= JOINED_BYTES) {
      unanswered = Math.min(unanswered + 1, FREE_WRITES);
      flush();
      send.accept(bytes);
    } else if (joined.raw(bytes).size() >= JOINED_BYTES) {
      flush();
    } else if (!willFlush) {
      willFlush = true;
      scheduler.schedule(
          DELAY_NANOS,
          () -> {
            willFlush = false;
            flush();
          });
    }
  }

  void onAnswer() {
    unanswered = 0;
  }

  void flush() {
    if (joined.size() > 0) {
      send.accept(joined.toBytes());
      joined.clear();
    }
  }
}
