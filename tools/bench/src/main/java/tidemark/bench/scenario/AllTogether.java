package tidemark.bench.scenario;

import java.util.List;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.pg.Reply;
import tidemark.bench.report.Operations;
import tidemark.bench.report.Result;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;
import tidemark.bench.workload.Workload;

/**
 * Bulk updates and the hot query throughout, a minute's lagging partition, and a node killed in its
 * middle.
 */
record AllTogether(String site, int bulkRows) implements Scenario {
  private BulkUpdate bulk() {
    return new BulkUpdate(site, bulkRows, /* updates= */ true);
  }

  @Override
  public int seconds() {
    return bulk().seconds();
  }

  @Override
  public void validate(Workload workload) {
    bulk().validate(workload);
  }

  @Override
  public void act(int second, Stage stage) {
    bulk().act(second, stage);
    new HotQuery().act(second, stage);
    int sinceFirstRound = second - bulk().firstRound();
    new LaggingPartition(site).act(sinceFirstRound, stage);
    new NodeKilled(site).act(sinceFirstRound - 30, stage);
  }

  @Override
  public List<Target> targets(Result result) {
    Window during = result.timed().part(bulk().firstRound(), seconds());
    Operations reads = during.reads(site);
    return List.of(
        Target.note("local share, %", reads.percentLocal()),
        Target.note("reads over 5 ms, %", reads.percentSlow()),
        Target.none(
            "failed reads, apart from those through the killed node",
            during.reads().errors() - reads.outcome(Reply.Failed.LOST).count()),
        new Target(
            "p99 of other commits at home, ms",
            during.writes(Cluster.HOME).where(series -> !series.kind().equals("bulk")).millis(99),
            50),
        new Target(
            "database reads in the busiest second",
            during.peak(Window::databaseReads),
            HOME_BUDGET));
  }
}
