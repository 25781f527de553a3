package tidemark.node.status;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.session.queries.Figures;
import tidemark.session.queries.Kind;
import tidemark.session.queries.Place;

/**
 * How a statement shape has fared lately, on all the nodes that report it.
 *
 * @param sql with placeholders where its values were
 * @param calls since those nodes began to count it
 * @param isPartial whether a node with many busier shapes may have left out calls of this one
 * @param whyNotLocal empty if hardly any call leaves its site
 * @param invalidations of its results, each second
 * @param invalidatedBy what last made one of its results stale
 */
public record QueryLoad(
    String sql,
    double callsPerSecond,
    long calls,
    boolean isPartial,
    double p50Ms,
    double p99Ms,
    Shares shares,
    String whyNotLocal,
    long invalidations,
    String invalidatedBy) {

  /** One call takes 17 s to fade to so few a second. */
  private static final double LEAST_RATE = 0.001;

  /** The parts of its recent calls that were answered in each place, from 0 to 1. */
  public record Shares(double node, double site, double home, double postgres) {}

  static boolean isBusy(Figures shape) {
    return shape.callsPerSecond() >= LEAST_RATE;
  }

  /** The busiest first. */
  static List<QueryLoad> of(Collection<Report> nodes, int count) {
    List<QueryReport> reports = nodes.stream().flatMap(node -> node.queries().stream()).toList();
    Map<String, List<QueryReport>> byShape =
        reports.stream().collect(Collectors.groupingBy(report -> report.figures().query()));
    List<Figures> merged =
        Report.mergedFigures(nodes).stream()
            .filter(shape -> shape.kind() != Kind.LOGIN && isBusy(shape))
            .toList();
    return worthShowing(merged, count).stream()
        .map(figures -> of(figures, byShape.getOrDefault(figures.query(), List.of()), nodes))
        .toList();
  }

  /**
   * So many of the first, and then half as many that most often leave their site needlessly, since
   * local shapes that are busier would hide them.
   */
  static List<Figures> worthShowing(List<Figures> ranked, int count) {
    Stream<Figures> leaving =
        ranked.stream()
            .skip(count)
            .filter(figures -> figures.kind() != Kind.WRITE && !figures.whyNotLocal().isEmpty())
            .sorted(
                Comparator.comparingDouble(one -> (one.localShare() - 1) * one.callsPerSecond()))
            .limit(count / 2);
    return Stream.concat(ranked.stream().limit(count), leaving).toList();
  }

  private static QueryLoad of(Figures sum, List<QueryReport> reports, Collection<Report> nodes) {
    return new QueryLoad(
        sum.query(),
        sum.callsPerSecond(),
        sum.calls(),
        nodes.stream().anyMatch(node -> node.mayOmit(sum.query())),
        sum.quantileMillis(0.5),
        sum.quantileMillis(0.99),
        new Shares(
            sum.share(Place.NODE),
            sum.share(Place.SITE) + sum.share(Place.STANDBY),
            sum.share(Place.HOME),
            sum.share(Place.POSTGRES)),
        sum.whyNotLocal(),
        reports.stream().mapToLong(QueryReport::invalidations).sum(),
        reports.stream()
            .filter(report -> !report.invalidatedBy().isEmpty())
            .max(Comparator.comparingLong(QueryReport::invalidations))
            .map(QueryReport::invalidatedBy)
            .orElse(""));
  }
}
