package tidemark.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import tidemark.cache.fetch.CacheSettings;
import tidemark.disk.Disk;
import tidemark.disk.file.FileDisk;
import tidemark.node.Node;
import tidemark.node.NodeSettings;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.transport.loop.ThreadPlacement;

/** Runs one cache node. */
@Command(
    description = {
      "Run one cache node. It answers reads in its site, and passes writes to home.",
      "It needs only a home node's address: it finds its neighbours there. Run one on each machine.",
      "",
      "  tidemark cache --name eu-1 --site eu --host 10.1.0.1 --memory 4g \\",
      "      --db db-1=10.0.0.1:7400 --secrets /etc/tidemark/eu-1 --data-dir /var/cache/tidemark",
      ""
    })
final class CacheCommand extends NodeCommand {
  private static final int MAX_THREADS = 1024;

  @Option(
      names = "--site",
      paramLabel = "SITE",
      description = "The site whose caches this one works with. Required.")
  private @Nullable String site;

  @Option(
      names = "--hold-rows",
      paramLabel = "BOOLEAN",
      arity = "1",
      description =
          "Keep the rows behind results, so that they are recomputed in the site. Default: true.")
  private boolean holdRows = true;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "Threads that serve clients. Default: one for each core that the process may use.")
  private int threads = Runtime.getRuntime().availableProcessors();

  /**
   * Keeps reads local when the rows outgrow memory, and makes a restart warm in seconds. When all
   * fits in memory it slows no read, and takes 20 µs of a core for each row that changes. It is off
   * because only an operator can choose where the database's rows may lie unencrypted. Turn it on
   * wherever a cache has a local disk. See journal/rows-on-disk.md and journal/warm-restart.md.
   */
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Keep rows here too, to hold more than fits in memory and to restart warm. Default: keep nothing on disk.")
  private @Nullable Path dataDir;

  @Option(
      names = "--disk",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "The budget for rows in --data-dir. Default: half of the free space there.")
  private @Nullable Long diskBytes;

  @Option(
      names = "--pin",
      paramLabel = "TABLE",
      split = ",",
      converter = TableName.class,
      description = "Tables to fetch in full, ahead of any read.")
  private Set<String> pinned = Set.of();

  @Option(
      names = "--exclude",
      paramLabel = "TABLE",
      split = ",",
      converter = TableName.class,
      description = "Tables whose rows are never held.")
  private Set<String> excluded = Set.of();

  @Option(
      names = "--forward-port",
      paramLabel = "PORT",
      description =
          "For HTTP requests that write, which go to the home nodes' --app. Default: none.")
  private @Nullable Integer forwardPort;

  @Mixin private final WayOptions ways = new WayOptions();

  /**
   * Keeps searches and reports in the site even when they are never repeated, for a millisecond or
   * ten in the place of a round trip. It is off because it takes a whole copy of the database and
   * all of its WAL in each site. Turn it on if {@code tidemark.queries} shows such reads leaving.
   * See journal/standby-in-the-site.md.
   */
  @Option(
      names = "--standby",
      paramLabel = "URL",
      description =
          "A hot standby in this site, for the reads that the site cannot run. Its role needs REPLICATION.")
  private @Nullable String standby;

  /** As a catalog names a table. */
  static final class TableName implements ITypeConverter<String> {
    @Override
    public String convert(String written) {
      String name = written.strip().replaceFirst("^public\\.", "");
      if (name.matches("\"[^\",]+\"")) {
        return name.replace("\"", "");
      }
      if (!name.matches("\".+\"\\.\".+\"") && name.matches(".*[\\s;%*'\"].*")) {
        throw new TypeConversionException(
            "put commas between tables, and name each in full, in double quotes if it has a space: "
                + name);
      }
      return name;
    }
  }

  CacheCommand() {
    ContainerLimit.bytes().ifPresent(limit -> memoryBytes = JvmOptions.cacheMemoryWithin(limit));
  }

  /** No two nodes of a site have one address. */
  @Override
  String ownName(String host, int nodePort) {
    return NodeNames.ofAddress(site(), host, nodePort);
  }

  @Override
  List<String> jvmOptions() {
    return JvmOptions.forCache(memoryBytes, 1, threads);
  }

  @Override
  String site() {
    if (site == null) {
      throw new UserError("--site is required");
    }
    return site;
  }

  @Override
  void check(NodeSettings settings) {
    var _ = ways.ways(settings, homeSite, dataDir);
    if (threads < 1 || threads > MAX_THREADS) {
      throw new UserError("--threads must be from 1 to %d", MAX_THREADS);
    }
    if (!Collections.disjoint(pinned, excluded)) {
      throw new UserError("a table cannot be in both --pin and --exclude");
    }
    if (settings.replicas().stream().anyMatch(peer -> peer.name().equals(settings.self().name()))) {
      throw new UserError("--name %s is a home node's", settings.self().name());
    }
    if (dataDir == null && diskBytes != null) {
      throw new UserError("--disk needs --data-dir");
    }
    if (standby != null && PostgresUrl.parse(standby).hosts().size() > 1) {
      throw new UserError("--standby takes one host");
    }
    if (forwardPort != null) {
      NodeAddresses.checkPort(forwardPort);
    }
  }

  @Override
  Node assemble(NodeSettings settings) throws IOException {
    ThreadPlacement.favourClients(threads);
    Node node =
        Node.cache(
            settings,
            ways.ways(settings, homeSite, dataDir),
            new CacheSettings(memoryBytes, pinned, excluded, holdRows),
            threads,
            disk(),
            dataDir);
    if (standby != null) {
      node.consult(PostgresUrl.parse(standby));
    }
    return node;
  }

  @Override
  void start(Node node) throws IOException {
    node.start();
    if (forwardPort != null) {
      node.forwardFrom(forwardPort);
    }
  }

  private @Nullable Disk disk() {
    if (dataDir == null) {
      return null;
    }
    long budgetBytes = Objects.requireNonNullElse(diskBytes, FileDisk.HALF_OF_FREE);
    return new FileDisk(dataDir, budgetBytes);
  }
}
