package tidemark.cli;

import java.util.Objects;
import picocli.CommandLine.Option;
import tidemark.postgres.connect.ClusterName;

/** Says which of a database's clusters a command is for. */
public final class ClusterOption {
  @Option(
      names = "--cluster",
      paramLabel = "NAME",
      description =
          "The cluster's name, so that two can stand in front of one database. Default: TIDEMARK_CLUSTER, or none.")
  private String text = Objects.requireNonNullElse(System.getenv("TIDEMARK_CLUSTER"), "");

  public ClusterName name() {
    return new ClusterName(text);
  }
}
