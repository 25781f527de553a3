package tidemark.cli;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.transport.loop.SystemCall;

/**
 * Gets the heap's memory from the system in the background. Left to the threads that allocate, that
 * stalls them for milliseconds at a time, and done by the JVM it delays the start by a second or
 * more for each GiB. ZGC keeps its heap in a file in memory, so filling that file is enough.
 *
 * <p>It asks for huge pages, since a read touches dozens of places in gigabytes of rows. The JVM's
 * own way to ask does not apply to such a file, unless the system has been set up for that.
 */
final class HeapClaim {
  /** The system property that says how many bytes to claim. */
  static final String BYTES = "tidemark.heap.claim";

  private static final Logger LOG = LoggerFactory.getLogger(HeapClaim.class);
  private static final String HEAP_FILE = "/memfd:java_heap";
  private static final Path HUGE_PAGE_SETTING =
      Path.of("/sys/kernel/mm/transparent_hugepage/enabled");

  private static final long SMALL_PAGE_BYTES = 4 << 10;
  private static final long HUGE_PAGE_BYTES = 2 * ByteSize.MIB;

  private static final int PROT_NONE = 0;
  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_SHARED_FIXED = 0x11;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;

  /** From Linux 6.1. An older kernel refuses it. */
  private static final int MADV_COLLAPSE = 25;

  /** The compiler drops a read whose value goes nowhere, even a volatile one. */
  @SuppressWarnings("UnusedVariable")
  private static volatile byte lastRead;

  private HeapClaim() {}

  static void begin() {
    long bytes = Long.getLong(BYTES, 0);
    if (bytes > 0) {
      Thread.ofPlatform().name("heap-claim").daemon().start(() -> claim(bytes));
    }
  }

  static void claim(long bytes) {
    long room = SystemCall.MMAP.make(0, 2 * HUGE_PAGE_BYTES, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1);
    try {
      int file = heapFile();
      boolean wantsHuge = allowsHugePages();
      // A huge page can only be mapped at a multiple of its size.
      long window = (mapped(room) + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES;
      long hugeBytes = 0;
      for (long at = 0; at + HUGE_PAGE_BYTES <= bytes; at += HUGE_PAGE_BYTES) {
        long page =
            mapped(
                SystemCall.MMAP.make(
                    window, HUGE_PAGE_BYTES, PROT_READ_WRITE, MAP_SHARED_FIXED, file, at));
        hugeBytes += fill(page, wantsHuge) ? HUGE_PAGE_BYTES : 0;
      }
      LOG.info(
          "Claimed {} MiB for the heap, {} of them in huge pages",
          bytes / ByteSize.MIB,
          hugeBytes / ByteSize.MIB);
    } catch (IOException e) {
      LOG.warn("Cannot claim the heap, so reads may wait while it grows: {}", e.toString());
    } finally {
      long _ = SystemCall.MUNMAP.make(room, 2 * HUGE_PAGE_BYTES);
    }
  }

  private static long mapped(long address) throws IOException {
    if (address == SystemCall.FAILED) {
      throw new IOException("the system refused to map it");
    }
    return address;
  }

  /** Only reads, since the JVM may be using this part. Says whether it became a huge page. */
  private static boolean fill(long address, boolean wantsHuge) {
    MemorySegment page = MemorySegment.ofAddress(address).reinterpret(HUGE_PAGE_BYTES);
    // The kernel leaves a part alone that has no page at all.
    touch(page, 0);
    if (wantsHuge && SystemCall.MADVISE.make(address, HUGE_PAGE_BYTES, MADV_COLLAPSE) == 0) {
      return true;
    }
    for (long at = 0; at < HUGE_PAGE_BYTES; at += SMALL_PAGE_BYTES) {
      touch(page, at);
    }
    return false;
  }

  private static void touch(MemorySegment page, long at) {
    lastRead = page.get(JAVA_BYTE, at);
  }

  /** An operator who has turned them off for programs that ask wants none here either. */
  private static boolean allowsHugePages() throws IOException {
    return Files.exists(HUGE_PAGE_SETTING)
        && !Files.readString(HUGE_PAGE_SETTING).contains("[never]");
  }

  /** Its descriptor. */
  static int heapFile() throws IOException {
    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      for (Path file : open.toList()) {
        try {
          if (Files.readSymbolicLink(file).toString().startsWith(HEAP_FILE)) {
            return Integer.parseInt(file.getFileName().toString());
          }
        } catch (NoSuchFileException _) {
          // It has been closed.
        }
      }
    }
    throw new NoSuchFileException(HEAP_FILE);
  }
}
