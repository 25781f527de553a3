package tidemark.bench.report;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Everything that finished, or was measured, in one second of a run. */
public record Second(List<Tally> tallies, List<Measure> measures) {
  /** Joins two generators' seconds. A node that both watched counts once. */
  public Second plus(Second other) {
    Set<String> watched = measures.stream().map(Measure::node).collect(Collectors.toSet());
    return new Second(
        Stream.concat(tallies.stream(), other.tallies.stream()).toList(),
        Stream.concat(
                measures.stream(),
                other.measures.stream().filter(measure -> !watched.contains(measure.node())))
            .toList());
  }

  /** The same figures, with one tally for each series. */
  Second merged() {
    Map<Series, List<Tally>> bySeries =
        tallies.stream().collect(Collectors.groupingBy(Tally::series));
    return new Second(bySeries.values().stream().map(Tally::sum).toList(), measures);
  }
}
