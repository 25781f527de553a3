package tidemark.bench.scenario;

import java.util.ArrayList;
import java.util.List;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.report.Operations;
import tidemark.bench.report.Result;
import tidemark.bench.report.Series;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;

/** The workload alone. */
record Steady() implements Scenario {
  @Override
  public int seconds() {
    return 60;
  }

  @Override
  public void act(int second, Stage stage) {}

  @Override
  public List<Target> targets(Result result) {
    Window timed = result.timed();
    List<Target> targets = new ArrayList<>();
    for (String site : result.userSites()) {
      Operations reads = timed.reads(site);
      targets.add(new Target(site + ": p99 of all reads, ms", reads.millis(99), 5));
      targets.add(
          new Target(
              site + ": p99 of a read after its own write, ms",
              reads.where(series -> series.role() == Series.Role.READ_BACK).millis(99),
              10));
      targets.add(Target.note(site + ": p50 of its writes, ms", timed.writes(site).millis(50)));
    }
    targets.add(Target.note("p99 of writes at home, ms", timed.writes(Cluster.HOME).millis(99)));
    targets.add(new Target("database reads per 1,000 reads", timed.databaseReadsPerThousand(), 5));
    return targets;
  }
}
