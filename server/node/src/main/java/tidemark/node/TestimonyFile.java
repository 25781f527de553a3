package tidemark.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.origin.Testimony;

/**
 * Keeps a cache's {@link Testimony} across its restarts. One that is lost only makes a poorer
 * witness, but a spoilt one would stop the database, so it has a checksum.
 */
final class TestimonyFile {
  private static final Logger LOG = LoggerFactory.getLogger(TestimonyFile.class);
  private static final Pattern LINE = Pattern.compile("((\\S+) (\\S+) (\\d+)) (\\d+)\n");

  private final Path file;
  private final Executor writer;
  private final AtomicReference<@Nullable Testimony> unsaved = new AtomicReference<>();
  private Testimony saved = Testimony.NONE;

  /** The writer must run one task at a time. */
  TestimonyFile(Path dataDir, Executor writer) {
    file = dataDir.resolve("cached-through");
    this.writer = writer;
  }

  /** It blocks. */
  Testimony read() {
    try {
      Matcher line = LINE.matcher(Files.exists(file) ? Files.readString(file) : "");
      if (line.matches() && checksum(line.group(1)).equals(line.group(5))) {
        return new Testimony(
            UUID.fromString(line.group(2)),
            UUID.fromString(line.group(3)),
            Long.parseLong(line.group(4)));
      }
    } catch (IOException e) {
      LOG.warn("Cannot read {}: {}", file, e.toString());
    }
    return Testimony.NONE;
  }

  /** A disk that is slow gets only the newest. */
  void save(Testimony testimony) {
    if (unsaved.getAndSet(testimony) == null) {
      writer.execute(this::write);
    }
  }

  /** Runs a task once all that has been saved is written. */
  void afterWriting(Runnable task) {
    writer.execute(task);
  }

  private void write() {
    Testimony newest = unsaved.getAndSet(null);
    if (newest == null || newest.equals(saved) || newest.equals(Testimony.NONE)) {
      return;
    }
    String fields = newest.history() + " " + newest.epoch() + " " + newest.ts();
    try {
      DurableFiles.replace(file, fields + " " + checksum(fields) + "\n");
      saved = newest;
    } catch (IOException e) {
      LOG.debug("Cannot save {}", file, e);
    }
  }

  private static String checksum(String fields) {
    CRC32C sum = new CRC32C();
    sum.update(fields.getBytes(StandardCharsets.UTF_8));
    return Long.toString(sum.getValue());
  }
}
