package tidemark.disk.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import tidemark.disk.Disk;
import tidemark.disk.Store;

/** A folder of its own inside a cache's data folder. It touches nothing else there. */
public final class RocksDisk implements Disk {
  /** Stands for a budget of half the space that the rows could have. */
  public static final long HALF_OF_FREE = -1;

  private final Path folder;
  private final Path rows;
  private final long budgetBytes;
  private final long memoryBytes;
  private @Nullable FileChannel lock;

  /** The memory is for the store's buffers, outside the Java heap. */
  public RocksDisk(Path dataDir, long budgetBytes, long memoryBytes) {
    this.folder = dataDir.resolve("cached-rows");
    this.rows = folder.resolve("store");
    this.budgetBytes = budgetBytes;
    this.memoryBytes = memoryBytes;
  }

  @Override
  public Store open() {
    try {
      claim();
      // Given no folder, it leaves a copy of the library among the temporary files at each kill.
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      return new RocksStore(rows, memoryBytes);
    } catch (IOException e) {
      throw failure(e);
    } catch (UnsatisfiedLinkError e) {
      throw failure(new IOException(e.getMessage(), e));
    }
  }

  @Override
  public void erase() {
    try {
      claim();
      // This names the rest, so without it whatever a crash leaves is not taken for a store.
      Files.deleteIfExists(rows.resolve("CURRENT"));
      try (Stream<Path> files = Files.list(rows)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public long roomBytes(long usedBytes) {
    long availableBytes = usedBytes + folder.toFile().getUsableSpace();
    return budgetBytes == HALF_OF_FREE
        ? availableBytes / 2
        : Math.min(budgetBytes, availableBytes / 10 * 9);
  }

  /** The lock is held until the process ends, so that no other can erase the files. */
  private void claim() throws IOException {
    Files.createDirectories(rows);
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    if (lock == null) {
      FileChannel file =
          FileChannel.open(
              folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (file.tryLock() == null) {
        file.close();
        throw new IOException("another cache is using it");
      }
      lock = file;
    }
  }

  private UncheckedIOException failure(IOException cause) {
    return new UncheckedIOException(folder + ": " + cause, cause);
  }
}
