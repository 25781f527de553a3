package tidemark.cli;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;

/** Files that only their owner may read. */
final class PrivateFiles {
  private PrivateFiles() {}

  static Path createDirectories(Path dir) throws IOException {
    return Files.createDirectories(
        dir, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Replaces the file in one step, and durably. */
  static void write(Path file, String text) throws IOException {
    replace(file, text, false);
  }

  /**
   * Like {@link #write}, but a file that exists keeps its owner, group and mode, so that a node can
   * still read what root has changed.
   */
  static void update(Path file, String text) throws IOException {
    replace(file, text, Files.exists(file));
  }

  private static void replace(Path file, String text, boolean keepAccess) throws IOException {
    Path dir = file.toAbsolutePath().getParent();
    // A temporary file is private from the moment that it exists.
    Path draft = Files.createTempFile(dir, ".draft", null);
    try {
      Files.writeString(
          draft,
          text,
          StandardOpenOption.WRITE,
          StandardOpenOption.SYNC,
          LinkOption.NOFOLLOW_LINKS);
      if (keepAccess) {
        copyAccess(file, draft);
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    try (FileChannel entries = FileChannel.open(dir)) {
      entries.force(true);
    }
  }

  private static void copyAccess(Path from, Path to) throws IOException {
    PosixFileAttributes old = Files.readAttributes(from, PosixFileAttributes.class);
    PosixFileAttributeView view =
        Files.getFileAttributeView(to, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
    try {
      view.setGroup(old.group());
      view.setOwner(old.owner());
    } catch (FileSystemException _) {
      throw new UserError(
          "%s belongs to %s:%s, and only they or root can change it",
          from, old.owner().getName(), old.group().getName());
    }
    view.setPermissions(old.permissions());
  }
}
