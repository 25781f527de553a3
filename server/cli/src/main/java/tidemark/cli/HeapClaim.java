package tidemark.cli;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the heap's memory from the system in the background. Left to the threads that allocate, that
 * stalls them for milliseconds at a time, and done by the JVM it delays the start by a second or
 * more for each GiB. ZGC keeps its heap in a file in memory, so reading that file is enough.
 */
final class HeapClaim {
  /** The system property that says how many bytes to claim. */
  static final String BYTES = "tidemark.heap.claim";

  private static final Logger LOG = LoggerFactory.getLogger(HeapClaim.class);
  private static final String HEAP_FILE = "/memfd:java_heap";
  private static final long STEP_BYTES = 32 * ByteSize.MIB;

  private HeapClaim() {}

  static void begin() {
    long bytes = Long.getLong(BYTES, 0);
    if (bytes > 0) {
      Thread.ofPlatform().name("heap-claim").daemon().start(() -> claim(bytes));
    }
  }

  private static void claim(long bytes) {
    try (FileChannel heap = FileChannel.open(heapFile())) {
      for (long at = 0; at < bytes; at += STEP_BYTES) {
        try (Arena mapping = Arena.ofConfined()) {
          heap.map(FileChannel.MapMode.READ_ONLY, at, Math.min(STEP_BYTES, bytes - at), mapping)
              .load();
        }
      }
      LOG.info("Claimed {} MiB for the heap", bytes / ByteSize.MIB);
    } catch (IOException e) {
      LOG.warn("Cannot claim the heap, so reads may wait while it grows: {}", e.toString());
    }
  }

  private static Path heapFile() throws IOException {
    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      for (Path file : open.toList()) {
        try {
          if (Files.readSymbolicLink(file).toString().startsWith(HEAP_FILE)) {
            return file;
          }
        } catch (NoSuchFileException _) {
          // It has been closed.
        }
      }
    }
    throw new NoSuchFileException(HEAP_FILE);
  }
}
