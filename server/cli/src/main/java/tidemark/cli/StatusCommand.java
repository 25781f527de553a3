package tidemark.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tidemark.cli.dev.ClusterFile;
import tidemark.cli.dev.DevCommand;
import tidemark.node.status.Overview;
import tidemark.node.status.Overview.NodeState;
import tidemark.node.status.Traffic;
import tidemark.postgres.mirror.MirrorStatus;
import tools.jackson.core.JacksonException;

/** Prints a line for each node. */
@Command(
    description = {
      "Show each node: its role, whether it is ready, how far it trails the log, and its reads each second.",
      "Exits with 0 when it could show them, whatever their state."
    })
final class StatusCommand implements Callable<Integer> {
  private static final int TIMEOUT_MILLIS = 4_000;
  private static final int RECENT_MILLIS = 1_500;
  private static final String LINE = "%-14s %-10s %-9s %-10s %8s %9s %9s %9s %9s %7s %8s%n";

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A dev cluster's folder. Default: " + DevCommand.DEFAULT_DIR + ".")
  private Path dir = Path.of(DevCommand.DEFAULT_DIR);

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "Instead, any node of any cluster, as in https://10.0.0.1:7480.")
  private @Nullable URI url;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "The cluster's ca.crt, for an https URL.")
  private @Nullable Path authority;

  @Option(
      names = "--user",
      paramLabel = "NAME",
      description = "For an https URL, with the password in PGPASSWORD. Default: tidemark.")
  private String user = "tidemark";

  private volatile @Nullable MirrorStatus mirror;

  @Override
  public Integer call() throws IOException {
    List<String> lines = url == null ? devLines() : clusterLines(url);
    System.out.printf(
        LINE,
        "NODE",
        "SITE",
        "ROLE",
        "STATE",
        "LAG ms",
        "LOCAL/s",
        "HOME/s",
        "REFUSED/s",
        "COMMITS/s",
        "WARM %",
        "DISK MB");
    lines.forEach(System.out::print);
    MirrorStatus heard = mirror;
    if (heard != null) {
      MirrorLines.print(heard);
    }
    return 0;
  }

  private List<String> clusterLines(URI node) throws IOException {
    if (!List.of("http", "https").contains(String.valueOf(node.getScheme()))
        || node.getHost() == null) {
      throw new UserError("--url takes a node's HTTP port, as in http://127.0.0.1:7480");
    }
    Overview overview = fetch(node.resolve("/v1/cluster"));
    if (!overview.wholeCluster()) {
      System.err.println(
          overview.servedBy() + " reaches no leading replica, so it may not know of every node.");
    }
    return overview.nodes().stream().map(StatusCommand::line).toList();
  }

  /** Asks home, and then each node that home has not heard from, which may only be cut off. */
  private List<String> devLines() throws IOException {
    List<ClusterFile.Entry> nodes = ClusterFile.read(dir).nodes();
    Map<String, NodeState> heard = new HashMap<>();
    nodes.stream()
        .filter(StatusCommand::isRunning)
        .findFirst()
        .ifPresent(
            first -> ask(first, "/v1/cluster").forEach(node -> heard.put(node.name(), node)));
    try (ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<String>> lines =
          nodes.stream()
              .map(
                  node ->
                      CompletableFuture.supplyAsync(
                          () -> devLine(node, heard.get(node.name())), askers))
              .toList();
      return lines.stream().map(CompletableFuture::join).toList();
    }
  }

  private String devLine(ClusterFile.Entry node, @Nullable NodeState heard) {
    if (!isRunning(node)) {
      return blankLine(node, node.isPaused() ? "paused" : "dead");
    }
    if (heard != null && heard.heardMillisAgo() < RECENT_MILLIS) {
      return line(heard);
    }
    List<NodeState> own = ask(node, "/v1/node");
    return own.isEmpty() ? blankLine(node, "silent") : line(own.getFirst());
  }

  private static boolean isRunning(ClusterFile.Entry node) {
    return !node.isPaused() && ProcessHandle.of(node.pid()).isPresent();
  }

  /** Nothing, if the node does not answer. */
  private List<NodeState> ask(ClusterFile.Entry node, String path) {
    try {
      return fetch(URI.create("http://127.0.0.1:" + node.httpPort() + path)).nodes();
    } catch (IOException _) {
      return List.of();
    }
  }

  private static String blankLine(ClusterFile.Entry node, String state) {
    return LINE.formatted(
        node.name(), node.site(), node.role(), state, "-", "-", "-", "-", "-", "-", "-");
  }

  private static String line(NodeState node) {
    Traffic rates = node.perSecond();
    return LINE.formatted(
        node.name(),
        node.site(),
        node.role(),
        node.state(),
        Objects.toString(node.lagMillis(), "-"),
        rates.local(),
        rates.forwarded(),
        rates.refused(),
        rates.commits(),
        Objects.toString(node.warmPercent(), "-"),
        node.diskBytes() == null ? "-" : node.diskBytes() / ByteSize.MIB);
  }

  private Overview fetch(URI uri) throws IOException {
    HttpURLConnection http = (HttpURLConnection) uri.toURL().openConnection();
    http.setConnectTimeout(TIMEOUT_MILLIS);
    http.setReadTimeout(TIMEOUT_MILLIS);
    if (http instanceof HttpsURLConnection https) {
      String login = user + ":" + System.getenv().getOrDefault("PGPASSWORD", "");
      https.setRequestProperty(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(login.getBytes(StandardCharsets.UTF_8)));
      if (authority != null) {
        https.setSSLSocketFactory(trusting(authority));
      }
    }
    try (InputStream body = http.getInputStream()) {
      Overview overview = Overview.fromJson(body.readAllBytes());
      if (overview.postgres() != null) {
        mirror = overview.postgres();
      }
      return overview;
    } catch (IOException | JacksonException e) {
      throw new IOException("cannot get " + uri + ": " + e.getMessage(), e);
    }
  }

  private static SSLSocketFactory trusting(Path authority) throws IOException {
    try (InputStream pem = Files.newInputStream(authority)) {
      KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
      roots.load(null, null);
      roots.setCertificateEntry(
          "cluster", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(roots);
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, trust.getTrustManagers(), null);
      return tls.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new UserError("%s is not a certificate: %s", authority, e.getMessage());
    }
  }
}
