package tidemark.pgclient.session;

import static tidemark.passthrough.wire.SettingSql.text;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Profile;
import tidemark.passthrough.wire.SettingSql;
import tidemark.pgclient.effects.Code;

/**
 * The SQL with which the pool reads and restores a session's state. Text crosses in ASCII, and
 * every name and operator is qualified, so that none of the session's settings changes what it
 * means. That rules out {@code IN}, {@code LIKE} and {@code NULLIF}, which find operators by the
 * search path.
 */
public final class SessionSql {
  /** These are set last and in this order, as they may take away the right to set others. */
  public static final List<String> ROLES = List.of("session_authorization", "role");

  /** It is temporary, but none of the session's own. */
  public static final String LASTVAL_SEQUENCE = "tidemark lastval";

  public static final String RESET_ROLES = "SET SESSION AUTHORIZATION DEFAULT; RESET ROLE;";
  public static final String POSITION = "SELECT pg_catalog.pg_current_wal_insert_lsn();";

  /** That of the role whose rights the session has. */
  public static final String ROLE_ID = idOfRole("CURRENT_USER") + "::pg_catalog.text";

  public static final String NOT_OF_TRANSACTION =
      "name OPERATOR(pg_catalog.!~) '^transaction_(isolation|read_only|deferrable)$'";

  /** A setting that a library has defined is in {@code pg_settings}, unless it is secret. */
  public static final String IS_UNLISTED =
      "coalesce('NO_SHOW_ALL' OPERATOR(pg_catalog.=) ANY (pg_catalog.pg_settings_get_flags(name)), true)";

  /**
   * One row: whether the session has a temporary schema, anything in it, prepared statements of
   * SQL's, and anything else that cannot move.
   */
  public static final String HOLDINGS =
      """
      SELECT pg_catalog.pg_my_temp_schema() OPERATOR(pg_catalog.<>) 0,
        EXISTS (SELECT FROM pg_catalog.pg_depend
          WHERE refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_namespace'::pg_catalog.regclass
            AND refobjid OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema()
            AND objid OPERATOR(pg_catalog.<>)
              coalesce(pg_catalog.to_regclass('pg_temp."%s"')::pg_catalog.oid, 0)),
        EXISTS (SELECT FROM pg_catalog.pg_prepared_statements WHERE from_sql),
        EXISTS (SELECT pg_catalog.pg_listening_channels())
          OR EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable)
          OR EXISTS (SELECT FROM pg_catalog.pg_locks
            WHERE locktype OPERATOR(pg_catalog.=) 'advisory'
              AND pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid());
      """
          .formatted(LASTVAL_SEQUENCE);

  /** Lifts the session's timeout for what follows, and gives its row of {@link #listedSettings}. */
  public static final String UNTIMED =
      "SELECT %s, %s, false; SET LOCAL statement_timeout = 0;"
          .formatted(
              hex(text("statement_timeout")),
              hex("pg_catalog.current_setting('statement_timeout')"));

  private SessionSql() {}

  /** A role may have no right to read {@code pg_roles}. */
  public static String idOfRole(String name) {
    return "pg_catalog.quote_ident(%s)::pg_catalog.regrole::pg_catalog.oid".formatted(name);
  }

  /** Rows of a name, a value, and whether a login could not set it again by itself. */
  public static String listedSettings(String user) {
    return """
        SELECT %s, %s, context OPERATOR(pg_catalog.=) 'superuser'
          AND NOT pg_catalog.has_parameter_privilege(%s, name, 'SET')
        FROM pg_catalog.pg_settings WHERE source OPERATOR(pg_catalog.=) 'session' AND %s
        UNION ALL SELECT %s, %s, false;
        """
        .formatted(
            hex("name"),
            hex("pg_catalog.current_setting(name)"),
            text(user),
            NOT_OF_TRANSACTION,
            hex(text(Profile.ROLE_ID)),
            hex(ROLE_ID));
  }

  /** Rows of a name and a value, for those that exist. The value is null if it is a listed one. */
  public static String namedSettings(Collection<String> names) {
    return """
        SELECT %s, CASE WHEN %s THEN %s END, NULL FROM pg_catalog.unnest(%s) AS name
        WHERE pg_catalog.pg_settings_get_flags(name) IS NOT NULL;
        """
        .formatted(hex("name"), IS_UNLISTED, hex("pg_catalog.current_setting(name)"), array(names));
  }

  /** The same rows, with the values that a reset would give. */
  public static String resetSettings(Collection<String> names) {
    return names.stream()
        .map(name -> SettingSql.set(name, null, false) + ";")
        .collect(Collectors.joining("", "BEGIN;", namedSettings(names) + "ROLLBACK"));
  }

  /** If no role has the id, it gives a text that is no role's name. */
  static String nameOfRole(String id) {
    return "SELECT %s;".formatted(hex("pg_catalog.pg_get_userbyid(%s)".formatted(text(id))));
  }

  /** For the rest of the transaction. {@code SET LOCAL} would warn outside a block. */
  public static String setLocally(String name, String value) {
    return "SELECT WHERE pg_catalog.set_config(%s, %s, true) IS NULL"
        .formatted(text(name), text(value));
  }

  public static Map<String, String> settingsIn(List<List<@Nullable String>> rows) {
    return settingsIn(rows, 1);
  }

  /** By the name that each row starts with, the values in one column that are not null. */
  public static Map<String, String> settingsIn(List<List<@Nullable String>> rows, int column) {
    Map<String, String> settings = new HashMap<>();
    for (List<@Nullable String> row : rows) {
      String value = row.get(column);
      if (value != null) {
        settings.put(nameIn(row), unhex(value));
      }
    }
    return settings;
  }

  public static String nameIn(List<@Nullable String> row) {
    return Code.fold(unhex(Objects.requireNonNull(row.getFirst())));
  }

  /** Reads a position of the WAL as PostgreSQL prints it. */
  public static long position(@Nullable String printed) {
    String[] halves = Objects.requireNonNull(printed).split("/", 2);
    return Long.parseLong(halves[0], 16) << 32 | Long.parseLong(halves[1], 16);
  }

  public static String unhex(String digits) {
    return new String(HexFormat.of().parseHex(digits), StandardCharsets.UTF_8);
  }

  public static String hex(String expression) {
    return "pg_catalog.encode(pg_catalog.convert_to(%s, 'UTF8'), 'hex')".formatted(expression);
  }

  public static String array(Collection<String> texts) {
    return texts.stream()
        .map(SettingSql::text)
        .collect(Collectors.joining(", ", "ARRAY[", "]::pg_catalog.text[]"));
  }
}
