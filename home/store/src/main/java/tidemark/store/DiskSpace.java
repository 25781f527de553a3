package tidemark.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.LongSupplier;
import tidemark.core.Metrics;

/**
 * Watches the room on a replica's disk. A ballast file is given up when the room runs low, so that
 * the replica can go on closing timestamps and answering reads while it refuses writes.
 */
public final class DiskSpace {
  private static final int BALLAST_BYTES = 64 << 20;

  /** Writes stop below this, which leaves room to flush what has been accepted. */
  private static final long LOW_BYTES = 128 << 20;

  /** They start again above this. */
  private static final long AMPLE_BYTES = LOW_BYTES + 2L * BALLAST_BYTES;

  /** What a burst of recorded refusals may take. */
  private static final long SPARE_BYTES = BALLAST_BYTES / 2;

  private final Path ballast;
  private final LongSupplier usableBytes;
  private boolean isLow;

  public DiskSpace(Path directory, LongSupplier usableBytes) {
    this.ballast = directory.resolve("ballast");
    this.usableBytes = usableBytes;
  }

  /** The room where a folder is, or will be. */
  public static long usableAt(Path directory) {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    return existing.toFile().getUsableSpace();
  }

  public void publish(Metrics metrics) {
    metrics.gauge(
        "tidemark_db_disk_free_bytes",
        "Room on the home node's disk.",
        () -> (double) usableBytes.getAsLong());
  }

  boolean isShort() {
    return usableBytes.getAsLong() < LOW_BYTES;
  }

  /** Whether a node that had stopped for lack of room would go on. */
  boolean isAmple() {
    return usableBytes.getAsLong() + ballast.toFile().length() >= AMPLE_BYTES;
  }

  public boolean hasRoomForRefusals() {
    return usableBytes.getAsLong() >= SPARE_BYTES;
  }

  /** Whether writes must be refused. */
  public boolean check() throws IOException {
    long usable = usableBytes.getAsLong();
    isLow = usable < (isLow ? AMPLE_BYTES : LOW_BYTES);
    if (isLow) {
      Files.deleteIfExists(ballast);
    } else if (usable >= AMPLE_BYTES && !Files.exists(ballast)) {
      try (var out = Files.newOutputStream(ballast)) {
        byte[] zeros = new byte[1 << 20];
        for (int written = 0; written < BALLAST_BYTES; written += zeros.length) {
          out.write(zeros);
        }
      }
    }
    return isLow;
  }
}
