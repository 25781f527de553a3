package tidemark.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.builtin.database.DiskDatabase;

/** Makes a replica's data folder from a backup. */
@Command(
    description = {
      "Make a database's data folder from a backup. Stop every replica first. Restore one, and start the others with empty folders.",
      "The database starts a new history: caches drop what they hold by themselves, and a token from"
          + " between the backup and the restore gets error 22023."
    })
final class RestoreCommand implements Callable<Integer> {
  @Option(
      names = "--from",
      paramLabel = "DIR",
      required = true,
      description = "A folder that `tidemark backup` made.")
  private Path backup = Path.of("");

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "Must be empty, or not exist yet.")
  private Path dataDir = Path.of("");

  @Mixin private final NewHistory history = new NewHistory();

  @Override
  public Integer call() throws IOException {
    makeReachable(dataDir.toAbsolutePath().normalize().getParent());
    DiskDatabase.restore(backup, dataDir, history.aboveTs());
    System.out.printf("restored into %s%n", dataDir);
    return 0;
  }

  /** Root may restore for another user, who has to pass through the folders that this makes. */
  private static void makeReachable(@Nullable Path folder) throws IOException {
    if (folder != null && Files.notExists(folder)) {
      makeReachable(folder.getParent());
      Files.setPosixFilePermissions(
          Files.createDirectory(folder), PosixFilePermissions.fromString("rwxr-xr-x"));
    }
  }
}
