package tidemark.store.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Keeps the machine's other users away from the database's rows, whatever the umask. */
public final class OwnerOnly {
  private static final Set<PosixFilePermission> FOLDER =
      PosixFilePermissions.fromString("rwx------");
  private static final Set<PosixFilePermission> FILE = PosixFilePermissions.fromString("rw-------");

  private OwnerOnly() {}

  /** Makes a folder that only its owner can enter, or makes it so. */
  public static Path folder(Path path) throws IOException {
    return Files.setPosixFilePermissions(Files.createDirectories(path), FOLDER);
  }

  /** A folder that the operator made keeps the rights that they gave it. */
  public static Path folderUnlessPresent(Path path) throws IOException {
    return Files.isDirectory(path) ? path : folder(path);
  }

  public static Path file(Path path) throws IOException {
    return Files.setPosixFilePermissions(path, FILE);
  }
}
