package tidemark.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tidemark.builtin.database.raft.Backup;
import tidemark.origin.TimestampRanges;

/** Asks a running replica for a copy of its data. */
@Command(
    description = {
      "Copy a running database, as of one timestamp, into a new folder. Writes go on meanwhile.",
      "Run it on any replica's machine, as root or as the replica's user. Only you can read the copy.",
      "It holds every write that was confirmed before the command, or the command fails."
    })
final class BackupCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The running replica's.")
  private Path dataDir = Path.of("");

  @Option(names = "--to", paramLabel = "DIR", required = true, description = "Must not exist yet.")
  private Path target = Path.of("");

  @Override
  public Integer call() throws IOException {
    if (Files.exists(target)) {
      throw new UserError("%s already exists: a backup goes into a new folder", target);
    }
    Files.createDirectories(target.toAbsolutePath().getParent());
    String timestamp =
        Control.call(
            dataDir,
            "database replica",
            List.of("backup"),
            files -> Backup.save(files, dataDir, target));
    Instant time =
        Instant.EPOCH.plus(TimestampRanges.timeOf(Long.parseLong(timestamp)), ChronoUnit.MICROS);
    System.out.printf("backed up to %s, as of timestamp %s (%s)%n", target, timestamp, time);
    return 0;
  }

  /** The replica's side. */
  static Control.Answer answer(Backup backup) {
    return new Control.Answer() {
      @Override
      public String text() {
        return Long.toString(backup.closedTs());
      }

      @Override
      public void writeBody(OutputStream out) throws IOException {
        backup.writeTo(out);
      }

      @Override
      public void close() throws IOException {
        backup.close();
      }
    };
  }
}
