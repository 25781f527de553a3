package tidemark.store.intake;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Slack for when the counts of memory are wrong. The collector frees what is only softly reachable
 * before it fails an allocation. So the loss of this reserve warns that the heap may have run out,
 * and leaves room to give the work up in. It proves nothing, since ZGC also frees it when it has
 * merely fallen behind. Any thread may use it.
 */
public final class HeapReserve {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final long BYTES = Math.min(Runtime.getRuntime().maxMemory() / 16, 64 << 20);
  private static final long FULL_BYTES = Runtime.getRuntime().maxMemory() / 4 * 3;

  /** Work that is being given up may still be held during the first. */
  private static final int COLLECTIONS = 3;

  /** One that lies unused is freed too. But one that is used during a collection outlives that. */
  private static final long USE_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  private static volatile @Nullable SoftReference<byte[][]> reserve;
  private static volatile long usedNanos;

  private HeapReserve() {}

  /** Whether it has been freed since {@link #tryToKeep}. It is cheap enough for every row. */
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
    if (current != null && staysFull()) {
      return false;
    }
    reserve = new SoftReference<>(new byte[(int) (BYTES / BLOCK_BYTES)][BLOCK_BYTES]);
    return true;
  }

  private static boolean staysFull() {
    return LongStream.generate(HeapReserve::survivingBytes)
        .limit(COLLECTIONS)
        .allMatch(bytes -> bytes > FULL_BYTES);
  }

  /** ZGC keeps whatever is allocated while it collects, though that is mostly garbage. */
  private static long survivingBytes() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Runtime runtime = Runtime.getRuntime();
    long allocatedBefore = threads.getTotalThreadAllocatedBytes();
    runtime.gc();
    long usedBytes = runtime.totalMemory() - runtime.freeMemory();
    return usedBytes - (threads.getTotalThreadAllocatedBytes() - allocatedBefore);
  }
}
