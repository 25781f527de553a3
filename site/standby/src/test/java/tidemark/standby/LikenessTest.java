package tidemark.standby;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.SqlException;
import tidemark.postgres.catalog.Dictionaries;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.Installation;
import tidemark.testkit.Manual;
import tidemark.testkit.Postgres;

/** The server runs from a copy of its installation, so that its dictionaries can be edited. */
class LikenessTest {
  private static Postgres server;
  private static Path files;

  @BeforeAll
  static void start(@TempDir Path root) throws Exception {
    Installation copy = Installation.copyTo(root);
    files = copy.shared().resolve("tsearch_data");
    server = Postgres.start(copy.programs());
    execute(Manual.sqlIn("standby.md"));
  }

  @AfterAll
  static void stop() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "english.stop, between, ''",
    "german.stop, zu, ''",
    "english.stop, very, 'very\nsettee'",
    "unaccent.rules, ö.*, ö oe"
  })
  void anEditedDictionaryIsNoticed(String name, String line, String edited) throws Exception {
    ServerTraits traits = new ServerTraits(() -> 0);
    Map<String, String> primary = read(traits);
    Path file = files.resolve(name);
    Files.writeString(file, Files.readString(file).replaceAll("(?m)^" + line + "$", edited));

    Map<String, String> standby = read(traits);

    String reason =
        assertThrows(SqlException.class, () -> ServerTraits.requireEqual(standby, primary))
            .getMessage();
    assertTrue(reason.contains("dictionary file " + name), reason);
  }

  @Test
  void anEditUnderARunningServerIsNoticed() throws Exception {
    assertTrue(noticesEditOf("dutch.stop"));
  }

  @Test
  void anEditUnderARunningServerGoesUnseenWithoutTheManualsFunction() throws Exception {
    execute("DROP SCHEMA tidemark_search CASCADE");
    try {
      assertFalse(noticesEditOf("danish.stop"));
    } finally {
      execute(Manual.sqlIn("standby.md"));
    }
  }

  private static boolean noticesEditOf(String name) throws Exception {
    try (Link link = open(server)) {
      Dictionaries dictionaries = new Dictionaries();
      assertFalse(dictionaries.haveChanged(link));
      assertFalse(dictionaries.haveChanged(link));
      Path file = files.resolve(name);
      Files.writeString(file, Files.readString(file) + "settee\n");
      return dictionaries.haveChanged(link);
    }
  }

  @Test
  void checksumsThatAnOrdinaryRoleCanHaveWrittenAreNotAskedFor() throws Exception {
    assertTrue(Dictionaries.areIn(read(new ServerTraits(() -> 0))));
    execute("CREATE ROLE clerk; ALTER SCHEMA tidemark_search OWNER TO clerk");
    try {
      assertFalse(Dictionaries.areIn(read(new ServerTraits(() -> 0))));
    } finally {
      execute("ALTER SCHEMA tidemark_search OWNER TO CURRENT_USER");
    }
  }

  private static Map<String, String> read(ServerTraits traits) throws SQLException {
    try (Link link = open(server)) {
      return traits.read(link);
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
