package tidemark.gateway.logins;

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
import tidemark.gateway.lending.Pool;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.CatalogGraph;
import tidemark.pgclient.effects.Code;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.effects.GraphKeeper;
import tidemark.pgclient.session.FixedAtLogin;
import tidemark.pgclient.session.Holdings;
import tidemark.pgclient.session.Residue;
import tidemark.pgclient.session.SessionSql;

/** Asks a new connection how PostgreSQL has started it. */
public final class Profiles {
  /** The settings that sites need, or that drivers ask for as they connect. */
  private static final String COMMON_SETTINGS =
      """
      array_nulls backslash_quote bytea_output client_encoding client_min_messages datestyle
      default_transaction_deferrable default_transaction_isolation default_transaction_read_only
      extra_float_digits idle_in_transaction_session_timeout idle_session_timeout integer_datetimes
      intervalstyle lock_timeout max_connections max_identifier_length max_index_keys row_security
      scram_iterations search_path server_encoding server_version server_version_num standard_conforming_strings
      timezone timezone_abbreviations transform_null_equals application_name\
      """;

  private static final String FIRST_WITH_TRIGGERS = "17";
  private static final String SERVER = "tidemark.server";
  private static final String CAN_CHECK_CLIENT = "tidemark.can_check_client";
  private static final String HIDES_XIDS = "tidemark.hides_xids";
  private static final String GUARDS_SET_CONFIG = "tidemark.guards_set_config";

  /**
   * Rows for {@link StartingSettings}. The session's own timeout must not fail the query, so it is
   * read first. PostgreSQL does not list custom settings, so any that a new session may have are
   * asked for. Some databases hide {@code pg_proc}, {@code pg_database} or the server's activity,
   * so it reads none of those.
   */
  private static final String QUERY =
      """
      SELECT %1$s, %2$s, NULL, '30'; SET LOCAL statement_timeout = 0;
      WITH entries (name, entry) AS (SELECT pg_catalog.split_part(item, '=', 1),
          pg_catalog.concat_ws(' ', setrole, setdatabase, item)
        FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) AS item
        WHERE setrole OPERATOR(pg_catalog.=) ANY (SELECT 0 UNION SELECT %16$s)
          AND setdatabase OPERATOR(pg_catalog.=) ANY (SELECT 0 UNION SELECT objid FROM
            pg_catalog.pg_get_object_address('database', ARRAY[CURRENT_CATALOG::pg_catalog.text], '{}'))),
        given AS (SELECT name FROM entries)
      SELECT %3$s, %4$s, origin, %5$s FROM (
        SELECT name, pg_catalog.current_setting(name), CASE
            WHEN source OPERATOR(pg_catalog.=) 'client' THEN NULL
            WHEN source OPERATOR(pg_catalog.<>) ALL ('{global,database,user,database user,session}')
              THEN 'SERVER'
            WHEN context OPERATOR(pg_catalog.<>) 'user'
              AND NOT pg_catalog.has_parameter_privilege(SESSION_USER, name, 'SET') THEN 'LOCKED'
            WHEN source OPERATOR(pg_catalog.<>) 'session' THEN 'LOGIN' END, boot_val
          FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.<>) 'statement_timeout' AND %6$s
            AND (source OPERATOR(pg_catalog.<>) ALL ('{default,override}')
              OR pg_catalog.lower(name) OPERATOR(pg_catalog.=) ANY ('{%7$s}'))
        UNION ALL SELECT name, NULL, 'LOGIN', NULL FROM given
          WHERE name OPERATOR(pg_catalog.=) 'statement_timeout'
        UNION ALL SELECT entry, NULL, 'HIDDEN', NULL FROM entries
          WHERE name OPERATOR(pg_catalog.<>) 'role'
            AND (name OPERATOR(pg_catalog.!~) '[.]' OR NOT %8$s)
            AND pg_catalog.lower(name) OPERATOR(pg_catalog.<>)
              ALL (SELECT pg_catalog.lower(listed.name) FROM pg_catalog.pg_settings AS listed)
        UNION ALL SELECT name, pg_catalog.current_setting(name, true), CASE
            WHEN name OPERATOR(pg_catalog.~*) '^tidemark[.]' THEN
              CASE WHEN name OPERATOR(pg_catalog.=) ANY (TABLE given) THEN 'TIDEMARK_DEFAULT' ELSE 'TIDEMARK' END
            WHEN name OPERATOR(pg_catalog.=) ANY (TABLE given) THEN 'CUSTOM_DEFAULT'
            ELSE 'CUSTOM' END, ''
          FROM (SELECT pg_catalog.unnest(%%s) UNION TABLE given) AS names (name)
          WHERE name OPERATOR(pg_catalog.~) '[.]' AND %8$s
        UNION ALL SELECT 'role', pg_catalog.current_setting('role'),
          CASE WHEN pg_catalog.current_setting('role') OPERATOR(pg_catalog.<>) 'none' THEN 'LOGIN' END,
          'none'
        UNION ALL SELECT 'session_authorization', SESSION_USER::pg_catalog.text, NULL, NULL
        UNION ALL SELECT '%9$s', pg_catalog.string_agg(prefix, ' ' ORDER BY prefix), NULL, NULL FROM (
          SELECT extname::pg_catalog.text FROM pg_catalog.pg_extension
          UNION SELECT pg_catalog.split_part(name, '.', 1) FROM pg_catalog.pg_settings
          WHERE name OPERATOR(pg_catalog.~) '[.]' UNION SELECT 'tidemark') AS taken (prefix)
        UNION ALL SELECT '%10$s', %11$s, NULL, NULL
        UNION ALL SELECT '%13$s', %14$s,
          CASE WHEN pg_catalog.current_setting('role') OPERATOR(pg_catalog.<>) 'none' THEN 'LOGIN' END,
          NULL
        UNION ALL SELECT '%15$s', 'yes', NULL, NULL WHERE NOT pg_catalog.has_function_privilege('public',
          'pg_catalog.set_config(pg_catalog.text, pg_catalog.text, pg_catalog.bool)', 'EXECUTE')
        UNION ALL SELECT '%19$s', 'yes', NULL, NULL WHERE NOT pg_catalog.has_function_privilege('public',
          'pg_catalog.pg_current_xact_id_if_assigned()', 'EXECUTE')
        UNION ALL SELECT '%17$s', CASE WHEN NOT pg_catalog.has_language_privilege('public', extname, 'USAGE')
            THEN (SELECT pg_catalog.string_agg(id::pg_catalog.text, ' ' ORDER BY id)
              FROM (%%s SELECT %14$s::pg_catalog.oid) AS owners (id)
              WHERE NOT pg_catalog.has_language_privilege(id, extname, 'USAGE')) END, NULL, NULL
          FROM pg_catalog.pg_extension WHERE extname OPERATOR(pg_catalog.=) 'plpgsql'
        UNION ALL SELECT '%18$s', 'yes', NULL, NULL WHERE EXISTS (
          SELECT FROM pg_catalog.unnest(ARRAY['pg_catalog.pg_attribute', 'pg_catalog.pg_class',
            'pg_catalog.pg_inherits', 'pg_catalog.pg_type']) AS catalog
          WHERE NOT pg_catalog.has_table_privilege('public', catalog, 'SELECT'))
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
              GraphKeeper.SERVER,
              CAN_CHECK_CLIENT,
              Profile.ROLE_ID,
              SessionSql.ROLE_ID,
              GUARDS_SET_CONFIG,
              SessionSql.idOfRole("SESSION_USER"),
              Residue.LACK_PLPGSQL,
              Residue.HIDES_CATALOG,
              HIDES_XIDS);

  /** A part of that query, which is left out for a role that may not read this catalog. */
  private static final String OWNERS =
      "SELECT refobjid FROM pg_catalog.pg_shdepend WHERE deptype OPERATOR(pg_catalog.=) 'o' UNION";

  private static final String OF_LOGIN_TRIGGERS =
      """
      FROM pg_catalog.pg_event_trigger AS t
      WHERE evtevent OPERATOR(pg_catalog.=) 'login' AND evtenabled OPERATOR(pg_catalog.<>) 'D'
      """;

  /** The server's files or a login trigger may give these, and then no catalog names them. */
  private static final Set<String> OWN_NAMES =
      Set.of(
          Profile.STALENESS,
          Profile.LOGIN_STALENESS,
          Profile.REPLY_WAIT,
          "tidemark.token",
          "tidemark.snapshot",
          "tidemark.source");

  private static final Pattern CUSTOM_NAME = Pattern.compile("(?U)\\w++(?:\\.\\w++)++");

  private final Pool pool;

  /** The last value seen of each setting where no role or database had a say in it. */
  private final Map<String, String> serverValues = new HashMap<>();

  public Profiles(Pool pool) {
    this.pool = pool;
  }

  /** Also gives the connection its {@link Residue}. If that ends first, there is no reply. */
  public void read(ServerConnection connection, Reply<Profile> reply) {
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
                Reply<Profile> placed =
                    Reply.of(
                        profile -> {
                          if (look != null && look.server().equals(connection.residue().server)) {
                            connection.loginPosition = SessionSql.position(look.position());
                          }
                          reply.succeed(profile);
                        },
                        reply::fail);
                new Reading(connection, reported, look != null, placed).start(OWNERS);
              }
            });
  }

  private final class Reading {
    private final ServerConnection connection;
    private final Map<String, String> reported;
    private final CatalogGraph graph;
    private final long graphXmin;
    private final boolean isGraphCurrent;
    private final Reply<Profile> reply;

    /** All that the login triggers can do. Null if there are none. */
    private @Nullable Consequences triggers;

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
      graphXmin = pool.watchOf(connection).xmin();
      triggers = graph.hasLoginTriggers() ? consequencesOfLogin(graph) : null;
    }

    void start(String owners) {
      String query = QUERY.formatted(SessionSql.array(customNames(connection, graph)), owners);
      connection.ask(
          query,
          owners.isEmpty() ? reply : ifDenied(() -> start("")),
          rows -> {
            if (!isGraphCurrent) {
              findUnreadTriggers(() -> readWhatTriggersLeft(query, rows));
            } else if (triggers != null) {
              readWhatTriggersLeft(query, rows);
            } else {
              reply.succeed(profileOf(connection, reported, rows, rows, null, Holdings.NONE));
            }
          });
    }

    /** Home's own role may have no right to look into the database at all. */
    private void findUnreadTriggers(Runnable then) {
      connection.ask(
          loginTriggers(graphXmin),
          ifDenied(() -> onTriggersHidden(then)),
          rows -> {
            boolean areNewer = rows.stream().anyMatch(row -> "t".equals(row.getFirst()));
            triggers =
                areNewer
                    ? ofUnreadTriggers(graph)
                    : rows.isEmpty() ? triggers : consequencesOfLogin(graph);
            then.run();
          });
    }

    private void onTriggersHidden(Runnable then) {
      if (reported.getOrDefault("server_version", "").compareTo(FIRST_WITH_TRIGGERS) < 0) {
        then.run();
        return;
      }
      Runnable asUnread =
          () -> {
            triggers = ofUnreadTriggers(graph);
            then.run();
          };
      // A look into the mirrored database is only late, and a pin would end its open sessions.
      Runnable refuse =
          () -> reply.fail(new SqlException("57P03", "home cannot read the login triggers"));
      connection.ask(
          "SELECT 1 " + OF_LOGIN_TRIGGERS,
          ifDenied(pool.isMirrored(connection.login) ? refuse : asUnread),
          rows -> (rows.isEmpty() ? then : asUnread).run());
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
                  held ->
                      reply.succeed(
                          profileOf(connection, reported, asStarted, reset, triggers, held))));
    }

    private void readHoldings(Consumer<Holdings> then) {
      boolean mayHold = !isGraphCurrent || (triggers != null && triggers.has(Effect.HOLDS));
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

  /** For a database that has login triggers. Those that the graph lacks may do anything. */
  static Consequences consequencesOfLogin(CatalogGraph graph) {
    return graph.hasLoginTriggers()
        ? graph.consequencesOf(CatalogGraph.onLogin())
        : ofUnreadTriggers(graph);
  }

  private static Consequences ofUnreadTriggers(CatalogGraph graph) {
    Code code = CatalogGraph.onLogin();
    code.add(Code.of(Effect.RUNS_UNREAD_CODE, Effect.KEEPS_UNREAD_STATE));
    return graph.consequencesOf(code);
  }

  /** For each, whether it or any routine has been written by this transaction or a later one. */
  private static String loginTriggers(long xid) {
    return """
      SELECT EXISTS (SELECT FROM (SELECT t.xmin UNION ALL SELECT xmin FROM pg_catalog.pg_proc
            WHERE oid OPERATOR(pg_catalog.>=) 16384::pg_catalog.oid) AS code (writer)
          WHERE pg_catalog.age(writer) OPERATOR(pg_catalog.>=) 0 AND pg_catalog.age(writer)
            OPERATOR(pg_catalog.<=) pg_catalog.age('%s'::pg_catalog.xid8::pg_catalog.xid))
      %s
      """
        .formatted(xid, OF_LOGIN_TRIGGERS);
  }

  private static Set<String> customNames(ServerConnection connection, CatalogGraph graph) {
    PostgresLogin login = connection.login;
    Set<String> names = new HashSet<>(graph.customSettings());
    names.addAll(OWN_NAMES);
    if (graph.hasLoginTriggers()) {
      consequencesOfLogin(graph).settings().stream()
          .filter(name -> name.startsWith("tidemark."))
          .forEach(names::add);
    }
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
      @Nullable Consequences triggers,
      Holdings fromLogin) {
    StartingSettings first = new StartingSettings(asStarted);
    StartingSettings reset = new StartingSettings(afterReset);
    boolean hasLoginTriggers = triggers != null;
    Map<String, String> settings = new HashMap<>(reset.values);
    String server = Objects.requireNonNull(settings.remove(SERVER));
    boolean canCheckClient = settings.remove(CAN_CHECK_CLIENT) != null;
    boolean isGuarded = settings.remove(GUARDS_SET_CONFIG) != null;
    pool.guardsSetConfig = pool.isMirrored(connection.login) ? isGuarded : pool.guardsSetConfig;
    boolean hidesXids = settings.remove(HIDES_XIDS) != null;
    pool.hidesXids = pool.isMirrored(connection.login) ? hidesXids : pool.hidesXids;
    if (hasLoginTriggers) {
      settings.put(Profile.HAS_LOGIN_TRIGGERS, "on");
    }
    if (pool.watchOf(connection).graph().mayResetName()) {
      settings.put(Profile.RESETS_NAME, "on");
    }
    if (reset.ownFromLogin.contains(Profile.STALENESS)) {
      settings.put(Profile.HAS_OWN_STALENESS, "on");
    }
    Consequences consequences = Objects.requireNonNullElseGet(triggers, Consequences::new);
    boolean holds = fromLogin.hasTemporaries() || fromLogin.hasPrepared() || fromLogin.hasMore();
    boolean pins = hasLoginTriggers && (holds || consequences.mayHideState());
    if (pins) {
      settings.put(Profile.PINS_AT_LOGIN, "on");
    }
    FixedAtLogin fixedAtLogin =
        new FixedAtLogin(reset.lockedWith(first), reset.customNames(hasLoginTriggers), pins);
    settings.compute(FixedAtLogin.LOCKED_SETTINGS, (_, _) -> fixedAtLogin.lockedSettings());
    Map<String, String> defaults = defaultsIn(settings, reset, fixedAtLogin, connection);
    Map<String, String> beneath = new HashMap<>();
    for (String name : reset.namesFromServer()) {
      serverValues.put(name, reset.values.get(name));
    }
    for (String name : defaults.keySet()) {
      beneath.put(name, serverValues.getOrDefault(name, reset.builtIn.getOrDefault(name, "")));
    }
    Map<String, String> preset = changes(reset.values, first.values);
    Map<String, String> ownBefore = new HashMap<>(reset.own);
    if (consequences.has(Effect.SETS_STALENESS)
        || consequences.has(Effect.RUNS_UNREAD_CODE)
        || consequences.mayHideState()) {
      // A trigger may have set the bound to its default, which nothing shows.
      ownBefore.remove(Profile.STALENESS);
    }
    Profile profile =
        new Profile(
            pool.isMirrored(connection.login),
            afterReset(reported, preset.keySet(), settings),
            Map.copyOf(settings),
            defaults,
            preset,
            new Profile.Own(Map.copyOf(reset.own), changes(ownBefore, first.own)));
    connection.fixedAtLogin = fixedAtLogin;
    connection.residue =
        new Residue(server, profile, beneath, connection.startedWith, canCheckClient);
    connection.residue.noteLogin(fromLogin, consequences);
    // If its session does not take it, nobody else may.
    connection.isRetired |= pins;
    return profile;
  }

  private static Map<String, String> defaultsIn(
      Map<String, String> settings,
      StartingSettings reset,
      FixedAtLogin fixedAtLogin,
      ServerConnection connection) {
    Set<String> names = reset.namesFromLogin();
    names.addAll(fixedAtLogin.customNames());
    names.addAll(connection.startedWith.keySet());
    names.add(FixedAtLogin.LOCKED_SETTINGS);
    Map<String, String> defaults = new HashMap<>(settings);
    defaults.keySet().retainAll(names);
    // The site keeps the bound, but takes it from the connection after a reset there.
    defaults.compute(Profile.STALENESS, (name, _) -> reset.own.get(name));
    return Map.copyOf(defaults);
  }

  private static Map<String, String> changes(Map<String, String> from, Map<String, String> to) {
    Map<String, String> changes = new HashMap<>(to);
    changes.entrySet().removeAll(from.entrySet());
    return Map.copyOf(changes);
  }

  /** PostgreSQL reports nothing of a reset that is rolled back at once. */
  private static Map<String, String> afterReset(
      Map<String, String> reported, Set<String> preset, Map<String, String> settings) {
    Map<String, String> reset = new HashMap<>(reported);
    for (String anyCase : reported.keySet()) {
      String name = Code.fold(anyCase);
      String value = settings.get(name);
      if (value != null && preset.contains(name) && !SessionSql.ROLES.contains(name)) {
        reset.put(anyCase, FramedMessage.fromText(value));
      }
    }
    return Map.copyOf(reset);
  }
}
