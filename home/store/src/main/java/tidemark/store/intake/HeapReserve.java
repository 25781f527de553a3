package tidemark.store.intake;

import java.lang.ref.SoftReference;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Slack for when the counts of memory are wrong. The collector frees what is only softly reachable
 * before it fails an allocation. So the loss of this reserve shows that the heap has run out, and
 * leaves room to give the work up in. Any thread may use it.
 */
public final class HeapReserve {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final long BYTES = Math.min(Runtime.getRuntime().maxMemory() / 16, 64 << 20);

  /** One that lies unused is freed too. But one that is used during a collection outlives that. */
  private static final long USE_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  private static volatile @Nullable SoftReference<byte[][]> reserve;
  private static volatile long usedNanos;

  private HeapReserve() {}

  /** Whether the heap has run out since {@link #tryToKeep}. It is cheap enough for every row. */
  public static boolean isSpent() {
    SoftReference<byte[][]> current = reserve;
    return current != null && current.refersTo(null);
  }

  /** Sets it aside, or does so again. False if too little of the heap is free for that. */
  public static boolean tryToKeep() {
    return (reserve != null && !isSpent() && System.nanoTime() - usedNanos < USE_PERIOD_NANOS)
        || renew();
  }

  private static synchronized boolean renew() {
    usedNanos = System.nanoTime();
    SoftReference<byte[][]> current = reserve;
    if (current != null && current.get() != null) {
      return true;
    }
    if (current != null && !isHeapAmple()) {
      return false;
    }
    reserve = new SoftReference<>(new byte[(int) (BYTES / BLOCK_BYTES)][BLOCK_BYTES]);
    return true;
  }

  private static boolean isHeapAmple() {
    Runtime runtime = Runtime.getRuntime();
    runtime.gc();
    return runtime.totalMemory() - runtime.freeMemory() < runtime.maxMemory() / 4 * 3;
  }
}
