package tidemark.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.forward.home.AppAddress;
import tidemark.gateway.lending.PoolSettings;
import tidemark.home.HomeLimits;
import tidemark.net.Peer;
import tidemark.node.Node;
import tidemark.node.NodeSettings;
import tidemark.node.ReplicaRole;
import tidemark.postgres.admin.PlannedStop;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.mirror.MirrorSettings;
import tidemark.postgres.stream.StreamLimits;
import tidemark.transport.loop.ThreadPlacement;

/** Runs one database replica. */
@Command(
    description = {
      "Run one home node, in front of PostgreSQL or as a replica of the built-in database.",
      "Alone it needs no --db. For several, give each the same --db list, itself included.",
      "To grow from one, restart it with that list, and start the others on empty folders.",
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
          "The most reads that each site may forward in a second. A busy home node allows fewer by itself. Default: ${DEFAULT-VALUE}.")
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
          "The most connections to PostgreSQL for clients' statements, from all home nodes together. Default: half of its max_connections, and 30%% more for those that are pinned or wait for locks.")
  private int poolSize;

  @Option(
      names = "--app",
      paramLabel = "URL",
      description =
          "The application at home, as in http://10.0.0.9:8080, for the requests that caches take on --forward-port.")
  private @Nullable String app;

  @Option(
      names = "--app-ca",
      paramLabel = "FILE",
      description = "The certificates by which to trust an https --app. Default: Java's own.")
  private @Nullable Path appAuthorities;

  @Mixin private TableOptions tables = new TableOptions();
  @Mixin private RoutineOptions routines = new RoutineOptions();

  private @Nullable ReplicaRole running;
  private volatile TableFilter filter = TableFilter.ALL;
  private volatile @Nullable String newestPassword;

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
  List<Peer> completed(List<Peer> listed, Peer self) {
    if (postgres == null) {
      if (listed.stream().anyMatch(peer -> Peer.isUnnamed(peer.name()))) {
        throw new UserError("without --postgres, --db takes every replica as NAME=HOST:PORT");
      }
      return listed;
    }
    // A replacement may be given the list that still has its name at the old address.
    return Stream.concat(
            listed.stream().map(peer -> peer.name().equals(self.name()) ? self : peer),
            Stream.of(self))
        .distinct()
        .toList();
  }

  @Override
  void check(NodeSettings settings) {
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
    var _ = url();
    if (appAddress() != null && postgres == null) {
      throw new UserError("--app needs --postgres");
    }
  }

  private @Nullable PostgresUrl url() {
    return postgres == null ? null : PostgresUrl.parse(postgres).forCluster(cluster.name());
  }

  private @Nullable AppAddress appAddress() {
    return app == null ? null : AppAddress.parse(app, appAuthorities);
  }

  private HomeLimits limits() {
    return new HomeLimits(readsPerSite, fetchBytesPerSite, HomeLimits.DEFAULT.cacheBytes());
  }

  @Override
  Set<String> takeUp(NodeCommand command) {
    DbCommand fresh = (DbCommand) command;
    Objects.requireNonNull(running).setLimits(fresh.limits());
    running.setPoolSize(fresh.poolSize);
    filter = fresh.tables.filter();
    Set<String> live =
        new HashSet<>(List.of("include", "exclude", "site-reads", "site-fetch", "pool-size"));
    if (takeUpPassword(fresh)) {
      live.add("postgres");
    }
    return live;
  }

  /** Unless it is meant for another role or server. */
  private boolean takeUpPassword(DbCommand fresh) {
    PostgresUrl own = url();
    PostgresUrl given = fresh.url();
    if (own == null || given == null || !own.equalsButForPassword(given)) {
      return false;
    }
    newestPassword = given.password().text();
    return true;
  }

  /** Nobody need send a signal for this, since a refused password would stop the service. */
  private Optional<String> readPassword() {
    try {
      takeUpPassword((DbCommand) new Reload(spec()).read());
    } catch (UserError | IllegalArgumentException _) {
      // The file may be half written, and the next refusal has it read again.
    }
    return Optional.ofNullable(newestPassword);
  }

  private @Nullable MirrorSettings mirrorSettings() {
    PostgresUrl url = url();
    if (url == null) {
      return null;
    }
    filter = tables.filter();
    newestPassword = url.password().text();
    url.password().renewFrom(this::readPassword);
    return new MirrorSettings(url, () -> filter, StreamLimits.DEFAULT, new PlannedStop());
  }

  @Override
  Node assemble(NodeSettings settings) throws IOException {
    Path folder = Objects.requireNonNull(dataDir);
    // Raft's transport logs through java.util.logging.
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    // Commits wait for the collector and compactions just as reads do.
    ThreadPlacement.favourClients(/* loops= */ 0);
    ReplicaRole replica =
        new ReplicaRole(
            folder,
            limits(),
            mirrorSettings(),
            new PoolSettings(poolSize, routines.stateless()),
            appAddress());
    Node node = Node.replica(settings, replica);
    running = replica;
    Control.serve(
        folder,
        controlPort,
        request ->
            request.getFirst().equals(VerifyCommand.REQUEST)
                ? VerifyCommand.answer(replica.verify())
                : BackupCommand.answer(replica.backUp()));
    return node;
  }
}
