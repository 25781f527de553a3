package tidemark.postgres.connect;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.core.Reign;
import tidemark.core.ServerRecord;

/**
 * Keeps the {@link PrimaryRecord} and the {@link ServerRecord} of a URL's {@link PrimaryChoice}
 * across restarts, on a line each. So a primary that was replaced is not used again while its
 * successor is down, and neither is a server that a wrong URL names.
 */
public final class TimelineFile {
  private static final Logger LOG = LoggerFactory.getLogger(TimelineFile.class);
  private static final long RETRY_SECONDS = 5;

  /**
   * Earlier releases had a line for each host, with its system, its timeline and any adoption, and
   * the host that had replaced it if one had.
   */
  private static final Pattern EARLIER_HOST =
      Pattern.compile("(\\S+) (-?\\d{1,19}) (\\d{1,10})(?:@(\\d{1,18}))?( \\S+)?");

  /** They also noted standbys, which no longer matters. */
  private static final Pattern EARLIER_STANDBY = Pattern.compile("\\S+ standby \\d{1,18}");

  private final Path file;
  private final PostgresUrl url;
  private boolean willRetry;

  /** Reads the file. Without a record, a host that the URL no longer lists is forgotten. */
  public TimelineFile(Path dataDir, PostgresUrl url) throws IOException {
    file = dataDir.resolve("TIMELINES");
    this.url = url;
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
    List<PrimaryRecord> seats = new ArrayList<>();
    List<String> former = new ArrayList<>();
    for (String line : lines) {
      PrimaryRecord seat = Failovers.parse(line);
      ServerRecord record = ServerRecord.parse(line);
      Matcher host = EARLIER_HOST.matcher(line);
      if (seat != null) {
        seats.add(seat);
      } else if (record != null) {
        url.primaryChoice().onKeptRecord(record);
      } else if (host.matches() && host.group(5) != null) {
        former.add(host.group(1));
      } else if (host.matches()) {
        long adoption = host.group(4) == null ? 0 : Long.parseLong(host.group(4));
        Reign reign =
            new Reign(Long.parseLong(host.group(2)), Long.parseLong(host.group(3)), adoption);
        seats.add(new PrimaryRecord(host.group(1), PrimaryRecord.NO_RUN, reign));
      } else if (!EARLIER_STANDBY.matcher(line).matches()) {
        throw new IOException(
            file + " is damaged. Make sure that no former primary is running, and delete it");
      }
    }
    ServerRecord record = url.primaryChoice().record();
    for (PrimaryRecord seat : seats) {
      if (record != null || url.listed(seat.host()).isPresent()) {
        url.primaryChoice().learn(seat.after(former).with(record));
      }
    }
  }

  /** Writes it now and at each change. The folder must be this process's by then. */
  public void keep() {
    url.primaryChoice().onChange(this::write);
    write();
  }

  private String text() {
    ServerRecord record = url.primaryChoice().keptRecord();
    PrimaryRecord seat = url.primaryChoice().seat();
    return (record == null ? "" : record.text() + "\n")
        + (seat == null ? "" : seat.with(null).text() + "\n");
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
