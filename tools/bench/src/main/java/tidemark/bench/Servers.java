package tidemark.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.pg.Login;

/** The options that say which servers to use. */
class Servers {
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
}
