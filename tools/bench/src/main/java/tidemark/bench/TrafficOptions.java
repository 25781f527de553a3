package tidemark.bench;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.cluster.Node;
import tidemark.bench.load.LoadSettings;
import tidemark.bench.load.Tokens;
import tidemark.bench.load.WriteMix;
import tidemark.bench.pg.Login;
import tidemark.bench.pg.PoolSettings;
import tidemark.bench.workload.DataSet;
import tidemark.bench.workload.Workload;

/** The options that shape the load. */
final class TrafficOptions {
  private static final int TLS_CONNECTIONS = 256;
  private static final int MAX_CONNECTIONS = 4000;

  @Option(
      names = "--read-rate",
      paramLabel = "N",
      description = "Reads a second at each far site. Default: 240,000 times the scale.")
  @Nullable Double readRate;

  @Option(
      names = "--write-rate",
      paramLabel = "N",
      description = "Writes a second in all. Default: 30,000 times the scale.")
  @Nullable Double writeRate;

  @Option(
      names = "--pooled",
      description =
          "Connections keep their tokens, which rise with every read. Otherwise each user carries their own.")
  boolean pooled;

  @Option(
      names = "--no-tokens",
      description = "Hands no connection a token, like an application that has not been changed.")
  boolean noTokens;

  @Option(
      names = "--writes-at-sites",
      arity = "0..1",
      fallbackValue = "100",
      paramLabel = "PERCENT",
      description =
          "Sends all writes through the far sites' caches, or this much of those that no user makes. Otherwise home makes 95%% of them.")
  double percentAtSites;

  @Option(
      names = "--direct",
      paramLabel = "HOST:PORT",
      description =
          "Sends home's writes straight to the PostgreSQL here, without TLS, as an application at home would.")
  @Nullable String direct;

  @Option(
      names = "--hasty",
      description =
          "Sends those in pipelines, with synchronous_commit off, so that a small server can commit many.")
  boolean hasty;

  @Option(
      names = "--failing",
      paramLabel = "PERCENT",
      description =
          "Writes that break a CHECK or a unique key, and have to fail. Default: ${DEFAULT-VALUE}.")
  double failingPercent = 5;

  @Option(
      names = "--batches",
      paramLabel = "PERCENT",
      description =
          "Of the writes that no user makes, those that change several rows. Default: ${DEFAULT-VALUE}.")
  double batchPercent = 25;

  @Option(
      names = "--batch-rows",
      paramLabel = "N",
      description = "The rows that each of those changes. Default: ${DEFAULT-VALUE}.")
  int batchRows = 10;

  @Option(
      names = "--orm",
      description =
          "Makes each write a transaction that first loads its row, and awaits the answer to every statement.")
  boolean orm;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads for each far site. Default: one for each 15,000 reads/s.")
  int threads;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "The most to one node. Default: 4,000, or what the limit on open files allows. With --ca they are all opened at the start, and the default is 256.")
  @Nullable Integer connections;

  @Option(
      names = "--pipeline",
      paramLabel = "N",
      description =
          "Lets up to N reads that fall due together share a connection. Default: ${DEFAULT-VALUE}.")
  int pipeline = 1;

  @Option(
      names = "--tick",
      paramLabel = "MICROS",
      description =
          "Operations that fall due within this time are sent together. A longer one saves the generator CPU, and adds half of itself to each latency. Default: ${DEFAULT-VALUE}.")
  int tickMicros = 50;

  @Option(
      names = "--spin",
      description =
          "Threads that read never sleep, so that waking them is no part of a latency. Each needs a core of its own.")
  boolean spin;

  @Option(names = "--no-check", description = "Does not check answers.")
  boolean noCheck;

  @Option(
      names = "--ramp",
      paramLabel = "SECONDS",
      description =
          "Reads and writes start at 1%% of their rates, and reach them after this much of the warm-up.")
  int rampSeconds;

  @Option(
      names = "--through",
      split = ",",
      paramLabel = "HOST_OR_NODE",
      description = "Connects only to these caches, and to those on these hosts. Default: all.")
  Set<String> through = new LinkedHashSet<>();

  @Option(
      names = "--drive",
      split = ",",
      paramLabel = "SITE=SHARE",
      description =
          "This generator's part of each site's load. Default: the part of the site's caches that it connects to.")
  Map<String, Double> shares = new LinkedHashMap<>();

  LoadSettings settings(Cluster cluster, Login login, DataSet data, Workload workload) {
    double reads = readRate == null ? Workload.READS_PER_SITE * data.scale() : readRate;
    double writes = writeRate == null ? Workload.WRITES * data.scale() : writeRate;
    require(tickMicros >= 1 && tickMicros <= 2000, "--tick must be from 1 to 2000");
    require(!(pooled && noTokens), "--pooled and --no-tokens exclude each other");
    require(
        percentAtSites >= 0 && percentAtSites <= 100, "--writes-at-sites must be from 0 to 100");
    require(reads >= 0 && writes >= 0, "rates cannot be negative");
    require(
        failingPercent >= 0 && failingPercent <= 100 && batchPercent >= 0 && batchPercent <= 100,
        "--failing and --batches must be from 0 to 100");
    require(
        batchRows >= 1 && batchRows <= Workload.MAX_BATCH_ROWS,
        "--batch-rows must be from 1 to " + Workload.MAX_BATCH_ROWS);
    require(
        (connections == null || connections >= 1) && pipeline >= 1,
        "--connections and --pipeline must be at least 1");
    require(
        shares.values().stream().allMatch(share -> share > 0 && share <= 1),
        "a share must be above 0 and at most 1");
    Map<String, List<Node>> entrances = entrances(cluster);
    require(
        entrances.keySet().containsAll(shares.keySet()),
        "--drive may name only the sites " + entrances.keySet());
    Map<String, Double> parts = new LinkedHashMap<>(shares);
    if (parts.isEmpty()) {
      entrances.forEach(
          (site, nodes) -> parts.put(site, (double) nodes.size() / cluster.entrances(site).size()));
    }
    entrances.keySet().retainAll(parts.keySet());
    int nodes = entrances.values().stream().mapToInt(List::size).sum();
    return new LoadSettings(
        reads,
        writes,
        percentAtSites / 100,
        direct == null
            ? null
            : new LoadSettings.Direct(
                Cluster.of(Map.of(Cluster.HOME, direct)).database(),
                login.inTheClear(hasty ? Login.Manner.HASTY : Login.Manner.PLAIN)),
        new WriteMix(failingPercent, batchPercent, batchRows, orm),
        rampSeconds,
        parts,
        entrances,
        noTokens ? Tokens.NONE : pooled ? Tokens.POOLED : Tokens.USER,
        threads,
        Duration.of(tickMicros, ChronoUnit.MICROS),
        spin,
        new PoolSettings(
            noTokens ? login.withoutTokens() : login,
            workload.statements(),
            connectionsPerNode(nodes, login),
            pipeline),
        !noCheck);
  }

  private Map<String, List<Node>> entrances(Cluster cluster) {
    Map<String, List<Node>> entrances = new LinkedHashMap<>();
    Set<String> unmatched = new LinkedHashSet<>(through);
    for (String site : cluster.sites()) {
      for (Node node : cluster.entrances(site)) {
        if (through.isEmpty() || through.contains(node.host()) || through.contains(node.name())) {
          entrances.computeIfAbsent(site, _ -> new ArrayList<>()).add(node);
          unmatched.remove(node.host());
          unmatched.remove(node.name());
        }
      }
    }
    require(unmatched.isEmpty(), "--through names no cache, nor a host of one: " + unmatched);
    return entrances;
  }

  private int connectionsPerNode(int nodes, Login login) {
    if (connections != null) {
      return connections;
    }
    long files =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    return Math.clamp(
        files * 9 / 10 / nodes, 1, login.tls() == null ? MAX_CONNECTIONS : TLS_CONNECTIONS);
  }

  static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
