package tidemark.postgres.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.postgres.catalog.BuiltIns.Found;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.Postgres;

class BuiltInsTest {
  private static final String VERSIONS = "tidemark.testkit.Postgres#versions";

  /** No site runs or keeps the other functions, and a managed service may replace them. */
  private static final String LISTED =
      BuiltIns.ALL
          + """
          WHERE kind <> 'function' OR id NOT IN (SELECT oid::text FROM pg_proc
            WHERE provolatile = 'v' OR proacl IS NOT NULL OR proname ~ '^pg_stat_')
          """;

  @ParameterizedTest
  @MethodSource(VERSIONS)
  void noHarmlessChangeCounts(Path programs) throws IOException, SQLException {
    try (Postgres server = Postgres.start(programs);
        Link link = open(server)) {
      assertEquals(List.of(), altered(link, BuiltIns.ALL));
      link.execute("VACUUM (FULL, FREEZE, ANALYZE)");
      assertEquals(List.of(), link.list(BuiltIns.REWRITTEN, Found::in));
      link.execute(
          """
          CREATE ROLE host;
          GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog TO host;
          REVOKE EXECUTE ON FUNCTION pg_sleep, to_hex(int) FROM PUBLIC;
          REVOKE USAGE ON TYPE point FROM PUBLIC;
          ALTER TYPE uuid OWNER TO host;
          ALTER OPERATOR + (int, int) OWNER TO host;
          ALTER COLLATION "C" OWNER TO host;
          ALTER FUNCTION age(timestamp) COST 5 PARALLEL UNSAFE LEAKPROOF IMMUTABLE;
          ALTER FUNCTION pg_terminate_backend SECURITY DEFINER;
          CREATE OR REPLACE FUNCTION pg_catalog.pg_reload_conf() RETURNS bool RETURN false;
          CREATE OR REPLACE FUNCTION pg_catalog.lpad(text, int) RETURNS text STRICT
            RETURN lpad($1, $2, ' ')""");
      assertTrue(link.list(BuiltIns.REWRITTEN, Found::in).size() > 3_000);
      assertEquals(List.of(), altered(link, BuiltIns.REWRITTEN));
    }
  }

  @ParameterizedTest
  @MethodSource(VERSIONS)
  void eachChangeOfAMeaningCounts(Path programs) throws IOException, SQLException {
    String changes =
        """
        concat: ALTER FUNCTION concat STRICT
        concat: ALTER FUNCTION concat STRICT; GRANT ALL ON ALL FUNCTIONS IN SCHEMA pg_catalog TO tidemark
        date_part: ALTER FUNCTION date_part(text, timestamptz) SET timezone = 'Asia/Tokyo'
        pg_upper: ALTER FUNCTION upper(text) RENAME TO pg_upper
        sqrt: ALTER FUNCTION to_hex(int) RENAME TO sqrt
        abs: ALTER FUNCTION pg_sleep_for RENAME TO abs
        upper: CREATE OR REPLACE FUNCTION pg_catalog.upper(text) RETURNS text LANGUAGE internal STRICT AS 'lower'
        lpad: CREATE OR REPLACE FUNCTION pg_catalog.lpad(text, int) RETURNS text STRICT RETURN lpad($1, $2, '0')
        bool_or: CREATE OR REPLACE AGGREGATE pg_catalog.bool_or(bool) (sfunc = booland_statefunc, stype = bool)
        *: ALTER OPERATOR * (numeric, numeric) SET SCHEMA public
        point: ALTER TYPE point SET (SUBSCRIPT = NONE)
        int4 to bool: UPDATE pg_cast SET castcontext = 'i' WHERE castsource = 23 AND casttarget = 16
        plain: ALTER COLLATION "POSIX" RENAME TO plain
        """;
    try (Postgres server = Postgres.start(programs);
        Link link = open(server)) {
      for (String change : changes.lines().toList()) {
        String[] parts = change.split(": ", 2);
        link.execute("BEGIN; " + parts[1]);
        assertEquals(List.of(parts[0]), altered(link, BuiltIns.REWRITTEN), change);
        link.execute("ROLLBACK");
      }
    }
  }

  /** Give {@code -DbuiltIns} the program folders of all supported versions, as in a path. */
  @Test
  @EnabledIfSystemProperty(named = "builtIns", matches = ".+")
  void makeTheList() throws IOException, SQLException {
    Map<String, String> versions = new TreeMap<>();
    for (String programs : System.getProperty("builtIns").split(File.pathSeparator, -1)) {
      try (Postgres server = Postgres.start(Path.of(programs));
          Link link = open(server)) {
        for (Found found : link.list(LISTED, Found::in)) {
          versions.merge(found.key() + " " + found.digest(), " " + found.version(), String::concat);
        }
      }
    }
    assertTrue(versions.size() > 3_000);
    List<String> lines = new ArrayList<>(List.of("# BuiltInsTest.makeTheList writes this file."));
    versions.forEach((object, those) -> lines.add(object + those));
    Files.write(Path.of("src/main/resources/tidemark/postgres/catalog", BuiltIns.LIST), lines);
  }

  private static List<String> altered(Link link, String sql) throws SQLException {
    return link.list(sql, Found::in).stream().filter(Found::isAltered).map(Found::name).toList();
  }

  private static Link open(Postgres server) throws SQLException {
    return Link.open(
        PostgresUrl.parse(
            "postgresql://tidemark@127.0.0.1:" + server.port() + "/postgres", _ -> null));
  }
}
