package tidemark.bench.report;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A run of consecutive seconds, and the figures that can be drawn from it. */
public record Window(List<Second> seconds) {
  public int length() {
    return seconds.size();
  }

  /** From second {@code from} up to {@code until}, as far as they exist. */
  public Window part(int from, int until) {
    return new Window(seconds.subList(Math.min(from, length()), Math.min(until, length())));
  }

  public Window second(int index) {
    return part(index, index + 1);
  }

  public Operations select(Predicate<Series> which) {
    return new Operations(
        seconds.stream()
            .flatMap(second -> second.tallies().stream())
            .filter(tally -> which.test(tally.series()))
            .toList());
  }

  public Operations reads() {
    return select(Series::read);
  }

  public Operations reads(String site) {
    return reads().where(series -> series.site().equals(site));
  }

  public Operations writes(String site) {
    return select(series -> series.role() == Series.Role.WRITE && series.site().equals(site));
  }

  public Stream<Measure> measures(Measure.Name name) {
    return seconds.stream()
        .flatMap(second -> second.measures().stream())
        .filter(measure -> measure.name() == name);
  }

  /** NaN if the database's metrics were out of reach. */
  public double databaseReads() {
    return measures(Measure.Name.DATABASE_READS)
        .mapToDouble(Measure::value)
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }

  public double databaseReadsPerThousand() {
    return 1000 * databaseReads() / reads().count();
  }

  public double worstWatermarkLagMillis(Predicate<String> sites) {
    return 1000
        * measures(Measure.Name.WATERMARK_LAG_SECONDS)
            .filter(measure -> sites.test(measure.site()))
            .mapToDouble(Measure::value)
            .max()
            .orElse(Double.NaN);
  }

  /** The highest value that the figure takes in any one second. */
  public double peak(ToDoubleFunction<Window> figure) {
    return IntStream.range(0, length())
        .mapToDouble(i -> figure.applyAsDouble(second(i)))
        .filter(Double::isFinite)
        .max()
        .orElse(Double.NaN);
  }

  /**
   * How many seconds pass before {@code good} holds for three running; infinite if it never does.
   */
  public double secondsUntil(Predicate<Window> good) {
    int streak = 0;
    for (int i = 0; i < length(); i++) {
      streak = good.test(second(i)) ? streak + 1 : 0;
      if (streak == 3) {
        return i - 2;
      }
    }
    return Double.POSITIVE_INFINITY;
  }
}
