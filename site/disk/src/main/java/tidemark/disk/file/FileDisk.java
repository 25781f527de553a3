package tidemark.disk.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.disk.Disk;
import tidemark.disk.blocks.DiskFile;

/** A folder of its own inside a cache's data folder. It touches nothing else there. */
public final class FileDisk implements Disk {
  /** Stands for a budget of half the space that the rows could have. */
  public static final long HALF_OF_FREE = -1;

  /** Slots have 32-bit numbers, and the list of shelves takes a 2,000th of this in memory. */
  private static final long MAX_BYTES = 1L << 40;

  private static final String LOCK = "lock";

  private final Path folder;
  private final Path rows;
  private final long budgetBytes;
  private @Nullable FileChannel lock;

  public FileDisk(Path dataDir, long budgetBytes) {
    this.folder = dataDir.resolve("cached-rows");
    this.rows = folder.resolve("rows");
    this.budgetBytes = budgetBytes;
  }

  @Override
  public DiskFile open() {
    try {
      claim();
      if (!contents().stream().allMatch(rows::equals)) {
        throw new IOException("it has files of another format");
      }
      return new ChannelFile(rows);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void erase() {
    try {
      claim();
      for (Path path : contents().reversed()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** All but the lock, each folder before what it holds. */
  private List<Path> contents() throws IOException {
    Path real = folder.toRealPath();
    try (Stream<Path> paths = Files.walk(real)) {
      return paths
          .skip(1)
          .map(path -> folder.resolve(real.relativize(path)))
          .filter(path -> !path.equals(folder.resolve(LOCK)))
          .toList();
    }
  }

  @Override
  public long roomBytes(long usedBytes) {
    long availableBytes = usedBytes + folder.toFile().getUsableSpace();
    long allowedBytes =
        budgetBytes == HALF_OF_FREE
            ? availableBytes / 2
            : Math.min(budgetBytes, availableBytes / 10 * 9);
    return Math.min(allowedBytes, MAX_BYTES);
  }

  /** The lock is held until the process ends, so that no other can erase the files. */
  private void claim() throws IOException {
    Files.createDirectories(folder);
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    if (lock == null) {
      FileChannel file =
          FileChannel.open(
              folder.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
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
