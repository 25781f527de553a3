package tidemark.cli;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.builtin.database.DiskDatabase;
import tidemark.origin.TimestampRanges;
import tidemark.store.files.DataDirectory;

/** Starts a new cluster from one surviving replica. */
@Command(
    description = {
      "Start a new cluster from one replica's data folder, when the others cannot be brought back.",
      "Commits that only the others held are lost. So the database starts a new history: caches drop"
          + " what they hold by themselves, and a token of a lost commit gets error 22023.",
      "Stop every replica, and run this on the one with the newest data. Then start it, alone or"
          + " with others whose folders are empty. Its --db list may differ from the old one."
    })
final class RebuildCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The surviving replica's folder.")
  private Path dataDir = Path.of("");

  @Mixin private final NewHistory history = new NewHistory();

  @Override
  public Integer call() throws IOException {
    // Files that another user wrote could not be read by the replica.
    if (!Files.getAttribute(dataDir, "unix:uid").equals((int) new UnixSystem().getUid())) {
      throw new UserError(
          "%s belongs to %s: run this as that user", dataDir, Files.getOwner(dataDir).getName());
    }

    if (new DataDirectory(dataDir).isMirror()) {
      System.out.printf(
          "%s holds a mirror, which goes on with any one home node: just start it%n", dataDir);
      return 0;
    }
    long keptTs = DiskDatabase.rebuild(dataDir, history.aboveTs());
    System.out.printf(
        "rebuilt %s with the commits up to timestamp %d (%s)%n",
        dataDir, keptTs, Instant.EPOCH.plus(TimestampRanges.timeOf(keptTs), ChronoUnit.MICROS));
    return 0;
  }
}
