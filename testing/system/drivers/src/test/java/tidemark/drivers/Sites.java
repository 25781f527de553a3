package tidemark.drivers;

import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tidemark.harness.DevCluster;

/** The cluster that this module's tests share. It stops with the JVM. */
final class Sites {
  /** The near site's cache. The log brings a write here long before it reaches {@link #FAR}. */
  static final String NEAR = "eu-1";

  static final String FAR = "ap-1";
  static final Path EXAMPLES = Path.of("../../../clients/examples").toAbsolutePath().normalize();

  private static DevCluster cluster;

  private Sites() {}

  static synchronized DevCluster cluster() throws IOException, InterruptedException {
    if (cluster == null) {
      Path dir = Files.createTempDirectory(Path.of("target"), "cluster");
      cluster = DevCluster.start(dir, "--sites=eu=10,ap=150", "--nodes=1", "--memory=64m");
    }
    return cluster;
  }

  /** A pool of one connection, so that each borrower gets the last one's. */
  static HikariDataSource pool(String node) throws IOException, InterruptedException {
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(cluster().jdbcUrl(node));
    pool.setMaximumPoolSize(1);
    return pool;
  }

  /** Runs DDL or a write, and waits until every site has it. */
  static void prepare(String sql) throws Exception {
    try (var session = cluster().session(NEAR)) {
      cluster().awaitWatermarks(session.write(sql));
    }
  }

  /**
   * A program that finds the near site in libpq's variables, and the far one's port in FAR_PORT.
   */
  static ProcessBuilder program(String... command) throws IOException, InterruptedException {
    ProcessBuilder program = cluster().aimedAt(NEAR, new ProcessBuilder(command));
    program.environment().put("FAR_PORT", Integer.toString(cluster().node(FAR).sqlPort()));
    return program.directory(EXAMPLES.toFile());
  }
}
