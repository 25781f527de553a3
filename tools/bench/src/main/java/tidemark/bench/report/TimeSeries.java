package tidemark.bench.report;

import java.util.Locale;
import java.util.Set;

/** A run as CSV: a line for each second and site. Second 0 is the first timed one. */
public final class TimeSeries {
  private TimeSeries() {}

  public static String csv(Result result) {
    var csv =
        new StringBuilder(
            "second,site,reads,p50_ms,p99_ms,p999_ms,percent_slow,percent_local,errors,writes,write_p99_ms,watermark_lag_ms,db_reads\n");
    var whole = new Window(result.seconds());
    Set<String> sites = whole.select(_ -> true).countBy(Series::site).keySet();
    for (int index = 0; index < whole.length(); index++) {
      Window second = whole.second(index);
      for (String site : sites) {
        Operations reads = second.reads(site);
        Operations writes = second.writes(site);
        csv.append(
            String.format(
                Locale.ROOT,
                "%d,%s,%d,%.3f,%.3f,%.3f,%.3f,%.3f,%d,%d,%.3f,%.1f,%.0f\n",
                index - result.warmUpSeconds(),
                site,
                reads.count(),
                reads.millis(50),
                reads.millis(99),
                reads.millis(99.9),
                reads.percentSlow(),
                reads.percentLocal(),
                reads.errors() + writes.errors(),
                writes.count(),
                writes.millis(99),
                second.worstWatermarkLagMillis(site::equals),
                second.databaseReads()));
      }
    }
    return csv.toString();
  }
}
