package tidemark.standby;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;
import tidemark.pgclient.session.SessionSql;

/**
 * A session as the standby has to see it.
 *
 * @param customs the values of its custom settings, which may change from query to query
 */
record SessionIdentity(Fixed fixed, Map<String, String> customs) {
  /**
   * The settings that bear on what a query gives. The standby's own files have no say in these.
   * They do in the others, such as {@code work_mem}, unless the session or its role has set them.
   */
  static final Set<String> MEANINGS =
      Set.of(
          """
          array_nulls backslash_quote bytea_output client_encoding client_min_messages datestyle
          default_text_search_config extra_float_digits gin_fuzzy_search_limit intervalstyle
          lc_monetary lc_numeric lc_time quote_all_identifiers restrict_nonsystem_relation_kind
          row_security search_path standard_conforming_strings timezone timezone_abbreviations
          transform_null_equals xmlbinary xmloption"""
              .split("\\s+"));

  /**
   * What a connection keeps for life. PostgreSQL caches plans and types by the role and the
   * settings of their first use, so only sessions that agree in these share one.
   *
   * @param settings with the roles. Any of the {@link #MEANINGS} that it lacks is at its built-in
   *     default.
   * @param customNames PostgreSQL never forgets one
   * @param missingNames as in {@link Profile#MISSING_NAMES}
   */
  record Fixed(
      PostgresLogin login,
      Map<String, String> settings,
      boolean isRepeatable,
      Set<String> customNames,
      String missingNames) {

    Set<String> missing() {
      return wordsOf(missingNames);
    }
  }

  static SessionIdentity of(PostgresLogin login, Profile profile, Map<String, String> changed) {
    Map<String, String> all = new HashMap<>(profile.settings());
    changed.forEach(
        (name, value) -> all.merge(name, value, (first, _) -> isReset(value) ? first : value));
    Set<String> ofExtensions = wordsOf(all.get(Profile.TAKEN_PREFIXES));
    Map<String, String> settings = new HashMap<>();
    Map<String, String> customs = new HashMap<>();
    all.forEach(
        (name, value) -> {
          int dot = name.indexOf('.');
          if (dot > 0 && !ofExtensions.contains(name.substring(0, dot))) {
            customs.put(name, value);
          } else if (MEANINGS.contains(name)
              || isOfRoles(name)
              || ((changed.containsKey(name) || profile.defaults().containsKey(name))
                  && !isKeptBySite(name))) {
            settings.put(name, value);
          }
        });
    return new SessionIdentity(
        new Fixed(
            login,
            settings,
            "repeatable read".equals(all.get("default_transaction_isolation")),
            customs.keySet(),
            all.getOrDefault(Profile.MISSING_NAMES, "")),
        customs);
  }

  static boolean isReset(String value) {
    return value.equals(Profile.AS_RESET);
  }

  static boolean isOfRoles(String name) {
    return SessionSql.ROLES.contains(name) || name.equals(Profile.ROLE_ID);
  }

  private static boolean isKeptBySite(String name) {
    return name.startsWith("tidemark.")
        || name.startsWith("default_transaction_")
        || name.endsWith("_timeout")
        || name.equals("application_name");
  }

  private static Set<String> wordsOf(@Nullable String list) {
    return list == null || list.isEmpty() ? Set.of() : new HashSet<>(List.of(list.split(" ")));
  }

  String searchConfiguration() {
    return fixed.settings.getOrDefault("default_text_search_config", "pg_catalog.simple");
  }

  /** Throws unless each of these custom settings is sure to read as it would on the primary. */
  void requireKnown(Set<String> names, boolean mayHideSettings) {
    for (String name : names) {
      String value = customs.getOrDefault(name, fixed.settings.get(name));
      if ((value == null || isReset(value))
          && (mayHideSettings || !(" " + fixed.missingNames + " ").contains(" " + name + " "))) {
        throw Refusals.unfit("the site does not know the value of a setting that it reads");
      }
    }
  }
}
