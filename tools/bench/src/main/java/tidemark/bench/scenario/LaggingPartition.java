package tidemark.bench.scenario;

import java.util.List;
import java.util.function.Predicate;
import tidemark.bench.report.Series;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;

/** One partition's records reach a site by no path. */
record LaggingPartition(String site) implements Outage {
  @Override
  public List<String> fault() {
    return List.of("lag", site, PARTITION);
  }

  @Override
  public List<Target> targets(Window before, Window during, Window after) {
    double extraDatabaseReads =
        during.databaseReads() - before.databaseReads() * during.length() / before.length();
    Predicate<Series> elsewhere = series -> !series.site().equals(site);
    return List.of(
        Target.note("local share before, %", before.reads(site).percentLocal()),
        new Target(
            "fall in the local share, points",
            before.reads(site).percentLocal() - during.reads(site).percentLocal(),
            3),
        Target.note("p99 during the lag, ms", during.reads(site).millis(99)),
        Target.note(
            "p99 of reads answered in the site before, ms", before.reads(site).local().millis(99)),
        Target.note("the same during the lag, ms", during.reads(site).local().millis(99)),
        new Target(
            "extra database reads per 1,000 of the site's reads",
            1000 * extraDatabaseReads / during.reads(site).count(),
            20),
        Target.none("failed reads", during.reads().errors()),
        new Target(
            "other sites: rise in reads over 5 ms, points",
            during.reads().where(elsewhere).percentSlow()
                - before.reads().where(elsewhere).percentSlow(),
            0.5),
        new Target(
            "seconds to recover after healing", Outage.secondsToRecover(before, after, site), 2));
  }
}
