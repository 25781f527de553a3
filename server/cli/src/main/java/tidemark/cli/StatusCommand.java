package tidemark.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.node.status.NodeState.State;
import tidemark.node.status.Overview;

/** Prints what is wrong, and a line for each node. */
@Command(
    description = {
      "Say what is wrong, and show each node: its role, whether it is ready, how far it trails the log, and its reads each second.",
      "Exits with 0 when it could show them, whatever their state."
    })
final class StatusCommand implements Callable<Integer> {
  @Mixin private AskedCluster cluster = new AskedCluster();

  @Option(
      names = "--forget",
      paramLabel = "NODE",
      split = ",",
      description =
          "Instead, stop listing caches that are gone for good. It takes a user who may write.")
  private List<String> forgotten = List.of();

  @Override
  public Integer call() throws IOException {
    if (forgotten.isEmpty()) {
      StatusLines.print(cluster.isDev() ? devOverview(cluster.dir()) : cluster.client().cluster());
    } else {
      StatusClient client = cluster.client();
      for (String node : forgotten) {
        System.out.println(client.forget(node));
      }
    }
    return 0;
  }

  private static Overview devOverview(Path dir) throws IOException {
    Overview overview = new DevStatus(dir).overview();
    if (overview.nodes().stream().allMatch(node -> node.state() == State.DEAD)) {
      System.out.printf(
          "No node of the cluster in %s is running. For another, pass --dir.%n%n", dir);
    }
    return overview;
  }
}
