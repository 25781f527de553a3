package tidemark.e2e;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** One cluster for the tests that leave it as they found it. It stops with the JVM. */
final class SharedCluster {
  private static @Nullable DevCluster cluster;

  private SharedCluster() {}

  /** Sites home, eu (two nodes) and ap, with the sample data. */
  static synchronized DevCluster get() throws IOException, InterruptedException {
    if (cluster == null) {
      Path dir = Files.createTempDirectory(Path.of("target"), "cluster");
      cluster =
          DevCluster.start(
              dir, "--sites=eu=80,ap=250", "--nodes=1", "--site-nodes=eu=2", "--memory=64m");
    }
    return cluster;
  }

  /** Reads until the node answers from its own memory, and gives that answer. */
  static String warm(Session session, String sql, Object... parameters) throws Exception {
    Eventually.expect(
        "a local answer to " + sql,
        () -> {
          session.read(sql, parameters);
          return !session.source().equals("home");
        });
    return session.read(sql, parameters);
  }
}
