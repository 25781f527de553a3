package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.footprint.SteadyFunctions;
import tidemark.testkit.Postgres;

/**
 * Puts columns of every type and collation into every construct, whether or not they fit. Whatever
 * Tidemark answers itself must be what PostgreSQL answers. Expressions that it has answered become
 * the parts of later ones, so the test follows the executor as that grows.
 */
class MixedTypesTest {
  private static final int QUERIES = Integer.getInteger("queries", 4_000);
  private static final int FIRST_SEED = Integer.getInteger("seed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 2);
  private static final int MAX_PART_CHARS = 60;
  private static final Pattern STRING = Pattern.compile("'([^']*)'");
  private static final Pattern HOLE = Pattern.compile("\\{([abcfot])}");

  /** By the form that they were made from, so that one fault is reported once. */
  private final Map<String, String> failures = new ConcurrentSkipListMap<>();

  private final AtomicInteger compared = new AtomicInteger();

  @Test
  void tidemarkAgreesOrPassesThrough(@TempDir Path dir) throws Exception {
    String schema = ProofTest.resource("schema.sql") + ProofTest.resource("wide.sql");
    try (Fronted fronted =
        Fronted.start(
            dir, Postgres.versions().getLast(), "LOCALE 'en_US.UTF-8'", 2, 2 * SEEDS + 4, schema)) {
      fronted.trustEveryone();
      fronted.awaitLocal("SELECT count(*) FROM wide");
      List<String> columns =
          List.of(
              fronted
                  .direct(
                      "SELECT string_agg(attname, ' ') FROM pg_attribute WHERE attrelid = 'wide'::regclass AND attnum > 0")
                  .split(" "));
      IntStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
          .parallel()
          .forEach(seed -> explore(fronted, columns, new Random(seed)));
    }
    assertEquals("", String.join("\n", failures.values()), "of " + compared + " compared");
    assertTrue(compared.get() > SEEDS * QUERIES / 20, "only " + compared + " were answered");
  }

  private void explore(Fronted fronted, List<String> columns, Random random) {
    // A home node runs the sites' plans, and keeps no answers of PostgreSQL's.
    try (RawClient ours = new RawClient(fronted.port("db-1"), "app");
        RawClient theirs = new RawClient(fronted.server().port(), "app")) {
      Forms forms = new Forms(columns, random);
      for (int i = 0; i < QUERIES; i++) {
        String form = forms.pick(random.nextInt(3) == 0 ? "queries" : "expressions");
        String filled = forms.fill(form);
        boolean isQuery = forms.sections.get("queries").contains(form);
        String sql = isQuery ? filled : "SELECT " + filled + " FROM wide ORDER BY id";
        FramedMessage[] messages =
            random.nextBoolean()
                ? new FramedMessage[] {RawClient.query(sql)}
                : withParameters(sql, random.nextInt(2));
        List<String> actual = ours.exchange(messages);
        if (actual.stream().anyMatch(line -> line.startsWith("E "))
            || ours.parameters.get("tidemark.source").equals("postgres")) {
          continue;
        }
        compared.incrementAndGet();
        List<String> expected = theirs.exchange(messages);
        if (!expected.equals(actual)) {
          int at =
              IntStream.range(0, expected.size())
                  .filter(n -> !expected.get(n).equals(actual.get(n)))
                  .findFirst()
                  .orElseThrow();
          String shown =
              expected.stream()
                  .filter(line -> line.startsWith("E "))
                  .findAny()
                  .orElse(expected.get(at));
          failures.merge(
              form.contains("{f}") || form.contains("{o}")
                  ? form + filled.replaceAll("(?s)\\(.*", "")
                  : form,
              (sql
                      + (messages.length > 1 ? " (prepared)" : "")
                      + "\n  PostgreSQL: "
                      + shown
                      + "\n  Tidemark: "
                      + actual.get(at))
                  .replaceAll("[^ -~\n]", "?"),
              (one, other) -> one.indexOf('\n') <= other.indexOf('\n') ? one : other);
        } else if (!isQuery && filled.length() < MAX_PART_CHARS && !filled.contains(" OVER ")) {
          forms.parts.add("(" + filled + ")");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Prepares the query with a parameter in the place of each string. */
  static FramedMessage[] withParameters(String sql, int resultFormat) {
    List<String> values = new ArrayList<>();
    String text =
        STRING
            .matcher(sql)
            .replaceAll(
                string -> {
                  values.add(string.group(1));
                  return "\\$" + values.size();
                });
    return ProofTest.prepared(text, values.toArray(String[]::new), resultFormat);
  }

  /** The forms in a file, by the names of their sections. */
  static Map<String, List<String>> sectionsOf(String file) throws IOException {
    Map<String, List<String>> sections = new HashMap<>();
    for (String section : ProofTest.resource(file).split("\n\n\\[", -1)) {
      List<String> lines = section.lines().toList();
      sections.put(
          lines.getFirst().replace("]", ""),
          lines.stream()
              .skip(1)
              .flatMap(line -> Pattern.compile(" ;; ").splitAsStream(line))
              .toList());
    }
    return sections;
  }

  /** The sections of {@code forms.txt}, which says what fills each hole. */
  private static final class Forms {
    final Map<String, List<String>> sections = new ConcurrentSkipListMap<>();
    final List<String> parts = new ArrayList<>(List.of("id"));
    private final Random random;

    Forms(List<String> columns, Random random) throws IOException {
      this.random = random;
      sections.putAll(sectionsOf("forms.txt"));
      sections.put("columns", columns);
      sections.put(
          "functions",
          SteadyFunctions.NAMES.stream()
              .filter(name -> !name.matches("generate_.*|repeat|[lr]pad|factorial|array_fill"))
              .sorted()
              .toList());
    }

    String pick(String section) {
      return pick(sections.get(section));
    }

    private String pick(List<String> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    String fill(String form) {
      String a = value();
      String b = random.nextInt(5) == 0 ? a : value();
      return HOLE.matcher(form)
          .replaceAll(
              hole ->
                  Matcher.quoteReplacement(
                      switch (hole.group(1)) {
                        case "a" -> a;
                        case "b" -> b;
                        case "c" -> pick("constants");
                        case "f" -> pick("functions");
                        case "o" -> pick("operators");
                        default -> pick("types");
                      }));
    }

    private String value() {
      return switch (random.nextInt(6)) {
        case 0 -> pick("constants");
        case 1 -> pick(parts);
        default -> pick("columns");
      };
    }
  }
}
