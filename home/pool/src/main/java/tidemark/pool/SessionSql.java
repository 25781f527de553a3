package tidemark.pool;

import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;

/**
 * The SQL with which the pool reads and restores a session's state. Text crosses as hexadecimal
 * UTF-8, and names are qualified, so that none of the session's settings changes what it means.
 */
final class SessionSql {
  /** Leaves nothing of another session. Unlike {@code DISCARD ALL}, it keeps cached plans. */
  private static final String CLEAR =
      "DEALLOCATE ALL; DISCARD SEQUENCES; CLOSE ALL; UNLISTEN *;"
          + " SELECT pg_catalog.pg_advisory_unlock_all();";

  private static final String RESET = "SET SESSION AUTHORIZATION DEFAULT; RESET ROLE; RESET ALL;";

  /** These may take away the right to set the others. */
  private static final List<String> SET_LAST = List.of("session_authorization", "role");

  /** The settings that sites need, or that drivers ask for as they connect. */
  private static final String COMMON_SETTINGS =
      """
      array_nulls backslash_quote bytea_output client_encoding client_min_messages datestyle
      default_transaction_deferrable default_transaction_isolation default_transaction_read_only
      extra_float_digits idle_in_transaction_session_timeout idle_session_timeout integer_datetimes
      intervalstyle lock_timeout max_connections max_identifier_length max_index_keys row_security
      search_path server_encoding server_version server_version_num standard_conforming_strings
      statement_timeout timezone timezone_abbreviations transform_null_equals application_name\
      """;

  private static final String NOT_OF_TRANSACTION =
      "name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')";

  /**
   * Rows about the user's volatile routines that meet a condition: a name with a dot that one sets,
   * or null, and whether one may leave anything in its session. For a routine in C, the source is
   * its name. The {@code SET} of an {@code UPDATE} does not count.
   */
  private static final String ROUTINES =
      """
      SELECT DISTINCT %s, pg_catalog.regexp_replace(source, %s, '', 'gi') ~* %s
      FROM (SELECT coalesce(pg_catalog.pg_get_function_sqlbody(oid), prosrc) AS source
        FROM pg_catalog.pg_proc WHERE oid >= 16384 AND provolatile = 'v' AND %%s) AS routines
      LEFT JOIN LATERAL pg_catalog.regexp_matches(source, %s, 'gi') AS found ON true LIMIT 200
      """
          .formatted(
              hex("found[1]"),
              text("\\mupdate\\s[^;(]*\\mset\\M"),
              text("\\m(re)?set[\\s_]|advisory_(un)?lock|\\mprepare\\s|with\\s+hold"),
              text("(?:set_config\\s*\\(\\s*'+|\\mset\\s+(?:session\\s+)?\"?)(\\w+\\.[\\w.]+)"));

  static final String ALL_ROUTINES = ROUTINES.formatted("true");

  static final String POSITION = "SELECT pg_catalog.pg_current_wal_insert_lsn()";

  /** Rows of a name and a value. A null value marks a relation whose writes may spread. */
  private static final String PROFILE =
      "SET statement_timeout = 0; SELECT %s, %s FROM pg_catalog.pg_settings"
              .formatted(hex("pg_catalog.lower(name)"), hex("pg_catalog.current_setting(name)"))
          + " WHERE (source NOT IN ('default', 'override') OR pg_catalog.lower(name) IN ('%s'))"
              .formatted(String.join("', '", COMMON_SETTINGS.split("\\s+")))
          + " AND name <> 'statement_timeout' AND "
          + NOT_OF_TRANSACTION
          + named(
              "statement_timeout",
              "(SELECT reset_val FROM pg_catalog.pg_settings"
                  + " WHERE name = 'statement_timeout')")
          + named(
              Profile.TAKEN_PREFIXES,
              """
              (SELECT pg_catalog.string_agg(prefix, ' ' ORDER BY prefix) FROM (
                SELECT extname::pg_catalog.text FROM pg_catalog.pg_extension
                UNION SELECT pg_catalog.split_part(name, '.', 1) FROM pg_catalog.pg_settings
                WHERE name LIKE '%.%' UNION SELECT 'tidemark') AS taken (prefix))""")
          + named("role", "pg_catalog.current_setting('role')")
          + named("session_authorization", "SESSION_USER::pg_catalog.text")
          + """
           UNION ALL SELECT DISTINCT %s, NULL FROM pg_catalog.pg_class c
          WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'f')
            AND (relkind <> 'r' OR relhasrules OR relhassubclass OR relispartition
              OR oid IN (SELECT tgrelid FROM pg_catalog.pg_trigger WHERE NOT tgisinternal)
              OR oid IN (SELECT confrelid FROM pg_catalog.pg_constraint
                WHERE confupdtype IN ('c', 'n', 'd') OR confdeltype IN ('c', 'n', 'd')))
          """
              .formatted(hex("relname::pg_catalog.text"));

  private static final String HAS_TEMPORARIES =
      "EXISTS (SELECT FROM pg_catalog.pg_depend"
          + " WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass"
          + " AND refobjid = pg_catalog.pg_my_temp_schema())";

  private static final Pattern CUSTOM_NAME = Pattern.compile("\\w++(?:\\.\\w++)++");

  private SessionSql() {}

  /**
   * Rows of a name and a value. PostgreSQL does not list custom settings, so those that the login
   * or a role's defaults may have are asked for. One that a library has defined may be secret.
   */
  static String profile(PostgresLogin login) {
    String given = login.parameters().keySet() + " " + login.parameters().get("options");
    return """
      %s UNION ALL SELECT %s, %s FROM (
        SELECT pg_catalog.unnest(%s) UNION SELECT pg_catalog.split_part(item, '=', 1)
        FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) AS item) AS names (name)
      WHERE name LIKE '%%.%%' AND name NOT ILIKE 'tidemark.%%'
        AND coalesce('NO_SHOW_ALL' = ANY (pg_catalog.pg_settings_get_flags(name)), true)
      """
        .formatted(
            PROFILE,
            hex("pg_catalog.lower(name)"),
            hex("pg_catalog.current_setting(name, true)"),
            array(CUSTOM_NAME.matcher(given).results().map(MatchResult::group).toList()));
  }

  /**
   * One row: the position, whether the session may have temporary objects, and whether it listens.
   * A connection keeps its temporary schema for good, so from then on that takes a closer look.
   */
  static String glance(boolean hasTemporarySchema) {
    return "%s, %s, EXISTS (SELECT pg_catalog.pg_listening_channels())"
        .formatted(
            POSITION, hasTemporarySchema ? HAS_TEMPORARIES : "pg_catalog.pg_my_temp_schema() <> 0");
  }

  /** Brings a connection to a session's settings. Empty if it has them. */
  static String restore(ServerConnection connection, long session, Map<String, String> settings) {
    StringBuilder sql = new StringBuilder();
    boolean isAnothers = connection.session != null && connection.session != session;
    if (isAnothers || !connection.settings.equals(settings)) {
      sql.append(RESET).append(isAnothers ? CLEAR : "");
      settings.keySet().stream()
          .sorted(Comparator.comparingInt(SET_LAST::indexOf))
          .forEach(
              name ->
                  sql.append(
                      "SELECT pg_catalog.set_config(%s, %s, false);"
                          .formatted(
                              text(name), text(Objects.requireNonNull(settings.get(name))))));
    }
    return sql.toString();
  }

  static String routines(Collection<String> names) {
    return ROUTINES.formatted("proname = ANY (" + array(names) + "::pg_catalog.name[])");
  }

  /** The custom settings in rows about routines. */
  static List<String> namesIn(List<List<@Nullable String>> rows) {
    return rows.stream()
        .map(List::getFirst)
        .filter(Objects::nonNull)
        .map(SessionSql::unhex)
        .toList();
  }

  static boolean anyChangesSessions(List<List<@Nullable String>> rows) {
    return rows.stream().anyMatch(row -> "t".equals(row.get(1)));
  }

  /**
   * First a row: whether the session has temporary objects, and whether it has anything else that
   * cannot move. Then a name and a value for each of its settings.
   */
  static String inspect(Collection<String> customSettings) {
    return """
        SELECT %s,
          EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable)
          OR EXISTS (SELECT FROM pg_catalog.pg_prepared_statements WHERE from_sql)
          OR EXISTS (SELECT FROM pg_catalog.pg_locks
            WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid());
        SELECT %s, %s FROM (
          SELECT name FROM pg_catalog.pg_settings WHERE source = 'session' AND %s
          UNION SELECT pg_catalog.unnest(%s)) AS names
        """
        .formatted(
            HAS_TEMPORARIES,
            hex("pg_catalog.lower(name)"),
            hex("pg_catalog.current_setting(name, true)"),
            NOT_OF_TRANSACTION,
            array(Stream.concat(SET_LAST.stream(), customSettings.stream()).toList()));
  }

  /** The rows of a name and a value that are not null. */
  static Map<String, String> settingsIn(List<List<@Nullable String>> rows) {
    Map<String, String> settings = new HashMap<>();
    for (List<@Nullable String> row : rows) {
      String value = row.get(1);
      if (value != null) {
        settings.put(unhex(Objects.requireNonNull(row.getFirst())), unhex(value));
      }
    }
    return settings;
  }

  static BitSet spreadingIn(List<List<@Nullable String>> profile) {
    BitSet bits = new BitSet();
    profile.stream()
        .filter(row -> row.get(1) == null)
        .forEach(row -> bits.set(Profile.bitOf(unhex(Objects.requireNonNull(row.getFirst())))));
    return bits;
  }

  private static String unhex(String digits) {
    return new String(HexFormat.of().parseHex(digits), StandardCharsets.UTF_8);
  }

  private static String named(String name, String value) {
    return " UNION ALL SELECT %s, %s".formatted(hex("'" + name + "'"), hex(value));
  }

  private static String hex(String expression) {
    return "pg_catalog.encode(pg_catalog.convert_to(%s, 'UTF8'), 'hex')".formatted(expression);
  }

  private static String array(Collection<String> texts) {
    return texts.stream()
        .map(SessionSql::text)
        .collect(Collectors.joining(", ", "ARRAY[", "]::pg_catalog.text[]"));
  }

  private static String text(String text) {
    return text.matches("[\\w .,/:$\"+-]*")
        ? "'" + text + "'"
        : "pg_catalog.convert_from(pg_catalog.decode('%s', 'hex'), 'UTF8')"
            .formatted(HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8)));
  }
}
