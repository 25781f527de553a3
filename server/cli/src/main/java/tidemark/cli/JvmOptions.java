package tidemark.cli;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** How a node's JVM is set up. */
public final class JvmOptions {
  /** Extra options for nodes, which come last and so win. */
  private static final String OVERRIDES = "TIDEMARK_JAVA_OPTS";

  private static final long GIB = 1024 * ByteSize.MIB;

  private JvmOptions() {}

  /** For one of {@code caches} equal caches on this machine. */
  public static List<String> forCache(long memoryBytes, int caches) {
    // A concurrent collector needs room to work in beyond what is live.
    long heapBytes = memoryBytes * 3 / 2 + 512 * ByteSize.MIB;
    if (memoryBytes >= GIB) {
      return withHeap(heapBytes, heapBytes * caches <= machineBytes() * 3 / 4 ? heapBytes : 0);
    }
    // Small caches are often a trial, which should leave most of the machine alone.
    long claimedBytes = heapBytes - 256 * ByteSize.MIB;
    return withHeap(heapBytes, claimedBytes * caches <= machineBytes() / 4 ? claimedBytes : 0);
  }

  /** The budget is mostly RocksDB's, outside the heap. The heap takes the writes in progress. */
  public static List<String> forDatabase(long memoryBytes) {
    long heapBytes = memoryBytes + 3 * GIB;
    boolean claims = memoryBytes > GIB && heapBytes <= machineBytes() * 3 / 4;
    return withHeap(heapBytes, claims ? 3 * GIB : 0);
  }

  private static long machineBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /**
   * {@code claimedBytes} of the heap are touched at the start, since a heap that grows under load
   * takes its page faults on the event loop.
   */
  private static List<String> withHeap(long heapBytes, long claimedBytes) {
    List<String> overrides =
        Stream.of(System.getenv().getOrDefault(OVERRIDES, "").split("\\s+", -1))
            .filter(option -> !option.isEmpty())
            .toList();
    List<String> options = new ArrayList<>();
    options.add("--enable-native-access=ALL-UNNAMED");
    options.add("--sun-misc-unsafe-memory-access=allow");
    options.add("-Xmx" + heapBytes / ByteSize.MIB + "m");
    options.add("-XX:+ExitOnOutOfMemoryError");
    // Writing the counters' file can stall a pause for as long as the disk is busy.
    options.add("-XX:+PerfDisableSharedMem");
    // The JVM sizes its helpers for the whole machine, but a machine runs one node for each core.
    options.add("-XX:CICompilerCount=2");
    // Less inlining gives code as quick as the default's, for three fifths of the compiler's time.
    options.addAll(
        List.of("-XX:MaxInlineLevel=7", "-XX:FreqInlineSize=150", "-XX:InlineSmallCode=1200"));
    options.add("-XX:+UseCompactObjectHeaders");
    if (overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.addAll(List.of("-XX:+UseZGC", "-XX:ConcGCThreads=2", "-XX:ParallelGCThreads=2"));
    }
    if (overrides.stream().noneMatch(option -> option.startsWith("-Xm"))) {
      options.addAll(claimedBytes == 0 ? List.of("-XX:InitialHeapSize=64m") : claim(claimedBytes));
    }
    options.addAll(overrides);
    return options;
  }

  private static List<String> claim(long bytes) {
    String size = bytes / ByteSize.MIB + "m";
    return List.of("-Xms" + size, "-XX:SoftMaxHeapSize=" + size, "-XX:+AlwaysPreTouch");
  }
}
