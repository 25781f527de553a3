package tidemark.cli;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** How a node's JVM is set up. */
public final class JvmOptions {
  /** Extra options for nodes, which come last and so win. */
  private static final String OVERRIDES = "TIDEMARK_JAVA_OPTS";

  private static final long GIB = 1024 * ByteSize.MIB;

  private static final long LEAST_MEMORY_BYTES = 64 * ByteSize.MIB;
  private static final Pattern SIZES_HEAP =
      Pattern.compile("-Xm[sxn].*|-XX:(Max|Min|Initial|SoftMax)HeapSize=.*|-XX:\\w+RAM\\w*=.*");
  private static final int LEAST_HELPERS = 2;
  private static final int MOST_COMPILERS = 6;

  /**
   * A heap that {@code isClaimed} gets its usual size from {@link HeapClaim}, and keeps it.
   *
   * @param collectedBytes where ZGC aims to begin collecting. Threads go on allocating meanwhile,
   *     and stall if that takes them beyond what is claimed.
   */
  private record Heap(long collectedBytes, long usualBytes, long largestBytes, boolean isClaimed) {}

  private JvmOptions() {}

  /** For one of {@code caches} equal caches on this machine, which serves from so many threads. */
  public static List<String> forCache(long memoryBytes, int caches, int threads) {
    // A concurrent collector needs room to work in beyond what is live. It keeps to the usual size
    // while it can, and takes more rather than stop a thread.
    long collectedBytes = memoryBytes * 23 / 20 + 320 * ByteSize.MIB;
    long usualBytes = memoryBytes * 5 / 4 + 384 * ByteSize.MIB;
    long largestBytes = memoryBytes * 3 / 2 + 512 * ByteSize.MIB;
    // Small caches are often a trial, which should leave most of the machine alone.
    long roomBytes = machineBytes() * (memoryBytes >= GIB ? 3 : 1) / 4;
    return options(
        new Heap(collectedBytes, usualBytes, largestBytes, usualBytes * caches <= roomBytes),
        Math.max(LEAST_HELPERS, threads / 2));
  }

  /** The budget of a cache whose largest heap and JVM fit in a limit, with some page cache. */
  static long cacheMemoryWithin(long limitBytes) {
    return Math.max(LEAST_MEMORY_BYTES, (limitBytes - 900 * ByteSize.MIB) * 5 / 9);
  }

  /** Likewise for a replica. */
  static long databaseMemoryWithin(long limitBytes) {
    return Math.max(LEAST_MEMORY_BYTES, (limitBytes - 3 * GIB) / 2);
  }

  /**
   * A replica is resident in twice its budget and 3 GB: the budget once as RocksDB's cache, once
   * more with 2 GB as the heap, and the rest for RocksDB's and Raft's buffers and the JVM itself.
   * The heap has fixed costs, so a budget counts as 1 GB at least.
   */
  public static List<String> forDatabase(long memoryBytes) {
    long heapBytes = Math.max(memoryBytes, GIB) + 2 * GIB;
    long collectedBytes = heapBytes * 2 / 3;
    boolean claims = memoryBytes > GIB && heapBytes <= machineBytes() * 3 / 4;
    // Long queries may make garbage on half of the cores, and a collector that falls behind stalls
    // commits too.
    int helpers = Math.max(LEAST_HELPERS, Runtime.getRuntime().availableProcessors() / 4);
    List<String> options =
        options(new Heap(collectedBytes, heapBytes * 5 / 6, heapBytes, claims), helpers);
    // Or else the C library keeps what RocksDB has freed.
    options.addFirst("-XX:TrimNativeHeapInterval=5000");
    return options;
  }

  static long machineBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** The collector gets up to {@code helpers} threads, and uses as few as keep up. */
  private static List<String> options(Heap heap, int helpers) {
    List<String> overrides =
        Stream.of(System.getenv().getOrDefault(OVERRIDES, "").split("\\s+", -1))
            .filter(option -> !option.isEmpty())
            .toList();
    List<String> options = new ArrayList<>();
    options.add("--enable-native-access=ALL-UNNAMED");
    options.add("--sun-misc-unsafe-memory-access=allow");
    // -Xmx would win over a share of the memory, even from an earlier place.
    if (overrides.stream().noneMatch(option -> option.startsWith("-XX:MaxRAM"))) {
      options.add("-Xmx" + size(heap.largestBytes));
    }
    options.add("-XX:+ExitOnOutOfMemoryError");
    // Writing the counters' file can stall a pause for as long as the disk is busy.
    options.add("-XX:+PerfDisableSharedMem");
    // A new node's reads cost twice as much until half a minute's compiling is done, so that takes
    // idle cores too. The JVM ends these threads when it has no work for them.
    int compilers = Runtime.getRuntime().availableProcessors() / 2;
    options.add("-XX:CICompilerCount=" + Math.clamp(compilers, LEAST_HELPERS, MOST_COMPILERS));
    // Less inlining gives code as quick as the default's, for three fifths of the compiler's time.
    options.addAll(
        List.of("-XX:MaxInlineLevel=7", "-XX:FreqInlineSize=150", "-XX:InlineSmallCode=1200"));
    options.add("-XX:+UseCompactObjectHeaders");
    boolean usesZgc = overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"));
    if (usesZgc) {
      options.addAll(
          List.of("-XX:+UseZGC", "-XX:ConcGCThreads=" + helpers, "-XX:ParallelGCThreads=2"));
    }
    if (overrides.stream().noneMatch(SIZES_HEAP.asMatchPredicate())) {
      options.add("-XX:SoftMaxHeapSize=" + size(heap.collectedBytes));
      options.add("-XX:InitialHeapSize=64m");
      if (usesZgc && heap.isClaimed) {
        options.addAll(List.of("-XX:-ZUncommit", "-D" + HeapClaim.BYTES + "=" + heap.usualBytes));
      }
    }
    options.addAll(overrides);
    return options;
  }

  private static String size(long bytes) {
    return bytes / ByteSize.MIB + "m";
  }
}
