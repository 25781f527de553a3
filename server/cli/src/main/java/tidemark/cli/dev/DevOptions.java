package tidemark.cli.dev;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Stack;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import tidemark.cli.ByteSize;
import tidemark.cli.ClusterOption;
import tidemark.cli.NodeNames;
import tidemark.cli.TableOptions;
import tidemark.cli.UserError;
import tidemark.forward.home.AppAddress;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.transport.emulator.LinkConditions;

/** The shape of a development cluster, as its flags give it. */
final class DevOptions {
  static final String HOME = "home";
  private static final int MAX_NODES_PER_SITE = 250;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Data, logs and cluster.json. Starting again with the same one keeps the data. Default: "
              + DevCommand.DEFAULT_DIR
              + ".")
  Path dir = Path.of(DevCommand.DEFAULT_DIR);

  @Option(
      names = "--sites",
      paramLabel = "SITE=MS,...",
      description =
          "The far sites and their round trips to home, or '' for none. The site `home` always exists. Default: ${DEFAULT-VALUE}.")
  private String sites = "eu=80,us=120,sa=160,au=200,ap=250";

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Cache nodes in each site. Default: ${DEFAULT-VALUE}.")
  private int nodes = 2;

  @Option(
      names = "--site-nodes",
      paramLabel = "SITE=N",
      split = ",",
      description = "Sites that have another number of them.")
  private Map<String, Integer> nodesBySite = Map.of();

  @Option(
      names = "--db-nodes",
      paramLabel = "N",
      description = "Home nodes: 1 or 3. Default: ${DEFAULT-VALUE}.")
  int dbNodes = 1;

  @Option(
      names = "--loss",
      paramLabel = "PERCENT",
      description = "Packets lost each way between sites. Default: 0.")
  private double lossPercent;

  @Option(
      names = "--loss-burst",
      paramLabel = "MS",
      description = "Lose them in bursts of this mean length.")
  private double burstMillis;

  @Option(
      names = "--link-mbit",
      paramLabel = "MBIT",
      description = "Cap each far site's link, in megabits a second each way.")
  private double linkMegabits;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Each cache node's budget. Default: 256m.")
  long memoryBytes = 256 * ByteSize.MIB;

  @Option(
      names = "--db-memory",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Each home node's budget. Default: 1g.")
  long dbMemoryBytes = 1024 * ByteSize.MIB;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "Ports count up from here, about three for each node. Default: ${DEFAULT-VALUE}.")
  int basePort = 6500;

  @Option(names = "--empty", description = "Load no sample data.")
  boolean empty;

  @Option(
      names = "--postgres",
      paramLabel = "URL",
      description =
          "Run in front of this PostgreSQL database, with no sample data. Runs `postgres setup` first.")
  @Nullable String postgres = System.getenv("TIDEMARK_POSTGRES");

  @Option(
      names = "--app",
      paramLabel = "URL",
      description =
          "The application at home. Each cache gets a port that forwards requests to it. Needs --postgres.")
  @Nullable String app;

  @Option(
      names = "--standby",
      paramLabel = "SITE=URL",
      description =
          "With --postgres, a hot standby for the reads that a site cannot run. May be repeated.")
  Map<String, String> standbys = standbysFromLauncher();

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin TableOptions tables = new TableOptions();

  @Option(
      names = "--cache-flag",
      paramLabel = "FLAG",
      parameterConsumer = Verbatim.class,
      description = "Passed to every cache node, as in --cache-flag=--pin=hotel. May be repeated.")
  List<String> cacheFlags = new ArrayList<>();

  @Option(names = "--no-disk", description = "Caches keep their rows in memory only.")
  boolean noDisk;

  @Option(
      names = "--db-flag",
      paramLabel = "FLAG",
      parameterConsumer = Verbatim.class,
      description = "Likewise, to every home node.")
  List<String> dbFlags = new ArrayList<>();

  @Option(
      names = "--cpus",
      paramLabel = "WHO=LIST",
      description =
          "Pin a node, a site's caches, `db` or `cache` to CPUs, as in --cpus eu-1=4 --cpus db=0-3. The most specific wins.")
  Map<String, String> cpus = Map.of();

  /** Takes the next argument even if it looks like one of dev's own flags. */
  static final class Verbatim implements CommandLine.IParameterConsumer {
    @Override
    public void consumeParameters(Stack<String> args, ArgSpec option, CommandSpec command) {
      if (args.isEmpty()) {
        throw new CommandLine.ParameterException(
            command.commandLine(), "a flag to pass on is missing");
      }
      option.<List<String>>getValue().add(args.pop());
    }
  }

  /** The launcher moves these flags off the command line, each to a line of one variable. */
  private static Map<String, String> standbysFromLauncher() {
    return Objects.requireNonNullElse(System.getenv("TIDEMARK_DEV_STANDBYS"), "")
        .lines()
        .map(line -> line.split("=", 2))
        .collect(
            Collectors.toMap(pair -> pair[0], pair -> pair[pair.length - 1], (_, last) -> last));
  }

  /** A site; home's round trip is 0. */
  record Site(String name, double roundTripMillis, int caches) {
    boolean isFar() {
      return !name.equals(HOME);
    }
  }

  /** Home, and then the far sites. Also checks the other options. */
  List<Site> sites() {
    if (dbNodes != 1 && dbNodes != 3) {
      throw new UserError("--db-nodes must be 1 or 3");
    }
    if (app != null) {
      var _ = AppAddress.parse(app, null);
      if (postgres == null) {
        throw new UserError("--app needs --postgres");
      }
    }
    if (!(lossPercent >= 0 && lossPercent <= 100)) {
      throw new UserError("--loss must be between 0 and 100");
    }
    if (!(burstMillis >= 0 && linkMegabits >= 0)) {
      throw new UserError("--loss-burst and --link-mbit must be positive");
    }
    Map<String, Site> all = new LinkedHashMap<>();
    all.put(HOME, site(HOME, 0));
    for (String text : sites.isBlank() ? new String[0] : sites.split(",", -1)) {
      Site site = farSite(text.strip());
      if (site.name.matches("db|cache") || all.put(site.name, site) != null) {
        throw new UserError("the name '%s' is taken: choose another for that site", site.name);
      }
    }
    requireSites("--site-nodes", nodesBySite.keySet(), all.keySet());
    if (!standbys.isEmpty()
        && (postgres == null
            || standbys.keySet().stream().anyMatch(name -> name.contains("://")))) {
      throw new UserError("--standby takes SITE=URL, and needs --postgres");
    }
    requireSites("--standby", standbys.keySet(), all.keySet());
    standbys.values().forEach(PostgresUrl::parse);
    return List.copyOf(all.values());
  }

  private static void requireSites(String flag, Set<String> named, Set<String> all) {
    for (String name : named) {
      if (!all.contains(name)) {
        throw new UserError("%s names '%s', which is not one of %s", flag, name, all);
      }
    }
  }

  LinkConditions conditions(Site site) {
    LinkConditions link = LinkConditions.of(site.roundTripMillis, lossPercent);
    link = burstMillis > 0 ? link.withBursts(burstMillis) : link;
    return linkMegabits > 0 ? link.withBandwidth(linkMegabits) : link;
  }

  private Site farSite(String text) {
    Matcher site = Pattern.compile("([^=]+)=(\\d{1,4}(?:\\.\\d+)?)(?:ms)?").matcher(text);
    if (!site.matches()) {
      throw new UserError("--sites takes SITE=MS, as in eu=80, which '%s' is not", text);
    }
    return site(NodeNames.check(site.group(1)), Double.parseDouble(site.group(2)));
  }

  private Site site(String name, double roundTripMillis) {
    int caches = nodesBySite.getOrDefault(name, nodes);
    if (caches < 1 || caches > MAX_NODES_PER_SITE) {
      throw new UserError("a site has 1 to %d cache nodes, not %d", MAX_NODES_PER_SITE, caches);
    }
    return new Site(name, roundTripMillis, caches);
  }
}
