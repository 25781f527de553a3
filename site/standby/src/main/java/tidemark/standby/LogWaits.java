package tidemark.standby;

import java.util.Arrays;
import tidemark.core.Scheduler;

/**
 * Notices that answers mostly wait for the site's log, and works out the {@code
 * recovery_min_apply_delay} that would have the standby trail the log instead.
 */
final class LogWaits {
  private static final int SAMPLES = 50;
  private static final long WINDOW_NANOS = 3 * Scheduler.SECONDS;
  private static final long MEMORY_NANOS = 60 * Scheduler.SECONDS;
  private static final long STEP_MILLIS = 10;

  /** Those of the last waits. */
  private final long[] agesMicros = new long[SAMPLES];

  // Of the present window.
  private long sinceNanos;
  private long reads;
  private long readNanos;
  private long waits;
  private long waitNanos;

  private long delayMillis;

  /**
   * An answer has waited for the log.
   *
   * @param ageMicros of the standby's last commit when the log had it, by the standby's clock, as
   *     the setting counts it
   */
  void onWait(long nanos, long ageMicros) {
    waitNanos += nanos;
    agesMicros[(int) (waits++ % SAMPLES)] = ageMicros;
  }

  /** A read has been answered, whether or not it has waited. */
  void onRead(long nanos, long nowNanos) {
    readNanos += nanos;
    if (++reads >= SAMPLES && nowNanos - sinceNanos >= WINDOW_NANOS) {
      delayMillis = waits >= SAMPLES / 2 && 2 * waitNanos > readNanos ? coveringMillis() : 0;
      sinceNanos = nowNanos;
      reads = 0;
      readNanos = 0;
      waits = 0;
      waitNanos = 0;
    }
  }

  /** It would have spared nine waits in ten. */
  private long coveringMillis() {
    long[] ages = Arrays.stream(agesMicros).limit(waits).sorted().toArray();
    return Math.max(0, Math.ceilDiv(ages[ages.length * 9 / 10], STEP_MILLIS * 1_000) * STEP_MILLIS);
  }

  /** 0 unless it would help. */
  long suggestedDelayMillis(long nowNanos) {
    return nowNanos - sinceNanos < MEMORY_NANOS ? delayMillis : 0;
  }
}
