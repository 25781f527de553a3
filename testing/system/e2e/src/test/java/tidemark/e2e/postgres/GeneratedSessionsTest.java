package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.e2e.postgres.SessionComparison.Difference;
import tidemark.testkit.Postgres;

/**
 * Sessions that share a pool of two see all that they would see of PostgreSQL itself.
 *
 * <p>{@code -Dseed} and {@code -Dseeds} choose the programs, and {@code -Dwithout} leaves topics
 * out. {@code -Dprograms=FILE} runs those of a file like {@code sessions/found.txt} instead. {@code
 * -Dpostgres=15} keeps to the versions with that in their path.
 */
class GeneratedSessionsTest {
  static Stream<Path> versions() throws IOException {
    String wanted = System.getProperty("postgres", "");
    return Postgres.versions().stream().filter(path -> path.toString().contains(wanted));
  }

  @ParameterizedTest
  @MethodSource("versions")
  void everySessionSeesWhatPostgresWouldShowIt(Path version, @TempDir Path dir) throws Exception {
    List<String> failures = new ArrayList<>();
    Map<String, List<SessionStep>> programs = programs();
    try (SessionComparison comparison = new SessionComparison(dir, version)) {
      for (Map.Entry<String, List<SessionStep>> program : programs.entrySet()) {
        Optional<Difference> found = comparison.compare(program.getValue());
        if (found.isPresent()) {
          failures.add(program.getKey());
          Difference least = SessionShrinker.shrink(comparison, found.get());
          System.out.printf("[%s on %s]%n%s%n%n", program.getKey(), version, least);
        }
      }
      System.out.printf(
          "%s: %d of %d programs differ; %d steps compared, %d of them reads in the site%n",
          version,
          failures.size(),
          programs.size(),
          comparison.stepsCompared,
          comparison.readsInSite);
      assertEquals(List.of(), failures, "these differ, as printed above");
      assertTrue(
          programs.size() < 20 || comparison.readsInSite > comparison.stepsCompared / 50,
          "passing everything through would be right, and useless");
    }
  }

  private static Map<String, List<SessionStep>> programs() throws IOException {
    String file = System.getProperty("programs");
    Map<String, List<SessionStep>> programs = new LinkedHashMap<>();
    if (System.getProperty("seed") == null) {
      String text =
          file == null ? SessionPrograms.resource("found.txt") : Files.readString(Path.of(file));
      SessionPrograms.sections(text)
          .forEach(
              (name, lines) ->
                  programs.put(
                      name,
                      lines.stream()
                          .filter(it -> it.matches("\\w: .*"))
                          .map(SessionStep::parse)
                          .toList()));
    }
    long first = Long.getLong("seed", 1);
    long count = Long.getLong("seeds", file != null ? 0 : programs.isEmpty() ? 1 : 24);
    List<String> leftOut = List.of(System.getProperty("without", "").split(",", -1));
    for (long seed = first; seed < first + count; seed++) {
      programs.put("seed " + seed, SessionPrograms.generate(seed, leftOut));
    }
    return programs;
  }
}
