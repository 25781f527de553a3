package tidemark.bench.report;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tidemark.bench.pg.Reply;

/** A set of finished operations. A figure of an empty set is NaN. */
public final class Operations {
  private static final long SLOW_MICROS = 5000;

  private final List<Tally> tallies;
  private @Nullable Histogram successes;

  Operations(List<Tally> tallies) {
    this.tallies = tallies;
  }

  public Operations where(Predicate<Series> which) {
    return new Operations(tallies.stream().filter(tally -> which.test(tally.series())).toList());
  }

  public Operations kind(String kind) {
    return where(series -> series.kind().equals(kind));
  }

  public Operations outcome(String outcome) {
    return where(series -> series.outcome().equals(outcome));
  }

  public Operations local() {
    return where(series -> series.outcome().equals("node") || series.outcome().equals("site"));
  }

  public long count() {
    return tallies.stream().mapToLong(Tally::count).sum();
  }

  public long errors() {
    return where(Series::failed).count();
  }

  public SortedMap<String, Long> countBy(Function<Series, String> key) {
    return tallies.stream()
        .collect(
            Collectors.groupingBy(
                tally -> key.apply(tally.series()),
                TreeMap::new,
                Collectors.summingLong(Tally::count)));
  }

  /** A latency percentile of those that succeeded. */
  public double millis(double percentile) {
    return successes().getTotalCount() == 0
        ? Double.NaN
        : successes().getValueAtPercentile(percentile) / 1e3;
  }

  /** A latency percentile of all of them, whether they succeeded or not. */
  public double millisWithFailures(double percentile) {
    return count() == 0 ? Double.NaN : merge(_ -> true).getValueAtPercentile(percentile) / 1e3;
  }

  /** Those that took over 5 ms or failed. */
  public double percentSlow() {
    return 100 - 100.0 * successes().getCountBetweenValues(0, SLOW_MICROS) / count();
  }

  public double percentFrom(String source) {
    return 100.0 * outcome(source).count() / count();
  }

  public double percentFromHome() {
    return percentFrom("home") + percentFrom(Reply.PASSED_THROUGH);
  }

  public double percentLocal() {
    return 100.0 * local().count() / count();
  }

  private Histogram successes() {
    if (successes == null) {
      successes = merge(series -> !series.failed());
    }
    return successes;
  }

  private Histogram merge(Predicate<Series> which) {
    Histogram sum = Tally.newHistogram();
    tallies.stream()
        .filter(tally -> which.test(tally.series()))
        .forEach(tally -> sum.add(tally.decode()));
    return sum;
  }
}
