package tidemark.postgres.accord;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;

/**
 * Keeps the last offset that was agreed, so that a restart of all home nodes need not raise it. A
 * node works without this file, or with an old one.
 */
public final class OffsetFile {

  private static final Logger LOG = LoggerFactory.getLogger(OffsetFile.class);
  private static final Pattern TEXT = Pattern.compile("([\\d.]+) (1?\\d{1,18})\\s*");

  private final Path file;
  private volatile Claim saved = Claim.NONE;

  public OffsetFile(Path dataDir) {
    file = dataDir.resolve("OFFSET");
    try {
      Matcher text = TEXT.matcher(Files.readString(file));
      saved = text.matches() ? new Claim(text.group(1), Long.parseLong(text.group(2))) : saved;
    } catch (IOException e) {
      LOG.debug("Cannot read {}", file, e);
    }
  }

  public Claim saved() {
    return saved;
  }

  /** Writes it at each change, on a thread that may block. The folder must be this process's. */
  public void keep(Offsets offsets, Executor thread) {
    Runnable maybeWrite =
        () -> {
          Claim used = offsets.used();
          if (!used.equals(saved)) {
            saved = used;
            thread.execute(this::write);
          }
        };
    offsets.onNews(maybeWrite);
    maybeWrite.run();
  }

  private void write() {
    Claim claim = saved;
    try {
      DurableFiles.replace(file, claim.server() + " " + claim.offset() + "\n");
    } catch (IOException e) {
      LOG.warn("Cannot save {}: {}", file, e.toString());
    }
  }
}
