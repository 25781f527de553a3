package tidemark.bench;

import static tidemark.bench.TrafficOptions.require;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.cluster.Monitor;
import tidemark.bench.cluster.Node;
import tidemark.bench.data.Database;
import tidemark.bench.hits.HitsCommand;
import tidemark.bench.load.Generator;
import tidemark.bench.load.LoadSettings;
import tidemark.bench.model.Model;
import tidemark.bench.report.Measure;
import tidemark.bench.report.Result;
import tidemark.bench.report.ScenarioChoice;
import tidemark.bench.report.Scoreboard;
import tidemark.bench.report.Second;
import tidemark.bench.report.Window;
import tidemark.bench.scenario.Scenario;
import tidemark.bench.scenario.Stage;
import tidemark.bench.team.Hub;
import tidemark.bench.team.Member;
import tidemark.bench.team.Seat;
import tidemark.bench.team.Team;
import tidemark.bench.workload.DataSet;
import tidemark.bench.workload.Workload;

/** {@code tidemark bench}. */
@Command(
    name = "bench",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    subcommands = {
      LoadCommand.class,
      ReportCommand.class,
      PlotCommand.class,
      HitsCommand.class,
      PagesCommand.class
    },
    description = {
      "Drives a workload at a fixed rate, times it, and checks every answer against its label.",
      "Loads the data first if need be. Exits with 1 if an answer is wrong."
    },
    footer = "%nExample: tidemark bench --dir D --scale 0.01 --warm-up 20 --duration 30")
@SuppressWarnings("NullAway.Init")
public final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Connect connect;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description =
          "The longest warm-up; a lone generator ends it once the caches are warm. Default: ${DEFAULT-VALUE}.")
  private int warmUpSeconds = 180;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The timed part. Default: 60, or what the scenario needs.")
  private @Nullable Integer duration;

  @Option(
      names = "--find-rate",
      description =
          "After the whole warm-up at --read-rate, finds the highest rate that keeps p99 under 5 ms for --duration, and then runs as long at half of it. Give it enough --threads.")
  private boolean findsRate;

  @Option(
      names = "--scenario",
      description =
          "steady (the default), slow, lag, stall, cut, bulk, bulk-reads, hot, kill, restart, rolling or all. In front of PostgreSQL also migrate, rewrite, update or lost-slot.")
  private String scenarioName = "steady";

  @Option(
      names = "--at",
      paramLabel = "SITE",
      description = "Where the scenario strikes. Default: the last site.")
  private @Nullable String scenarioSite;

  @Option(
      names = "--bulk-rows",
      paramLabel = "N",
      description = "Rows in the bulk update. Default: ${DEFAULT-VALUE}.")
  private int bulkRows = 300_000;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description =
          "The tidemark script that causes faults, for a cluster started from another checkout.")
  private Path launcher = Path.of(System.getProperty("tidemark.launcher", "./tidemark"));

  @Option(
      names = "--manual-faults",
      description = "Prints a scenario's faults when they are due, and does not cause them.")
  private boolean manualFaults;

  @Option(
      names = "--balance",
      description = "Sends no requests to a cache whose /readyz fails, as a load balancer would.")
  private boolean balances;

  @Mixin private TrafficOptions traffic;

  @Mixin private TeamOptions teamOptions;
  @Mixin private Output output;

  @Override
  public Integer call() throws Exception {
    Cluster cluster = connect.cluster();
    String struckSite = scenarioSite == null ? cluster.userSites().getLast() : scenarioSite;
    require(cluster.sites().contains(struckSite), "--at must be one of " + cluster.sites());
    require(
        warmUpSeconds >= 0 && (duration == null || duration >= 1),
        "--warm-up cannot be negative, and --duration must be at least 1");
    require(
        traffic.rampSeconds >= 0 && traffic.rampSeconds <= warmUpSeconds,
        "--ramp must be from 0 to --warm-up");
    teamOptions.validate();
    require(
        !findsRate || (teamOptions.alone() && scenarioName.equals("steady")),
        "--find-rate takes one generator and no scenario");

    Database database = connect.database();
    Optional<Database.Contents> loaded = database.contents(connect.workload);
    DataSet data = connect.dataSet(loaded);
    var choice = new ScenarioChoice(scenarioName, struckSite, bulkRows, data.scale());
    Workload workload = data.create();
    Scenario.of(choice).validate(workload);
    boolean labelled = database.labelsAnswers();
    LoadSettings settings = traffic.settings(cluster, connect.login(), data, workload);
    require(!findsRate || settings.readsPerSite() > 0, "--find-rate needs a --read-rate above 0");
    require(
        labelled || teamOptions.alone() || !settings.check(),
        "several generators cannot check answers that have no labels; add --no-check");
    require(
        teamOptions.hub == null || settings.shares().containsKey(Cluster.HOME),
        "the hub must drive home");

    Database.Contents contents =
        loaded.filter(found -> found.isUsable() && found.dataSet().equals(data)).orElse(null);
    if (contents == null) {
      require(teamOptions.alone(), data + " is not loaded; run bench load first");
      LoadCommand.load(database, data, out());
      contents = new Database.Contents(data, 0, true);
    }
    String run =
        "%s; %s; %s; warm-up %d s, timed %d s; checked: %b"
            .formatted(
                data,
                describe(settings),
                choice,
                warmUpSeconds,
                timedSeconds(choice),
                settings.check());
    var scoreboard = new Scoreboard();
    var model = new Model(workload.cells());
    try (Team team =
            teamOptions.join == null
                ? new Hub(
                    teamOptions.plan(run, settings, contents.runs(), labelled),
                    database,
                    workload,
                    scoreboard,
                    out()::println)
                : new Member(
                    Cluster.parseAddress(teamOptions.join),
                    run,
                    settings.shares(),
                    out()::println);
        var generator = new Generator(cluster, data, workload, model, labelled, settings, team);
        var _ = new Balancer(balanced(settings), generator::setWithdrawn)) {
      if (database.passesThrough()) {
        generator.expectSeals();
      }
      long startNanos = generator.start(team.prepare(model));
      boolean isHub = team.seat().isHub();
      if (isHub && (settings.writes() > 0 || !choice.name().equals("steady"))) {
        database.setRuns(data, contents.runs() + 1);
      }
      var faults = new Faults(launcher, manualFaults || !isHub ? null : connect.dir, out());
      Consumer<String> statements = isHub ? sql -> faults.run(sql, database) : _ -> {};
      List<String> sites =
          cluster.userSites().stream()
              .filter(site -> teamOptions.hub != null || settings.shares().containsKey(site))
              .toList();
      int delay = teamOptions.hub == null ? 0 : Scoreboard.SETTLED_AFTER_SECONDS;
      try (var timeline =
          new Timeline(
              generator,
              team,
              scoreboard,
              new Timeline.Display(out(), sites, delay),
              new Monitor(settings.pools().login()),
              () -> watched(settings, team.seat()),
              startNanos)) {
        warmUp(timeline);
        int timedSeconds = timedSeconds(choice);
        if (findsRate) {
          findRate(timeline, generator, settings.readsPerSite(), sites.size(), timedSeconds);
        } else {
          play(
              timeline,
              choice,
              new Stage(cluster, workload, generator, faults, statements),
              faults);
        }
        List<Second> seconds = timeline.finish();
        int timedUntil = seconds.size() - (findsRate ? timedSeconds : 0);
        return output.emit(
            new Result(
                data,
                describe(settings),
                cluster.userSites(),
                choice,
                timedUntil - timedSeconds,
                scoreboard.verdict(),
                scoreboard.errorExamples(),
                seconds.subList(0, timedUntil)),
            findsRate ? new Window(seconds.subList(timedUntil, seconds.size())) : null,
            out());
      }
    }
  }

  private List<Node> balanced(LoadSettings settings) {
    return settings.entrances().values().stream()
        .flatMap(List::stream)
        .filter(node -> balances && !node.isDatabase())
        .toList();
  }

  private void warmUp(Timeline timeline) throws Exception {
    timeline.awaitStart();
    while (timeline.length() < warmUpSeconds
        && !(teamOptions.alone()
            && !findsRate
            && timeline.length() >= traffic.rampSeconds
            && timeline.isWarm())) {
      timeline.pass("warm-up", () -> {});
    }
    // A search that began while reads still went home would take their wait for the limit.
    while (findsRate && timeline.length() < 2 * warmUpSeconds && timeline.readsGoHome()) {
      timeline.pass("warm-up", () -> {});
    }
  }

  /** Ends with so many seconds at the rate found, and as many at half of it. */
  private static void findRate(
      Timeline timeline, Generator generator, double from, int sites, int seconds)
      throws Exception {
    var run =
        new RateSearch.Run() {
          @Override
          public void pass(double readsPerSecond) throws Exception {
            generator.changeReadRate(readsPerSecond);
            timeline.pass("search", () -> {});
          }

          @Override
          public Window last(int seconds) {
            return timeline.last(seconds);
          }
        };
    double rate =
        new RateSearch(run, sites)
            .find(from, seconds)
            .orElseThrow(() -> new IllegalStateException("no rate kept p99 under 5 ms"));
    generator.changeReadRate(rate / 2);
    for (int second = 0; second < seconds; second++) {
      timeline.pass("half", () -> {});
    }
  }

  private void play(Timeline timeline, ScenarioChoice choice, Stage stage, Faults faults)
      throws Exception {
    Scenario scenario = Scenario.of(choice);
    int timedSeconds = timedSeconds(choice);
    scenario.act(0, stage);
    for (int second = 1; second <= timedSeconds; second++) {
      int next = second;
      timeline.pass(
          "timed",
          () -> {
            if (next < timedSeconds) {
              scenario.act(next, stage);
            }
          });
      faults.throwIfAnyFailed();
    }
  }

  private int timedSeconds(ScenarioChoice choice) {
    int needed = Scenario.of(choice).seconds();
    return duration == null ? needed : duration;
  }

  /** Read afresh each time, because a restarted node has a new process id. */
  private List<Node> watched(LoadSettings settings, Seat seat) throws IOException {
    var self =
        new Node(
            "bench-" + seat.number(),
            false,
            Measure.GENERATORS,
            "",
            0,
            0,
            ProcessHandle.current().pid());
    Set<String> entered =
        settings.entrances().values().stream()
            .flatMap(List::stream)
            .map(Node::name)
            .collect(Collectors.toSet());
    return Stream.concat(
            Stream.of(self),
            connect.cluster().nodes().stream()
                .filter(
                    node -> entered.contains(node.name()) || (node.isDatabase() && seat.isHub())))
        .toList();
  }

  private static String describe(LoadSettings settings) {
    return String.format(
        Locale.ROOT,
        "%.0f reads/s a site, %.0f writes/s%s (%s), %s tokens",
        settings.readsPerSite(),
        settings.writes(),
        settings.shareAtSites() == 0
            ? ""
            : settings.shareAtSites() == 1 ? " from the sites" : " partly from the sites",
        settings.mix().describe(),
        switch (settings.tokens()) {
          case USER -> "per-user";
          case POOLED -> "pooled";
          case NONE -> "no";
        });
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
