package tidemark.standby;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.SqlException;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.KnownBug;
import tidemark.testkit.Postgres;

/** The server runs from a copy of its installation, so that its dictionaries can be edited. */
class LikenessTest {
  /** PostgreSQL finds its other folders by their place beside its programs. */
  private static final String COPY_INSTALLATION =
      """
      cp -RL --parents "$1" "$2" .
      mkdir -p ".$(dirname "$3")" && ln -s "$3" ".$3"
      printf 'tv television\\n' > ".$2/tsearch_data/shop.syn"
      chmod -R a+rX .
      """;

  private static Postgres server;
  private static Path files;

  @BeforeAll
  static void start(@TempDir Path root) throws Exception {
    String[] folders;
    try (Postgres usual = Postgres.start();
        Link link = open(usual)) {
      folders =
          link.one(
              """
              SELECT array_agg(setting ORDER BY place) FROM pg_config
                JOIN unnest('{BINDIR, SHAREDIR, PKGLIBDIR}'::text[]) WITH ORDINALITY wanted (name, place) USING (name)
              """,
              row -> (String[]) row.getArray(1).getArray());
    }
    ProcessBuilder copy =
        new ProcessBuilder(
            "sh", "-ec", COPY_INSTALLATION, "sh", folders[0], folders[1], folders[2]);
    assertEquals(0, copy.directory(root.toFile()).start().waitFor());
    files = Path.of(root + folders[1], "tsearch_data");
    server = Postgres.start(Path.of(root + folders[0]));
    execute(
        """
        CREATE EXTENSION unaccent SCHEMA public;
        CREATE TEXT SEARCH DICTIONARY public.shop (TEMPLATE = synonym, SYNONYMS = shop)
        """);
  }

  @AfterAll
  static void stop() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "english.stop, between, '', pg_catalog.english_stem",
    "german.stop, zu, '', pg_catalog.german_stem",
    "shop.syn, tv.*, tv telly, public.shop",
    "unaccent.rules, ö.*, ö oe, public.unaccent"
  })
  void anEditedDictionaryIsNoticed(String name, String line, String edited, String dictionary)
      throws Exception {
    Map<String, String> primary = read(new Likeness(() -> 0));
    Path file = files.resolve(name);
    Files.writeString(file, Files.readString(file).replaceAll("(?m)^" + line + "$", edited));

    Map<String, String> standby = read(new Likeness(() -> 0));

    String reason =
        assertThrows(SqlException.class, () -> Likeness.requireEqual(standby, primary))
            .getMessage();
    assertTrue(reason.contains("dictionary " + dictionary), reason);
  }

  @Test
  void aNewDictionaryIsNoDifferenceEvenWithoutItsFile() throws Exception {
    Likeness earlier = new Likeness(() -> 0);
    var _ = read(earlier);
    Path file = Files.copy(files.resolve("shop.syn"), files.resolve("lost.syn"));
    execute("CREATE TEXT SEARCH DICTIONARY public.lost (TEMPLATE = synonym, SYNONYMS = lost)");
    Files.delete(file);

    assertEquals(read(new Likeness(() -> 0)), read(earlier));
  }

  @Test
  @KnownBug(failsWith = "the two dictionaries pass for one")
  void aRareWordAddedToPostgresqlsOwnStopWordsIsNoticed() throws Exception {
    Map<String, String> primary = read(new Likeness(() -> 0));
    Files.writeString(files.resolve("english.stop"), "settee\n", StandardOpenOption.APPEND);

    assertNotEquals(primary, read(new Likeness(() -> 0)), "the two dictionaries pass for one");
  }

  private static Map<String, String> read(Likeness likeness) throws SQLException {
    try (Link link = open(server)) {
      return likeness.read(link);
    }
  }

  private static void execute(String sql) throws SQLException {
    try (Link link = open(server)) {
      link.execute(sql);
    }
  }

  private static Link open(Postgres server) throws SQLException {
    return Link.open(
        PostgresUrl.parse(
            "postgresql://tidemark@127.0.0.1:" + server.port() + "/postgres", _ -> null));
  }
}
