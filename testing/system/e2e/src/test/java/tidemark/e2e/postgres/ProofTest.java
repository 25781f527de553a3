package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.Postgres;

/**
 * Runs a script against PostgreSQL and against a far site, and demands the same bytes from both: as
 * a simple query, and prepared with results in text and in binary. Its lines start with
 *
 * <ul>
 *   <li>{@code +} for a query that the site must answer itself, with any values after {@code ;;}
 *   <li>{@code *} for one that it must answer once PostgreSQL has
 *   <li>{@code ?} for a {@code +} on the system's PostgreSQL, whose ICU nodes have, else a {@code
 *       *}
 *   <li>{@code ^} for a {@code +} from release 18 on, else a {@code *}
 *   <li>{@code -} for one that it may pass through, and could easily get wrong
 *   <li>{@code =} for one that it must pass through
 *   <li>{@code >} for a statement that changes both sessions
 *   <li>{@code @} for new sessions, with a role and settings
 *   <li>{@code !} for a change made straight in PostgreSQL, whose token the site is then given
 *   <li>{@code <} for a file of such changes
 *   <li>{@code ~} for one that adds a generated column, which is virtual from release 18 on
 * </ul>
 */
class ProofTest {
  /** How long a query's tables may take to be copied. */
  private static final Duration PATIENCE = Duration.ofSeconds(Long.getLong("patience", 30));

  private static final Duration PAUSE = Duration.ofMillis(100);

  /** A length of 4 or 8 and then a NaN, in a row as {@link RawClient} shows it. */
  private static final Pattern BINARY_NAN =
      Pattern.compile("(?s)^D .*\\|{3}(\\x04\\x7f\\xc0\\|{2}|\\x08\\x7f\\xf8\\|{6})");

  private final List<String> failures = new ArrayList<>();

  private int lineNumber;
  private int texts;
  private Fronted fronted;
  private RawClient direct;
  private RawClient far;

  /** Each version has {@code en_US}. The first also has C, and ICU as the database's collation. */
  static Stream<Arguments> databases() throws IOException {
    List<Path> versions = Postgres.versions();
    return Stream.concat(
        versions.stream().map(programs -> Arguments.of(programs, "LOCALE 'en_US.UTF-8'")),
        Stream.of("LOCALE 'C'", "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'")
            .map(locale -> Arguments.of(versions.getFirst(), locale)));
  }

  @ParameterizedTest
  @MethodSource("databases")
  void aSiteSaysWhatPostgresSays(Path programs, String locale, @TempDir Path dir) throws Exception {
    play("schema.sql", "script.txt", programs, locale, dir);
  }

  /** It has a database of its own, since the main script leaves little that a site may run. */
  @ParameterizedTest
  @MethodSource("tidemark.testkit.Postgres#versions")
  void aSiteSaysSoInRareCasesToo(Path programs, @TempDir Path dir) throws Exception {
    play("schema.sql", "corners.txt", programs, "LOCALE 'C'", dir);
  }

  @ParameterizedTest
  @MethodSource("tidemark.testkit.Postgres#versions")
  void ordinaryColumnsAndFunctionsStayInTheSite(Path programs, @TempDir Path dir) throws Exception {
    play("ordinary.sql", "ordinary.txt", programs, "LOCALE 'en_US.UTF-8'", dir);
  }

  @Test
  void theTypesOfPgvectorAndPostgisStayInTheSite(@TempDir Path dir) throws Exception {
    Path programs = Postgres.versions().getLast();
    assumeTrue(
        Stream.of("vector", "postgis")
            .allMatch(
                name ->
                    Files.exists(programs.resolveSibling("share/extension/" + name + ".control"))));
    play("ordinary.sql", "extensions.txt", programs, "LOCALE 'C'", dir);
  }

  private void play(String schema, String script, Path programs, String locale, Path dir)
      throws Exception {
    try (Fronted started = Fronted.start(dir, programs, locale, 2, 8, resource(schema))) {
      fronted = started;
      fronted.trustEveryone();
      connect(List.of("app"));
      for (String line : resource(script).lines().toList()) {
        lineNumber++;
        if (line.isEmpty()) {
          continue;
        }
        String rest = line.substring(2);
        switch (line.charAt(0)) {
          case '+', '*', '-', '=' -> compare(rest, line.charAt(0));
          case '?' -> compare(rest, programs.equals(Postgres.versions().getFirst()) ? '+' : '*');
          case '>' -> assertEquals(Set.copyOf(direct.run(rest)), Set.copyOf(far.run(rest)), rest);
          case '@' -> connect(List.of(rest.split("[ =]")));
          case '!' -> change(rest);
          case '~' -> change(isRecent() ? rest : rest + " STORED");
          case '<' -> change(resource(rest));
          case '^' -> compare(rest, isRecent() ? '+' : '*');
          default -> assertEquals('#', line.charAt(0));
        }
      }
      far.close();
      far = new RawClient(fronted.port("db-1"), "app");
      compare("SELECT *, 'at home', w, w, w, w, w, w FROM large ORDER BY id", '-');
      direct.close();
      far.close();
    } catch (IOException e) {
      throw new IOException("at line " + lineNumber + " of " + script, e);
    }
    assertEquals("", String.join("\n", failures));
  }

  private boolean isRecent() throws Exception {
    return Integer.parseInt(fronted.direct("SELECT current_setting('server_version_num')"))
        >= 18_0000;
  }

  private void connect(List<String> words) throws Exception {
    if (far != null) {
      direct.close();
      far.close();
    }
    String[] settings = words.subList(1, words.size()).toArray(String[]::new);
    direct = new RawClient(fronted.server().port(), words.getFirst(), settings);
    far = new RawClient(fronted.port(Fronted.FAR), words.getFirst(), settings);
    handOverToken();
  }

  private void change(String sql) throws Exception {
    fronted.direct(sql);
    handOverToken();
  }

  private void handOverToken() throws Exception {
    far.run("SET tidemark.token = '" + fronted.direct("SELECT pg_current_wal_insert_lsn()") + "'");
  }

  private void compare(String line, char demand) throws Exception {
    String[] parts = line.split(" ;; ", -1);
    String[] values = Arrays.copyOfRange(parts, 1, parts.length);
    List<Function<String, FramedMessage[]>> ways = new ArrayList<>();
    if (values.length == 0) {
      ways.add(sql -> new FramedMessage[] {RawClient.query(sql)});
    }
    ways.add(sql -> prepared(sql, values, 0));
    ways.add(sql -> prepared(sql, values, 1));
    for (Function<String, FramedMessage[]> way : ways) {
      String failure = compare(parts[0], way, demand);
      if (!failure.isEmpty()) {
        failures.add(lineNumber + ": " + line + "\n  in way " + ways.indexOf(way) + " " + failure);
        return;
      }
    }
  }

  /** It asks at least twice, since the second answer may be a kept one. */
  private String compare(String sql, Function<String, FramedMessage[]> way, char demand)
      throws Exception {
    boolean mustBeLocal = demand == '+' || demand == '*';
    List<String> expected = direct.exchange(way.apply(sql));
    if (demand != '-' && expected.stream().anyMatch(line -> line.startsWith("E "))) {
      return "PostgreSQL refuses it: " + expected;
    }
    // A site does not know a NaN's bits, so it has those only from PostgreSQL.
    boolean needsNewText = demand == '+' && expected.stream().noneMatch(BINARY_NAN.asPredicate());
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    for (int round = 0; ; round++) {
      // No answer is kept for a text that is new.
      List<String> actual =
          far.exchange(
              way.apply(needsNewText ? sql.replaceFirst(" ", " /* " + texts++ + " */ ") : sql));
      for (int i = 0; i < expected.size(); i++) {
        if (!expected.get(i).equals(actual.get(i))) {
          return "PostgreSQL gave " + expected.get(i) + "\n  and the site " + actual.get(i);
        }
      }
      boolean isLocal = !far.parameters.get("tidemark.source").equals("postgres");
      if (isLocal && (demand != '-' || round > 0)) {
        return demand == '=' ? "it was not passed through" : "";
      }
      if (!mustBeLocal && round > 0) {
        return "";
      }
      if (System.nanoTime() > deadlineNanos) {
        return "it was passed through";
      }
      // A read of the clock that was passed through sends the next there too, until a seal follows.
      Thread.sleep(PAUSE.multipliedBy(round));
    }
  }

  static FramedMessage[] prepared(String sql, String[] values, int resultFormat) {
    byte[] inText = RawClient.bind("", "", values).bytes();
    int formatsStart = inText.length - Short.BYTES;
    return new FramedMessage[] {
      RawClient.parse("", sql),
      FramedMessage.of('D', out -> out.int8('S').int8(0)),
      FramedMessage.of(
          'B',
          out ->
              out.raw(inText, FramedMessage.HEADER_BYTES, formatsStart - FramedMessage.HEADER_BYTES)
                  .bigEndian(1, 2)
                  .bigEndian(resultFormat, 2)),
      RawClient.execute("", 0),
      FramedMessage.of('S', _ -> {})
    };
  }

  static String resource(String name) throws IOException {
    try (InputStream in = ProofTest.class.getResourceAsStream("/proof/" + name)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
