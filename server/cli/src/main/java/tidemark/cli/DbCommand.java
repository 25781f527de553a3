package tidemark.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.gateway.lending.PoolSettings;
import tidemark.home.HomeLimits;
import tidemark.net.Peer;
import tidemark.node.Node;
import tidemark.node.NodeSettings;
import tidemark.node.ReplicaRole;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.mirror.MirrorSettings;
import tidemark.postgres.stream.StreamLimits;
import tidemark.transport.loop.ThreadPlacement;

/** Runs one database replica. */
@Command(
    description = {
      "Run one replica of the database, in the home site.",
      "Alone it needs no --db. For three, give each the same --db list, itself included.",
      "To grow from one to three, stop it, and start it and two empty ones with that list.",
      "",
      "  tidemark db --name db-1 --host 10.0.0.1 --data-dir /var/lib/tidemark \\",
      "      --secrets /etc/tidemark/db-1",
      ""
    })
final class DbCommand extends NodeCommand {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Where the data is kept. Required.")
  private @Nullable Path dataDir;

  @Option(
      names = "--site-reads",
      paramLabel = "N",
      description =
          "The most reads that each site may forward in a second. A busy replica allows fewer by itself. Default: ${DEFAULT-VALUE}.")
  private int readsPerSite = HomeLimits.DEFAULT.readsPerSitePerSecond();

  @Option(
      names = "--site-fetch",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description =
          "The rows that each site may fetch ahead in a second. Default: ${DEFAULT-VALUE} bytes.")
  private long fetchBytesPerSite = HomeLimits.DEFAULT.fetchBytesPerSitePerSecond();

  @Option(
      names = "--control-port",
      paramLabel = "PORT",
      description =
          "On loopback, for `tidemark backup` and `postgres verify`. Default: any free one.")
  private int controlPort;

  @Option(
      names = "--postgres",
      paramLabel = "URL",
      description =
          "Run in front of this PostgreSQL database, and keep only a mirror of it. Give a password in PGPASSWORD or ~/.pgpass.")
  private @Nullable String postgres;

  @Option(
      names = "--pool-size",
      paramLabel = "N",
      description =
          "The most connections to PostgreSQL for clients' statements. Default: half of its max_connections, and 30%% more for those that are pinned or wait for locks.")
  private int poolSize;

  @Mixin private TableOptions tables = new TableOptions();
  @Mixin private RoutineOptions routines = new RoutineOptions();

  DbCommand() {
    ContainerLimit.bytes().ifPresent(limit -> memoryBytes = JvmOptions.databaseMemoryWithin(limit));
  }

  @Override
  List<String> jvmOptions() {
    return JvmOptions.forDatabase(memoryBytes);
  }

  @Override
  String site() {
    return homeSite;
  }

  @Override
  List<Peer> defaultReplicas(Peer self) {
    return List.of(self);
  }

  @Override
  Node assemble(NodeSettings settings) throws IOException {
    if (dataDir == null) {
      throw new UserError("--data-dir is required");
    }
    if (!settings.replicas().contains(settings.self())) {
      throw new UserError(
          "--db must list this replica too, as %s=%s",
          settings.self().name(), settings.self().address());
    }
    if (readsPerSite < 1) {
      throw new UserError("--site-reads must be at least 1");
    }
    // Raft's transport logs through java.util.logging.
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    // Commits wait for the collector and compactions just as reads do.
    ThreadPlacement.favourClients(/* loops= */ 0);
    ReplicaRole replica =
        new ReplicaRole(
            dataDir,
            new HomeLimits(readsPerSite, fetchBytesPerSite, HomeLimits.DEFAULT.cacheBytes()),
            postgres == null
                ? null
                : new MirrorSettings(
                    PostgresUrl.parse(postgres), tables.filter(), StreamLimits.DEFAULT),
            new PoolSettings(poolSize, routines.stateless()));
    Node node = Node.replica(settings, replica);
    Control.serve(
        dataDir,
        controlPort,
        request ->
            request.getFirst().equals(VerifyCommand.REQUEST)
                ? VerifyCommand.answer(replica.verify())
                : BackupCommand.answer(replica.backUp()));
    return node;
  }
}
