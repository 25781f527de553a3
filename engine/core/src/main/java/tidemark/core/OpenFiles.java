package tidemark.core;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How the process's limit on open files is shared out. */
public final class OpenFiles {
  private static final long LIMIT =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
          ? system.getMaxFileDescriptorCount()
          : Integer.MAX_VALUE;

  /** What clients leave for the node's own files, for PostgreSQL and for other nodes. */
  public static final int RESERVED = Math.clamp(LIMIT / 2, 0, 2_000);

  public static final int FOR_CLIENTS = Math.clamp(LIMIT - RESERVED, 1, 1 << 30);

  private OpenFiles() {}
}
