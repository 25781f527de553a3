package tidemark.bench.scenario;

import java.util.List;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;

/** One partition's usual path to a site stalls; other paths work. */
record SlowPartition(String site) implements Outage {
  @Override
  public List<String> fault() {
    return List.of("slow", site, PARTITION);
  }

  @Override
  public List<Target> targets(Window before, Window during, Window after) {
    return List.of(
        Target.note("reads over 5 ms before, %", before.reads(site).percentSlow()),
        new Target("reads over 5 ms during the minute, %", during.reads(site).percentSlow(), 1),
        Target.note(
            "fall in the local share, points",
            before.reads(site).percentLocal() - during.reads(site).percentLocal()),
        new Target(
            "rise in the worst watermark lag, sampled each second, ms",
            during.worstWatermarkLagMillis(site::equals)
                - before.worstWatermarkLagMillis(site::equals),
            500),
        Target.none("failed reads", during.reads().errors()));
  }
}
