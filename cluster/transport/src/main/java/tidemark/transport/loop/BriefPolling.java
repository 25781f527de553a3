package tidemark.transport.loop;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps a busy loop awake between requests. On a virtual machine a core that sleeps goes back to
 * the host, which may take milliseconds to return it. A loop whose last wait was long sleeps at
 * once, so a lightly loaded node spends nothing on this.
 */
final class BriefPolling implements SelectStrategy {
  private static final long POLL_NANOS = 40_000;

  /** This includes the time that waking takes. */
  private static final long SHORT_WAIT_NANOS = 200_000;

  private final LongSupplier nanoTime;
  private boolean isPolling;
  private boolean hasSlept;
  private long idleSinceNanos;

  BriefPolling(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  @Override
  public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
    long nowNanos = nanoTime.getAsLong();
    boolean isBusy = !hasSlept || nowNanos - idleSinceNanos < SHORT_WAIT_NANOS;
    if (!isPolling) {
      idleSinceNanos = nowNanos;
    }
    if (hasTasks || (isBusy && nowNanos - idleSinceNanos < POLL_NANOS)) {
      int ready = poll.get();
      isPolling = ready == 0 && !hasTasks;
      hasSlept = false;
      return ready;
    }
    isPolling = false;
    hasSlept = true;
    return SELECT;
  }
}
