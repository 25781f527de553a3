package tidemark.bench.report;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import tidemark.bench.model.Verdict;

/** A run's figures as text, with the headline ones last. */
public final class Report {
  private static final double GIB = 1 << 30;

  private final Result result;
  private final Window timed;
  private final StringBuilder text = new StringBuilder();

  private Report(Result result) {
    this.result = result;
    this.timed = result.timed();
  }

  public static String of(Result result, List<Target> targets) {
    var report = new Report(result);
    report.line(
        "%n%s; %s; %d s timed after %d s of warm-up",
        result.data(), result.settings(), report.timed.length(), result.warmUpSeconds());
    report.detail();
    report.processes();
    report.problems();
    report.line("");
    targets.forEach(target -> report.line("%s", target));
    report.headline();
    return report.text.toString();
  }

  /** The outcome of a search, whose timed part ran at the rate that it found. */
  public static String highestRate(Result result, Window atHalfRate) {
    Operations half = atHalfRate.reads();
    return String.format(
        Locale.ROOT,
        "highest rate with a p99 under 5 ms: %d reads/s a site; at half of it, p99.9 is %.2f ms and"
            + " %.3f%% take over 5 ms%n",
        result.timed().reads().count() / result.timed().length() / result.userSites().size(),
        half.millis(99.9),
        half.percentSlow());
  }

  /** One second of a run in progress. */
  public static String progress(Window second, List<String> sites, Verdict verdict) {
    var text = new StringBuilder();
    for (String site : sites) {
      Operations reads = second.reads(site);
      text.append(
          String.format(
              Locale.ROOT,
              "%s %6d/s p99 %6.1f ms home %5.2f%% | ",
              site,
              reads.count(),
              reads.millis(99),
              reads.percentFromHome()));
    }
    return text
        + String.format(
            Locale.ROOT,
            "writes %d/s db reads %.0f/s errors %d right %d wrong %d",
            second.select(series -> series.role() == Series.Role.WRITE).count(),
            second.databaseReads(),
            second.select(Series::failed).count(),
            verdict.right(),
            verdict.wrong());
  }

  private void detail() {
    line(
        "%n%-30s %9s %9s %9s %9s %8s %8s",
        "latency in ms", "per s", "p50", "p99", "p99.9", ">5 ms %", "home %");
    for (String site : timed.select(_ -> true).countBy(Series::site).keySet()) {
      Operations reads = timed.reads(site);
      reads
          .countBy(Series::kind)
          .keySet()
          .forEach(kind -> row(site + " read " + kind, reads.kind(kind)));
      row(
          site + " read after own write",
          reads.where(series -> series.role() == Series.Role.READ_BACK));
      Operations writes = timed.writes(site);
      writes
          .countBy(Series::kind)
          .keySet()
          .forEach(kind -> row(site + " write " + kind, writes.kind(kind)));
    }
    row("generator's own lateness", timed.select(series -> series.role() == Series.Role.LATENESS));
  }

  private void row(String name, Operations operations) {
    if (operations.count() > 0) {
      line(
          "%-30s %9.1f %9.2f %9.2f %9.2f %8.3f %8.3f",
          name,
          (double) (operations.count() - operations.errors()) / timed.length(),
          operations.millis(50),
          operations.millis(99),
          operations.millis(99.9),
          operations.percentSlow(),
          operations.percentFromHome());
    }
  }

  private void processes() {
    Function<Measure, String> group = measure -> measure.database() ? "database" : measure.site();
    Map<String, Double> cpuSeconds =
        timed
            .measures(Measure.Name.CPU_SECONDS)
            .collect(
                Collectors.groupingBy(
                    group, TreeMap::new, Collectors.summingDouble(Measure::value)));
    line(
        "%n%-12s %11s %7s %14s %17s",
        "processes", "CPU seconds", "cores", "resident GiB", "reads per CPU s");
    cpuSeconds.forEach(
        (name, seconds) ->
            line(
                "%-12s %11.1f %7.2f %14.2f %17.0f",
                name,
                seconds,
                seconds / timed.length(),
                timed.peak(
                        second ->
                            second
                                .measures(Measure.Name.RESIDENT_BYTES)
                                .filter(measure -> group.apply(measure).equals(name))
                                .mapToDouble(Measure::value)
                                .sum())
                    / GIB,
                (name.equals(Measure.GENERATORS) ? timed.reads() : timed.reads(name))
                        .where(series -> !series.failed())
                        .count()
                    / seconds));
  }

  private void problems() {
    result.errorExamples().forEach((code, message) -> line("first %s: %s", code, message));
    result.verdict().examples().forEach(example -> line("%nWRONG ANSWER: %s", example));
  }

  private void headline() {
    line(
        "%n%-8s %8s %7s %7s %7s %8s %6s %6s %7s %10s %8s",
        "site",
        "reads/s",
        "p50 ms",
        "p99",
        "p99.9",
        ">5 ms %",
        "node %",
        "site %",
        "home %",
        "local p99",
        "warm s");
    for (String site : result.userSites()) {
      Operations reads = timed.reads(site);
      line(
          "%-8s %8d %7.2f %7.2f %7.2f %8.3f %6.1f %6.1f %7.3f %10.2f %8.0f",
          site,
          (reads.count() - reads.errors()) / timed.length(),
          reads.millis(50),
          reads.millis(99),
          reads.millis(99.9),
          reads.percentSlow(),
          reads.percentFrom("node"),
          reads.percentFrom("site"),
          reads.percentFromHome(),
          reads.local().millis(99),
          new Window(result.seconds())
              .secondsUntil(second -> second.reads(site).percentLocal() >= 99));
    }
    Map<String, Long> errors =
        timed
            .select(Series::failed)
            .countBy(
                series ->
                    series.site() + (series.read() ? " read " : " write ") + series.outcome());
    line(
        "errors: %s; %d in the warm-up",
        errors.isEmpty() ? "none" : errors,
        new Window(result.seconds())
            .part(0, result.warmUpSeconds())
            .select(Series::failed)
            .count());
    Verdict verdict = result.verdict();
    if (verdict.equals(Verdict.NOTHING)) {
      line("answers: none checked");
      return;
    }
    line(
        "answers: %d right, %d wrong, %d in doubt, %d not checked",
        verdict.right(), verdict.wrong(), verdict.inDoubt(), verdict.skipped());
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void line(String format, Object... values) {
    text.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
