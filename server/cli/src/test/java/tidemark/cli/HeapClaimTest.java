package tidemark.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapClaimTest {
  /** Enough for the claiming loop to be compiled part of the way through. */
  private static final long CLAIMED_BYTES = 1536 * ByteSize.MIB;

  private static final int BLOCK_BYTES = 512;

  /** Claims, and then prints the blocks that its heap's file has. */
  static final class Claimant {
    private Claimant() {}

    public static void main(String[] unused) throws Exception {
      HeapClaim.claim(CLAIMED_BYTES);
      String file = "/proc/%d/fd/%d".formatted(ProcessHandle.current().pid(), HeapClaim.heapFile());
      System.exit(new ProcessBuilder("stat", "-Lc%b", file).inheritIO().start().waitFor());
    }
  }

  @Test
  void theSystemHasGivenAllThatWasClaimed() throws Exception {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseZGC",
                "-Xms16m",
                "-Xmx2g",
                "-cp",
                System.getProperty("java.class.path"),
                Claimant.class.getName())
            .redirectErrorStream(true)
            .start();
    List<String> lines = jvm.inputReader().lines().toList();
    assertEquals(0, jvm.waitFor(), lines.toString());
    assertTrue(Long.parseLong(lines.getLast()) * BLOCK_BYTES >= CLAIMED_BYTES, lines.toString());
  }
}
