package tidemark.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.core.Reign;
import tidemark.net.HomeChoice;
import tidemark.net.Precedence;

/** Keeps a cache's {@link HomeChoice} across its restarts. */
final class HomeFile {
  private static final Logger LOG = LoggerFactory.getLogger(HomeFile.class);
  private static final String FORM = "%s %s system %s timeline %s adoption %s\n";
  private static final Map<String, Precedence.Kind> KINDS =
      Arrays.stream(Precedence.Kind.values())
          .collect(Collectors.toUnmodifiableMap(HomeFile::words, kind -> kind));
  private static final Pattern LINE =
      Pattern.compile(FORM.formatted("(\\S+)", "([a-z ]+)", "(-?\\d+)", "(\\d+)", "(\\d+)"));

  /** A stuck disk must not keep the cache from starting. */
  private static final long READ_SECONDS = 10;

  private final Path file;
  private volatile HomeChoice.@Nullable Memory latest;
  private HomeChoice.@Nullable Memory saved;
  private boolean hasFailed;

  HomeFile(Path dataDir) {
    file = dataDir.resolve("HOMES");
  }

  /** It blocks while it reads the file, and from then on writes any change within moments. */
  void keep(HomeChoice choice) {
    ScheduledExecutorService thread =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("home-file").daemon().factory());
    choice.recall(
        CompletableFuture.supplyAsync(this::read, thread)
            .completeOnTimeout(Optional.empty(), READ_SECONDS, TimeUnit.SECONDS)
            .join()
            .orElse(null),
        memory -> latest = memory);
    var _ = thread.scheduleWithFixedDelay(this::maybeWrite, 0, 100, TimeUnit.MILLISECONDS);
  }

  private Optional<HomeChoice.Memory> read() {
    try {
      Matcher line = LINE.matcher(Files.readString(file));
      if (!line.matches() || !KINDS.containsKey(line.group(2))) {
        throw new IOException("it is damaged");
      }
      Reign reign =
          new Reign(
              Long.parseLong(line.group(3)),
              Long.parseLong(line.group(4)),
              Long.parseLong(line.group(5)));
      return Optional.of(
          new HomeChoice.Memory(
              List.of(line.group(1).split(",", -1)),
              new Precedence(reign, Objects.requireNonNull(KINDS.get(line.group(2))))));
    } catch (IOException | NumberFormatException e) {
      if (Files.exists(file)) {
        LOG.error(
            "Cannot read {}, so only the homes can say which is in use: {}", file, e.toString());
      }
      return Optional.empty();
    }
  }

  private static String words(Precedence.Kind kind) {
    return switch (kind) {
      case AHEAD -> "waiting behind";
      case MOVED -> "left for";
      case TIED -> "tied with";
    };
  }

  private void maybeWrite() {
    HomeChoice.Memory memory = latest;
    if (memory == null || memory.equals(saved)) {
      return;
    }
    Reign reign = memory.rival().reign();
    try {
      DurableFiles.replace(
          file,
          FORM.formatted(
              String.join(",", memory.names()),
              words(memory.rival().kind()),
              reign.system(),
              reign.timeline(),
              reign.adoption()));
      saved = memory;
      hasFailed = false;
    } catch (IOException e) {
      if (!hasFailed) {
        LOG.error(
            "Cannot save {}, so a restart would forget which home is in use: {}",
            file,
            e.toString());
      }
      hasFailed = true;
    }
  }
}
