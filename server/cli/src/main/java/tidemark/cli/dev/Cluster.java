package tidemark.cli.dev;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import tidemark.cli.JvmOptions;
import tidemark.cli.Main;
import tidemark.cli.UserError;
import tidemark.cli.dev.DevOptions.Site;
import tidemark.cli.dev.NodeProcess.Place;
import tidemark.node.NodeFaults;
import tidemark.postgres.connect.ClusterName;
import tidemark.store.files.DataDirectory;
import tidemark.transport.emulator.EmulatedLink;
import tidemark.transport.emulator.LinkEmulator;

/** The processes of a development cluster, and the emulated links between its sites. */
final class Cluster {
  static final String DB = "db";
  static final String CACHE = "cache";

  private static final Pattern CPU_RANGE = Pattern.compile("(\\d{1,5})(?:-(\\d{1,5}))?");
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

  /** SQL, HTTP and node ports. A replica adds one for Raft and one for backups. */
  private static final int MAX_SHARED_THREADS = 4;

  private static final int CACHE_PORTS = 3;

  private static final int DB_PORTS = 5;

  private final DevOptions options;
  private final Path dir;
  private final Ports ports;
  private final List<Site> sites;
  private final LinkEmulator emulator = new LinkEmulator();
  private final Map<String, EmulatedLink> links = new LinkedHashMap<>();

  /** Each site's {@code --db} flag. A far site's goes through its link. */
  private final Map<String, String> replicasBySite = new HashMap<>();

  private final List<NodeProcess> nodes = new CopyOnWriteArrayList<>();
  private boolean stopped;

  /** Lays the cluster out, and starts no process. */
  Cluster(DevOptions options, Path dir, Ports ports) throws IOException {
    this.options = options;
    this.dir = dir;
    this.ports = ports;
    sites = options.sites();
    List<Place> replicas = new ArrayList<>();
    for (int i = 1; i <= options.dbNodes; i++) {
      replicas.add(place(DB + "-" + i, DB, DevOptions.HOME, DB_PORTS));
    }
    for (Site site : sites) {
      replicasBySite.put(site.name(), route(site, replicas));
    }
    for (Place replica : replicas) {
      // The nodes of an earlier run with other flags are not missing from this one.
      Files.deleteIfExists(new DataDirectory(replica.dataDir()).roster());
      List<String> flags = new ArrayList<>(options.dbFlags);
      flags.add("--memory=" + options.dbMemoryBytes);
      flags.add("--data-dir=" + replica.dataDir());
      flags.addAll(options.tables.flags());
      if (options.app != null) {
        flags.add("--app=" + options.app);
      }
      flags.add("--control-port=" + (replica.sqlPort() + DB_PORTS - 1));
      add(replica, JvmOptions.forDatabase(options.dbMemoryBytes), flags);
    }
    for (Site site : sites) {
      for (int i = 0; i < site.caches(); i++) {
        addCache(site.name());
      }
    }
    for (String who : options.cpus.keySet()) {
      if (nodes.stream().noneMatch(node -> cpuKeys(node.place()).contains(who))) {
        throw new UserError("--cpus names '%s', which is no node, site or role", who);
      }
    }
  }

  private String route(Site site, List<Place> replicas) throws IOException {
    List<String> routes = new ArrayList<>();
    for (Place replica : replicas) {
      int port = replica.nodePort();
      if (site.isFar()) {
        port = ports.take(1);
        links
            .computeIfAbsent(site.name(), name -> emulator.addLink(name, options.conditions(site)))
            .forward(Ports.address(port), Ports.address(replica.nodePort()));
      }
      routes.add(replica.name() + "=" + Ports.HOST + ":" + port);
    }
    return String.join(",", routes);
  }

  /** Lists one more cache, which is not started yet. */
  synchronized NodeProcess addCache(String site) {
    String name = site + "-" + (caches(site).size() + 1);
    if (hasSite(name)) {
      throw new UserError("'%s' would name both a site and a node", name);
    }
    List<String> flags = new ArrayList<>(options.cacheFlags);
    flags.add("--memory=" + options.memoryBytes);
    flags.add("--site=" + site);
    int caches = sites.stream().mapToInt(Site::caches).sum();
    Place place = place(name, CACHE, site, CACHE_PORTS);
    if (place.forwardPort() != null) {
      flags.add("--forward-port=" + place.forwardPort());
    }
    if (!options.noDisk) {
      flags.add("--data-dir=" + place.dataDir());
    }
    Optional<String> cpus = pinnedCpus(place);
    // Half of the machine is left to the database, the links and the clients.
    int share = Runtime.getRuntime().availableProcessors() / 2 / caches;
    int threads = cpus.map(Cluster::countCpus).orElse(Math.clamp(share, 1, MAX_SHARED_THREADS));
    if (cpus.isEmpty() && flags.stream().noneMatch(flag -> flag.startsWith("--threads"))) {
      flags.add("--threads=" + threads);
    }
    return add(place, JvmOptions.forCache(options.memoryBytes, caches, threads), flags);
  }

  private Optional<String> pinnedCpus(Place place) {
    return cpuKeys(place).stream()
        .filter(options.cpus::containsKey)
        .findFirst()
        .map(options.cpus::get);
  }

  /** In a list such as {@code 0-3,8}. What is malformed is left for taskset to refuse. */
  private static int countCpus(String list) {
    return CPU_RANGE
        .matcher(list)
        .results()
        .mapToInt(
            range ->
                range.group(2) == null
                    ? 1
                    : Integer.parseInt(range.group(2)) - Integer.parseInt(range.group(1)) + 1)
        .sum();
  }

  private Place place(String name, String role, String site, int portCount) {
    Path log = dir.resolve("logs").resolve(name + ".log");
    int first = ports.take(portCount);
    Integer forwardPort = role.equals(CACHE) && options.app != null ? ports.take(1) : null;
    return new Place(name, role, site, first, forwardPort, dir.resolve("nodes").resolve(name), log);
  }

  private NodeProcess add(Place place, List<String> jvmOptions, List<String> flags) {
    // The kernel ends the node with this process, even if it is paused or this one is killed.
    List<String> command = new ArrayList<>(List.of("setpriv", "--pdeathsig", "KILL"));
    pinnedCpus(place).ifPresent(cpus -> command.addAll(List.of("taskset", "--cpu-list", cpus)));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.add(place.role());
    command.add("--name=" + place.name());
    command.add("--sql-port=" + place.sqlPort());
    command.add("--http-port=" + place.httpPort());
    command.add("--node-port=" + place.nodePort());
    command.add("--db=" + replicasBySite.get(place.site()));
    command.add("--supervised");
    if (!options.cluster.name().equals(ClusterName.NONE)) {
      command.add("--cluster=" + options.cluster.name().text());
    }
    command.addAll(flags);
    NodeProcess node = new NodeProcess(place, command, environmentOf(place));
    nodes.add(node);
    return node;
  }

  /** A URL may have a password, which a command line would show to every user. */
  private Map<String, String> environmentOf(Place place) {
    boolean isDb = place.role().equals(DB);
    String url = isDb ? options.postgres : options.standbys.get(place.site());
    return url == null ? Map.of() : Map.of(isDb ? "TIDEMARK_POSTGRES" : "TIDEMARK_STANDBY", url);
  }

  private static List<String> cpuKeys(Place place) {
    return place.role().equals(DB)
        ? List.of(place.name(), DB)
        : List.of(place.name(), place.site(), CACHE);
  }

  synchronized void start(List<NodeProcess> which, NodeFaults faults) throws IOException {
    if (stopped) {
      throw new UserError("the cluster is stopping");
    }
    for (NodeProcess node : which) {
      node.start(faults);
    }
    new ClusterFile(nodes.stream().map(NodeProcess::entry).filter(node -> node.pid() != 0).toList())
        .write(dir);
  }

  /** Asks every process to stop, and kills those that are slow to. */
  synchronized void stop() throws IOException, InterruptedException {
    stopped = true;
    List<Long> pids =
        nodes.stream().filter(NodeProcess::isAlive).map(node -> node.entry().pid()).toList();
    NodeProcess.signalAll("TERM", pids);
    NodeProcess.signalAll("CONT", pids);
    Waiting.until(STOP_TIMEOUT, () -> nodes.stream().noneMatch(NodeProcess::isAlive));
    for (NodeProcess node : nodes) {
      node.kill();
    }
  }

  List<Site> sites() {
    return sites;
  }

  boolean hasSite(String name) {
    return sites.stream().anyMatch(site -> site.name().equals(name));
  }

  /** The links whose loss leaves the site alone: its own, or for home all of them. */
  Collection<EmulatedLink> links(String site) {
    EmulatedLink link = links.get(site);
    return link == null ? links.values() : List.of(link);
  }

  List<NodeProcess> nodes() {
    return List.copyOf(nodes);
  }

  List<NodeProcess> withRole(String role) {
    return nodes.stream().filter(node -> node.place().role().equals(role)).toList();
  }

  List<NodeProcess> caches(String site) {
    return withRole(CACHE).stream().filter(node -> node.place().site().equals(site)).toList();
  }
}
