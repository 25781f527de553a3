package tidemark.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/** The memory to which a control group holds this process. */
final class ContainerLimit {
  private ContainerLimit() {}

  /** Empty if it may use the whole machine, which other programs are then likely to share. */
  static OptionalLong bytes() {
    try {
      return of(JvmOptions.machineBytes(), Files.readAllLines(Path.of("/proc/meminfo")).getFirst());
    } catch (IOException notLinux) {
      return OptionalLong.empty();
    }
  }

  /**
   * @param allowedBytes as the JVM reads it from the control group, or else from the machine
   * @param memTotal the kernel's line on the machine's memory
   */
  static OptionalLong of(long allowedBytes, String memTotal) {
    long machineBytes = 1024 * Long.parseLong(memTotal.replaceAll("\\D", ""));
    return allowedBytes < machineBytes * 9 / 10
        ? OptionalLong.of(allowedBytes)
        : OptionalLong.empty();
  }
}
