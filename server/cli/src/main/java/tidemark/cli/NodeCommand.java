package tidemark.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidemark.net.Peer;
import tidemark.node.HeadStart;
import tidemark.node.Node;
import tidemark.node.NodeSettings;
import tidemark.node.Secrets;

/** What {@code db} and {@code cache} share: their settings, and a node's life as a process. */
@Command(
    defaultValueProvider = NodeDefaults.class,
    footer = {
      "",
      "A flag that is left out is taken from the environment (--sql-port is TIDEMARK_SQL_PORT), then"
          + " from the config file (sql-port = 5433). TIDEMARK_JAVA_OPTS adds JVM options. SIGTERM"
          + " gives open transactions five seconds to finish before the node stops. SIGHUP reloads"
          + " the config file."
    })
abstract class NodeCommand implements Callable<Integer> {

  @SuppressWarnings("UnusedVariable") // NodeDefaults reads it.
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Settings, one `key = value` a line.")
  private @Nullable Path config;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "This node's name, unique in the cluster. A cache without one is SITE.HOST-PORT, and leaves the cluster for good when it is stopped.")
  private @Nullable String name;

  @Option(
      names = "--db",
      paramLabel = "[NAME=]HOST:PORT",
      split = ",",
      description =
          "Home nodes, with their node ports. Any one leads to the rest, and so does a host name for all of them. A replica of the built-in database needs each by name.")
  private List<String> replicas = List.of();

  @Option(
      names = "--home-site",
      paramLabel = "SITE",
      description = "The site of the home nodes. Default: home.")
  String homeSite = "home";

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "The address at which other nodes reach this one. Default: 127.0.0.1.")
  private String host = "127.0.0.1";

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "Where to listen, if not on --host.")
  private @Nullable String bind;

  @Option(
      names = "--sql-port",
      paramLabel = "PORT",
      description = "For PostgreSQL clients. Default: 5433.")
  private int sqlPort = 5433;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "For queries over HTTP, health, metrics and the status page. Default: 7480.")
  private int httpPort = 7480;

  @Option(
      names = "--http-names",
      paramLabel = "HOST",
      split = ",",
      description =
          "Without --secrets, the names to which the HTTP port answers, besides --host, localhost and addresses.")
  private List<String> httpNames = List.of();

  /**
   * Finds queries that a site answers otherwise than PostgreSQL does, and stops running them. It is
   * off because each audit is a read at PostgreSQL, which a cache is there to spare. Turn it on at
   * about 0.001 for a new application or release. See journal/proving-a-read.md.
   */
  @Option(
      names = "--audit",
      paramLabel = "SHARE",
      description =
          "In front of PostgreSQL, the share of this node's answers to compare with PostgreSQL's. Default: 0.")
  private double auditedShare;

  @Option(
      names = "--node-port",
      paramLabel = "PORT",
      description =
          "For other nodes. A replica of the built-in database also takes the next port. Default: 7400.")
  private int nodePort = 7400;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description =
          "The budget for cached data, from which the heap follows. Default: what fits the container's limit, or else 1g.")
  long memoryBytes = 1024 * ByteSize.MIB;

  @Option(
      names = "--secrets",
      paramLabel = "DIR",
      description =
          "This node's folder from `tidemark init`. Turns on TLS, passwords and authentication between nodes.")
  private @Nullable Path secretsDir;

  @Option(
      names = "--insecure",
      fallbackValue = "true",
      description =
          "Listen beyond loopback without --secrets. Whoever can connect can read and write everything.")
  private boolean insecure;

  @Option(names = "--supervised", hidden = true)
  private boolean supervised;

  @Mixin ClusterOption cluster = new ClusterOption();

  @Spec private @Nullable CommandSpec spec;

  final CommandSpec spec() {
    return Objects.requireNonNull(spec);
  }

  abstract List<String> jvmOptions();

  abstract String site();

  /** Throws if the node could not start with its settings. It changes nothing. */
  abstract void check(NodeSettings settings);

  /** Has the running node take up what it can of checked settings, and gives the names of those. */
  Set<String> takeUp(NodeCommand fresh) {
    return Set.of();
  }

  /** Makes the node, which does not listen yet. */
  abstract Node assemble(NodeSettings settings) throws IOException;

  void start(Node node) throws IOException {
    node.start();
  }

  /** Its name when {@code --name} gives none. */
  String ownName(String host, int nodePort) {
    throw new UserError("--name is required");
  }

  /** The home nodes when {@code --db} names these. */
  List<Peer> completed(List<Peer> listed, Peer self) {
    return listed;
  }

  /** The replicas when {@code --db} names none. */
  List<Peer> defaultReplicas(Peer self) {
    throw new UserError("--db is required: name a home node, as in --db db-1=10.0.0.1:7400");
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    HeadStart.awaitLogging();
    HeapClaim.begin();
    CompletableFuture<Node> started = new CompletableFuture<>();
    Reload reload = new Reload(spec());
    Hangups.handle(() -> reload.run(started.join()));
    NodeSettings settings = settings();
    check(settings);
    Node node = assemble(settings);
    if (supervised) {
      Supervision.begin(node);
    }
    start(node);
    started.complete(node);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(name == null ? node::leave : node::stop, "drain"));
    reload.runIfChanged(node);
    Thread.currentThread().join();
    return 0;
  }

  final NodeSettings settings() {
    for (int port : List.of(nodePort, sqlPort, httpPort)) {
      NodeAddresses.checkPort(port);
    }
    String address = (host.contains(":") ? "[" + host + "]" : host) + ":" + nodePort;
    Peer self =
        new Peer(
            NodeNames.check(name == null ? ownName(host, nodePort) : name),
            NodeNames.check(site()),
            address);
    if (resolve(host).isAnyLocalAddress()) {
      throw new UserError("other nodes cannot reach --host %s: give that to --bind instead", host);
    }
    InetAddress listenOn = resolve(Objects.requireNonNullElse(bind, host));
    if (!listenOn.isLoopbackAddress() && secretsDir == null && !insecure) {
      throw new UserError(
          "will not listen on %s without TLS and passwords. Make them with `tidemark init` and pass"
              + " --secrets, or pass --insecure if everyone on the network is trusted.",
          listenOn.getHostAddress());
    }
    if (!(auditedShare >= 0 && auditedShare <= 1)) {
      throw new UserError("--audit takes a share from 0 to 1, such as 0.001");
    }
    List<Peer> peers =
        replicas.isEmpty()
            ? defaultReplicas(self)
            : completed(NodeAddresses.parse("--db", replicas, homeSite), self);
    List<String> names = Stream.concat(Stream.of(host), httpNames.stream()).toList();
    return new NodeSettings(
        self,
        cluster.name(),
        listenOn,
        nodePort,
        sqlPort,
        httpPort,
        names,
        peers,
        memoryBytes,
        secrets(),
        auditedShare);
  }

  private @Nullable Secrets secrets() {
    if (secretsDir == null) {
      return null;
    }
    Secrets secrets = new Secrets(secretsDir);
    for (Path file : secrets.files()) {
      if (!Files.isReadable(file)) {
        throw new UserError(
            "cannot read %s: --secrets takes a node's folder from `tidemark init`", file);
      }
    }
    return secrets;
  }

  private static InetAddress resolve(String host) {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException _) {
      throw new UserError("cannot resolve the host '%s'", host);
    }
  }
}
