package tidemark.bench.scenario;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.model.Read;
import tidemark.bench.report.Measure;
import tidemark.bench.report.Operations;
import tidemark.bench.report.Result;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;
import tidemark.bench.workload.Fernway;
import tidemark.bench.workload.Workload;

/**
 * One search is read 20,000 times a second, spread over all sites and home. It starts cold
 * everywhere at once, is invalidated once, and then 100 times a second.
 */
record HotQuery() implements Scenario {
  private static final String KIND = "hot";
  private static final double READS_PER_SECOND = 20_000;
  private static final int INVALIDATIONS_PER_SECOND = 100;
  private static final int ONCE = CALM_SECONDS + 10;
  private static final int OFTEN = ONCE + 10;
  private static final int END = OFTEN + 30;
  private static final int CITY = 1;
  // So far ahead that the ordinary traffic hardly reads or writes it.
  private static final int NIGHT = 340;

  @Override
  public int seconds() {
    return END;
  }

  @Override
  public void validate(Workload workload) {
    if (!(workload instanceof Fernway)) {
      throw new IllegalArgumentException("the hot query needs the fernway workload");
    }
  }

  @Override
  public void act(int second, Stage stage) {
    Fernway fernway = stage.fernway();
    int hotel = fernway.hotelInCity(CITY);
    switch (second) {
      case CALM_SECONDS -> {
        Read search = fernway.search(CITY, NIGHT, 3).withKind(KIND);
        List<String> sites = stage.cluster().sites();
        sites.forEach(
            site ->
                stage
                    .generator()
                    .addReads(site, READS_PER_SECOND / sites.size(), Long.MAX_VALUE, () -> search));
      }
      case ONCE -> stage.generator().write(fernway.setPrice(hotel, NIGHT, 1));
      case OFTEN -> {
        var price = new AtomicInteger(1);
        stage
            .generator()
            .addWrites(
                INVALIDATIONS_PER_SECOND,
                Long.MAX_VALUE,
                () -> fernway.setPrice(hotel, NIGHT, price.incrementAndGet()));
      }
      default -> {}
    }
  }

  @Override
  public List<Target> targets(Result result) {
    Window timed = result.timed();
    Window often = timed.part(OFTEN, END);
    double usualDatabaseReads = timed.part(0, CALM_SECONDS).databaseReads() / CALM_SECONDS;
    Operations onceWarm = timed.part(CALM_SECONDS + 5, END).reads().kind(KIND);
    return List.of(
        Target.note("database reads a second before", usualDatabaseReads),
        Target.note(
            "extra database reads in the first 2 s, cold everywhere",
            timed.part(CALM_SECONDS, CALM_SECONDS + 2).databaseReads() - 2 * usualDatabaseReads),
        Target.note(
            "extra database reads in the 2 s after one invalidation",
            timed.part(ONCE, ONCE + 2).databaseReads() - 2 * usualDatabaseReads),
        new Target(
            "extra database reads per invalidation at 100 a second",
            (often.databaseReads() / often.length() - usualDatabaseReads)
                / INVALIDATIONS_PER_SECOND,
            1),
        Target.none(
            "hot reads at far sites that waited for home, once warm",
            onceWarm.where(series -> !series.site().equals(Cluster.HOME)).outcome("home").count()),
        new Target("p99 of hot reads once warm, ms", onceWarm.millis(99), 5),
        Target.none("failed reads", timed.reads().errors()),
        new Target(
            "busiest far node's CPU over the median's",
            busiestOverMedian(often, result.userSites()),
            2));
  }

  private static double busiestOverMedian(Window window, List<String> sites) {
    double[] cpuSeconds =
        window
            .measures(Measure.Name.CPU_SECONDS)
            .filter(measure -> sites.contains(measure.site()))
            .collect(Collectors.groupingBy(Measure::node, Collectors.summingDouble(Measure::value)))
            .values()
            .stream()
            .mapToDouble(Double::doubleValue)
            .sorted()
            .toArray();
    return cpuSeconds.length == 0
        ? Double.NaN
        : cpuSeconds[cpuSeconds.length - 1] / cpuSeconds[cpuSeconds.length / 2];
  }
}
