package tidemark.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.core.ServerRecord;
import tidemark.net.HomeChoice;
import tidemark.net.KnownServers;
import tidemark.net.Precedence;

/**
 * Keeps a cache's {@link KnownServers} and {@link HomeChoice} across its restarts. Each method
 * blocks while it reads its file, and from then on writes any change within moments.
 */
final class HomeFiles {
  private static final Logger LOG = LoggerFactory.getLogger(HomeFiles.class);

  /** Earlier releases also wrote "waiting behind", and named a system and a timeline. */
  private static final Pattern HOMES =
      Pattern.compile(
          "(\\S+) (in use since|left for|waiting behind|tied with)"
              + "(?: system -?\\d+ timeline \\d+)? adoption (\\d{1,18})");

  /** A stuck disk must not keep the cache from starting. */
  private static final long READ_SECONDS = 10;

  private final Path dataDir;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("home-files").daemon().factory());

  HomeFiles(Path dataDir) {
    this.dataDir = dataDir;
  }

  KnownServers keepServers() {
    Path file = dataDir.resolve("SERVERS");
    KnownServers servers = KnownServers.ofCache(read(file, ServerRecord::parse).orElse(null));
    keep(file, () -> Optional.ofNullable(servers.record()).map(ServerRecord::text));
    return servers;
  }

  void keep(HomeChoice choice) {
    Path file = dataDir.resolve("HOMES");
    AtomicReference<HomeChoice.@Nullable Memory> latest = new AtomicReference<>();
    choice.recall(read(file, HomeFiles::parse).orElse(null), latest::set);
    keep(file, () -> Optional.ofNullable(latest.get()).map(HomeFiles::text));
  }

  static HomeChoice.@Nullable Memory parse(String text) {
    Matcher line = HOMES.matcher(text);
    if (!line.matches()) {
      return null;
    }
    Precedence.Use use =
        switch (line.group(2)) {
          case "in use since" -> Precedence.Use.THIS_HOME;
          case "tied with" -> Precedence.Use.NEITHER;
          default -> Precedence.Use.OTHER_HOME;
        };
    return new HomeChoice.Memory(
        List.of(line.group(1).split(",", -1)), new Precedence(Long.parseLong(line.group(3)), use));
  }

  static String text(HomeChoice.Memory memory) {
    String words =
        switch (memory.precedence().use()) {
          case THIS_HOME -> "in use since";
          case OTHER_HOME -> "left for";
          case NEITHER -> "tied with";
        };
    return "%s %s adoption %s"
        .formatted(String.join(",", memory.names()), words, memory.precedence().adoption());
  }

  private <T> Optional<T> read(Path file, Function<String, @Nullable T> parser) {
    Supplier<Optional<T>> reading =
        () -> {
          try {
            return Optional.of(
                Optional.ofNullable(parser.apply(Files.readString(file).strip()))
                    .orElseThrow(() -> new IOException("it is damaged")));
          } catch (IOException e) {
            if (Files.exists(file)) {
              LOG.error(
                  "Cannot read {}, so only home can say what it held: {}", file, e.toString());
            }
            return Optional.empty();
          }
        };
    return CompletableFuture.supplyAsync(reading, thread)
        .completeOnTimeout(Optional.empty(), READ_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  private void keep(Path file, Supplier<Optional<String>> latest) {
    var _ = thread.scheduleWithFixedDelay(new Writer(file, latest), 0, 100, TimeUnit.MILLISECONDS);
  }

  private static final class Writer implements Runnable {
    private final Path file;
    private final Supplier<Optional<String>> latest;
    private String saved = "";
    private boolean hasFailed;

    Writer(Path file, Supplier<Optional<String>> latest) {
      this.file = file;
      this.latest = latest;
    }

    @Override
    public void run() {
      String text = latest.get().orElse(saved);
      try {
        if (!text.equals(saved)) {
          DurableFiles.replace(file, text + "\n");
        }
        saved = text;
        hasFailed = false;
      } catch (IOException e) {
        if (!hasFailed) {
          LOG.error("Cannot save {}, so a restart would forget it: {}", file, e.toString());
        }
        hasFailed = true;
      }
    }
  }
}
