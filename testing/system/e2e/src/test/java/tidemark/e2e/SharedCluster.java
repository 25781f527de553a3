package tidemark.e2e;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/**
 * One cluster for those tests of a class that leave it as they found it. As an extension of that
 * class, it stops the cluster before the class gives its cores to another.
 */
final class SharedCluster implements AfterAllCallback {
  private static @Nullable DevCluster cluster;

  @Override
  public void afterAll(ExtensionContext context) {
    stop();
  }

  private static synchronized void stop() {
    if (cluster != null) {
      cluster.close();
      cluster = null;
    }
  }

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
