package tidemark.check;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tidemark.check.history.Event.Node;
import tidemark.check.history.History;
import tidemark.check.history.Recorder;
import tidemark.check.judge.Findings;
import tidemark.check.judge.Judge;
import tidemark.check.judge.Summary;
import tidemark.check.run.DevControl;
import tidemark.check.run.Endpoint;
import tidemark.check.run.FaultKind;
import tidemark.check.run.Load;
import tidemark.check.run.Login;
import tidemark.check.run.Nemesis;

/** Records a history from a running cluster, and judges it. */
@Command(
    description = {
      "Run clients against a cluster while it fails, and judge all that they saw against each promise.",
      "In front of PostgreSQL the user needs REPLICATION, for a slot named check_witness.",
      "It drops and makes the tables check_items, check_shelves and check_receipts. The exit code is 0 only if no promise was broken.",
      "",
      "  tidemark check --dir .tidemark/dev --seed 7       break a dev cluster at random",
      "  tidemark check --node db=10.0.0.1:5433:7480 --node eu=10.1.0.1:5433:7480 --ca ca.crt",
      "  tidemark check --judge history.jsonl              judge an earlier run",
      ""
    },
    footer = {
      "",
      "For each kind of fault it reports the worst:",
      "  no commit      time for which no write was confirmed anywhere",
      "  no read        time for which a cache that the fault spared answered no read",
      "  failed reads   number of reads that failed at such caches",
      "  recovery       time from the start of the mending until every node that was hit had",
      "                 confirmed a write and answered a read, a cache from its own site"
    })
public final class CheckCommand implements Callable<Integer> {
  private static final Pattern NODE = Pattern.compile("([^=]+)=(.+):(\\d{1,5}):(\\d{1,5})");

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A running dev cluster, to use and to break.")
  private @Nullable Path dir;

  @Option(
      names = "--node",
      paramLabel = "SITE=HOST:SQL:HTTP",
      description =
          "Or each node of any cluster, with its two ports; the faults are then yours to cause. A replica's SITE is `db`. They are named SITE-1, SITE-2 and so on.")
  private List<String> nodes = new ArrayList<>();

  @Option(
      names = "--judge",
      paramLabel = "FILE",
      description = "Or run nothing, and judge this history.")
  private @Nullable Path recorded;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Default: 60.")
  private int seconds = 60;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "For the statements and the faults. Default: 1.")
  private long seed = 1;

  @Option(
      names = "--speed",
      paramLabel = "X",
      description = "Divides the clients' pauses. Default: 1.")
  private double speed = 1;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "Those to draw from. Default: all of ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> kinds = List.of(FaultKind.values());

  @Option(names = "--overlap", description = "Break caches, links and replicas at the same time.")
  private boolean overlaps;

  @Option(
      names = "--reread",
      description =
          "Give each cache one more client, which repeats a few queries. For caches that hold no rows: the other clients repeat too little for those to serve most reads.")
  private boolean hasRereaders;

  @Option(
      names = "--wide",
      description =
          "Give each node two more clients: one pipelines searches over many rows, and one sends bulk statements by themselves.")
  private boolean isWide;

  @Option(
      names = "--migrate",
      description =
          "In front of PostgreSQL, add a client that adds and drops columns and indexes, truncates, rewrites, rolls back to savepoints, and drops Tidemark's replication slot.")
  private boolean migrates;

  @Option(
      names = "--listen",
      description =
          "In front of PostgreSQL, give each cache a client that writes to the table checked_letters by COPY and over HTTP, and a pinned one that must hear of every such write once.")
  private boolean listens;

  @Option(
      names = "--pool",
      description =
          "In front of PostgreSQL, give each cache a client that carries a token only to another cache. It writes rows of checked_parcels that another has just added, moved or deleted, and reads them on other connections of its site.")
  private boolean hasPools;

  @Option(
      names = "--doubt",
      description =
          "Give each cache three more writers, and have every fault last 5 s, which leaves many writes in doubt.")
  private boolean doubts;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Where to record. Default: history.jsonl, in --dir if given.")
  private @Nullable Path file;

  @Option(
      names = "--fault-log",
      paramLabel = "FILE",
      description =
          "Faults that you caused, read when judging. Each line is `BEGAN MENDED NODE,... KIND`, in Unix seconds. The nodes are excused from answering in time, unless KIND starts with cut or link.")
  private @Nullable Path faultLog;

  @Option(
      names = "--user",
      paramLabel = "NAME",
      description = "Default: tidemark. The password is taken from PGPASSWORD.")
  private String user = "tidemark";

  @Option(names = "--database", paramLabel = "NAME", description = "Default: tidemark.")
  private String database = "tidemark";

  @Option(names = "--ca", paramLabel = "FILE", description = "Use TLS, and trust this authority.")
  private @Nullable Path authority;

  private final Function<Path, DevControl> devClusters;
  private final PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);

  public CheckCommand(Function<Path, DevControl> devClusters) {
    this.devClusters = devClusters;
  }

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    if (Stream.of(dir != null, !nodes.isEmpty(), recorded != null)
            .filter(isGiven -> isGiven)
            .count()
        != 1) {
      throw new IllegalArgumentException("give one of --dir, --node and --judge");
    }
    if (seconds <= 0 || !(speed > 0)) {
      throw new IllegalArgumentException("--duration and --speed must be above 0");
    }
    Path source = recorded;
    boolean isComplete = true;
    if (source == null) {
      source =
          file != null
              ? file
              : Objects.requireNonNullElse(dir, Path.of("")).resolve("history.jsonl");
      isComplete = record(source);
    }
    History history =
        faultLog == null ? History.read(source) : History.read(source).withFaults(faultLog);
    new Summary(history).print(out);
    Findings findings = Judge.judge(history);
    findings.print(out);
    boolean isPassed = isComplete && findings.broken().isEmpty();
    out.printf(
        "%n%s. The history is in %s%n", isPassed ? "No promise was broken" : "FAILED", source);
    return isPassed ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  /**
   * False if the run was cut short, as when a node does not come back. What it has is still judged.
   */
  private boolean record(Path history) throws IOException, SQLException, InterruptedException {
    DevControl dev = dir == null ? null : devClusters.apply(dir);
    List<Endpoint> endpoints = dev == null ? givenEndpoints() : dev.endpoints();
    Login login =
        new Login(user, System.getenv().getOrDefault("PGPASSWORD", ""), database, authority);
    try (Recorder recorder = new Recorder(history, seed);
        Load load = new Load(login, recorder, seed, speed, hasRereaders, isWide)) {
      load.start(endpoints);
      if (doubts) {
        load.addSigners();
      }
      if (listens) {
        load.listen(seed);
      }
      boolean havePoolsBegun = !hasPools || load.addPools();
      if (migrates) {
        load.migrate(seed);
      }
      out.printf(
          "Running clients at %d nodes for %d s, with seed %d.%n", endpoints.size(), seconds, seed);
      try {
        if (dev == null) {
          Thread.sleep(Duration.ofSeconds(seconds));
        } else {
          new Nemesis(
                  dev,
                  load,
                  recorder,
                  out,
                  doubts ? Nemesis.DOUBTFUL_MILLIS : Nemesis.LENGTHS_MILLIS)
              .run(kinds, overlaps, seed, Duration.ofSeconds(seconds));
        }
      } finally {
        load.finish();
      }
      out.printf("Since they last started, the caches have patched %,d results.%n", load.patches());
      if (migrates) {
        out.printf("%d migrations were confirmed.%n", load.migrations());
      }
      if (listens) {
        out.printf("%d letters were confirmed.%n", load.letters());
      }
      if (!havePoolsBegun) {
        out.println("A pool could not get through its first round.");
      }
      return havePoolsBegun
          && (!migrates || load.migrations() > 0)
          && (!listens || load.letters() > 0);
    } catch (ExecutionException e) {
      out.println("The run was cut short: " + e.getCause());
      return false;
    }
  }

  private List<Endpoint> givenEndpoints() {
    Map<String, Integer> countBySite = new HashMap<>();
    List<Endpoint> endpoints = new ArrayList<>();
    for (String text : nodes) {
      Matcher parts = NODE.matcher(text);
      if (!parts.matches()) {
        throw new IllegalArgumentException(
            "'%s' is not SITE=HOST:SQL_PORT:HTTP_PORT".formatted(text));
      }
      String site = parts.group(1);
      Node node = new Node(site + "-" + countBySite.merge(site, 1, Integer::sum), site);
      endpoints.add(
          new Endpoint(
              node,
              parts.group(2),
              Integer.parseInt(parts.group(3)),
              Integer.parseInt(parts.group(4))));
    }
    if (!countBySite.containsKey(Node.DATABASE)) {
      throw new IllegalArgumentException(
          "name the replicas too, as --node db=HOST:SQL_PORT:HTTP_PORT");
    }
    return endpoints;
  }
}
