package tidemark.core;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Changes to files that outlast a loss of power. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Writes a file durably, and wholly or not at all. */
  public static void replace(Path file, String text) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    sync(Files.writeString(draft, text));
    move(draft, file);
  }

  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /**
   * For a small file whose last sync may have failed. Linux reports that only once, and then counts
   * the pages as written, so they are written again. It needs no more room on the disk.
   */
  public static void syncAnew(Path file) throws IOException {
    sync(Files.write(file, Files.readAllBytes(file), StandardOpenOption.WRITE));
  }

  /** Renames, durably. */
  public static void move(Path from, Path to) throws IOException {
    Path parent = Files.createDirectories(Objects.requireNonNull(to.toAbsolutePath().getParent()));
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    sync(parent);
  }
}
