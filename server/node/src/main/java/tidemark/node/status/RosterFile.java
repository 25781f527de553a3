package tidemark.node.status;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.store.files.DataDirectory;
import tools.jackson.core.JacksonException;

/**
 * A replica's roster, as a line of JSON for each node. No fault of this file stops the database:
 * the other replicas have copies, and live nodes report again.
 */
public final class RosterFile implements Roster.Store {
  private static final Logger LOG = LoggerFactory.getLogger(RosterFile.class);

  private final Path file;
  private final Executor writer;
  private final List<Roster.Entry> found;
  private final AtomicReference<@Nullable List<Roster.Entry>> unsaved = new AtomicReference<>();

  /** Reads the file. The writer must run one task at a time. */
  public RosterFile(Path dataDir, Executor writer) {
    this.file = new DataDirectory(dataDir).roster();
    this.writer = writer;
    found = read(file);
  }

  private static List<Roster.Entry> read(Path file) {
    if (!Files.exists(file)) {
      return List.of();
    }
    try {
      return Files.readAllLines(file).stream()
          .map(line -> StatusJson.STRICT.readValue(line, Roster.Entry.class))
          .filter(Objects::nonNull)
          .toList();
    } catch (IOException | JacksonException e) {
      LOG.warn(
          "Cannot read {}, so a node that is down will show as missing only if another home node"
              + " remembers it: {}",
          file,
          e.toString());
      return List.of();
    }
  }

  @Override
  public List<Roster.Entry> found() {
    return found;
  }

  /** A disk that is slow gets only the newest copy. */
  @Override
  public void save(List<Roster.Entry> entries) {
    if (unsaved.getAndSet(entries) == null) {
      writer.execute(this::write);
    }
  }

  private void write() {
    StringBuilder text = new StringBuilder();
    Objects.requireNonNull(unsaved.getAndSet(null))
        .forEach(entry -> text.append(StatusJson.STRICT.writeValueAsString(entry)).append('\n'));
    try {
      DurableFiles.replace(file, text.toString());
    } catch (IOException e) {
      LOG.warn("Cannot save {}, and will try again: {}", file, e.toString());
    }
  }
}
