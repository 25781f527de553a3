package tidemark.bench.scenario;

import java.util.List;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.report.Measure;
import tidemark.bench.report.Operations;
import tidemark.bench.report.Series;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;

/** The whole log stops reaching a site, while its requests still reach home. */
record StalledLog(String site) implements Outage {
  @Override
  public List<String> fault() {
    return List.of("stall", site);
  }

  @Override
  public List<Target> targets(Window before, Window during, Window after) {
    Operations refused = during.reads(site).where(Series::failed);
    return List.of(
        new Target(
            "reads forwarded to home, a second",
            during.measures(Measure.Name.FORWARDED_READS).mapToDouble(Measure::value).sum()
                / during.length(),
            HOME_BUDGET),
        Target.note(
            "reads that those answered, a second",
            (double) during.reads(site).outcome("home").count() / during.length()),
        Target.note("database reads a second", during.databaseReads() / during.length()),
        Target.note("database reads in the busiest second", during.peak(Window::databaseReads)),
        Target.note("reads refused, %", 100.0 * refused.count() / during.reads(site).count()),
        Target.note("p99 time to a refusal, ms", refused.millisWithFailures(99)),
        Target.note("p99 of reads answered, ms", during.reads(site).millis(99)),
        new Target(
            "commit p99 at home, ms (at most double)",
            during.writes(Cluster.HOME).millis(99),
            2 * before.writes(Cluster.HOME).millis(99)),
        Target.note(
            "seconds to recover after healing", Outage.secondsToRecover(before, after, site)));
  }
}
