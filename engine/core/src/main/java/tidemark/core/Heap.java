package tidemark.core;

/** The process's heap as it is now. What has not been collected yet counts as used. */
public final class Heap {
  private static final long RESERVE_BYTES = 192 << 20;

  private Heap() {}

  public static long freeBytes() {
    Runtime heap = Runtime.getRuntime();
    return heap.maxMemory() - heap.totalMemory() + heap.freeMemory();
  }

  /** Whether so much can be allocated. It waits for a collection before it says no. */
  public static boolean hasRoomFor(long bytes) {
    long wantedBytes = bytes + Runtime.getRuntime().maxMemory() / 8;
    if (freeBytes() < wantedBytes) {
      System.gc();
    }
    return freeBytes() >= wantedBytes;
  }

  /** A budget for what each event loop has its own of, so that all take one part in so many. */
  public static long loopShareBytes(int parts) {
    Runtime heap = Runtime.getRuntime();
    return heap.maxMemory() / parts / heap.availableProcessors();
  }

  /**
   * Whether the collector has fallen behind. A full heap stops every thread that allocates, so
   * those that make much garbage are to ease off first.
   */
  public static boolean isShort() {
    return freeBytes() < Math.min(RESERVE_BYTES, Runtime.getRuntime().maxMemory() / 4);
  }
}
