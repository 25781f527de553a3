package tidemark.bench.scenario;

import java.util.List;
import tidemark.bench.report.Result;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;

/** A fault that begins after the calm, lasts a while and is healed. */
interface Outage extends Scenario {
  int RECOVERY_SECONDS = 15;
  String PARTITION = "17";

  /** The arguments of {@code tidemark fault}. */
  List<String> fault();

  default int faultSeconds() {
    return 60;
  }

  List<Target> targets(Window before, Window during, Window after);

  @Override
  default int seconds() {
    return CALM_SECONDS + faultSeconds() + RECOVERY_SECONDS;
  }

  @Override
  default void act(int second, Stage stage) {
    if (second == CALM_SECONDS) {
      stage.faults().accept(fault());
    } else if (second == CALM_SECONDS + faultSeconds()) {
      stage.fault("heal");
    }
  }

  @Override
  default List<Target> targets(Result result) {
    Window timed = result.timed();
    int healed = CALM_SECONDS + faultSeconds();
    return targets(
        timed.part(0, CALM_SECONDS),
        timed.part(CALM_SECONDS, healed),
        timed.part(healed, seconds()));
  }

  /** Seconds until the site's local share is within a point of what it was. */
  static double secondsToRecover(Window before, Window after, String site) {
    double usual = before.reads(site).percentLocal();
    return after.secondsUntil(second -> second.reads(site).percentLocal() >= usual - 1);
  }
}
