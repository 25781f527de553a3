package tidemark.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** How a node's JVM is set up. */
public final class JvmOptions {
  /** Extra options for nodes, which come last and so win. */
  private static final String OVERRIDES = "TIDEMARK_JAVA_OPTS";

  private JvmOptions() {}

  /** A concurrent collector needs room to work in beyond what is live. */
  public static List<String> forCache(long memoryBytes) {
    return withHeap(2 * memoryBytes + 384 * ByteSize.MIB);
  }

  /** The budget is mostly RocksDB's, outside the heap. The heap takes the writes in progress. */
  public static List<String> forDatabase(long memoryBytes) {
    return withHeap(memoryBytes + 3072 * ByteSize.MIB);
  }

  private static List<String> withHeap(long heapBytes) {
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
    if (overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.addAll(List.of("-XX:+UseZGC", "-XX:ConcGCThreads=2", "-XX:ParallelGCThreads=2"));
      options.add("-XX:InitialHeapSize=64m");
    }
    options.addAll(overrides);
    return options;
  }
}
