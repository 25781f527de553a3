package tidemark.bench.scenario;

import java.util.List;
import java.util.stream.IntStream;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.pg.Reply;
import tidemark.bench.report.Operations;
import tidemark.bench.report.Result;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;

/** Every cache of a site is killed, and all start again under full traffic. */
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
    Window serving = after.part(secondsUntilServing(after), after.length());
    Operations reads = serving.reads(site);
    return List.of(
        new Target(
            "extra database reads in the busiest second",
            after.peak(Window::databaseReads) - before.databaseReads() / CALM_SECONDS,
            HOME_BUDGET),
        Target.note("commit p99 at home before, ms", before.writes(Cluster.HOME).millis(99)),
        Target.note("commit p99 at home after, ms", after.writes(Cluster.HOME).millis(99)),
        Target.none(
            "failed reads at other sites", after.reads().errors() - after.reads(site).errors()),
        Target.note("seconds until the site answers again", secondsUntilServing(after)),
        new Target(
            "seconds from the start until 99% of reads are local",
            after.secondsUntil(second -> second.reads(site).percentLocal() >= 99), 5),
        Target.note(
            "seconds from the start until p99 is under 5 ms",
            after.secondsUntil(second -> second.reads(site).millis(99) <= 5)),
        Target.note("database reads since the start", after.databaseReads()),
        Target.note(
            "seconds from its first answer until the local share is back",
            Outage.secondsToRecover(before, serving, site)),
        Target.note(
            "p99 of its answers in the worst second, ms",
            serving.peak(second -> second.reads(site).millis(99))),
        Target.note("seconds in which that was over 1,000 ms", secondsOver(serving, 1000)),
        Target.note(
            "reads refused since", reads.errors() - reads.outcome(Reply.Failed.UNSENT).count()),
        Target.note(
            "reads that found no connection since", reads.outcome(Reply.Failed.UNSENT).count()));
  }

  /** Through the second of the first answer, which began with no node to connect to. */
  private int secondsUntilServing(Window after) {
    double firstAnswer =
        after.secondsUntil(second -> second.reads(site).count() > second.reads(site).errors());
    return (int) Math.min(firstAnswer + 1, after.length());
  }

  private long secondsOver(Window window, double millis) {
    return IntStream.range(0, window.length())
        .filter(second -> window.second(second).reads(site).millis(99) > millis)
        .count();
  }
}
