package tidemark.bench.scenario;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.load.Generator;
import tidemark.bench.model.Read;
import tidemark.bench.report.Operations;
import tidemark.bench.report.Result;
import tidemark.bench.report.Target;
import tidemark.bench.report.Window;
import tidemark.bench.workload.Fernway;
import tidemark.bench.workload.Workload;

/**
 * A site first caches one result for each of many rows. Then one UPDATE changes all of those rows,
 * every 10 s for two minutes, while the results go on being read and small writes hit the same
 * rows.
 *
 * @param updates false gives the same reads with no update, to compare with where memory is short
 */
record BulkUpdate(String site, int rows, boolean updates) implements Scenario {
  private static final String AFFECTED = "affected";
  private static final String CACHING = "caching";
  private static final int CACHING_PER_SECOND = 20_000;
  private static final int AFFECTED_PER_SECOND = 2000;
  private static final int PERIOD_SECONDS = 10;
  private static final int ROUNDS = 12;
  private static final int RECOVERY_SECONDS = 5;

  @Override
  public int seconds() {
    return firstRound() + ROUNDS * PERIOD_SECONDS;
  }

  int firstRound() {
    return CALM_SECONDS + rows / CACHING_PER_SECOND + 5;
  }

  private int hotels() {
    return rows / Fernway.BULK_NIGHTS;
  }

  @Override
  public void validate(Workload workload) {
    if (!(workload instanceof Fernway fernway) || hotels() < 1 || hotels() > fernway.hotels()) {
      throw new IllegalArgumentException(
          "the bulk update needs the fernway workload, with a hotel for every "
              + Fernway.BULK_NIGHTS
              + " of --bulk-rows");
    }
  }

  @Override
  public void act(int second, Stage stage) {
    Fernway fernway = stage.fernway();
    Generator generator = stage.generator();
    if (second == 0) {
      generator.classifyReads(
          read -> fernway.dependsOnPrices(read, hotels()) ? read.withKind(AFFECTED) : read);
    }
    if (second == CALM_SECONDS) {
      generator.addNumberedReads(
          site, CACHING_PER_SECOND, rows, index -> result(fernway, (int) index).withKind(CACHING));
    }
    if (second == firstRound()) {
      generator.addReads(
          site,
          AFFECTED_PER_SECOND,
          Long.MAX_VALUE,
          () -> result(fernway, ThreadLocalRandom.current().nextInt(rows)).withKind(AFFECTED));
    }
    if (updates && second >= firstRound() && (second - firstRound()) % PERIOD_SECONDS == 0) {
      generator.write(fernway.raisePrices(hotels(), Fernway.BULK_NIGHTS));
    }
  }

  private Read result(Fernway fernway, int index) {
    return fernway.availability(1 + index % hotels(), index / hotels() % Fernway.BULK_NIGHTS, 1);
  }

  @Override
  public List<Target> targets(Result result) {
    Window before = result.timed().part(0, CALM_SECONDS);
    Window during = result.timed().part(firstRound(), seconds());
    Operations updates = during.writes(Cluster.HOME).kind("bulk");
    Operations affected = during.reads(site).kind(AFFECTED);
    return List.of(
        Target.note("bulk updates committed", updates.count() - updates.errors()),
        Target.note("slowest bulk update, ms", updates.millis(100)),
        new Target(
            "rise in the worst watermark lag, sampled each second, ms",
            result.userSites().stream()
                .mapToDouble(
                    each ->
                        during.worstWatermarkLagMillis(each::equals)
                            - before.worstWatermarkLagMillis(each::equals))
                .max()
                .orElseThrow(),
            250),
        new Target(
            "p99 of unrelated reads, ms",
            during.reads().where(series -> !series.kind().equals(AFFECTED)).millis(99),
            5),
        new Target(
            "slowest read in the first round, ms",
            during.part(0, PERIOD_SECONDS).reads(site).local().millis(100),
            20),
        Target.note("p99 of affected reads, ms", affected.millis(99)),
        Target.note("local share of affected reads, %", affected.percentLocal()),
        Target.note("p99 of reads answered in the site, ms", during.reads(site).local().millis(99)),
        Target.note(
            "the same in the worst second, ms",
            during.peak(second -> second.reads(site).local().millis(99))),
        Target.note(
            "local share from 5 s into each round, %",
            lateInRounds(during).reads(site).percentLocal()),
        new Target(
            "p99 of other commits at home, ms",
            during.writes(Cluster.HOME).where(series -> !series.kind().equals("bulk")).millis(99),
            50),
        Target.none("failed reads", during.reads().errors()),
        new Target(
            "longest time in a round with the local share down, s",
            longestDip(before, during),
            RECOVERY_SECONDS));
  }

  private static Window lateInRounds(Window during) {
    return new Window(
        IntStream.range(0, during.length())
            .filter(second -> second % PERIOD_SECONDS >= RECOVERY_SECONDS)
            .mapToObj(during.seconds()::get)
            .toList());
  }

  private double longestDip(Window before, Window during) {
    double usual = before.reads(site).percentLocal();
    return IntStream.range(0, during.length())
        .filter(second -> during.second(second).reads(site).percentLocal() < usual - 1)
        .boxed()
        .collect(Collectors.groupingBy(second -> second / PERIOD_SECONDS, Collectors.counting()))
        .values()
        .stream()
        .mapToDouble(Long::doubleValue)
        .max()
        .orElse(0);
  }
}
