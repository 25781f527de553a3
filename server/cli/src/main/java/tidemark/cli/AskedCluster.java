package tidemark.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidemark.cli.dev.DevCommand;

/** The options by which a command finds a running cluster. */
final class AskedCluster {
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

  boolean isDev() {
    return url == null;
  }

  Path dir() {
    return dir;
  }

  /** For the node at the URL, or for one of the dev cluster's that answers. */
  StatusClient client() throws IOException {
    if (url == null) {
      return new DevStatus(dir).client();
    }
    if (!List.of("http", "https").contains(String.valueOf(url.getScheme()))
        || url.getHost() == null) {
      throw new UserError("--url takes a node's HTTP port, as in http://127.0.0.1:7480");
    }
    return new StatusClient(url, user, authority);
  }
}
