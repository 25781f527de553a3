package tidemark.store.intake;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each runs in a JVM of its own, with a node's collector and a small heap. */
@Timeout(180)
class HeapReserveTest {
  private static final int BLOCK_BYTES = 16 << 10;

  @Test
  void garbageThatOutrunsTheCollectorCostsNeitherTheSlotNorASmallSeal(@TempDir Path dir)
      throws Exception {
    run(Garbage.class, dir);
  }

  @Test
  void aHeapThatIsReallyFullIsNoticed(@TempDir Path dir) throws Exception {
    run(Hoard.class, dir);
  }

  static final class Garbage {
    static volatile byte[] latest = {};

    /** A long one is slow to mark. */
    static Object chain = List.of();

    public static void main(String[] arguments) {
      for (int i = 0; i < 500_000; i++) {
        chain = List.of(chain);
      }
      assertTrue(HeapReserve.tryToKeep());
      Thread.ofPlatform().daemon().start(Garbage::litter);
      for (int i = 0; i < 5; i++) {
        spendReserve();
        assertTrue(new SealRoom(Long.MAX_VALUE, _ -> {}).take(1_000), "one row was refused");
        assertTrue(HeapReserve.tryToKeep(), "garbage passed for a full heap");
      }
    }

    private static void litter() {
      while (true) {
        latest = new byte[BLOCK_BYTES];
      }
    }
  }

  static final class Hoard {
    public static void main(String[] arguments) {
      assertTrue(HeapReserve.tryToKeep());
      List<byte[]> hoard = new ArrayList<>();
      while ((long) hoard.size() * BLOCK_BYTES < Runtime.getRuntime().maxMemory() / 5 * 4) {
        hoard.add(new byte[BLOCK_BYTES]);
      }
      spendReserve();
      assertFalse(new SealRoom(Long.MAX_VALUE, _ -> {}).take(2 * Footprint.PIECE_BYTES));
      assertFalse(HeapReserve.tryToKeep());
      hoard.clear();
      assertTrue(HeapReserve.tryToKeep());
    }
  }

  private static void spendReserve() {
    while (!HeapReserve.isSpent()) {
      System.gc();
    }
  }

  private static void run(Class<?> program, Path dir) throws Exception {
    Path output = dir.resolve("output");
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+UseZGC",
                "-XX:ConcGCThreads=1",
                // These make it fall behind, and free the reserve, as it does when it is starved.
                "-XX:+ZCollectionIntervalOnly",
                "-XX:SoftRefLRUPolicyMSPerMB=0",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertEquals(0, jvm.waitFor(), Files.readString(output));
    } finally {
      jvm.destroyForcibly();
    }
  }
}
