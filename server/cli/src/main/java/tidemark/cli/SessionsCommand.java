package tidemark.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.cli.dev.ClusterFile;
import tidemark.node.admin.SessionList;

/** Lists a site's sessions, or ends one. */
@Command(
    description = {
      "List the SQL sessions of a site, with each client's address and its process in PostgreSQL.",
      "The site is that of the cache at --url. A home node lists its own, and a dev cluster all. It takes a user who may write."
    })
final class SessionsCommand implements Callable<Integer> {
  private static final String LINE = "%-20s %-22s %-12s %-12s %7s %8s  %-20s %s";

  @Mixin private AskedCluster cluster = new AskedCluster();

  @Option(
      names = "--end",
      paramLabel = "SESSION",
      description = "Instead, close this session. PostgreSQL rolls back its transaction.")
  private @Nullable String ended;

  @Override
  public Integer call() throws IOException {
    if (ended != null) {
      StatusLines.line(clientFor(ended).post("/v1/sessions/end", ended));
      return 0;
    }
    List<SessionList> lists = new ArrayList<>();
    for (StatusClient client : oneForEachSite()) {
      lists.add(client.sessions());
    }
    StatusLines.line(
        LINE.formatted(
            "SESSION", "CLIENT", "ROLE", "DATABASE", "AGE s", "PG PID", "STATE", "APPLICATION"));
    lists.forEach(list -> list.sessions().forEach(SessionsCommand::print));
    lists.stream()
        .flatMap(list -> list.silent().stream())
        .distinct()
        .forEach(
            node ->
                StatusLines.line(
                    "note: %s has not answered, so what it holds is missing".formatted(node)));
    return 0;
  }

  private static void print(SessionList.Row row) {
    StatusLines.line(
        LINE.formatted(
            row.id(),
            row.client(),
            row.user(),
            row.database(),
            row.ageSeconds(),
            Objects.toString(row.postgresPid(), "-"),
            row.state(),
            row.application()));
  }

  private StatusClient clientFor(String session) throws IOException {
    for (ClusterFile.Entry node : runningDevNodes()) {
      if (session.startsWith(node.name() + "/")) {
        return StatusClient.ofDev(node);
      }
    }
    return cluster.client();
  }

  private List<StatusClient> oneForEachSite() throws IOException {
    Set<String> sites = new HashSet<>();
    List<StatusClient> clients = new ArrayList<>();
    for (ClusterFile.Entry node : runningDevNodes()) {
      if (node.isReplica() || sites.add(node.site())) {
        clients.add(StatusClient.ofDev(node));
      }
    }
    return clients.isEmpty() ? List.of(cluster.client()) : clients;
  }

  private List<ClusterFile.Entry> runningDevNodes() throws IOException {
    return cluster.isDev()
        ? ClusterFile.read(cluster.dir()).nodes().stream()
            .filter(ClusterFile.Entry::isRunning)
            .toList()
        : List.of();
  }
}
