package tidemark.postgres.connect;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.postgres.connect.PostgresUrl.Host;
import tidemark.postgres.connect.PrimaryChoice.Past;
import tidemark.postgres.connect.PrimaryChoice.Reign;

/**
 * Keeps a URL's {@link PrimaryChoice} across restarts, so that a primary that was replaced is not
 * used again while its successor is down. Each line has a host, its system's id, its timeline with
 * any adoption, and the host that has replaced it if one has.
 */
public final class TimelineFile {
  private static final Logger LOG = LoggerFactory.getLogger(TimelineFile.class);
  private static final Pattern LINE =
      Pattern.compile("(\\S+) (-?\\d{1,19}) (\\d{1,10})(?:@(\\d{1,18}))?(?: (\\S+))?");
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
      Map<Host, Past> pasts = parse(Files.readString(file));
      if (pasts == null) {
        throw new IOException(
            file + " is damaged. Make sure that no former primary is running, and delete it");
      }
      url.primaryChoice().learn(pasts);
    }
  }

  /** Takes in the {@link #text} of another home node, which may have seen more. */
  public void learn(String text) {
    Map<Host, Past> pasts = parse(text);
    if (url.hosts().size() > 1 && pasts != null) {
      url.primaryChoice().learn(pasts);
    }
  }

  /** Null if it is damaged. */
  private @Nullable Map<Host, Past> parse(String text) {
    Map<Host, Past> pasts = new HashMap<>();
    for (String each : text.lines().toList()) {
      Matcher line = LINE.matcher(each);
      if (!line.matches()) {
        return null;
      }
      long adoption = line.group(4) == null ? 0 : Long.parseLong(line.group(4));
      Reign reign =
          new Reign(Long.parseLong(line.group(2)), Long.parseLong(line.group(3)), adoption);
      Past past = new Past(reign, url.listed(line.group(5)).orElse(null));
      url.listed(line.group(1)).ifPresent(host -> pasts.put(host, past));
    }
    return pasts;
  }

  private static String line(Host host, Past past) {
    String successor = past.successor() == null ? "" : " " + past.successor();
    Reign reign = past.reign();
    String adoption = reign.adoption() == 0 ? "" : "@" + reign.adoption();
    return "%s %s %s%s%s\n".formatted(host, reign.system(), reign.timeline(), adoption, successor);
  }

  /** Writes it now and at each change. The folder must be this process's by then. */
  public void keep() {
    url.primaryChoice().onChange(this::write);
    write();
  }

  public String text() {
    return url.primaryChoice().pasts().entrySet().stream()
        .map(each -> line(each.getKey(), each.getValue()))
        .sorted()
        .collect(Collectors.joining());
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
