package tidemark.bench.report;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.model.Verdict;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A run's main figures, for scripts.
 *
 * @param atHalfRate the seconds that follow a search for the highest rate
 */
public record Summary(Figures timed, @Nullable Figures atHalfRate, Verdict answers) {

  /**
   * Those of one stretch of the run.
   *
   * @param latenessP99Ms how late the generator itself was, which is part of every latency
   */
  public record Figures(
      Map<String, Site> sites,
      double writesPerSecond,
      double homeWriteP99Ms,
      double latenessP99Ms,
      long errors) {

    public static Figures of(Window window, List<String> userSites) {
      Map<String, Site> sites = new LinkedHashMap<>();
      userSites.forEach(site -> sites.put(site, Site.of(window, site)));
      return new Figures(
          sites,
          succeeded(window.select(series -> series.role() == Series.Role.WRITE)) / window.length(),
          window.writes(Cluster.HOME).millis(99),
          window.select(series -> series.role() == Series.Role.LATENESS).millis(99),
          window.select(Series::failed).count());
    }
  }

  public record Site(
      double readsPerSecond,
      double p50Ms,
      double p99Ms,
      double p999Ms,
      double maxMs,
      double percentSlow,
      double percentHome,
      double readAfterWriteP99Ms,
      double writeP50Ms,
      double cores,
      double residentBytes) {

    static Site of(Window window, String site) {
      Operations reads = window.reads(site);
      Predicate<Measure> inSite = measure -> !measure.database() && measure.site().equals(site);
      return new Site(
          succeeded(reads) / window.length(),
          reads.millis(50),
          reads.millis(99),
          reads.millis(99.9),
          reads.millis(100),
          reads.percentSlow(),
          reads.percentFromHome(),
          reads.where(series -> series.role() == Series.Role.READ_BACK).millis(99),
          window.writes(site).millis(50),
          sum(window, Measure.Name.CPU_SECONDS, inSite) / window.length(),
          window.peak(second -> sum(second, Measure.Name.RESIDENT_BYTES, inSite)));
    }
  }

  public static Summary of(Result result, @Nullable Window atHalfRate) {
    return new Summary(
        Figures.of(result.timed(), result.userSites()),
        atHalfRate == null ? null : Figures.of(atHalfRate, result.userSites()),
        result.verdict());
  }

  public void write(Path file) throws IOException {
    JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(SerializationFeature.INDENT_OUTPUT)
        .build()
        .writeValue(file, this);
  }

  private static double succeeded(Operations operations) {
    return operations.count() - operations.errors();
  }

  private static double sum(Window window, Measure.Name name, Predicate<Measure> which) {
    return window.measures(name).filter(which).mapToDouble(Measure::value).sum();
  }
}
