package tidemark.bench;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.load.LoadSettings;
import tidemark.bench.load.Tokens;
import tidemark.bench.pg.Login;
import tidemark.bench.pg.PoolSettings;
import tidemark.bench.workload.DataSet;
import tidemark.bench.workload.Workload;

/** The options that shape the load. */
final class TrafficOptions {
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
      names = "--threads",
      paramLabel = "N",
      description = "Threads for each far site. Default: one for each 15,000 reads/s.")
  int threads;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "The most to one node. Default: 4,000, or what the limit on open files allows.")
  @Nullable Integer connections;

  @Option(
      names = "--pipeline",
      paramLabel = "N",
      description =
          "Lets up to N reads that fall due together share a connection. Default: ${DEFAULT-VALUE}.")
  int pipeline = 1;

  @Option(names = "--no-check", description = "Does not check answers.")
  boolean noCheck;

  @Option(
      names = "--drive",
      split = ",",
      paramLabel = "SITE=SHARE",
      description =
          "With several generators: this one's part of each site's load. Default: an equal part of all.")
  Map<String, Double> shares = new LinkedHashMap<>();

  @Option(
      names = "--peers",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "With several generators: where each listens for the others' writes, in the same order for all.")
  List<String> peers = new ArrayList<>();

  @Option(
      names = "--shard",
      paramLabel = "I",
      description =
          "With several generators: this one's place in --peers, from 0. The first should drive home.")
  int shard;

  LoadSettings settings(
      Cluster cluster, Login login, DataSet data, Workload workload, boolean labelled) {
    int generators = Math.max(1, peers.size());
    double reads = readRate == null ? Workload.READS_PER_SITE * data.scale() : readRate;
    double writes = writeRate == null ? Workload.WRITES * data.scale() : writeRate;
    require(reads >= 0 && writes >= 0, "rates cannot be negative");
    require(
        (connections == null || connections >= 1) && pipeline >= 1,
        "--connections and --pipeline must be at least 1");
    require(shard >= 0 && shard < generators, "--shard must be a place in --peers");
    require(
        cluster.sites().containsAll(shares.keySet()),
        "--drive may name only the sites " + cluster.sites());
    require(
        shares.values().stream().allMatch(share -> share > 0 && share <= 1),
        "a share must be above 0 and at most 1");
    require(
        labelled || generators == 1 || noCheck,
        "several generators cannot check answers that have no labels; add --no-check");
    Map<String, Double> parts = new LinkedHashMap<>(shares);
    if (parts.isEmpty()) {
      cluster.sites().forEach(site -> parts.put(site, 1.0 / generators));
    }
    return new LoadSettings(
        reads,
        writes,
        parts,
        pooled ? Tokens.POOLED : Tokens.USER,
        threads,
        new PoolSettings(
            login, workload.statements(), connectionsPerNode(cluster, parts.keySet()), pipeline),
        !noCheck,
        peers.stream().map(Cluster::parseAddress).toList(),
        shard);
  }

  private int connectionsPerNode(Cluster cluster, Set<String> sites) {
    if (connections != null) {
      return connections;
    }
    long files =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    int nodes = sites.stream().mapToInt(site -> cluster.entrances(site).size()).sum();
    return Math.clamp(files * 9 / 10 / nodes, 1, MAX_CONNECTIONS);
  }

  static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
