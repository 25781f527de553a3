package tidemark.pool.effects;

import java.util.Set;
import java.util.regex.Pattern;

/** What the routines do that have no source to read: PostgreSQL's own, and those of extensions. */
final class CompiledRoutines {
  /** These are volatile, but change nothing and leave nothing in the session. */
  private static final Pattern HARMLESS =
      Pattern.compile(
          "random(_normal)?|gen_random_uuid|uuidv\\d|clock_timestamp|timeofday|array_(shuffle|sample)"
              + "|pg_sleep.*|system|bernoulli|pg_current_.*|pg_is_in_recovery|pg_.*_size"
              + "|(pg_xact|txid)_status|current_query|RI_FKey_.*|unique_key_recheck"
              + "|tsvector_update_trigger.*|suppress_redundant_updates_trigger");

  private static final Pattern LOCKS = Pattern.compile("pg_(try_)?advisory_xact_lock.*");
  private static final Pattern ACTS = Pattern.compile("pg_notify|lo_.*|loread|lowrite");

  private static final Pattern OF_TRANSACTION = Pattern.compile("current_setting|(pg|txid)_.*");

  private static final Pattern RUNS_SQL =
      Pattern.compile("(query|cursor|table|schema|database)_to_xml.*|ts_stat|ts_rewrite");

  private static final Pattern HIDES_STATE =
      Pattern.compile(
          "setseed|dblink_connect(_u)?|pg_backup_start|pg_replication_origin_session_setup"
              + "|pg_(create|copy)_\\w+_replication_slot");

  /** The compiled code of these neither writes nor keeps anything for a session. */
  private static final Set<String> STATELESS_EXTENSIONS =
      Set.of(
          ("btree_gin btree_gist citext cube earthdistance fuzzystrmatch hstore insert_username"
                  + " intarray ltree moddatetime pg_stat_statements pgcrypto postgis seg tcn"
                  + " unaccent uuid-ossp vector")
              .split(" ", -1));

  private CompiledRoutines() {}

  static Code ofBuiltIn(String name, boolean isVolatile) {
    Code code = effectsOfBuiltIn(name, isVolatile);
    if (isVolatile || OF_TRANSACTION.matcher(name).matches()) {
      code.effects.add(Effect.NEEDS_OWN_TRANSACTION);
    }
    return code;
  }

  private static Code effectsOfBuiltIn(String name, boolean isVolatile) {
    return switch (name) {
      case "nextval", "setval" -> Code.of(Effect.ADVANCES_SEQUENCES);
      case "currval", "lastval" -> Code.of(Effect.RECALLS_SEQUENCES);
      case "pg_prepared_statement" -> Code.of(Effect.LISTS_PREPARED);
      case "current_setting", "now" -> Code.of(Effect.READS_STATE);
      case CatalogGraph.SET_CONFIG -> Code.of(Effect.RUNS_UNREAD_CODE);
      default -> {
        if (HIDES_STATE.matcher(name).matches()) {
          yield Code.of(Effect.HIDES_STATE);
        }
        if (RUNS_SQL.matcher(name).matches()) {
          yield Code.of(Effect.RUNS_UNREAD_CODE);
        }
        if (LOCKS.matcher(name).matches()) {
          yield Code.of(Effect.LOCKS);
        }
        if (!isVolatile || HARMLESS.matcher(name).matches()) {
          yield new Code();
        }
        Code code = new Code();
        if (!ACTS.matcher(name).matches()) {
          code.effects.add(Effect.HOLDS);
        }
        if (!name.contains("advisory")) {
          code.effects.add(Effect.ACTS);
        }
        yield code;
      }
    };
  }

  /** The mark of compiled code is believed, unless it is known to run the SQL that it is given. */
  static Code ofExtension(String name, String extension, boolean isVolatile) {
    if (HIDES_STATE.matcher(name).matches()) {
      return Code.of(Effect.HIDES_STATE);
    }
    if (extension.equals("dblink")) {
      return Code.of(Effect.WRITES_ANYTHING);
    }
    boolean isUnknown = isVolatile && !STATELESS_EXTENSIONS.contains(extension);
    return isUnknown || extension.equals("tablefunc")
        ? Code.of(Effect.RUNS_UNREAD_CODE)
        : new Code();
  }
}
