package tidemark.builtin.database.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.store.files.DataDirectory;

/**
 * The last entry that each other replica has been seen to have applied. A replica applies only what
 * is committed and on its own disk, so one whose log is shorter than that has gone back. A sighting
 * that is lost only makes a poorer witness. Thread-safe.
 */
final class Sightings {
  private static final Logger LOG = LoggerFactory.getLogger(Sightings.class);
  private static final Pattern LINE = Pattern.compile("(\\S+) (\\d{1,18})\n");

  private final Path file;
  private final Map<String, Long> indexes = new TreeMap<>();
  private Map<String, Long> saved;

  Sightings(DataDirectory directory) {
    file = directory.sightings();
    try {
      Matcher line = LINE.matcher(Files.exists(file) ? Files.readString(file) : "");
      while (line.find()) {
        indexes.put(line.group(1), Long.parseLong(line.group(2)));
      }
    } catch (IOException e) {
      LOG.warn("Cannot read {}: {}", file, e.toString());
    }
    saved = all();
  }

  synchronized Map<String, Long> all() {
    return Map.copyOf(indexes);
  }

  synchronized void note(String replica, long appliedIndex) {
    if (appliedIndex > 0) {
      indexes.merge(replica, appliedIndex, Math::max);
    }
  }

  /** One thread at a time may call it. */
  void save() {
    Map<String, Long> now = all();
    try {
      if (!now.equals(saved)) {
        DurableFiles.replace(
            file,
            now.entrySet().stream()
                .map(each -> each.getKey() + " " + each.getValue() + "\n")
                .collect(Collectors.joining()));
        saved = now;
      }
    } catch (IOException e) {
      LOG.debug("Cannot save {}", file, e);
    }
  }
}
