package tidemark.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.data.Database;
import tidemark.bench.pg.Login;
import tidemark.bench.workload.DataSet;

/** The options that say which servers to use, and which data. */
final class Connect {
  private static final double DEFAULT_SCALE = 0.01;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A dev cluster's folder, or any folder with a cluster.json.")
  @Nullable Path dir;

  @Option(
      names = "--site",
      paramLabel = "NAME=HOST:PORT,...",
      description =
          "A site's SQL endpoints, in place of --dir. Repeat for each site; one must be named home.")
  Map<String, String> sites = new LinkedHashMap<>();

  @Option(
      names = "--user",
      description = "Its password, if it needs one, is in PGPASSWORD. Default: ${DEFAULT-VALUE}.")
  String user = Login.DEV.user();

  @Option(names = "--database", description = "Default: ${DEFAULT-VALUE}.")
  String database = Login.DEV.database();

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "Connects with TLS, and trusts this certificate authority.")
  @Nullable Path authority;

  @Option(names = "--workload", description = "fernway (the default), brokerage or tracker.")
  String workload = "fernway";

  @Option(
      names = "--scale",
      paramLabel = "S",
      description =
          "Size of the data and the rates; 1 is 40M users and 240,000 reads/s a site. Default: what is loaded, else 0.01.")
  @Nullable Double scale;

  @Option(
      names = "--seed",
      description = "Decides the data and the traffic. Default: what is loaded, else 1.")
  @Nullable Long seed;

  @Option(
      names = "--loaders",
      paramLabel = "N",
      description = "Connections that load data. Default: ${DEFAULT-VALUE}.")
  int loaders = 8;

  Cluster cluster() throws IOException {
    if ((dir == null) == sites.isEmpty()) {
      throw new IllegalArgumentException("give either --dir or --site");
    }
    return dir == null ? Cluster.of(sites) : Cluster.read(dir.resolve("cluster.json"));
  }

  Login login() throws IOException {
    return new Login(
        user,
        database,
        System.getenv().getOrDefault("PGPASSWORD", ""),
        authority == null ? null : Login.Tls.trusting(authority));
  }

  Database database() throws IOException {
    if (loaders < 1) {
      throw new IllegalArgumentException("--loaders must be at least 1");
    }
    return new Database(cluster().database().sqlAddress(), login(), loaders);
  }

  /** The data asked for, with what is loaded filling in the options left out. */
  DataSet dataSet(Optional<Database.Contents> loaded) {
    DataSet fallback =
        loaded.map(Database.Contents::dataSet).orElse(new DataSet(workload, DEFAULT_SCALE, 1));
    return new DataSet(
        workload, scale == null ? fallback.scale() : scale, seed == null ? fallback.seed() : seed);
  }
}
