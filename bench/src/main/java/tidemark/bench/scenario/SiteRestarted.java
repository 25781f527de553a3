package tidemark.bench.scenario;

import java.util.List;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.report.Result;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;

/** Every cache of a site is killed, and all start again empty under full traffic. */
record SiteRestarted(String site) implements Scenario {
  @Override
  public int seconds() {
    return CALM_SECONDS + 75;
  }

  @Override
  public void act(int second, Stage stage) {
    if (second == CALM_SECONDS || second == CALM_SECONDS + 3) {
      stage
          .cluster()
          .entrances(site)
          .forEach(node -> stage.fault(second == CALM_SECONDS ? "kill" : "start", node.name()));
    }
  }

  @Override
  public List<Target> targets(Result result) {
    Window before = result.timed().part(0, CALM_SECONDS);
    Window after = result.timed().part(CALM_SECONDS + 3, seconds());
    return List.of(
        new Target(
            "extra database reads in the busiest second",
            after.peak(Window::databaseReads) - before.databaseReads() / CALM_SECONDS,
            HOME_BUDGET),
        Target.note("commit p99 at home before, ms", before.writes(Cluster.HOME).millis(99)),
        Target.note("commit p99 at home after, ms", after.writes(Cluster.HOME).millis(99)),
        Target.none(
            "failed reads at other sites", after.reads().errors() - after.reads(site).errors()),
        Target.note(
            "seconds from the start until the local share is back",
            Outage.secondsToRecover(before, after, site)));
  }
}
