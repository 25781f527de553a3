package tidemark.pool;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;
import tidemark.pool.effects.CatalogGraph;
import tidemark.pool.effects.Effect;
import tidemark.pool.effects.Lookout;
import tidemark.pool.effects.Reach;

/** Asks a new connection how PostgreSQL has started it. */
final class Profiles {
  /** The settings that sites need, or that drivers ask for as they connect. */
  private static final String COMMON_SETTINGS =
      """
      array_nulls backslash_quote bytea_output client_encoding client_min_messages datestyle
      default_transaction_deferrable default_transaction_isolation default_transaction_read_only
      extra_float_digits idle_in_transaction_session_timeout idle_session_timeout integer_datetimes
      intervalstyle lock_timeout max_connections max_identifier_length max_index_keys row_security
      search_path server_encoding server_version server_version_num standard_conforming_strings
      timezone timezone_abbreviations transform_null_equals application_name\
      """;

  private static final String SERVER = "tidemark.server";
  private static final String CAN_CHECK_CLIENT = "tidemark.can_check_client";
  private static final String GUARDS_SET_CONFIG = "tidemark.guards_set_config";

  /** Among the settings: the ids of its role and of any owners, if they may not run a DO. */
  static final String LACK_PLPGSQL = "tidemark.lack_plpgsql";

  /**
   * Rows of a name, a value, where that comes from, and the built-in value. The session's own
   * timeout must not fail the query, so it is read first. PostgreSQL does not list custom settings,
   * so any that a new session may have are asked for. Some databases hide {@code pg_proc}, {@code
   * pg_database} or the server's activity, so it reads none of those.
   */
  private static final String QUERY =
      """
      SELECT %1$s, %2$s, NULL, '30'; SET LOCAL statement_timeout = 0;
      WITH given (name) AS (SELECT pg_catalog.split_part(item, '=', 1)
        FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) AS item
        WHERE setrole OPERATOR(pg_catalog.=) ANY (SELECT 0 UNION SELECT %16$s)
          AND setdatabase OPERATOR(pg_catalog.=) ANY (SELECT 0 UNION SELECT objid FROM
            pg_catalog.pg_get_object_address('database', ARRAY[CURRENT_CATALOG::pg_catalog.text], '{}')))
      SELECT %3$s, %4$s, origin, %5$s FROM (
        SELECT name, pg_catalog.current_setting(name), CASE
            WHEN context OPERATOR(pg_catalog.=) 'user'
              AND source OPERATOR(pg_catalog.=) ANY ('{global,database,user,database user}') THEN 'login'
            WHEN source OPERATOR(pg_catalog.<>) ALL ('{client,session}') THEN 'server' END, boot_val
          FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.<>) 'statement_timeout' AND %6$s
            AND (source OPERATOR(pg_catalog.<>) ALL ('{default,override}')
              OR pg_catalog.lower(name) OPERATOR(pg_catalog.=) ANY ('{%7$s}'))
        UNION ALL SELECT name, NULL, 'login', NULL FROM given
          WHERE name OPERATOR(pg_catalog.=) 'statement_timeout'
        UNION ALL SELECT name, pg_catalog.current_setting(name, true),
            CASE WHEN name OPERATOR(pg_catalog.=) ANY (TABLE given) THEN 'login' END, ''
          FROM (SELECT pg_catalog.unnest(%%s) UNION TABLE given) AS names (name)
          WHERE name OPERATOR(pg_catalog.~) '[.]' AND name OPERATOR(pg_catalog.!~*) '^tidemark[.]'
            AND %8$s
        UNION ALL SELECT 'role', pg_catalog.current_setting('role'),
          CASE WHEN pg_catalog.current_setting('role') OPERATOR(pg_catalog.<>) 'none' THEN 'login' END,
          'none'
        UNION ALL SELECT 'session_authorization', SESSION_USER::pg_catalog.text, NULL, NULL
        UNION ALL SELECT '%9$s', pg_catalog.string_agg(prefix, ' ' ORDER BY prefix), NULL, NULL FROM (
          SELECT extname::pg_catalog.text FROM pg_catalog.pg_extension
          UNION SELECT pg_catalog.split_part(name, '.', 1) FROM pg_catalog.pg_settings
          WHERE name OPERATOR(pg_catalog.~) '[.]' UNION SELECT 'tidemark') AS taken (prefix)
        UNION ALL SELECT '%10$s', %11$s, NULL, NULL
        UNION ALL SELECT '%13$s', %14$s,
          CASE WHEN pg_catalog.current_setting('role') OPERATOR(pg_catalog.<>) 'none' THEN 'login' END,
          NULL
        UNION ALL SELECT '%15$s', 'yes', NULL, NULL WHERE NOT pg_catalog.has_function_privilege('public',
          'pg_catalog.set_config(pg_catalog.text, pg_catalog.text, pg_catalog.bool)', 'EXECUTE')
        UNION ALL SELECT '%17$s', CASE WHEN NOT pg_catalog.has_language_privilege('public', extname, 'USAGE')
            THEN (SELECT pg_catalog.string_agg(id::pg_catalog.text, ' ' ORDER BY id)
              FROM (%%s SELECT %14$s::pg_catalog.oid) AS owners (id)
              WHERE NOT pg_catalog.has_language_privilege(id, extname, 'USAGE')) END, NULL, NULL
          FROM pg_catalog.pg_extension WHERE extname OPERATOR(pg_catalog.=) 'plpgsql'
        UNION ALL SELECT '%12$s', 'yes', NULL, NULL FROM pg_catalog.pg_settings
          WHERE name OPERATOR(pg_catalog.=) 'dynamic_shared_memory_type'
            AND 'windows' OPERATOR(pg_catalog.<>) ALL (enumvals)
      ) AS settings (name, value, origin, built_in)
      """
          .formatted(
              SessionSql.hex("'statement_timeout'"),
              SessionSql.hex("pg_catalog.current_setting('statement_timeout')"),
              SessionSql.hex("name"),
              SessionSql.hex("value"),
              SessionSql.hex("built_in"),
              SessionSql.NOT_OF_TRANSACTION,
              String.join(",", COMMON_SETTINGS.split("\\s+")),
              SessionSql.IS_UNLISTED,
              Profile.TAKEN_PREFIXES,
              SERVER,
              Lookout.SERVER,
              CAN_CHECK_CLIENT,
              Profile.ROLE_ID,
              SessionSql.ROLE_ID,
              GUARDS_SET_CONFIG,
              SessionSql.idOfRole("SESSION_USER"),
              LACK_PLPGSQL);

  /** A part of that query, which is left out for a role that may not read this catalog. */
  private static final String OWNERS =
      "SELECT refobjid FROM pg_catalog.pg_shdepend WHERE deptype OPERATOR(pg_catalog.=) 'o' UNION";

  private static final Pattern CUSTOM_NAME = Pattern.compile("(?U)\\w++(?:\\.\\w++)++");

  private final Pool pool;

  /** The last value seen of each setting where no role or database had a say in it. */
  private final Map<String, String> serverValues = new HashMap<>();

  /** Whether some role may lack the right to call it, which hurrying a statement takes. */
  boolean guardsSetConfig;

  Profiles(Pool pool) {
    this.pool = pool;
  }

  /** Also gives the connection its {@link Residue}. If that ends first, there is no reply. */
  void read(ServerConnection connection, Reply<Profile> reply) {
    Consumer<Profile> identify =
        profile -> {
          if (pool.dialler.identify(connection, connection.residue().server)) {
            reply.succeed(profile);
          } else {
            reply.fail(new SqlException("57P03", "another server has taken PostgreSQL's place"));
          }
        };
    readProfile(connection, Reply.of(identify, reply::fail));
  }

  private void readProfile(ServerConnection connection, Reply<Profile> reply) {
    Map<String, String> reported = Map.copyOf(connection.reported);
    pool.watchOf(connection)
        .look(
            look -> {
              if (connection.isOpen()) {
                new Reading(connection, reported, look != null, reply).start(OWNERS);
              }
            });
  }

  private final class Reading {
    private final ServerConnection connection;
    private final Map<String, String> reported;
    private final CatalogGraph graph;
    private final boolean isGraphCurrent;
    private final Reply<Profile> reply;

    Reading(
        ServerConnection connection,
        Map<String, String> reported,
        boolean isGraphCurrent,
        Reply<Profile> reply) {
      this.connection = connection;
      this.reported = reported;
      this.isGraphCurrent = isGraphCurrent;
      this.reply = reply;
      graph = pool.watchOf(connection).graph();
    }

    void start(String owners) {
      String query = QUERY.formatted(SessionSql.array(customNames(connection, graph)), owners);
      connection.ask(
          query,
          owners.isEmpty() ? reply : ifDenied(() -> start("")),
          rows -> {
            if (isGraphCurrent && !graph.hasLoginTriggers()) {
              reply.succeed(profileOf(connection, reported, rows, rows, Holdings.NONE));
            } else {
              readWhatTriggersLeft(query, rows);
            }
          });
    }

    /**
     * What they have set is the session's own, since a reset undoes it. An id that they have drawn
     * would stand for the one that a session has drawn on its last connection.
     */
    private void readWhatTriggersLeft(String query, List<List<@Nullable String>> asStarted) {
      connection.ask(
          "BEGIN; DISCARD SEQUENCES;" + SessionSql.RESET_ROLES + "RESET ALL;" + query + ";ROLLBACK",
          reply,
          reset ->
              readHoldings(
                  held -> reply.succeed(profileOf(connection, reported, asStarted, reset, held))));
    }

    private void readHoldings(Consumer<Holdings> then) {
      boolean mayHold = !isGraphCurrent || reachOfLogin(graph).has(Effect.HOLDS);
      connection.ask(
          SessionSql.HOLDINGS,
          ifDenied(() -> then.accept(mayHold ? Holdings.ALL : Holdings.NONE)),
          rows -> then.accept(Holdings.in(rows)));
    }

    private Reply<Profile> ifDenied(Runnable instead) {
      return Reply.of(
          reply::succeed,
          error -> {
            if (error.is("42501")) {
              instead.run();
            } else {
              reply.fail(error);
            }
          });
    }
  }

  private static Reach reachOfLogin(CatalogGraph graph) {
    return graph.hasLoginTriggers() ? graph.reachOf(CatalogGraph.onLogin()) : new Reach();
  }

  private static Set<String> customNames(ServerConnection connection, CatalogGraph graph) {
    PostgresLogin login = connection.login;
    Set<String> names = new HashSet<>(graph.customSettings());
    names.addAll(connection.startedWith.keySet());
    CUSTOM_NAME
        .matcher(login.parameters().keySet() + " " + login.parameters().get("options"))
        .results()
        .map(MatchResult::group)
        .forEach(names::add);
    return names;
  }

  private Profile profileOf(
      ServerConnection connection,
      Map<String, String> reported,
      List<List<@Nullable String>> asStarted,
      List<List<@Nullable String>> afterReset,
      Holdings fromLogin) {
    Map<String, String> settings = SessionSql.settingsIn(afterReset);
    Map<String, String> preset = SessionSql.settingsIn(asStarted);
    preset.entrySet().removeAll(settings.entrySet());
    String server = Objects.requireNonNull(settings.remove(SERVER));
    boolean canCheckClient = settings.remove(CAN_CHECK_CLIENT) != null;
    boolean isGuarded = settings.remove(GUARDS_SET_CONFIG) != null;
    guardsSetConfig = pool.isMirrored(connection.login) ? isGuarded : guardsSetConfig;
    if (pool.watchOf(connection).graph().hasLoginTriggers()) {
      settings.put(Profile.HAS_LOGIN_TRIGGERS, "on");
    }
    if (fromLogin.hasTemporaries()) {
      settings.put(Profile.HAS_TEMPORARIES, "on");
    }
    Map<String, String> defaults = new HashMap<>();
    Map<String, String> builtIn = SessionSql.settingsIn(afterReset, 3);
    for (List<@Nullable String> row : afterReset) {
      String name = SessionSql.nameIn(row);
      String value = settings.get(name);
      if (value != null
          && ("login".equals(row.get(2)) || connection.startedWith.containsKey(name))) {
        defaults.put(name, value);
      } else if (value != null && "server".equals(row.get(2))) {
        serverValues.put(name, value);
      }
    }
    Map<String, String> beneath = new HashMap<>();
    for (String name : defaults.keySet()) {
      beneath.put(name, serverValues.getOrDefault(name, builtIn.getOrDefault(name, "")));
    }
    Profile profile =
        new Profile(
            pool.isMirrored(connection.login),
            reported,
            Map.copyOf(settings),
            Map.copyOf(defaults),
            Map.copyOf(preset));
    connection.residue =
        new Residue(server, profile, beneath, connection.startedWith, canCheckClient);
    connection.residue.noteLogin(fromLogin, reachOfLogin(pool.watchOf(connection).graph()));
    return profile;
  }
}
