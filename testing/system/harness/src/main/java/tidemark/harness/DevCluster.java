package tidemark.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tidemark.cli.Control;
import tidemark.cli.dev.ClusterFile;
import tidemark.testkit.FreePorts;

/**
 * A real {@code tidemark dev} cluster for a test, on free ports, with its files in a folder of the
 * test's. It and every command run on the test's own class path, so nothing needs building first.
 */
public final class DevCluster implements AutoCloseable {
  private static final String JAVA_OPTIONS = "TIDEMARK_JAVA_OPTS";

  /** For nodes to start, which takes many times longer on a crowded machine. */
  public static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  private final Path dir;
  private final Process dev;

  private DevCluster(Path dir, Process dev) {
    this.dir = dir;
    this.dev = dev;
  }

  /** Starts {@code tidemark dev} with these flags, and returns once it is ready. */
  public static DevCluster start(Path dir, String... flags)
      throws IOException, InterruptedException {
    return start(dir, _ -> {}, flags);
  }

  /** For a test that fills the heaps. The tests' usual collector would keep stopping a node. */
  public static DevCluster startWithShippedCollector(Path dir, String... flags)
      throws IOException, InterruptedException {
    return start(dir, dev -> dev.environment().put(JAVA_OPTIONS, "-XX:TieredStopAtLevel=1"), flags);
  }

  /** Likewise, with a heap of 512 MB, four cores and 1,024 open files for every node. */
  public static DevCluster startCramped(Path dir, String... flags)
      throws IOException, InterruptedException {
    return start(
        dir,
        dev -> {
          dev.environment()
              .put(JAVA_OPTIONS, "-XX:TieredStopAtLevel=1 -Xmx512m -XX:ActiveProcessorCount=4");
          dev.command().addAll(0, List.of("prlimit", "--nofile=1024"));
        },
        flags);
  }

  private static DevCluster start(Path dir, Consumer<ProcessBuilder> setUp, String... flags)
      throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(List.of("dev", "--dir=" + dir, "--base-port=" + FreePorts.block()));
    arguments.addAll(List.of(flags));
    Path output = Files.createDirectories(dir).resolve("dev.out");
    ProcessBuilder dev = Programs.tidemark(arguments);
    setUp.accept(dev);
    DevCluster cluster = new DevCluster(dir, Programs.start(dev, output));
    try {
      Eventually.within(
          READY_TIMEOUT,
          "dev to be ready",
          () -> !cluster.dev.isAlive() || Files.readString(output).contains("\nready"));
      if (!cluster.dev.isAlive()) {
        throw new AssertionError("dev has stopped:\n" + Files.readString(output));
      }
    } catch (AssertionError e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  public Path dir() {
    return dir;
  }

  /** The {@code dev} process itself. */
  public ProcessHandle process() {
    return dev.toHandle();
  }

  public List<ClusterFile.Entry> nodes() {
    try {
      return ClusterFile.read(dir).nodes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A node such as {@code db-1}, {@code home-1} or {@code eu-2}. */
  public ClusterFile.Entry node(String name) {
    return nodes().stream().filter(node -> node.name().equals(name)).findFirst().orElseThrow();
  }

  /** The names of a site's caches that are neither dead nor paused. */
  public List<String> runningCaches(String site) {
    return nodes().stream()
        .filter(node -> !node.isReplica() && node.site().equals(site) && node.isRunning())
        .map(ClusterFile.Entry::name)
        .toList();
  }

  public String jdbcUrl(String node) {
    return "jdbc:postgresql://127.0.0.1:" + node(node).sqlPort() + "/tidemark?user=tidemark";
  }

  public Connection connect(String node) throws SQLException {
    return DriverManager.getConnection(jdbcUrl(node));
  }

  public Session session(String node) throws SQLException {
    return new Session(connect(node));
  }

  /** Points a libpq program, such as psql, at a node. */
  public ProcessBuilder aimedAt(String node, ProcessBuilder program) {
    program
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                "127.0.0.1",
                "PGPORT",
                Integer.toString(node(node).sqlPort()),
                "PGUSER",
                "tidemark",
                "PGDATABASE",
                "tidemark"));
    return program;
  }

  public URI url(String node, String path) {
    return URI.create("http://127.0.0.1:" + node(node).httpPort() + path);
  }

  public HttpResponse<String> get(String node, String path)
      throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(
          HttpRequest.newBuilder(url(node, path)).timeout(Duration.ofSeconds(20)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  /** One series, named as {@code /metrics} prints it, labels included. */
  public double metric(String node, String series) throws IOException, InterruptedException {
    return get(node, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length() + 1)))
        .findFirst()
        .orElseThrow(() -> new AssertionError(node + " has no series " + series));
  }

  /** Does what {@code tidemark fault} does, without the time that a JVM takes to start. */
  public void fault(String... action) throws IOException {
    Control.call(dir, "dev cluster", List.of(action));
  }

  public void awaitReady(String node) throws InterruptedException {
    Eventually.within(
        READY_TIMEOUT, node + " to be ready", () -> get(node, "/readyz").statusCode() == 200);
  }

  /** Waits until every cache is ready and has applied the log up to the timestamp. */
  public void awaitWatermarks(long ts) throws InterruptedException {
    for (ClusterFile.Entry node : nodes()) {
      if (node.role().equals("cache")) {
        Eventually.expect(
            node.name() + "'s watermark",
            () -> metric(node.name(), "tidemark_watermark") >= (double) ts);
        awaitReady(node.name());
      }
    }
  }

  /** Waits until each running cache of a site has applied the log up to the timestamp. */
  public void awaitLog(String site, long ts) throws InterruptedException {
    for (String cache : runningCaches(site)) {
      Eventually.expect(
          cache + " to have the log up to " + ts,
          () -> metric(cache, "tidemark_watermark") >= (double) ts);
    }
  }

  /** Sends SIGTERM, and waits for the cluster to stop. */
  @Override
  public void close() {
    dev.destroy();
    dev.onExit().orTimeout(1, TimeUnit.MINUTES).join();
  }
}
