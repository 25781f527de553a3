package tidemark.core;

/**
 * Java has no prefetch instruction, so code warms the processor's cache by reading. The compiler
 * leaves out a read whose value nobody uses.
 */
public final class Prefetch {
  private static final long UNLIKELY = 0x5BD1E995;

  @SuppressWarnings({"unused", "NonFinalStaticField"})
  private static long sink;

  private Prefetch() {}

  /** Uses a sum of what was read. It hardly ever writes, which would slow down other cores. */
  public static void keep(long sum) {
    if (sum == UNLIKELY) {
      sink = sum;
    }
  }
}
