package tidemark.postgres.connect;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.postgres.connect.PostgresUrl.Host;
import tidemark.postgres.connect.PrimaryChoice.Past;

/**
 * Keeps a URL's {@link PrimaryChoice} across restarts, so that a primary that was replaced is not
 * used again while its successor is down.
 */
public final class TimelineFile {
  private static final Logger LOG = LoggerFactory.getLogger(TimelineFile.class);
  private static final long RETRY_SECONDS = 5;

  private final Path file;
  private final PostgresUrl url;
  private boolean willRetry;

  /**
   * Reads the file. A host that the URL no longer lists is forgotten, and a lone one is trusted.
   */
  public TimelineFile(Path dataDir, PostgresUrl url) throws IOException {
    file = dataDir.resolve("TIMELINES");
    this.url = url;
    if (url.hosts().size() > 1 && Files.exists(file)) {
      Map<Host, Past> pasts = new Failovers(url).parse(Files.readString(file));
      if (pasts == null) {
        throw new IOException(
            file + " is damaged. Make sure that no former primary is running, and delete it");
      }
      url.primaryChoice().learn(pasts);
    }
  }

  /** Takes in the {@link #text} of another home node, which may have seen more. */
  public void learn(String text) {
    Map<Host, Past> pasts = new Failovers(url).parse(text);
    if (url.hosts().size() > 1 && pasts != null) {
      url.primaryChoice().learn(pasts);
    }
  }

  /** Writes it now and at each change. The folder must be this process's by then. */
  public void keep() {
    url.primaryChoice().onChange(this::write);
    write();
  }

  public String text() {
    return new Failovers(url).text();
  }

  private synchronized void write() {
    String text = text();
    try {
      if (!text.isEmpty() || Files.exists(file)) {
        DurableFiles.replace(file, text);
      }
    } catch (IOException e) {
      if (!willRetry && Files.isDirectory(file.resolveSibling("."))) {
        LOG.error("Cannot save {}, so a restart would forget a failover: {}", file, e.toString());
        willRetry = true;
        CompletableFuture.delayedExecutor(RETRY_SECONDS, TimeUnit.SECONDS).execute(this::retry);
      }
    }
  }

  private synchronized void retry() {
    willRetry = false;
    write();
  }
}
