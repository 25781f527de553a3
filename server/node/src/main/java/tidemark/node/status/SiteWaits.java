package tidemark.node.status;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import tidemark.session.queries.Figures;
import tidemark.session.queries.Waits;

/**
 * What a site's clients have waited for in about the last two minutes. Both lists have the longest
 * wait first, and each share is of the site's whole time, from 0 to 1.
 */
public record SiteWaits(
    String site,
    double waitedMs,
    double roundTrips,
    List<ByCause> causes,
    List<ByStatement> statements) {
  static final int STATEMENTS = 8;

  private static final double LEAST_SHARE = 0.001;
  private static final double LEAST_MILLIS = 1;

  /** The remedy is empty for what the site has answered. */
  public record ByCause(
      String cause, double waitedMs, double share, double roundTrips, String remedy) {}

  /**
   * A shape of statement, or the logins.
   *
   * @param isPartial whether a node may have left it out of its report
   * @param cause the one that has cost it most
   */
  public record ByStatement(
      String sql,
      double waitedMs,
      double share,
      double roundTrips,
      boolean isPartial,
      String cause,
      String whyNotLocal,
      String remedy) {}

  /** The site that has waited longest comes first. */
  static List<SiteWaits> of(Collection<Report> reports) {
    return reports.stream()
        .collect(Collectors.groupingBy(report -> report.node().site()))
        .entrySet()
        .stream()
        .map(site -> of(site.getKey(), site.getValue()))
        .filter(site -> site.waitedMs >= LEAST_MILLIS)
        .sorted(
            Comparator.comparingDouble(SiteWaits::waitedMs)
                .reversed()
                .thenComparing(SiteWaits::site))
        .toList();
  }

  private static SiteWaits of(String site, List<Report> nodes) {
    Waits all = Waits.sumOf(nodes.stream().map(Report::waits).toList());
    return new SiteWaits(
        site,
        all.millis(),
        all.trips(),
        all.causes().stream()
            .map(
                cause ->
                    new ByCause(
                        cause.words(),
                        all.millis(cause),
                        all.shareOf(all.millis(cause)),
                        all.trips(cause),
                        cause.remedy()))
            .filter(cause -> cause.share >= LEAST_SHARE)
            .toList(),
        Figures.longestWaited(Report.mergedFigures(nodes), STATEMENTS).stream()
            .map(shape -> statement(shape, all, nodes))
            .filter(statement -> statement.share >= LEAST_SHARE)
            .toList());
  }

  private static ByStatement statement(Figures shape, Waits all, List<Report> nodes) {
    Waits own = shape.waits();
    return new ByStatement(
        shape.query(),
        own.millis(),
        all.shareOf(own.millis()),
        own.trips(),
        nodes.stream().anyMatch(node -> node.mayOmit(shape.query())),
        own.mainCause().words(),
        shape.whyNotLocal(),
        own.mainCause().remedy());
  }
}
