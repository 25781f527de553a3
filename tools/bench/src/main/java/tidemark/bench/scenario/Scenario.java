package tidemark.bench.scenario;

import java.util.List;
import tidemark.bench.report.Result;
import tidemark.bench.report.ScenarioChoice;
import tidemark.bench.report.Target;
import tidemark.bench.workload.Workload;

/**
 * Trouble that is added to the traffic of a run's timed part, and the targets that apply meanwhile.
 */
public interface Scenario {
  /** Every scenario starts with this much undisturbed traffic, to compare with. */
  int CALM_SECONDS = 15;

  /** The most reads a second that a site in trouble should cost home. */
  double HOME_BUDGET = 30_000;

  int seconds();

  /** Throws if the workload is not one that this scenario can be played on. */
  default void validate(Workload workload) {}

  /** Called at the start of each timed second. */
  void act(int second, Stage stage);

  List<Target> targets(Result result);

  static Scenario of(ScenarioChoice choice) {
    String site = choice.site();
    return switch (choice.name()) {
      case "steady" -> new Steady();
      case "slow" -> new SlowPartition(site);
      case "lag" -> new LaggingPartition(site);
      case "stall" -> new StalledLog(site);
      case "cut" -> new SiteCutOff(site);
      case "bulk" -> new BulkUpdate(site, choice.bulkRows(), /* updates= */ true);
      case "bulk-reads" -> new BulkUpdate(site, choice.bulkRows(), /* updates= */ false);
      case "hot" -> new HotQuery();
      case "kill" -> new NodeKilled(site);
      case "restart" -> new SiteRestarted(site);
      case "rolling" -> new RollingRestart(site);
      case "migrate" -> ServerEvents.migrations(choice.scale());
      case "rewrite" -> ServerEvents.rewrite();
      case "lost-slot" -> ServerEvents.lostSlot();
      case "update" -> ServerEvents.update(choice.bulkRows());
      case "all" -> new AllTogether(site, choice.bulkRows());
      default -> throw new IllegalArgumentException("no scenario is named " + choice.name());
    };
  }
}
