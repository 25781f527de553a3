package tidemark.pgclient.effects;

import java.util.Set;
import java.util.regex.Pattern;
import tidemark.sql.footprint.SteadyFunctions;

/**
 * The parts of PostgreSQL and of its extensions that answer alike on a primary and on its standby,
 * besides the immutable functions and the catalog's tables. All else is particular to a server.
 */
final class PortableBuiltIns {
  static final Set<String> CLOCK_FUNCTIONS =
      words("age clock_timestamp now statement_timestamp transaction_timestamp");

  static final Set<String> CLOCK_KEYWORDS =
      words("current_date current_time current_timestamp localtime localtimestamp");

  /** These make the fields of any row of text, which may say {@code now}. */
  static final Set<String> ROW_FILLERS =
      words(
          """
          json_populate_record json_populate_recordset jsonb_populate_record
          jsonb_populate_recordset populate_record""");

  /** These follow a session's seed, if it has set one. */
  static final Set<String> CHANCE_FUNCTIONS =
      words("array_sample array_shuffle bernoulli random random_normal system");

  /** The WAL lacks a part of a row's header, and no verdict tells of a new large object. */
  static final Set<String> PARTICULAR_WORDS =
      words("cmax cmin pg_largeobject pg_largeobject_metadata pg_temp show system_user xmax");

  static final Set<String> VIEWS =
      words(
          """
          pg_group pg_indexes pg_matviews pg_policies pg_roles pg_rules pg_stats pg_tables pg_user
          pg_views""");

  /** Their stable functions depend only on tables and on settings that are compared. */
  static final Set<String> EXTENSIONS =
      words(
          """
          btree_gin btree_gist citext cube earthdistance fuzzystrmatch hstore intarray ltree pg_trgm
          pgcrypto postgis seg unaccent vector""");

  private static final Pattern FUNCTIONS =
      Pattern.compile(
          String.join(
              "|",
              // Behind operators and casts.
              "(date|timestamp|timestamptz)_(cmp|eq|ge|gt|le|lt|ne)_(date|timestamp|timestamptz)",
              "timestamptz_(mi|pl)_interval|interval_pl_timestamptz|overlaps|anytextcat|textanycat",
              "ts_match_t[qt]|money|numeric|regclass|time|timestamp|xml",
              // On values.
              "jsonb?_(object_)?agg_(strict|unique|unique_strict)|jsonb?_populate_record(set)?",
              "jsonb_path_\\w+_tz|enum_(first|last|range)|pg_typeof|pg_input_is_valid",
              "get_current_ts_config|ts_(debug|parse|token_type)|current_setting",
              "gen_random_uuid|uuidv4|pg_sleep",
              // On the catalog.
              "(col|obj|shobj)_description|format_type|has_\\w+_privilege|pg_has_role|aclexplode",
              "pg_\\w+_is_visible|to_reg\\w+|oidvectortypes|row_security_active|_pg_index_position",
              "pg_get_(\\w+def|expr|function_\\w+|serial_sequence|userbyid|statisticsobjdef_\\w+)",
              "pg_(encoding_to_char|is_other_temp_schema|options_to_table|partition_(ancestors|tree))",
              "pg_(column|relation)_is_updatable|pg_relation_is_publishable|(current|session)_user"));

  private PortableBuiltIns() {}

  static boolean hasFunction(String name) {
    return SteadyFunctions.NAMES.contains(name)
        ? !name.equals("version")
        : CHANCE_FUNCTIONS.contains(name) || FUNCTIONS.matcher(name).matches();
  }

  private static Set<String> words(String list) {
    return Set.of(list.split("\\s+"));
  }
}
