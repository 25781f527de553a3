package tidemark.cli;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import tidemark.pgclient.effects.CatalogGraph;
import tidemark.pgclient.effects.Code;
import tidemark.pgclient.effects.GraphKeeper;
import tidemark.postgres.catalog.NamePatterns;
import tidemark.postgres.connect.PostgresUrl;

/** The flag by which an operator vouches for routines, and what is left to vouch for. */
final class RoutineOptions {
  private static final int MAX_OF_EXTENSION = 5;

  @Option(
      names = "--stateless",
      paramLabel = "PATTERN",
      split = ",",
      converter = TableOptions.Unquoted.class,
      description =
          "Routines, as in audit.*,log_change, that you vouch leave nothing in a session. A session that runs any other code which home cannot read keeps its connection.")
  private List<String> stateless = List.of();

  NamePatterns stateless() {
    return new NamePatterns(stateless);
  }

  /** Says which of a database's routines pin the sessions that run them. */
  List<String> describePinning(PostgresUrl url) throws SQLException {
    CatalogGraph graph;
    try (GraphKeeper graphKeeper = new GraphKeeper(url, stateless())) {
      graph = graphKeeper.look().graph();
    }
    Map<String, List<String>> byExtension =
        graph.pinningRoutines().stream()
            .collect(
                Collectors.groupingBy(
                    CatalogGraph.Routine::extension,
                    TreeMap::new,
                    Collectors.mapping(it -> it.schema() + "." + it.name(), Collectors.toList())));
    Stream<String> routines =
        byExtension.entrySet().stream().map(each -> describe(each.getKey(), each.getValue()));
    return Stream.concat(routines, describeEveryones(graph)).toList();
  }

  private static String describe(String extension, List<String> routines) {
    int shown = extension.isEmpty() ? routines.size() : Math.min(routines.size(), MAX_OF_EXTENSION);
    return "a session may be pinned to its connection by running %s%s%s. List in --stateless those that leave nothing in a session"
        .formatted(
            routines.stream().sorted().limit(shown).collect(Collectors.joining(", ")),
            shown < routines.size() ? " or %d more".formatted(routines.size() - shown) : "",
            extension.isEmpty() ? "" : " of the extension " + extension);
  }

  private static Stream<String> describeEveryones(CatalogGraph graph) {
    if (graph.consequencesOf(Code.of()).mayHideState()) {
      return Stream.of("an operator, a cast or a domain runs such code, which pins every session");
    }
    return graph.consequencesOf(CatalogGraph.onLogin()).mayHideState()
        ? Stream.of("a login trigger runs such code, which pins every session")
        : Stream.of();
  }
}
