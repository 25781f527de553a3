package tidemark.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import tidemark.check.history.Event.Node;
import tidemark.check.run.DevControl;
import tidemark.check.run.Endpoint;
import tidemark.cli.dev.ClusterFile;

/** Lets {@code check} find and break the nodes of the dev cluster in a folder. */
record CheckedCluster(Path dir) implements DevControl {
  @Override
  public List<Endpoint> endpoints() throws IOException {
    return ClusterFile.read(dir).nodes().stream()
        .map(
            node ->
                new Endpoint(
                    new Node(node.name(), node.role().equals("db") ? Node.DATABASE : node.site()),
                    "127.0.0.1",
                    node.sqlPort(),
                    node.httpPort()))
        .toList();
  }

  @Override
  public Path dataDir(String name) throws IOException {
    return Path.of(
        ClusterFile.read(dir).nodes().stream()
            .filter(node -> node.name().equals(name))
            .findFirst()
            .orElseThrow()
            .dataDir());
  }

  @Override
  public void fault(String... action) throws IOException {
    Control.call(dir, "dev cluster", List.of(action));
  }
}
