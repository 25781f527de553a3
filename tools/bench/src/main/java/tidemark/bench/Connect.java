package tidemark.bench;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidemark.bench.data.Database;
import tidemark.bench.workload.DataSet;

/** The options that say which servers to use, and which data. */
final class Connect extends Servers {
  private static final double DEFAULT_SCALE = 0.01;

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
