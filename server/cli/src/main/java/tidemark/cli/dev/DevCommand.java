package tidemark.cli.dev;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tidemark.bench.Sample;
import tidemark.cli.Control;
import tidemark.cli.PostgresCommand;
import tidemark.cli.UserError;
import tidemark.cli.dev.DevOptions.Site;
import tidemark.cli.dev.NodeProcess.Place;
import tidemark.node.NodeFaults;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.PostgresUrl;

/** Runs a whole cluster on this machine until it is interrupted. */
@Command(
    description = {
      "Run a whole cluster on this machine, with real delay and packet loss between its sites.",
      "Each node is a process on loopback, with no TLS and no password. Prints how to connect and then"
          + " `ready`. Ctrl-C stops every node."
    },
    footer = {
      "",
      "A smaller cluster, without the sample data:",
      "  tidemark dev --sites ap=250 --nodes 1 --empty"
    })
public final class DevCommand implements Callable<Integer> {
  public static final String DEFAULT_DIR = ".tidemark/dev";

  private static final Logger LOG = LoggerFactory.getLogger(DevCommand.class);
  private static final Duration USUAL_START = Duration.ofSeconds(15);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);

  @Mixin private DevOptions options = new DevOptions();

  @Override
  public Integer call() throws Exception {
    options.sites();
    Path dir = Files.createDirectories(options.dir).toRealPath();
    try (FileChannel lock =
        FileChannel.open(
            dir.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (lock.tryLock() == null) {
        throw new UserError("another dev cluster is running in %s", dir);
      }
      run(dir);
    }
    return 0;
  }

  private void run(Path dir) throws Exception {
    long startNanos = System.nanoTime();
    checkReplicaCount(dir);
    ClusterName name = options.cluster.name();
    PostgresUrl postgres =
        options.postgres == null ? null : PostgresUrl.parse(options.postgres).forCluster(name);
    if (postgres != null) {
      PostgresCommand.setUp(postgres, options.tables.filter());
    }
    Ports ports = new Ports(options.basePort);
    int controlPort = ports.take(1);
    Cluster cluster = new Cluster(options, dir, ports);
    FaultInjector faults = new FaultInjector(cluster);
    Control control =
        Control.serve(dir, controlPort, words -> Control.Answer.of(faults.handle(words)));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(cluster, control), "stop"));

    System.out.printf("starting %d nodes in %s%n", cluster.nodes().size(), dir);
    start(cluster, Cluster.DB);
    Path setUp = dir.resolve("set-up");
    boolean loadsSample = !options.empty && postgres == null && !Files.exists(setUp);
    if (loadsSample) {
      Sample.load(Ports.address(cluster.withRole(Cluster.DB).getFirst().place().sqlPort()));
    }
    Files.writeString(setUp, "");
    // Caches that join the log after the sample can never answer as of before it.
    start(cluster, Cluster.CACHE);
    printConnections(
        cluster,
        postgres == null
            ? "-U tidemark"
            : "-U %s -d %s".formatted(postgres.user(), postgres.database()));
    System.out.printf("in a terminal: tidemark status --dir %s%n", dir);
    if (postgres != null) {
      System.out.println(
          "when you are done, drop its replication slot: tidemark postgres remove URL"
              + (name.equals(ClusterName.NONE) ? "" : " --cluster " + name.text()));
    }
    if (loadsSample) {
      System.out.println("a query to try: SELECT name, stars FROM hotels WHERE id = 7;");
    }
    System.out.printf(
        Locale.ROOT,
        "ready in %.1f s; Ctrl-C stops the cluster%n",
        (System.nanoTime() - startNanos) / 1e9);
    Thread.currentThread().join();
  }

  /** Replicas that disagree about who they are could each go their own way. */
  private void checkReplicaCount(Path dir) throws IOException {
    if (ClusterFile.existsIn(dir)) {
      long replicas =
          ClusterFile.read(dir).nodes().stream()
              .filter(node -> node.role().equals(Cluster.DB))
              .count();
      if (replicas != options.dbNodes) {
        throw new UserError(
            "%s was made with --db-nodes %d: pass that, or another --dir", dir, replicas);
      }
    }
  }

  private static void start(Cluster cluster, String role) throws IOException, InterruptedException {
    cluster.start(cluster.withRole(role), NodeFaults.NONE);
    for (NodeProcess node : cluster.withRole(role)) {
      if (role.equals(Cluster.DB)) {
        node.explainDelay(USUAL_START);
      }
      node.awaitHttp("/readyz", READY_TIMEOUT);
    }
  }

  private static void printConnections(Cluster cluster, String login) {
    System.out.printf(
        "%n%-10s %10s %6s  %s%n", "site", "round trip", "nodes", "connect to its first node");
    List<NodeProcess> replicas = cluster.withRole(Cluster.DB);
    printConnection("(db nodes)", 0, replicas, login);
    for (Site site : cluster.sites()) {
      printConnection(site.name(), site.roundTripMillis(), cluster.caches(site.name()), login);
    }
    for (Site site : cluster.sites()) {
      Integer port = cluster.caches(site.name()).getFirst().place().forwardPort();
      if (port != null) {
        System.out.printf(
            "%s forwards requests from http://%s:%d/%n", site.name(), Ports.HOST, port);
      }
    }
    Place replica = replicas.getFirst().place();
    System.out.printf("%nstatus page: http://%s:%d/%n", Ports.HOST, replica.httpPort());
  }

  private static void printConnection(
      String name, double roundTripMillis, List<NodeProcess> nodes, String login) {
    System.out.printf(
        "%-10s %7.0f ms %6d  psql -h %s -p %d %s%n",
        name, roundTripMillis, nodes.size(), Ports.HOST, nodes.getFirst().place().sqlPort(), login);
  }

  private static void stop(Cluster cluster, Control control) {
    try (control) {
      cluster.stop();
    } catch (IOException | InterruptedException e) {
      LOG.warn("Could not stop the nodes in order; they end with this process", e);
    }
  }
}
