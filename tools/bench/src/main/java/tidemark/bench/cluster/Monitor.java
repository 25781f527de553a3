package tidemark.bench.cluster;

import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tidemark.bench.pg.Login;
import tidemark.bench.report.Measure;

/** Samples the nodes' metrics and, for processes on this machine, their CPU time and memory. */
public final class Monitor implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMillis(700);

  private final HttpClient http;
  private final String scheme;
  private final String authorization;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, Double> lastTotals = new ConcurrentHashMap<>();

  public Monitor(Login login) {
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT);
    Login.Tls tls = login.tls();
    if (tls != null) {
      builder.sslContext(((JdkSslContext) tls.context()).context());
    }
    http = builder.build();
    scheme = tls == null ? "http" : "https";
    byte[] secret = (login.user() + ":" + login.password()).getBytes(StandardCharsets.UTF_8);
    authorization = "Basic " + Base64.getEncoder().encodeToString(secret);
  }

  /**
   * Counters come back as their growth since the last sample. A node that does not answer is left
   * out.
   */
  public List<Measure> sample(List<Node> nodes) {
    return nodes.stream()
        .map(node -> CompletableFuture.supplyAsync(() -> sample(node), threads))
        .toList()
        .stream()
        .flatMap(measures -> measures.join().stream())
        .toList();
  }

  private List<Measure> sample(Node node) {
    Map<Measure.Name, Double> values = new EnumMap<>(Measure.Name.class);
    if (node.pid() != 0) {
      ProcessHandle.of(node.pid()).ifPresent(process -> readProcess(node, process, values));
    }
    if (node.httpPort() != 0) {
      readMetrics(node, values);
    }
    List<Measure> measures = new ArrayList<>();
    values.forEach(
        (name, value) ->
            measures.add(
                new Measure(
                    node.name(),
                    node.site(),
                    node.isDatabase(),
                    name,
                    name.isCounter() ? growth(node, name, value) : value)));
    return measures;
  }

  private double growth(Node node, Measure.Name name, double total) {
    Double before = lastTotals.put(node.name() + " " + name, total);
    return before == null ? 0 : Math.max(0, total - before);
  }

  private static void readProcess(
      Node node, ProcessHandle process, Map<Measure.Name, Double> values) {
    // PostgreSQL, which has no HTTP port, does its work in child processes.
    Stream<ProcessHandle> family =
        node.httpPort() == 0 && node.sqlPort() != 0
            ? Stream.concat(Stream.of(process), process.children())
            : Stream.of(process);
    values.put(
        Measure.Name.CPU_SECONDS,
        family
                .mapToLong(
                    member -> member.info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
                .sum()
            / 1e3);
    try {
      Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .forEach(
              line ->
                  values.put(
                      Measure.Name.RESIDENT_BYTES,
                      1024.0 * Long.parseLong(line.replaceAll("\\D", ""))));
    } catch (IOException exited) {
      values.clear();
    }
  }

  private void readMetrics(Node node, Map<Measure.Name, Double> values) {
    var request =
        HttpRequest.newBuilder(
                URI.create("%s://%s:%d/metrics".formatted(scheme, node.host(), node.httpPort())))
            .header("Authorization", authorization)
            .timeout(TIMEOUT)
            .build();
    String text =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
            .thenApply(HttpResponse::body)
            .completeOnTimeout("", TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(_ -> "")
            .join();
    boolean hasJoined =
        text.lines().anyMatch(line -> line.startsWith("tidemark_watermark ") && valueOf(line) > 0);
    text.lines()
        .forEach(
            line -> {
              switch (line.split("[ {]", 2)[0]) {
                case "tidemark_db_reads_total" ->
                    values.merge(Measure.Name.DATABASE_READS, valueOf(line), Double::sum);
                case "tidemark_home_requests_total", "tidemark_home_shed_total" ->
                    values.merge(Measure.Name.FORWARDED_READS, valueOf(line), Double::sum);
                case "tidemark_passed_through_total" -> {
                  if (line.contains("kind=\"read\"")) {
                    values.merge(Measure.Name.DATABASE_READS, valueOf(line), Double::sum);
                  }
                }
                case "tidemark_watermark_lag_seconds" -> {
                  if (hasJoined) {
                    values.put(Measure.Name.WATERMARK_LAG_SECONDS, valueOf(line));
                  }
                }
                default -> {}
              }
            });
  }

  private static double valueOf(String line) {
    return Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1));
  }

  @Override
  public void close() {
    threads.close();
    http.shutdownNow();
  }
}
