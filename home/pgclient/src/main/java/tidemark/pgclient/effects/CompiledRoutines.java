package tidemark.pgclient.effects;

import java.util.Set;
import java.util.regex.Pattern;

/** What the routines do whose code cannot be read: PostgreSQL's own, and extensions' in C. */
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

  /** These are stable, but depend on more than the settings by which a statement is parsed. */
  private static final Pattern OF_STATE =
      Pattern.compile(
          "(current|has|inet|pg|txid)_.*|.*_(description|user)|(statement|transaction)_timestamp"
              + "|age|now|row_security_active|to_reg.*");

  private static final Pattern RUNS_ARGUMENT = Pattern.compile("query_to_xml.*|ts_stat");
  private static final Pattern READS_ANY_RELATION =
      Pattern.compile("(cursor|table|schema|database)_to_xml.*");
  private static final Pattern HIDES_STATE =
      Pattern.compile(
          "setseed|isn_weak|dblink_connect(_u)?|pg_backup_start|pg_replication_origin_session_setup"
              + "|pg_(create|copy)_\\w+_replication_slot");

  /** The compiled code of these neither writes nor keeps anything for a session. */
  private static final Set<String> STATELESS_EXTENSIONS =
      Set.of(
          ("btree_gin btree_gist citext cube earthdistance fuzzystrmatch hstore insert_username"
                  + " intarray ltree moddatetime pg_stat_statements pgcrypto postgis seg tcn"
                  + " unaccent uuid-ossp vector")
              .split(" ", -1));

  /** These may write or run SQL, but no later call depends on what an earlier one has kept. */
  private static final Set<String> FORGETFUL_EXTENSIONS =
      Set.of(
          ("amcheck pageinspect pg_buffercache pg_cron pg_net pg_prewarm pg_trgm pgstattuple"
                  + " postgis_raster postgis_topology timescaledb")
              .split(" ", -1));

  private CompiledRoutines() {}

  static Code ofBuiltIn(String name, boolean isVolatile) {
    Code code = effectsOfBuiltIn(name, isVolatile);
    if (isVolatile || OF_TRANSACTION.matcher(name).matches()) {
      code.effects.add(Effect.NEEDS_OWN_TRANSACTION);
    }
    if (isVolatile || OF_STATE.matcher(name).matches()) {
      code.effects.add(Effect.READS_STATE);
    }
    return code;
  }

  private static Code effectsOfBuiltIn(String name, boolean isVolatile) {
    return switch (name) {
      case "nextval", "setval" -> Code.of(Effect.ADVANCES_SEQUENCES);
      case "currval", "lastval" -> Code.of(Effect.RECALLS_SEQUENCES);
      case "statement_timestamp" -> Code.of(Effect.TIMES_STATEMENT);
      case "pg_prepared_statement" -> Code.of(Effect.LISTS_PREPARED);
      case CatalogGraph.SET_CONFIG, "ts_rewrite" -> Code.unreadable();
      default -> {
        if (HIDES_STATE.matcher(name).matches()) {
          yield Code.of(Effect.HIDES_STATE);
        }
        if (RUNS_ARGUMENT.matcher(name).matches()) {
          yield runningArgument();
        }
        if (READS_ANY_RELATION.matcher(name).matches()) {
          yield Code.of(Effect.RUNS_UNREAD_CODE, Effect.NAMES_ANY_RELATION);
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

  static Code runningArgument() {
    return Code.of(Effect.RUNS_UNREAD_CODE, Effect.RUNS_ARGUMENT);
  }

  /** The mark of compiled code is believed, unless it is known to run the SQL that it is given. */
  static Code ofExtension(String name, String extension, String volatility) {
    if (HIDES_STATE.matcher(name).matches()) {
      return Code.of(Effect.HIDES_STATE);
    }
    if (extension.equals("dblink")) {
      return Code.of(Effect.WRITES_ANYTHING);
    }
    if (extension.equals("tablefunc")) {
      return name.startsWith("crosstab") ? runningArgument() : Code.unreadable();
    }
    if (STATELESS_EXTENSIONS.contains(extension) || volatility.equals("i")) {
      return new Code();
    }
    boolean isVolatile = volatility.equals("v");
    if (FORGETFUL_EXTENSIONS.contains(extension)) {
      return isVolatile ? Code.of(Effect.RUNS_UNREAD_CODE, Effect.ADDS_UNREAD_NAMES) : new Code();
    }
    return isVolatile ? Code.unreadable() : Code.of(Effect.READS_UNREAD_STATE);
  }
}
