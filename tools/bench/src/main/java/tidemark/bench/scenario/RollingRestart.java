package tidemark.bench.scenario;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.bench.cluster.Node;
import tidemark.bench.report.Measure;
import tidemark.bench.report.Operations;
import tidemark.bench.report.Result;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;

/**
 * A site's caches are restarted in turn, as behind a load balancer: each loses its clients, is
 * stopped and started, and gets clients again once {@code /readyz} passes.
 */
final class RollingRestart implements Scenario {
  /** A node serves for this long before the next one leaves. */
  private static final int PAUSE_SECONDS = 2;

  private enum Step {
    WITHDRAW,
    STOP,
    START,
    RESTORE
  }

  private final String site;
  private Step next = Step.WITHDRAW;
  private int dueSecond = CALM_SECONDS;
  private int restarted;

  RollingRestart(String site) {
    this.site = site;
  }

  @Override
  public int seconds() {
    return CALM_SECONDS + 75;
  }

  @Override
  public void act(int second, Stage stage) {
    List<Node> nodes = stage.cluster().entrances(site);
    if (second < dueSecond || restarted == nodes.size()) {
      return;
    }
    Node node = nodes.get(restarted);
    switch (next) {
      case WITHDRAW -> {
        stage.generator().setWithdrawn(node.name(), true);
        next = Step.STOP;
      }
      case STOP -> {
        stage.fault("stop", node.name());
        next = Step.START;
      }
      case START -> {
        if (hasEnded(node)) {
          stage.fault("start", node.name());
          next = Step.RESTORE;
        }
      }
      case RESTORE -> {
        if (node.passes("/readyz")) {
          stage.generator().setWithdrawn(node.name(), false);
          dueSecond = second + PAUSE_SECONDS;
          restarted++;
          next = Step.WITHDRAW;
        }
      }
    }
  }

  private static boolean hasEnded(Node node) {
    return node.pid() == 0 ? !node.passes("/healthz") : ProcessHandle.of(node.pid()).isEmpty();
  }

  @Override
  public List<Target> targets(Result result) {
    Window during = result.timed().part(CALM_SECONDS, seconds());
    Operations reads = during.reads(site);
    return List.of(
        Target.note("nodes that were down in some second", nodesSeenDown(during)),
        Target.none("failed reads", reads.errors()),
        Target.note("p99 before, ms", result.timed().part(0, CALM_SECONDS).reads(site).millis(99)),
        new Target("p99 from the first stop on, ms", reads.millis(99), 5),
        new Target(
            "p99 in the worst second, ms", during.peak(one -> one.reads(site).millis(99)), 5),
        Target.note(
            "seconds in which it was over 5 ms",
            IntStream.range(0, during.length())
                .filter(second -> during.second(second).reads(site).millis(99) > 5)
                .count()),
        Target.note("reads that went home, %", reads.percentFrom("home")));
  }

  private long nodesSeenDown(Window window) {
    return window
        .measures(Measure.Name.WATERMARK_LAG_SECONDS)
        .filter(measure -> measure.site().equals(site))
        .collect(Collectors.groupingBy(Measure::node, Collectors.counting()))
        .values()
        .stream()
        .filter(samples -> samples < window.length() - 1)
        .count();
  }
}
