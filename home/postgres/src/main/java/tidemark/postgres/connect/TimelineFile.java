package tidemark.postgres.connect;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.postgres.connect.PostgresUrl.Host;
import tidemark.postgres.connect.Succession.Past;
import tidemark.postgres.connect.Succession.Reign;
import tidemark.store.files.DataDirectory;

/**
 * Keeps a URL's {@link Succession} across restarts, so that a primary that was replaced is not used
 * again while its successor is down. Each line has a host, its system's id, its timeline, and the
 * host that has replaced it if one has.
 */
public final class TimelineFile {
  private static final Logger LOG = LoggerFactory.getLogger(TimelineFile.class);
  private static final Pattern LINE =
      Pattern.compile("(\\S+) (-?\\d{1,19}) (\\d{1,10})(?: (\\S+))?");

  private final Path file;
  private final PostgresUrl url;

  /**
   * Reads the file. A host that the URL no longer lists is forgotten, and a lone one is trusted.
   */
  public TimelineFile(Path dataDir, PostgresUrl url) throws IOException {
    file = dataDir.resolve("TIMELINES");
    this.url = url;
    if (url.hosts().size() > 1 && Files.exists(file)) {
      read();
    }
  }

  private void read() throws IOException {
    for (String text : Files.readAllLines(file)) {
      Matcher line = LINE.matcher(text);
      if (!line.matches()) {
        throw new IOException(
            file + " is damaged. Make sure that no former primary is running, and delete it");
      }
      Reign reign = new Reign(Long.parseLong(line.group(2)), Long.parseLong(line.group(3)));
      Past past = new Past(reign, listed(line.group(4)).orElse(null));
      listed(line.group(1)).ifPresent(host -> url.succession().recall(host, past));
    }
  }

  private Optional<Host> listed(@Nullable String name) {
    return url.hosts().stream().filter(host -> host.toString().equals(name)).findFirst();
  }

  private static String line(Host host, Past past) {
    String successor = past.successor() == null ? "" : " " + past.successor();
    return "%s %s %s%s\n"
        .formatted(host, past.reign().system(), past.reign().timeline(), successor);
  }

  /** Writes it now and at each change. The folder must be this process's by then. */
  public void keep() {
    url.succession().onChange(this::write);
    write();
  }

  private synchronized void write() {
    String text =
        url.succession().pasts().entrySet().stream()
            .map(each -> line(each.getKey(), each.getValue()))
            .collect(Collectors.joining());
    try {
      if (!text.isEmpty() || Files.exists(file)) {
        DataDirectory.replace(file, text);
      }
    } catch (IOException e) {
      LOG.error("Cannot save {}, so a restart would forget a failover: {}", file, e.toString());
    }
  }
}
