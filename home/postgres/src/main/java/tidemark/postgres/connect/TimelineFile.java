package tidemark.postgres.connect;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

  /**
   * Such lines follow the {@link Failovers}: a host, and an adoption after which it was a standby.
   */
  private static final Pattern STANDBY = Pattern.compile("(?m)^(\\S+) standby (\\d{1,18})\n");

  private final Path file;
  private final PostgresUrl url;
  private boolean willRetry;

  /**
   * Reads the file. A host that the URL no longer lists is forgotten, and a lone one is trusted.
   */
  public TimelineFile(Path dataDir, PostgresUrl url) throws IOException {
    file = dataDir.resolve("TIMELINES");
    this.url = url;
    if (url.hosts().size() > 1 && Files.exists(file) && !tryToLearn(Files.readString(file))) {
      throw new IOException(
          file + " is damaged. Make sure that no former primary is running, and delete it");
    }
  }

  /** Takes in the {@link #text} of another home node, which may have seen more. */
  public void learn(String text) {
    if (url.hosts().size() > 1 && !tryToLearn(text)) {
      LOG.debug("Cannot read another node's failovers: {}", text);
    }
  }

  /** False if the text is damaged. */
  private boolean tryToLearn(String text) {
    Map<Host, Past> pasts = new Failovers(url).parse(STANDBY.matcher(text).replaceAll(""));
    if (pasts == null) {
      return false;
    }
    Map<Host, Long> standbys = new HashMap<>();
    for (MatchResult line : STANDBY.matcher(text).results().toList()) {
      url.listed(line.group(1)).ifPresent(host -> standbys.put(host, Long.valueOf(line.group(2))));
    }
    url.primaryChoice().learnStandbys(standbys);
    url.primaryChoice().learn(pasts);
    return true;
  }

  /** Writes it now and at each change. The folder must be this process's by then. */
  public void keep() {
    url.primaryChoice().onChange(this::write);
    write();
  }

  public String text() {
    return url.primaryChoice().standbyAdoptions().entrySet().stream()
        .map(each -> "%s standby %s\n".formatted(each.getKey(), each.getValue()))
        .sorted()
        .collect(Collectors.joining("", new Failovers(url).text(), ""));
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
