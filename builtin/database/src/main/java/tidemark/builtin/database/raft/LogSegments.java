package tidemark.builtin.database.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Takes the cost of deleting the Raft log's old files off the thread that syncs commits, where
 * Ratis deletes them. Freeing a file takes tens of milliseconds, and falls to whoever closes it
 * last.
 */
final class LogSegments implements AutoCloseable {
  private final Path directory;
  private final Map<Path, FileChannel> held = new HashMap<>();

  LogSegments(Path directory) {
    this.directory = directory;
  }

  /** Keeps the finished segments open. */
  void hold() throws IOException {
    try (DirectoryStream<Path> finished = Files.newDirectoryStream(directory, "log_*-*")) {
      for (Path file : finished) {
        if (!held.containsKey(file)) {
          held.put(file, FileChannel.open(file));
        }
      }
    } catch (NoSuchFileException _) {
      // Ratis is cutting the log already.
    }
  }

  void releaseDeleted() throws IOException {
    for (Map.Entry<Path, FileChannel> file : Map.copyOf(held).entrySet()) {
      if (Files.notExists(file.getKey())) {
        held.remove(file.getKey());
        file.getValue().close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (FileChannel file : held.values()) {
      file.close();
    }
  }
}
