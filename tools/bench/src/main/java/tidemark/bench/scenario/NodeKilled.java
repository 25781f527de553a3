package tidemark.bench.scenario;

import java.util.List;
import tidemark.bench.pg.Reply;
import tidemark.bench.report.Result;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;

/** The last node of a site is killed, and stays dead. */
record NodeKilled(String site) implements Scenario {
  @Override
  public int seconds() {
    return CALM_SECONDS + 30;
  }

  @Override
  public void act(int second, Stage stage) {
    if (second == CALM_SECONDS) {
      stage.fault("kill", stage.cluster().entrances(site).getLast().name());
    }
  }

  @Override
  public List<Target> targets(Result result) {
    Window after = result.timed().part(CALM_SECONDS, seconds());
    long lost = after.reads(site).outcome(Reply.Failed.LOST).count();
    return List.of(
        Target.note("p99 before, ms", result.timed().part(0, CALM_SECONDS).reads(site).millis(99)),
        Target.note("reads in flight through the killed node", lost),
        Target.none("other failed reads", after.reads().errors() - lost),
        Target.note(
            "most reads sent home in one second, %",
            after.peak(second -> second.reads(site).percentFrom("home"))),
        new Target(
            "seconds until p99 is back under 5 ms",
            after.secondsUntil(second -> second.reads(site).millis(99) <= 5),
            10));
  }
}
