package tidemark.bench.scenario;

import java.util.List;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;

/** A far site reaches no other. Writes at home must not notice. */
record SiteCutOff(String site) implements Outage {
  @Override
  public List<String> fault() {
    return List.of("cut", site);
  }

  @Override
  public int faultSeconds() {
    return 10;
  }

  @Override
  public List<Target> targets(Window before, Window during, Window after) {
    return List.of(
        Target.note("commit p50 at home before, ms", before.writes(Cluster.HOME).millis(50)),
        Target.note(
            "commit p50 at home during the cut, ms", during.writes(Cluster.HOME).millis(50)),
        Target.note("commit p99 at home before, ms", before.writes(Cluster.HOME).millis(99)),
        Target.note(
            "commit p99 at home during the cut, ms", during.writes(Cluster.HOME).millis(99)),
        Target.none("failed writes at home", during.writes(Cluster.HOME).errors()),
        new Target(
            "seconds until the site answers half of its reads again",
            after.secondsUntil(second -> second.reads(site).percentLocal() >= 50),
            3));
  }
}
