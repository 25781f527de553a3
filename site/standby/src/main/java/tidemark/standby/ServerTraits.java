package tidemark.standby;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import tidemark.core.Scheduler;
import tidemark.core.collation.Sample;
import tidemark.postgres.catalog.Dictionaries;
import tidemark.postgres.catalog.ZoneReader;
import tidemark.postgres.connect.Link;

/**
 * Reads what bears on a server's answers, and is neither in its WAL nor in a session's settings.
 * The primary and the standby must agree on all of it. One thread uses it.
 */
final class ServerTraits {
  static final String START = "start";
  static final String TIMELINE = "timeline";

  private static final long LIBRARY_MEMORY_NANOS = 50 * Scheduler.SECONDS;

  /**
   * A session's profile lacks what the server's files give to a library that is not loaded yet. One
   * that is loaded shows its default, which counts as nothing.
   */
  private static final String SETTINGS =
      """
      SELECT 'setting ' || name, coalesce(current_setting(name, true), '')
      FROM unnest('{hnsw.ef_search, hnsw.iterative_scan, hnsw.max_scan_tuples,
        hnsw.scan_mem_multiplier, ivfflat.iterative_scan, ivfflat.max_probes, ivfflat.probes,
        pg_trgm.similarity_threshold, pg_trgm.strict_word_similarity_threshold,
        pg_trgm.word_similarity_threshold, plpgsql.check_asserts, plpgsql.extra_errors,
        plpgsql.variable_conflict}'::text[]) AS name
      WHERE name NOT IN (SELECT listed.name FROM pg_settings listed WHERE source = 'default')
      UNION ALL SELECT 'database', current_database()
      UNION ALL SELECT 'installed version of ' || name, coalesce(default_version, '')
        FROM pg_available_extensions WHERE installed_version IS NOT NULL
      """;

  private static final String COLLATIONS =
      """
      SELECT 'version of the default collation', concat(pg_database_collation_actual_version(oid))
        FROM pg_database WHERE datname = current_database()
      UNION ALL (SELECT DISTINCT ON (collprovider) 'version of the collation ' || collname,
          concat(pg_collation_actual_version(oid))
        FROM pg_collation WHERE collversion IS NOT NULL ORDER BY collprovider, oid)
      UNION ALL SELECT 'order of a sample of text', left(md5(string_agg(t, ' ' ORDER BY t)), 8)
        FROM unnest(?::text[]) t WHERE getdatabaseencoding() = 'UTF8'
      UNION ALL SELECT 'case of letters', left(md5(lower(letters) || upper(letters)), 8)
        FROM (SELECT string_agg(chr(c), ' ') FROM generate_series(1, x'ABFF'::int) c
          WHERE c < 128 OR getdatabaseencoding() = 'UTF8') AS alphabet (letters)
      """;

  private final LongSupplier clock;
  private Map<String, String> libraries = Map.of();
  private long librariesNanos;

  ServerTraits(LongSupplier clock) {
    this.clock = clock;
  }

  /** By what an operator would call each, and with the server's {@link #START}. */
  Map<String, String> read(Link link) throws SQLException {
    String start = link.serverStart();
    if (!start.equals(libraries.get(START))
        || clock.getAsLong() - librariesNanos > LIBRARY_MEMORY_NANOS) {
      Map<String, String> fresh =
          pairs(link, COLLATIONS, (Object) Sample.TEXTS.toArray(String[]::new));
      fresh.put("checksum of the time zones' rules", ZoneReader.glance(link));
      fresh.put(START, start);
      libraries = fresh;
      librariesNanos = clock.getAsLong();
    }
    Map<String, String> all = pairs(link, SETTINGS);
    all.putAll(libraries);
    all.putAll(Dictionaries.checksums(link));
    return all;
  }

  private static Map<String, String> pairs(Link link, String sql, Object... arguments)
      throws SQLException {
    Map<String, String> pairs = new HashMap<>();
    link
        .list(
            sql,
            row -> Map.entry(row.getString(1), Objects.requireNonNullElse(row.getString(2), "")),
            arguments)
        .stream()
        .filter(pair -> !pair.getValue().isEmpty())
        .forEach(pair -> pairs.put(pair.getKey(), pair.getValue()));
    return pairs;
  }

  /** Throws the first difference. */
  static void requireEqual(Map<String, String> standby, Map<String, String> primary) {
    TreeSet<String> names = new TreeSet<>(standby.keySet());
    names.addAll(primary.keySet());
    names.removeAll(List.of(START, Fitness.SYNCHRONOUS_SENDERS));
    for (String name : names) {
      String own = standby.getOrDefault(name, "none");
      String wanted = primary.getOrDefault(name, "none");
      if (!own.equals(wanted)) {
        throw Refusals.because("its %s is %s, and the primary's %s".formatted(name, own, wanted));
      }
    }
  }
}
