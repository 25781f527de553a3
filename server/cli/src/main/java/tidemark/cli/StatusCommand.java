package tidemark.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tidemark.cli.dev.DevCommand;
import tidemark.node.status.NodeState.State;
import tidemark.node.status.Overview;

/** Prints what is wrong, and a line for each node. */
@Command(
    description = {
      "Say what is wrong, and show each node: its role, whether it is ready, how far it trails the log, and its reads each second.",
      "Exits with 0 when it could show them, whatever their state."
    })
final class StatusCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A dev cluster's folder. Default: " + DevCommand.DEFAULT_DIR + ".")
  private Path dir = Path.of(DevCommand.DEFAULT_DIR);

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "Instead, any node of any cluster, as in https://10.0.0.1:7480.")
  private @Nullable URI url;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "The cluster's ca.crt, for an https URL.")
  private @Nullable Path authority;

  @Option(
      names = "--user",
      paramLabel = "NAME",
      description = "For an https URL, with the password in PGPASSWORD. Default: tidemark.")
  private String user = "tidemark";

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
      StatusLines.print(url == null ? devOverview() : client(url).cluster());
    } else {
      StatusClient client = url == null ? new DevStatus(dir).client() : client(url);
      for (String node : forgotten) {
        System.out.println(client.forget(node));
      }
    }
    return 0;
  }

  private Overview devOverview() throws IOException {
    Overview overview = new DevStatus(dir).overview();
    if (overview.nodes().stream().allMatch(node -> node.state() == State.DEAD)) {
      System.out.printf(
          "No node of the cluster in %s is running. For another, pass --dir.%n%n", dir);
    }
    return overview;
  }

  private StatusClient client(URI node) {
    if (!List.of("http", "https").contains(String.valueOf(node.getScheme()))
        || node.getHost() == null) {
      throw new UserError("--url takes a node's HTTP port, as in http://127.0.0.1:7480");
    }
    return new StatusClient(node, user, authority);
  }
}
