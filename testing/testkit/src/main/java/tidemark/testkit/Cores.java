package tidemark.testkit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A claim on some of the machine's cores, among the JVMs of one build. Each core is one byte of a
 * file, which its holder locks, so the kernel frees the cores of a JVM that dies. A JVM may have
 * only one claim at a time.
 */
final class Cores implements AutoCloseable {
  /** Only the holder of this byte collects cores, so a large claim is not overtaken for ever. */
  private static final int DOOR = 0;

  private static final long PAUSE_MILLIS = 50;

  private final FileChannel file;

  private Cores(FileChannel file) {
    this.file = file;
  }

  /** Waits for that many cores, or for all if the machine has fewer. */
  static Cores claim(Path ledger, int wanted, int ofMachine)
      throws IOException, InterruptedException {
    Files.createDirectories(ledger.getParent());
    FileChannel file = FileChannel.open(ledger, CREATE, WRITE);
    try (FileLock _ = file.lock(DOOR, 1, /* shared= */ false)) {
      boolean[] isHeld = new boolean[ofMachine + 1];
      int lacking = Math.min(wanted, ofMachine);
      while (true) {
        for (int core = 1; core <= ofMachine && lacking > 0; core++) {
          if (!isHeld[core] && file.tryLock(core, 1, /* shared= */ false) != null) {
            isHeld[core] = true;
            lacking--;
          }
        }
        if (lacking == 0) {
          return new Cores(file);
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    } catch (IOException | InterruptedException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
